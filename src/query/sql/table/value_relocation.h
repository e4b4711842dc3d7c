#pragma once

#include "query/tree/tree_id.h"

namespace redoguard::sql {

struct RelocatedValue {
  ByteSpan key;
  ValueReference reference;
  uint64_t request_offset = 0;  // Of the copy in CommitRequest::values.
};

// Makes each row that still holds its `reference` refer to the copy, and returns the number of those rows. It
// changes nothing unless the table still has `tree`. Throws SqlError and TreeError.
uint64_t relocate_values(const RunContext& run, std::string_view table_name, const TreeId& tree,
                         std::span<const RelocatedValue> values);

}  // namespace redoguard::sql
