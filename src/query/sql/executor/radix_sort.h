#pragma once

#include <memory_resource>
#include <span>

#include "common/base/bytes.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {

struct SortEntry {
  [[nodiscard]] ByteSpan get_key() const { return {key_data, key_size}; }

  const char* key_data = nullptr;
  uint32_t key_size = 0;
  uint32_t payload = 0;  // For the caller.
  uint64_t prefix = 0;   // The sort overwrites it.
};

// A stable sort in the order of memcmp. No key may be a proper prefix of another, which holds for sort keys.
// It allocates a copy of `entries` from `memory`.
void sort_entries(std::span<SortEntry> entries, std::pmr::memory_resource& memory, WorkMeter& meter);

// The 8 bytes of `key` from `offset` on, as an integer that has their order. Missing bytes are zero.
[[nodiscard]] uint64_t load_key_prefix(ByteSpan key, size_t offset);

}  // namespace redoguard::sql
