#pragma once

#include <span>

#include "commands/bench/settings.h"
#include "common/base/result.h"

namespace redoguard::bench {

struct TableDefinition {
  std::string name;
  std::string columns;  // The column definitions, separated by ", ".
  std::string_view key_columns;
  bool is_dropped_by_reset = true;
};

// Creates the missing tables, after dropping them for --reset. Changes nothing if an existing table has other
// columns, or if it would be dropped or truncated although bench has not created it.
[[nodiscard]] Result<> create_tables(const BenchSettings& settings, std::span<const TableDefinition> tables);

}  // namespace redoguard::bench
