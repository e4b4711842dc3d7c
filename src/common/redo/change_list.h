#pragma once

// A change list is a sequence of entries, each an SCN and a page change in the format of redo.

#include "common/redo/record.h"

namespace redoguard {

inline constexpr size_t kMinListedChangeSize = sizeof(Scn) + sizeof(PageChangeHeader);

inline void append_listed_change(Bytes& list, Scn scn, const PageChange& change) {
  const size_t offset = list.size();
  list.resize(offset + kMinListedChangeSize + change.ranges.size());
  char* output = list.data() + offset;
  store_unaligned(output, scn);
  store_unaligned(output + sizeof(scn), change.header);
  // In GCC 12, std::ranges::copy would copy single bytes.
  change.ranges.copy(output + kMinListedChangeSize, change.ranges.size());
}

struct ListedChange {
  Scn scn;
  PageChange change;
};

// Checks every size and offset in `list`.
[[nodiscard]] bool is_change_list_valid(ByteSpan list);

// Removes the first entry from `list`, which starts with a whole entry.
inline ListedChange take_listed_change(ByteSpan& list) {
  const auto scn = load_unaligned<Scn>(list.data());
  list.remove_prefix(sizeof(scn));
  return {scn, take_page_change(list)};
}

}  // namespace redoguard
