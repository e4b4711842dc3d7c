#include "testing/simulated_environment/simulated_file.h"

namespace redoguard {
namespace {

constexpr size_t kSectorSize = 512;

}  // namespace

uint64_t SimulatedFile::get_unreserved_size(uint64_t offset, uint64_t size) const {
  uint64_t unreserved_size = 0;
  for (uint64_t position = offset; position < offset + size; position += kDiskBlockSize) {
    if (!blocks_.contains(position / kDiskBlockSize)) unreserved_size += kDiskBlockSize;
  }
  return unreserved_size;
}

std::vector<uint64_t> SimulatedFile::list_nonzero_blocks() const {
  std::vector<uint64_t> offsets;
  for (const auto& [index, block] : blocks_) {
    if (block) offsets.push_back(index * kDiskBlockSize);
  }
  return offsets;
}

std::vector<DiskRange> SimulatedFile::list_data_ranges(uint64_t offset, uint64_t size) const {
  std::vector<DiskRange> ranges;
  for (auto entry = blocks_.lower_bound(offset / kDiskBlockSize);
       entry != blocks_.end() && entry->first * kDiskBlockSize < offset + size; ++entry) {
    const uint64_t start = entry->first * kDiskBlockSize;
    if (ranges.empty() || ranges.back().end != start) ranges.push_back({start});
    ranges.back().end = start + kDiskBlockSize;
  }
  return ranges;
}

void SimulatedFile::resize_file(uint64_t size) {
  if (size < size_) deallocate_range(size, size_ - size);
  size_ = size;
}

void SimulatedFile::reserve_space(uint64_t offset, uint64_t size) {
  size_ = std::max(size_, offset + size);
  auto next = blocks_.lower_bound(offset / kDiskBlockSize);
  for (uint64_t index = offset / kDiskBlockSize; index * kDiskBlockSize < offset + size; ++index) {
    next = std::next(blocks_.try_emplace(next, index));
  }
}

void SimulatedFile::deallocate_range(uint64_t offset, uint64_t size) {
  const uint64_t first_index = round_up(offset, kDiskBlockSize) / kDiskBlockSize;
  const uint64_t end_index = round_up(offset + size, kDiskBlockSize) / kDiskBlockSize;
  blocks_.erase(blocks_.lower_bound(first_index), blocks_.lower_bound(end_index));
  unsynced_blocks_.erase(unsynced_blocks_.lower_bound(first_index), unsynced_blocks_.lower_bound(end_index));
}

void SimulatedFile::read_range(uint64_t offset, std::span<char> output) const {
  for (auto entry = blocks_.lower_bound(offset / kDiskBlockSize);
       entry != blocks_.end() && entry->first * kDiskBlockSize < offset + output.size(); ++entry) {
    if (entry->second)
      std::memcpy(&output[entry->first * kDiskBlockSize - offset], entry->second->data(), kDiskBlockSize);
  }
}

void SimulatedFile::write_range(uint64_t write_id, uint64_t offset, ByteSpan data) {
  static constexpr Block kZeroBlock{};
  for (uint64_t index = offset / kDiskBlockSize; !data.empty(); ++index, data.remove_prefix(kDiskBlockSize)) {
    BlockPointer block;
    if (!data.starts_with(get_object_bytes(kZeroBlock))) {
      block = std::make_shared<Block>(load_unaligned<Block>(data.data()));
    }
    BlockPointer& current = blocks_[index];
    std::vector<BlockVersion>& versions = unsynced_blocks_[index];
    if (versions.empty()) versions.push_back({0, current});
    versions.push_back({write_id, block});
    current = std::move(block);
  }
}

void SimulatedFile::make_writes_durable(const std::function<bool(uint64_t)>& is_included) {
  for (auto entry = unsynced_blocks_.begin(); entry != unsynced_blocks_.end();) {
    std::vector<BlockVersion>& versions = entry->second;
    auto durable = versions.end() - 1;
    while (durable != versions.begin() && !is_included(durable->write_id)) --durable;
    versions.erase(versions.begin(), durable);
    entry = versions.size() == 1 ? unsynced_blocks_.erase(entry) : std::next(entry);
  }
}

void SimulatedFile::lose_unsynced_writes(Scheduler& scheduler) {
  for (const auto& [index, versions] : std::exchange(unsynced_blocks_, {})) {
    if (scheduler.draw_percent(70)) {
      blocks_[index] = scheduler.draw_element(versions).block;
      continue;
    }
    auto torn = std::make_shared<Block>();
    for (size_t offset = 0; offset < kDiskBlockSize; offset += kSectorSize) {
      if (const BlockPointer source = scheduler.draw_element(versions).block) {
        std::memcpy(torn->data() + offset, source->data() + offset, kSectorSize);
      }
    }
    blocks_[index] = std::move(torn);
  }
}

}  // namespace redoguard
