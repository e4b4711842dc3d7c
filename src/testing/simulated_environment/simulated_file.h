#pragma once

#include <absl/container/btree_map.h>

#include "common/runtime/disk.h"
#include "testing/simulated_environment/scheduler.h"

namespace redoguard {

// A sparse file that remembers which writes are not durable. Copies share their blocks.
class SimulatedFile {
 public:
  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] uint64_t get_used_size() const { return blocks_.size() * kDiskBlockSize; }
  // The disk space that a write of this range would take in addition.
  [[nodiscard]] uint64_t get_unreserved_size(uint64_t offset, uint64_t size) const;
  // Returns their offsets.
  [[nodiscard]] std::vector<uint64_t> list_nonzero_blocks() const;
  [[nodiscard]] std::vector<DiskRange> list_data_ranges(uint64_t offset, uint64_t size) const;
  void resize_file(uint64_t size);
  void reserve_space(uint64_t offset, uint64_t size);
  void deallocate_range(uint64_t offset, uint64_t size);

  // `output` is zeroed.
  void read_range(uint64_t offset, std::span<char> output) const;
  void write_range(uint64_t write_id, uint64_t offset, ByteSpan data);
  void make_writes_durable(const std::function<bool(uint64_t write_id)>& is_included);
  // Each sector keeps its durable content or that of any later write.
  void lose_unsynced_writes(Scheduler& scheduler);

 private:
  using Block = std::array<char, kDiskBlockSize>;
  using BlockPointer = std::shared_ptr<const Block>;  // nullptr is a block of zeros.
  struct BlockVersion {
    uint64_t write_id;
    BlockPointer block;
  };

  uint64_t size_ = 0;
  absl::btree_map<uint64_t, BlockPointer> blocks_;  // Those that are reserved or written.
  // Per block with unsynced writes: the durable version, then the later ones.
  absl::btree_map<uint64_t, std::vector<BlockVersion>> unsynced_blocks_;
};

}  // namespace redoguard
