#pragma once

// The files of one storage directory. disk/ implements this with io_uring, simulated_environment/ in memory.

#include <new>
#include <vector>

#include "common/base/result.h"
#include "common/runtime/runtime.h"

namespace redoguard {

// Offsets, sizes and buffer addresses of reads and writes are multiples of this.
inline constexpr size_t kDiskBlockSize = 4096;

// A crash leaves each 512-byte sector of a write that is not durable either old or new. Operations that
// change names, sizes or allocations are durable on completion. Concurrent requests run in any order.
enum class DiskOperation : uint8_t {
  kRead,             // `size` bytes at `offset`. Holes and bytes past the end of the file are zero.
  kWrite,            // `data` at `offset`, inside the file's size. Durable after a later kSync of the file.
  kWriteDurable,     // Like kWrite; this write is durable on completion.
  kWriteGrouped,     // Like kWriteDurable; shares one flush with other such writes to the file.
  kSync,             // Makes the file's completed writes durable.
  kResize,           // Creates the file if absent and sets its size to `size`. New bytes are a hole.
  kAllocate,         // Creates the file if absent, grows it to `size` with zeros, and reserves all its space.
  kAllocateRange,    // Like kAllocate, but reserves only `size` bytes at `offset`.
  kDeallocateRange,  // Makes a hole of `size` bytes at `offset`. The file keeps its size.
  kRemove,
  kListFiles,
  kListDataRanges,  // All other bytes among `size` bytes at `offset` are zero.
  kGetFreeSize,
};

struct DiskRequest {
  DiskOperation operation = DiskOperation::kRead;
  std::string file_name;
  uint64_t offset = 0;
  uint64_t size = 0;
  SharedBytes data;  // Unchanged until completion, and possibly overwritten after it.
};

struct DiskRange {
  uint64_t start = 0;
  uint64_t end = 0;
};

struct DiskFile {
  std::string name;
  uint64_t size = 0;
};

struct DiskResponse {
  SharedBytes data;               // kRead.
  std::vector<DiskFile> files;    // kListFiles, ascending by name.
  std::vector<DiskRange> ranges;  // kListDataRanges, ascending.
  uint64_t free_size = 0;         // kGetFreeSize.
};

// Errors: kNotFound if the file is absent; kDiskFull only from changes of sizes and allocations, and from
// writes to space that is not reserved, all of which may then be partly done; kIoError otherwise.
using DiskCallback = std::function<void(Result<DiskResponse>)>;

// Thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;
  // Called on `loop`. `callback` runs on `loop`, never inside this call, and never if the disk hangs.
  virtual void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) = 0;

  // Uninitialized memory that is aligned for writes.
  [[nodiscard]] virtual std::shared_ptr<char> allocate_buffer(size_t size) {
    static constexpr std::align_val_t kAlignment{kDiskBlockSize};
    return {static_cast<char*>(::operator new(size, kAlignment)),
            [](char* buffer) { ::operator delete(buffer, kAlignment); }};
  }
};

}  // namespace redoguard
