#include "platform/disk/directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/files/file_owner.h"

namespace redoguard {
namespace {

constexpr size_t kMaxOpenFileCount = 512;
// The io_uring of a process that has ended holds the lock until the kernel has finished its requests.
constexpr Duration kLockTimeout = 3s;
constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

// Returns an error number, or 0.
int allocate_range(int descriptor, off_t start, off_t end) {
  int error_number = start < end ? EINTR : 0;
  while (error_number == EINTR) error_number = posix_fallocate(descriptor, start, end - start);
  return error_number;
}

// Allocated bytes are left out, because XFS needs free space for the whole range of the call.
int allocate_file(int descriptor, off_t size) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return errno;
  return allocate_range(descriptor, status.st_blocks * S_BLKSIZE >= status.st_size ? status.st_size : 0,
                        size);
}

// Returns an error number, or 0. This process or a killed one may have created any directory up to the root
// of the file system, except for one that it cannot read.
int sync_with_ancestors(int descriptor) {
  struct stat status {};
  if (fsync(descriptor) != 0 || fstat(descriptor, &status) != 0) return errno;
  for (std::string path = "..";; path += "/..") {
    const OwnedDescriptor ancestor(openat(descriptor, path.c_str(), kDirectoryFlags));
    const struct stat child_status = status;
    if (ancestor.get_number() < 0) return 0;
    if (fstat(ancestor.get_number(), &status) != 0) return errno;
    if (status.st_dev != child_status.st_dev || status.st_ino == child_status.st_ino) return 0;
    if (fsync(ancestor.get_number()) != 0) return errno;
  }
}

// Checked before any file changes, because the earlier release refuses a migrated directory.
bool lacks_hole_punching(int descriptor) {
  constexpr const char* kProbeFileName = "hole-probe";
  const OwnedDescriptor file = open_private_file(descriptor, kProbeFileName, O_WRONLY | O_CREAT);
  unlinkat(descriptor, kProbeFileName, 0);
  return fallocate(file.get_number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kDiskBlockSize) != 0 &&
         errno == EOPNOTSUPP;
}

}  // namespace

using enum DiskOperation;

Result<std::unique_ptr<Directory>> Directory::open_directory(const std::filesystem::path& path) {
  if (Result<> result = create_private_directory(path); !result) return tl::unexpected(result.error());
  OwnedDescriptor descriptor(open(path.c_str(), kDirectoryFlags));
  if (!descriptor.is_open()) {
    return make_error(ErrorCode::kIoError, "cannot open directory={}: {}", path.string(),
                      std::system_category().message(errno));
  }
  if (lacks_hole_punching(descriptor.get_number())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file system of directory={} cannot punch holes; use one that can, such as ext4 or XFS",
        path.string());
  }
  Result<DirectoryLock> lock = DirectoryLock::acquire_lock(path, DirectoryLock::Mode::kWrite, kLockTimeout);
  if (!lock && lock.error().code == ErrorCode::kConflict)
    return make_error(ErrorCode::kConflict, "another storage process uses directory={}", path.string());
  if (!lock) return tl::unexpected(lock.error());
  auto directory = std::make_unique<Directory>(path, std::move(descriptor), std::move(*lock));
  if (const int error_number = sync_with_ancestors(directory->descriptor_.get_number()))
    return directory->make_system_error("fsync", ".", error_number);
  if (Result<> result = directory->drop_cached_bytes(); !result) return tl::unexpected(result.error());
  return directory;
}

