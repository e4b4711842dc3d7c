#include "query/sql/executor/temporary_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <functional>

#include "common/base/checksum.h"
#include "common/base/thread_setup.h"
#include "common/base/time.h"
#include "query/sql/types/sql_error.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kDiskFullCode = "53100";
constexpr std::string_view kConfigurationLimitExceededCode = "53400";
constexpr std::string_view kIoErrorCode = "58030";

constexpr size_t kTemporaryFileThreadCount = 4;
constexpr size_t kTemporaryWriteSize = kMebibyte;
// The volume may also hold a site's storage, which recycles redo that standbys need below 2 GiB of free
// space, and refuses commits below 1 GiB.
constexpr uint64_t kMinVolumeReserve = 4 * kGibibyte;
constexpr uint64_t kMaxVolumeReserve = 16 * kGibibyte;

TemporaryFileSettings& get_mutable_file_settings() {
  static TemporaryFileSettings settings;
  return settings;
}

// `function` returns an errno value, or 0.
std::future<int> start_file_operation(std::function<int()> function) {
  static asio::thread_pool pool(kTemporaryFileThreadCount);
  std::packaged_task<int()> task(std::move(function));
  std::future<int> result = task.get_future();
  asio::post(pool, [queued_task = std::move(task)]() mutable {
    thread_local bool is_set_up = false;
    if (!std::exchange(is_set_up, true)) {
      set_up_thread("temporary-files");
      leave_dedicated_core();
    }
    queued_task();
  });
  return result;
}

// Each wait is shorter than the work of one slice, so the thread is as responsive as if it computed.
int await_file_operation(std::future<int>& operation) {
  while (operation.wait_for(50us) != std::future_status::ready) {
    if (WorkMeter* meter = WorkMeter::find_current()) meter->end_slice();
  }
  return operation.get();
}

// The result of a system call on another thread. Only the waiting thread creates the exception.
void check_file_operation(int error_number, std::string_view operation) {
  if (error_number == 0) return;
  throw_error(error_number == ENOSPC || error_number == EDQUOT ? kDiskFullCode : kIoErrorCode,
              "cannot {} a temporary file in temporary_directory={}: {}", operation,
              get_temporary_file_settings().directory.string(),
              std::generic_category().message(error_number));
}

}  // namespace

// The methods return an errno value, or 0.
struct TemporaryFile::Descriptor {
  Descriptor() = default;
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  // Freeing the blocks of a large file takes seconds.
  ~Descriptor() {
    if (number >= 0) start_file_operation([closed_number = number] { return close(closed_number); });
  }

  int write_bytes(const std::filesystem::path& directory, uint64_t offset, ByteSpan bytes) {
    if (number < 0) number = open(directory.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600);
    struct statvfs volume {};
    if (number < 0 || fstatvfs(number, &volume) != 0) return errno;
    const uint64_t reserve = compute_volume_reserve(volume.f_blocks * volume.f_frsize);
    if (volume.f_bavail * volume.f_frsize < reserve + bytes.size()) return ENOSPC;
    while (!bytes.empty()) {
      const ssize_t size = pwrite(number, bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (size < 0) return errno;
      bytes.remove_prefix(size);
      offset += size;
    }
    return 0;
  }

  int read_bytes(uint64_t offset, Bytes& bytes, int flags) const {
    const iovec range{bytes.data(), bytes.size()};
    const ssize_t size = preadv2(number, &range, 1, static_cast<off_t>(offset), flags);
    return size < 0 ? errno : size == std::ssize(bytes) ? 0 : EIO;
  }

  int number = -1;  // The first write opens the file.
};

uint64_t compute_volume_reserve(uint64_t volume_size) {
  return std::clamp(volume_size / 10, std::min(volume_size / 2, kMinVolumeReserve), kMaxVolumeReserve);
}

void configure_temporary_files(TemporaryFileSettings settings) {
  get_temporary_file_budget().limit = settings.max_size;
  get_mutable_file_settings() = std::move(settings);
}

const TemporaryFileSettings& get_temporary_file_settings() { return get_mutable_file_settings(); }

MemoryBudget& get_temporary_file_budget() {
  static MemoryBudget budget;
  return budget;
}

TemporaryFile::TemporaryFile() : descriptor_(std::make_shared<Descriptor>()) {
  // A run that cannot wait ends here.
  if (WorkMeter* meter = WorkMeter::find_current()) meter->end_slice();
}

TemporaryFile::~TemporaryFile() = default;

TemporaryFile::Block TemporaryFile::append_block(ByteSpan bytes) {
  add_current_cost(bytes.size() / 4);
  if (!buffer_.empty() && buffer_.size() + bytes.size() > kTemporaryWriteSize) start_write();
  const Block block{buffer_offset_ + buffer_.size(), static_cast<uint32_t>(bytes.size()),
                    compute_crc32c(bytes)};
  buffer_.reserve(kTemporaryWriteSize);
  buffer_.append(bytes);
  return block;
}

void TemporaryFile::start_write() {
  if (pending_write_.valid()) check_file_operation(await_file_operation(pending_write_), "write");
  const uint64_t offset = std::exchange(buffer_offset_, buffer_offset_ + buffer_.size());
  if (!charge_.set_size(buffer_offset_)) {
    throw_error(kConfigurationLimitExceededCode,
                "the temporary files of this instance exceed temporary_file_limit={}MiB",
                charge_.get_limit() / kMebibyte);
  }
  pending_write_ = start_file_operation(
      [descriptor = descriptor_, directory = get_temporary_file_settings().directory, offset,
       bytes = std::exchange(buffer_, {})] { return descriptor->write_bytes(directory, offset, bytes); });
}

void TemporaryFile::flush_blocks() {
  if (!buffer_.empty()) start_write();
  if (pending_write_.valid()) check_file_operation(await_file_operation(pending_write_), "write");
}

void TemporaryFile::read_block(const Block& block, Bytes& bytes) const {
  // A larger copy from the kernel's cache would also delay the thread.
  constexpr size_t kMaxInlineReadSize = 256 * kKibibyte;
  add_current_cost(4 * WorkMeter::kUnitCost + block.size / 4);
  bytes.resize(block.size);
  if (block.size > kMaxInlineReadSize || descriptor_->read_bytes(block.offset, bytes, RWF_NOWAIT) != 0) {
    const auto buffer = std::make_shared<Bytes>(std::move(bytes));
    std::future<int> read = start_file_operation([descriptor = descriptor_, offset = block.offset, buffer] {
      return descriptor->read_bytes(offset, *buffer, 0);
    });
    check_file_operation(await_file_operation(read), "read");
    bytes = std::move(*buffer);
  }
  // Rows hold pointers, so damage must not reach their decoder.
  if (compute_crc32c(bytes) != block.checksum) check_file_operation(EBADMSG, "read");
}

}  // namespace redoguard::sql
