#include "testing/memory_volume/memory_files.h"

#include <sys/mman.h>

#include <cstring>
#include <thread>

#include "common/base/check.h"

namespace redoguard {

MemoryFiles::MemoryFiles(uint64_t capacity) : capacity_(round_up(capacity, kChunkSize)) {
  void* memory = mmap(nullptr, capacity_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REDOGUARD_CHECK(memory != MAP_FAILED, "cannot map capacity={}: errno={}", capacity_, errno);
  memory_ = static_cast<char*>(memory);
  madvise(memory_, capacity_, MADV_HUGEPAGE);
  for (uint64_t offset = capacity_; offset > 0; offset -= kChunkSize)
    free_chunks_.push_back(memory_ + offset - kChunkSize);
  constexpr uint64_t kThreadCount = 8;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (uint64_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back(
        [start = memory_ + capacity_ / kThreadCount * index, size = capacity_ / kThreadCount] {
          for (uint64_t offset = 0; offset < size; offset += kDiskBlockSize) start[offset] = 1;
        });
  }
}

MemoryFiles::~MemoryFiles() { munmap(memory_, capacity_); }

Result<DiskResponse> MemoryFiles::execute_request(const DiskRequest& request, char* read_buffer) {
  using enum DiskOperation;
  const DiskOperation operation = request.operation;
  DiskResponse response;
  if (operation == kGetFreeSize) return DiskResponse{.free_size = capacity_ - get_used_size()};
  if (operation == kListFiles) {
    for (const auto& [name, file] : files_) response.files.push_back({name, file.size});
    return response;
  }
  const bool creates_file = operation == kResize || operation == kAllocate || operation == kAllocateRange;
  const auto entry =
      creates_file ? files_.try_emplace(request.file_name).first : files_.find(request.file_name);
  if (entry == files_.end()) return make_error(ErrorCode::kNotFound, "file={} is absent", request.file_name);
  File& file = entry->second;
  const DiskRange range{request.offset, request.offset + request.size};
  switch (operation) {
    case kRead:
      read_bytes(file, range, read_buffer);
      break;
    case kWrite:
    case kWriteDurable:
    case kWriteGrouped:
      return write_bytes(file, request.offset, request.data.get_span());
    case kResize:
      if (request.size < file.size) release_range(file, {request.size, round_up(file.size, kChunkSize)});
      file.size = request.size;
      break;
    case kAllocate:
      return reserve_range(file, {0, range.end});
    case kAllocateRange:
      return reserve_range(file, range);
    case kDeallocateRange:
      release_range(file, range);
      break;
    case kRemove:
      release_range(file, {0, round_up(file.size, kChunkSize)});
      files_.erase(entry);
      break;
    case kListDataRanges:
      response.ranges = list_data_ranges(file, range);
      break;
    case kSync:
    case kListFiles:
    case kGetFreeSize:
      break;
  }
  return response;
}

uint64_t MemoryFiles::get_block_mask(uint64_t chunk_index, DiskRange range) {
  const uint64_t chunk_start = chunk_index * kChunkSize;
  const auto get_mask_below = [chunk_start](uint64_t offset) {
    const uint64_t block_count = (std::max(offset, chunk_start) - chunk_start) / kDiskBlockSize;
    return block_count >= 64 ? UINT64_MAX : (uint64_t{1} << block_count) - 1;
  };
  return get_mask_below(round_up(range.end, kDiskBlockSize)) & ~get_mask_below(range.start);
}

void MemoryFiles::read_bytes(const File& file, DiskRange range, char* buffer) {
  for (uint64_t offset = range.start; offset < range.end;
       offset += kDiskBlockSize, buffer += kDiskBlockSize) {
    const auto chunk = file.chunks.find(offset / kChunkSize);
    if (chunk != file.chunks.end() &&
        (chunk->second.written_mask & get_block_mask(chunk->first, {offset, offset + 1})) != 0) {
      std::memcpy(buffer, chunk->second.bytes + offset % kChunkSize, kDiskBlockSize);
    } else {
      std::memset(buffer, 0, kDiskBlockSize);
    }
  }
}

std::vector<DiskRange> MemoryFiles::list_data_ranges(const File& file, DiskRange range) {
  std::vector<DiskRange> ranges;
  for (auto chunk = file.chunks.lower_bound(range.start / kChunkSize);
       chunk != file.chunks.end() && chunk->first * kChunkSize < range.end; ++chunk) {
    for (uint64_t mask = chunk->second.written_mask & get_block_mask(chunk->first, range); mask != 0;
         mask &= mask - 1) {
      const uint64_t start = chunk->first * kChunkSize + std::countr_zero(mask) * kDiskBlockSize;
      if (ranges.empty() || ranges.back().end != start) ranges.push_back({std::max(start, range.start)});
      ranges.back().end = std::min(start + kDiskBlockSize, range.end);
    }
  }
  return ranges;
}

Result<DiskResponse> MemoryFiles::reserve_range(File& file, DiskRange range) {
  for (uint64_t index = range.start / kChunkSize; index * kChunkSize < range.end; ++index) {
    if (!file.chunks.contains(index)) {
      if (free_chunks_.empty()) return make_error(ErrorCode::kDiskFull, "capacity={} is used up", capacity_);
      file.chunks[index].bytes = free_chunks_.back();
      free_chunks_.pop_back();
    }
    file.chunks[index].reserved_mask |= get_block_mask(index, range);
    file.size = std::max(file.size, std::min(range.end, (index + 1) * kChunkSize));
  }
  return {};
}

Result<DiskResponse> MemoryFiles::write_bytes(File& file, uint64_t offset, ByteSpan data) {
  const DiskRange range{offset, offset + data.size()};
  if (Result<DiskResponse> result = reserve_range(file, range); !result) return result;
  while (!data.empty()) {
    Chunk& chunk = file.chunks[offset / kChunkSize];
    const size_t size = std::min<size_t>(data.size(), kChunkSize - offset % kChunkSize);
    std::memcpy(chunk.bytes + offset % kChunkSize, data.data(), size);
    chunk.written_mask |= get_block_mask(offset / kChunkSize, range);
    offset += size;
    data.remove_prefix(size);
  }
  return {};
}

void MemoryFiles::release_range(File& file, DiskRange range) {
  const DiskRange whole_blocks{round_up(range.start, kDiskBlockSize), range.end - range.end % kDiskBlockSize};
  const auto clear_bytes = [&file](uint64_t start, uint64_t end) {
    if (const auto chunk = file.chunks.find(start / kChunkSize); start < end && chunk != file.chunks.end())
      std::memset(chunk->second.bytes + start % kChunkSize, 0, end - start);
  };
  clear_bytes(range.start, std::min(whole_blocks.start, range.end));
  clear_bytes(std::max(whole_blocks.end, range.start), range.end);
  for (auto entry = file.chunks.lower_bound(range.start / kChunkSize);
       entry != file.chunks.end() && entry->first * kChunkSize < range.end;) {
    Chunk& chunk = entry->second;
    chunk.reserved_mask &= ~get_block_mask(entry->first, whole_blocks);
    chunk.written_mask &= chunk.reserved_mask;
    if (chunk.reserved_mask == 0) free_chunks_.push_back(chunk.bytes);
    entry = chunk.reserved_mask == 0 ? file.chunks.erase(entry) : std::next(entry);
  }
}

}  // namespace redoguard
