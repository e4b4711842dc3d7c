#include "cluster/storage/redo/slot_allocator.h"

#include "cluster/storage/files/deallocation.h"

namespace redoguard::storage {

void SlotAllocator::add_slot(SlotIndex slot) {
  const SlotState state = table_.get_slot(slot).state;
  if (state == SlotState::kEmpty) {
    empty_slots_.insert(slot);
  } else if (state == SlotState::kSpare) {
    spares_.push_back({slot, disk_.get_loop().get_time() + settings_.spare_lifetime});
  } else {
    discarded_slots_.push_back(slot);
  }
}

Task<std::optional<SlotIndex>> SlotAllocator::acquire_slot() {
  while (spares_.empty()) {
    std::optional<SlotIndex> slot;
    if (empty_slots_.empty()) {
      slot = co_await table_.add_slot();
    } else {
      slot = empty_slots_.extract(empty_slots_.begin()).value();
    }
    if (slot) {
      const FilePosition position = map_.get_slot_position(*slot);
      const uint64_t size = map_.get_segment_size();
      const bool is_allocated = co_await disk_.allocate_range(position.file_name, position.offset, size);
      if (is_allocated) co_return slot;
      // The failed call may have taken all remaining space.
      const std::vector<DiskFile> files = co_await disk_.list_files();
      if (std::ranges::find(files, position.file_name, &DiskFile::name) != files.end()) {
        co_await disk_.deallocate_range(position.file_name, position.offset, size);
      }
      empty_slots_.insert(*slot);
    }
    if (!spares_.empty()) break;
    if (discarded_slots_.empty()) co_return std::nullopt;
    const bool is_deallocated = co_await deallocate_slot(false);
    if (!is_deallocated) co_return std::nullopt;
  }
  const SlotIndex slot = spares_.back().slot;
  spares_.pop_back();
  co_return slot;
}

void SlotAllocator::discard_oldest_spare() {
  table_.set_slot(discarded_slots_.emplace_back(spares_.front().slot), {SlotState::kDiscarded});
  spares_.pop_front();
}

void SlotAllocator::discard_spares() {
  while (!spares_.empty()) discard_oldest_spare();
}

uint64_t SlotAllocator::get_unused_size() const {
  return (spares_.size() + discarded_slots_.size() + deallocating_count_) * map_.get_segment_size();
}

void SlotAllocator::return_space(uint64_t max_spare_size, bool is_paced) {
  max_spare_size_ = max_spare_size;
  is_paced_ = is_paced;
  if (!is_returning_space_) tasks_.start_task(run_deallocation());
}

Task<> SlotAllocator::run_deallocation() {
  is_returning_space_ = true;
  for (bool is_deallocated = true; is_deallocated;) {
    // The other spares stay available for reuse meanwhile.
    if (discarded_slots_.empty() && !spares_.empty() &&
        (spares_.size() * map_.get_segment_size() > max_spare_size_ ||
         spares_.front().expiry_time <= disk_.get_loop().get_time())) {
      discard_oldest_spare();
    }
    if (discarded_slots_.empty()) break;
    is_deallocated = co_await deallocate_slot(true);
  }
  is_returning_space_ = false;
}

Task<bool> SlotAllocator::deallocate_slot(bool may_pause) {
  const SlotIndex slot = discarded_slots_.back();
  discarded_slots_.pop_back();
  ++deallocating_count_;
  // Otherwise a restart could take the slot for a spare, whose space is reserved.
  co_await table_.flush_changes();
  const FilePosition position = map_.get_slot_position(slot);
  bool is_deallocated = true;
  for (uint64_t offset = 0; is_deallocated && offset < map_.get_segment_size();) {
    const bool is_paced = may_pause && is_paced_;
    const uint64_t size =
        std::min(is_paced ? settings_.deallocation_step_size : UINT64_MAX, map_.get_segment_size() - offset);
    const TimePoint start_time = disk_.get_loop().get_time();
    is_deallocated = co_await disk_.deallocate_range(position.file_name, position.offset + offset, size);
    if (is_paced) co_await pause_deallocation(disk_.get_loop(), start_time);
    offset += size;
  }
  if (is_deallocated) table_.set_slot(slot, {SlotState::kEmpty});
  --deallocating_count_;
  add_slot(slot);
  co_return is_deallocated;
}

}  // namespace redoguard::storage
