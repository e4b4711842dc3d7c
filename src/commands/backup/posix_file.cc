#include "commands/backup/posix_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/files/file_owner.h"

namespace redoguard::backup {
namespace {

std::shared_ptr<char> allocate_aligned_buffer(uint64_t size) {
  const auto buffer = std::make_shared_for_overwrite<char[]>(size + kDiskBlockSize);
  return {buffer, buffer.get() + (-reinterpret_cast<uintptr_t>(buffer.get()) % kDiskBlockSize)};
}

}  // namespace

PosixFile::PosixFile(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(open_private_file(path_, flags)) {
  if (!descriptor_.is_open()) throw_system_error("open");
}

void PosixFile::throw_system_error(std::string_view operation) const {
  const std::string reason = std::generic_category().message(errno);
  throw BackupError(ErrorCode::kIoError, "cannot {} file={}: {}", operation, path_.string(), reason);
}

uint64_t PosixFile::get_size() const {
  struct stat status {};
  if (fstat(descriptor_.get_number(), &status) != 0) throw_system_error("stat");
  return status.st_size;
}

bool PosixFile::select_direct_io(uint64_t offset, uint64_t size) const {
  const bool is_direct = size >= kMinDirectSize && (offset | size) % kDiskBlockSize == 0;
  return fcntl(descriptor_.get_number(), F_SETFL, is_direct ? O_DIRECT : 0) == 0 && is_direct;
}

SharedBytes PosixFile::read_range(uint64_t offset, uint64_t size) const {
  std::ignore = select_direct_io(offset, size);
  const std::shared_ptr<char> buffer = allocate_aligned_buffer(size);
  for (uint64_t read_size = 0; read_size < size;) {
    const ssize_t count = pread(descriptor_.get_number(), buffer.get() + read_size, size - read_size,
                                static_cast<off_t>(offset + read_size));
    if (count < 0) throw_system_error("read");
    if (count == 0) throw BackupError(ErrorCode::kCorruption, "file={} is truncated", path_.string());
    read_size += count;
  }
  return {buffer, {buffer.get(), size}};
}

void PosixFile::write_range(uint64_t offset, ByteSpan bytes) const {
  std::shared_ptr<char> buffer;
  if (select_direct_io(offset, bytes.size())) {
    buffer = allocate_aligned_buffer(bytes.size());
    bytes = {buffer.get(), bytes.copy(buffer.get(), bytes.size())};
  }
  for (uint64_t written_size = 0; written_size < bytes.size();) {
    const ssize_t count = pwrite(descriptor_.get_number(), bytes.data() + written_size,
                                 bytes.size() - written_size, static_cast<off_t>(offset + written_size));
    if (count < 0) throw_system_error("write");
    written_size += count;
  }
}

void PosixFile::sync_file() const {
  if (fsync(descriptor_.get_number()) != 0) throw_system_error("flush");
  posix_fadvise(descriptor_.get_number(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace redoguard::backup
