#pragma once

// A message of Service::kPageStorage.

#include "common/protocol/storage_messages.h"

namespace redoguard {

// A WritePages of the applier that omits the unchanged lines of pages which it has read recently. It fails
// with kNotFound, and has no effect, unless storage still has all those versions in memory.
struct WritePageLines {
  static constexpr uint16_t kType = 139;
  using Response = EmptyResponse;
  // `pages` holds, in ascending order, the `changed_lines` of each page that has a base, and all lines of
  // the others. The changed lines include the header, whose checksum verifies the completed page.
  WritePages write;
  std::vector<std::optional<Scn>> base_scns;  // Per page, the SCN of the version that was read.
};

// `write` has whole pages.
[[nodiscard]] inline WritePageLines omit_unchanged_lines(WritePages write,
                                                         std::vector<std::optional<Scn>> base_scns) {
  Bytes lines;
  for (size_t index = 0; index < write.page_ids.size(); ++index) {
    const char* page = write.pages.data() + index * kPageSize;
    if (!base_scns[index]) {
      lines.append(page, kPageSize);
      continue;
    }
    write.changed_lines[index].add_range(0, sizeof(PageHeader));
    write.changed_lines[index].visit_offsets(
        [&](size_t offset) { lines.append(page + offset, LineMask::kLineSize); });
  }
  write.pages = SharedBytes(std::move(lines));
  return {std::move(write), std::move(base_scns)};
}

}  // namespace redoguard