// After a failed writeback, the page cache holds clean bytes that the disk lacks.
Result<> Directory::drop_cached_bytes() const {
  const Result<DiskResponse> listing = list_files();
  if (!listing) return tl::unexpected(listing.error());
  for (const DiskFile& entry : listing->files) {
    const OwnedDescriptor file(openat(descriptor_.get_number(), entry.name.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.get_number() >= 0) posix_fadvise(file.get_number(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return {};
}

tl::unexpected<Error> Directory::make_system_error(const char* call, const std::string& name,
                                                   int error_number) const {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if ((error_number == ENOSPC || error_number == EDQUOT) && call != std::string_view("fsync")) {
    code = ErrorCode::kDiskFull;
  }
  return make_error(code, "{} of file={}: {}", call, (path_ / name).string(),
                    std::system_category().message(error_number));
}

Result<std::shared_ptr<OwnedDescriptor>> Directory::open_file(const std::string& name) {
  return open_cached_file(name, {});
}

Result<std::shared_ptr<OwnedDescriptor>> Directory::open_file_for_thread(const std::string& name) {
  return open_cached_file(name, std::this_thread::get_id());
}

Result<std::shared_ptr<OwnedDescriptor>> Directory::open_cached_file(const std::string& name,
                                                                     std::thread::id thread_id) {
  const std::pair key(name, thread_id);
  const std::lock_guard lock(mutex_);
  if (const auto file = open_files_.find(key); file != open_files_.end()) return file->second;
  int descriptor = openat(descriptor_.get_number(), name.c_str(), O_RDWR | O_CLOEXEC | O_DIRECT);
  if (descriptor < 0 && errno == EINVAL) {
    descriptor = openat(descriptor_.get_number(), name.c_str(), O_RDWR | O_CLOEXEC);
  }
  if (descriptor < 0) return make_system_error("open", name, errno);
  if (open_files_.size() >= kMaxOpenFileCount) open_files_.erase(open_files_.begin());
  return open_files_[key] = std::make_shared<OwnedDescriptor>(descriptor);
}

Result<DiskResponse> Directory::execute_request(const DiskRequest& request, char* read_buffer) {
  switch (request.operation) {
    case kResize:
    case kAllocate:
    case kAllocateRange:
      return change_size(request);
    case kDeallocateRange:
      return deallocate_range(request);
    case kListDataRanges:
      return list_data_ranges(request);
    case kRemove:
      return remove_file(request.file_name);
    case kListFiles:
      return list_files();
    case kGetFreeSize: {
      if (Result<> result = check_path(); !result) return tl::unexpected(result.error());
      struct statvfs statistics {};
      if (fstatvfs(descriptor_.get_number(), &statistics) != 0)
        return make_system_error("statvfs", ".", errno);
      return DiskResponse{.free_size = statistics.f_bavail * statistics.f_frsize};
    }
    default:
      return transfer_bytes(request, read_buffer);
  }
}

Result<> Directory::check_path() const {
  struct stat opened {};
  struct stat current {};
  if (fstat(descriptor_.get_number(), &opened) != 0 || stat(path_.c_str(), &current) != 0) {
    return make_system_error("stat", ".", errno);
  }
  if (opened.st_dev == current.st_dev && opened.st_ino == current.st_ino) return {};
  return make_error(
      ErrorCode::kIoError,
      "directory={} was replaced after storage opened it, for example by a mount; start storage again",
      path_.string());
}

Result<DiskResponse> Directory::transfer_bytes(const DiskRequest& request, char* read_buffer) {
  // Only grouped writes overlap other flushes of their file.
  const auto file = request.operation == kWriteGrouped ? open_file_for_thread(request.file_name)
                                                       : open_file(request.file_name);
  if (!file) return tl::unexpected(file.error());
  const int descriptor = (*file)->get_number();
  if (request.operation == kSync) {
    if (fdatasync(descriptor) != 0) return make_system_error("fsync", request.file_name, errno);
    return {};
  }
  const bool is_read = request.operation == kRead;
  iovec rest = is_read ? iovec{read_buffer, request.size}
                       : iovec{const_cast<char*>(request.data.data()), request.data.size()};
  for (uint64_t offset = request.offset; rest.iov_len != 0;) {
    const ssize_t size =
        is_read ? preadv(descriptor, &rest, 1, offset)
                : pwritev2(descriptor, &rest, 1, offset, request.operation == kWrite ? 0 : RWF_DSYNC);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return make_system_error(is_read ? "read" : "write", request.file_name, errno);
    offset += size;
    rest = {static_cast<char*>(rest.iov_base) + size, rest.iov_len - size};
    if (is_read && (size == 0 || size % kDiskBlockSize != 0)) {
      std::memset(rest.iov_base, 0, rest.iov_len);
      break;
    }
  }
  return {};
}

Result<DiskResponse> Directory::change_size(const DiskRequest& request) {
  const std::string& name = request.file_name;
  const bool is_new = faccessat(descriptor_.get_number(), name.c_str(), F_OK, 0) != 0;
  const OwnedDescriptor file = open_private_file(descriptor_.get_number(), name.c_str(), O_RDWR | O_CREAT);
  if (file.get_number() < 0) return make_system_error("create", name, errno);
  if (is_new) {
    if (Result<DiskResponse> result = sync_directory(); !result) return result;
  }
  if (request.operation != kResize) {
    const auto end = static_cast<off_t>(request.offset + request.size);
    const int error_number = request.operation == kAllocate
                                 ? allocate_file(file.get_number(), end)
                                 : allocate_range(file.get_number(), static_cast<off_t>(request.offset), end);
    if (error_number != 0) return make_system_error("fallocate", name, error_number);
  } else if (ftruncate(file.get_number(), request.size) != 0) {
    return make_system_error("truncate", name, errno);
  }
  if (fsync(file.get_number()) != 0) return make_system_error("fsync", name, errno);
  return {};
}

Result<DiskResponse> Directory::deallocate_range(const DiskRequest& request) {
  // See open_file_for_thread.
  const OwnedDescriptor file(openat(descriptor_.get_number(), request.file_name.c_str(), O_RDWR | O_CLOEXEC));
  const int descriptor = file.get_number();
  if (descriptor < 0) return make_system_error("open", request.file_name, errno);
  while (fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(request.offset),
                   static_cast<off_t>(request.size)) != 0) {
    if (errno != EINTR) return make_system_error("hole punching", request.file_name, errno);
  }
  if (fsync(descriptor) != 0) return make_system_error("fsync", request.file_name, errno);
  return {};
}

Result<DiskResponse> Directory::list_data_ranges(const DiskRequest& request) {
  const auto file = open_file(request.file_name);
  if (!file) return tl::unexpected(file.error());
  const int descriptor = (*file)->get_number();
  const auto limit = static_cast<off_t>(request.offset + request.size);
  DiskResponse response;
  for (auto offset = static_cast<off_t>(request.offset); offset < limit;) {
    const off_t start = lseek(descriptor, offset, SEEK_DATA);
    if (start >= limit || (start < 0 && errno == ENXIO)) break;
    offset = start < 0 ? start : lseek(descriptor, start, SEEK_HOLE);
    if (offset < 0) return make_system_error("lseek", request.file_name, errno);
    response.ranges.push_back({static_cast<uint64_t>(start), static_cast<uint64_t>(std::min(offset, limit))});
  }
  return response;
}

Result<DiskResponse> Directory::remove_file(const std::string& name) {
  if (unlinkat(descriptor_.get_number(), name.c_str(), 0) != 0)
    return make_system_error("unlink", name, errno);
  std::unique_lock lock(mutex_);
  // Closing a removed file frees its blocks, which is too slow to do under the lock.
  const auto previous_files = open_files_;
  absl::erase_if(open_files_, [&](const auto& entry) { return entry.first.first == name; });
  lock.unlock();
  return sync_directory();
}

Result<DiskResponse> Directory::sync_directory() const {
  if (fsync(descriptor_.get_number()) != 0) return make_system_error("fsync", ".", errno);
  return {};
}

Result<DiskResponse> Directory::list_files() const {
  DiskResponse response;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code size_error;  // Subdirectories, and files that are being removed, are left out.
    const uint64_t size = entry->file_size(size_error);
    if (!size_error && entry->path().filename() != kLockFileName)
      response.files.push_back({entry->path().filename(), size});
  }
  if (error) return make_system_error("list", ".", error.value());
  std::ranges::sort(response.files, {}, &DiskFile::name);
  return response;
}

}  // namespace redoguard
