#pragma once

#include "query/sql/table/table.h"

namespace redoguard::sql {

// The names of the indexes whose entries differ from those that the rows of `table` give, except pending
// ones. It reads each tree once and in order, and compares sums of hashes. Throws SqlError and TreeError.
[[nodiscard]] std::vector<std::string> list_mismatched_indexes(const RunContext& run, const Table& table);

}  // namespace redoguard::sql
