#pragma once

#include "common/protocol/commit.h"
#include "query/sql/table/table.h"
#include "query/tree/value_usage.h"

namespace redoguard {

struct ValueRelocation {
  Bytes key;
  ValueReference reference;
  SharedBytes value;  // The bytes of `reference`.
};

// The request stores each distinct value again, and makes the rows that still hold its reference refer to the
// copy. It changes nothing unless the table still has its tree, and writes no annotation.
[[nodiscard]] CommitRequest build_relocation_request(const sql::Table& table,
                                                     std::span<const ValueRelocation> relocations);
// `output` is that of a committed request.
[[nodiscard]] uint64_t get_relocated_row_count(ByteSpan output);

// The request runs erase_obsolete_counters for each of `keys`.
[[nodiscard]] CommitRequest build_counter_erasure_request(std::span<const UsageKey> keys);
// The request runs free_spare_extents, also on a full disk.
[[nodiscard]] CommitRequest build_spare_release_request(StreamIndex stream);

}  // namespace redoguard
