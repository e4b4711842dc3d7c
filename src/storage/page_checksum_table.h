#pragma once

#include <deque>

#include "redo/page.h"

namespace redoguard::storage {

// The checksums of the pages that this process has written. A disk that drops a write returns an older page
// that is valid in itself; only this table shows that it is not the one written.
class PageChecksumTable {
 public:
  // Takes 128 MiB for 128 GiB of pages. In a larger database, each slot keeps the page written last.
  static constexpr uint64_t kSlotCount = uint64_t{1} << 24;

  void record_write(PageId page_id, ByteSpan page) {
    const uint64_t index = page_id.value % kSlotCount;
    if (index >= slots_.size()) slots_.resize(index + 1);
    slots_[index] = {get_tag(page_id), load_unaligned<uint32_t>(page.data())};
  }

  [[nodiscard]] bool is_outdated(PageId page_id, ByteSpan page) const {
    const uint64_t index = page_id.value % kSlotCount;
    return index < slots_.size() && slots_[index].tag == get_tag(page_id) &&
           slots_[index].checksum != load_unaligned<uint32_t>(page.data());
  }

 private:
  static_assert(offsetof(PageHeader, checksum) == 0);

  struct Slot {
    uint32_t tag = 0;  // 0 if the slot is unused.
    uint32_t checksum = 0;
  };

  static uint32_t get_tag(PageId page_id) { return page_id.value / kSlotCount + 1; }

  std::deque<Slot> slots_;
};

}  // namespace redoguard::storage
