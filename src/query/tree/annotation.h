#pragma once

// A record's annotation lists its row changes in execution order, for reconciliation. Apply ignores it.

#include <optional>
#include <vector>

#include "common/redo/record.h"
#include "query/tree/tree_id.h"

namespace redoguard {

// The numeric values are part of the redo format.
enum class RowOperation : uint8_t { kInsert = 1, kUpdate = 2, kDelete = 3, kCreateTree = 4, kDropTree = 5 };

struct RowChange {
  RowOperation operation = RowOperation::kInsert;
  uint64_t tree_stamp = 0;  // TreeId::stamp; 0 is the catalog.
  Bytes key;
  // The new value of an insert or update. If the same transaction replaced it, it is empty for an overflow
  // value, and can be empty for any inserted row of a sliced transaction.
  std::optional<Bytes> value;
};

// `record` passed validate_records.
[[nodiscard]] Result<std::vector<RowChange>> decode_row_changes(const Record& record);

// `stored_value` is the value as the leaf holds it; empty for operations without one. An insert into a leaf
// that the record holds in full can omit it.
void annotate_row_change(const RunContext& run, RowOperation operation, const TreeId& tree, ByteSpan key = {},
                         ByteSpan stored_value = {});

}  // namespace redoguard
