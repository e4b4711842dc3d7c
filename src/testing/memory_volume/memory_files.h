#pragma once

#include <map>

#include "common/runtime/disk.h"

namespace redoguard {

// Sparse files in a fixed amount of memory, which the constructor touches. Not thread-safe.
class MemoryFiles {
 public:
  explicit MemoryFiles(uint64_t capacity);
  ~MemoryFiles();
  MemoryFiles(const MemoryFiles&) = delete;
  MemoryFiles& operator=(const MemoryFiles&) = delete;

  // `read_buffer` receives the bytes of kRead.
  [[nodiscard]] Result<DiskResponse> execute_request(const DiskRequest& request, char* read_buffer);
  [[nodiscard]] uint64_t get_used_size() const { return capacity_ - free_chunks_.size() * kChunkSize; }

 private:
  // The unit of allocation. The masks have one bit per block.
  struct Chunk {
    char* bytes = nullptr;
    uint64_t reserved_mask = 0;
    uint64_t written_mask = 0;  // The other blocks read as zeros, so a new chunk needs no clearing.
  };
  struct File {
    uint64_t size = 0;
    std::map<uint64_t, Chunk> chunks;  // By offset / kChunkSize.
  };
  static constexpr uint64_t kChunkSize = 64 * kDiskBlockSize;

  // The bits of the blocks of chunk `chunk_index` that overlap `range`.
  static uint64_t get_block_mask(uint64_t chunk_index, DiskRange range);
  static void read_bytes(const File& file, DiskRange range, char* buffer);
  static std::vector<DiskRange> list_data_ranges(const File& file, DiskRange range);
  Result<DiskResponse> reserve_range(File& file, DiskRange range);
  Result<DiskResponse> write_bytes(File& file, uint64_t offset, ByteSpan data);
  // Blocks that `range` covers only in part stay allocated, and that part becomes zero.
  void release_range(File& file, DiskRange range);

  const uint64_t capacity_;
  char* memory_ = nullptr;
  std::vector<char*> free_chunks_;
  std::map<std::string, File> files_;
};

}  // namespace redoguard
