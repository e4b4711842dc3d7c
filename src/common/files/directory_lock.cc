#include "common/files/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "common/files/private_files.h"

namespace redoguard {
namespace {

constexpr Duration kRetryInterval = 5ms;
constexpr off_t kWriterOffset = 0;
constexpr off_t kReaderOffset = 1;

}  // namespace

Result<DirectoryLock> DirectoryLock::acquire_lock(const std::filesystem::path& directory, Mode mode,
                                                  Duration timeout) {
  DirectoryLock lock;
  lock.directory_ = open_private_file(directory, O_RDONLY | O_DIRECTORY);
  if (!lock.directory_.is_open()) return make_file_error("open", directory);
  const std::filesystem::path file = directory / kLockFileName;
  lock.file_ = open_private_file(lock.directory_.get_number(), kLockFileName,
                                 O_CREAT | (mode == Mode::kRead ? O_RDONLY : O_RDWR));
  if (!lock.file_.is_open()) {
    const auto error = make_file_error("open", file);
    const bool is_read_only = errno == EROFS || errno == EACCES || errno == EPERM;
    // A writer creates the file first, so none has used this copy of the directory.
    if (mode == Mode::kRead && is_read_only &&
        ::faccessat(lock.directory_.get_number(), kLockFileName, F_OK, AT_EACCESS) != 0 && errno == ENOENT)
      return lock;
    return error;
  }
  const TimePoint start_time = TimePoint::clock::now();
  while (const int error_number = lock.try_lock(mode)) {
    if (error_number != EAGAIN && error_number != EACCES) return make_file_error("lock", file);
    if (TimePoint::clock::now() - start_time >= timeout)
      return make_error(ErrorCode::kConflict, "another process uses directory={}", directory.string());
    std::this_thread::sleep_for(kRetryInterval);
  }
  return lock;
}

int DirectoryLock::try_lock(Mode mode) const {
  if (mode == Mode::kWrite && ::flock(directory_.get_number(), LOCK_EX | LOCK_NB) != 0) return errno;
  struct flock range {};
  range.l_type = mode == Mode::kRead ? F_RDLCK : F_WRLCK;
  range.l_start = mode == Mode::kWrite ? kWriterOffset : kReaderOffset;
  range.l_len = 1;
  return ::fcntl(file_.get_number(), F_OFD_SETLK, &range) == 0 ? 0 : errno;
}

void DirectoryLock::keep_across_exec() const {
  for (const int descriptor : get_descriptors()) ::fcntl(descriptor, F_SETFD, 0);
}

}  // namespace redoguard
