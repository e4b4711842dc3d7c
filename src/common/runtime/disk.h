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
// change names or sizes are atomic, and durable on completion. Concurrent requests run in any order.
enum class DiskOperation : uint8_t {
  kRead,          // `size` bytes at `offset`. Holes and bytes past the end of the file are zero.
  kWrite,         // `data` at `offset`, inside the file's size. Durable after a later kSync of the file.
  kWriteDurable,  // Like kWrite; this write is durable on completion.
  kSync,          // Makes the file's completed writes durable.
  kResize,        // Creates the file if absent and sets its size to `size`. New bytes are a hole.
  kAllocate,      // Creates the file if absent, grows it to `size` with zeros, and reserves all its space.
  kRename,        // To `new_file_name`, which does not exist.
  kRemove,
  kListFiles,
  kGetFreeSize,
};

struct DiskRequest {
  DiskOperation operation = DiskOperation::kRead;
  std::string file_name;
  uint64_t offset = 0;
  uint64_t size = 0;
  SharedBytes data;  // Unchanged until completion, and possibly overwritten after it.
  std::string new_file_name;
};

struct DiskFile {
  std::string name;
  uint64_t size = 0;
};

struct DiskResponse {
  SharedBytes data;             // kRead.
  std::vector<DiskFile> files;  // kListFiles, ascending by name.
  uint64_t free_size = 0;       // kGetFreeSize.
};

// Errors: kNotFound if the file is absent; kDiskFull only from kResize, kAllocate and writes to space that is
// not reserved, which may then be partly written; kIoError otherwise.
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
