#include "common/files/file_owner.h"

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <optional>

#include "common/files/directory_lock.h"

namespace redoguard {
namespace {

using std::filesystem::path;

struct FileOwner {
  uid_t user_id;
  gid_t group_id;
};

OwnedDescriptor open_directory(const path& directory) {
  return OwnedDescriptor(
      ::open(directory.empty() ? "." : directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

// Empty if this process keeps its own identity in the directory.
std::optional<FileOwner> find_directory_user(int directory_descriptor) {
  struct stat directory {};
  if (::geteuid() != 0 || ::fstat(directory_descriptor, &directory) != 0) return std::nullopt;
  if (directory.st_uid != 0) return FileOwner{directory.st_uid, directory.st_gid};
  // In a sticky directory such as /tmp, any user may have created the lock file.
  if ((directory.st_mode & (S_IWGRP | S_IWOTH)) == 0 || (directory.st_mode & S_ISVTX) != 0)
    return std::nullopt;
  struct stat lock_file {};
  if (::fstatat(directory_descriptor, kLockFileName, &lock_file, AT_SYMLINK_NOFOLLOW) != 0)
    return std::nullopt;
  return FileOwner{lock_file.st_uid, directory.st_gid};
}

// Returns the result and errno of `system_call`. The file system identity is an attribute of one thread.
template <typename SystemCall>
int call_as_directory_user(int directory_descriptor, const SystemCall& system_call) {
  const std::optional<FileOwner> user = find_directory_user(directory_descriptor);
  if (!user) return system_call();
  ::setfsgid(user->group_id);
  ::setfsuid(user->user_id);
  const int result = system_call();
  const int error_number = errno;
  ::setfsuid(::geteuid());
  ::setfsgid(::getegid());
  errno = error_number;
  return result;
}

// Returns an error number, or 0. `directory` is absolute.
int create_directory_with_ancestors(const path& directory, mode_t mode) {
  if (open_directory(directory).is_open()) return 0;
  if (errno != ENOENT) return errno;
  if (!directory.has_filename()) return create_directory_with_ancestors(directory.parent_path(), mode);
  if (const int error_number = create_directory_with_ancestors(directory.parent_path(), ACCESSPERMS))
    return error_number;
  const OwnedDescriptor parent = open_directory(directory.parent_path());
  const path name = directory.filename();
  const auto create_entry = [&] { return ::mkdirat(parent.get_number(), name.c_str(), mode); };
  if (call_as_directory_user(parent.get_number(), create_entry) != 0 && errno != EEXIST) return errno;
  return open_directory(directory).is_open() ? 0 : errno;
}

}  // namespace

OwnedDescriptor open_private_file(int directory_descriptor, const char* name, int flags) {
  if ((flags & O_EXCL) == 0) {
    OwnedDescriptor file(::openat(directory_descriptor, name, (flags & ~O_CREAT) | O_CLOEXEC));
    if (file.is_open() || errno != ENOENT || (flags & O_CREAT) == 0) return file;
  }
  return OwnedDescriptor(call_as_directory_user(directory_descriptor, [&] {
    return ::openat(directory_descriptor, name, flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  }));
}

OwnedDescriptor open_private_file(const path& file, int flags) {
  if ((flags & O_CREAT) == 0) return open_private_file(AT_FDCWD, file.c_str(), flags);
  const OwnedDescriptor directory = open_directory(file.parent_path());
  if (!directory.is_open()) return {};
  return open_private_file(directory.get_number(), file.filename().c_str(), flags);
}

Result<> create_private_directory(const path& directory) {
  const int error_number = create_directory_with_ancestors(std::filesystem::absolute(directory), S_IRWXU);
  if (error_number == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", directory.string(),
                    std::generic_category().message(error_number));
}

Result<> switch_to_directory_user(const path& directory) {
  const std::optional<FileOwner> user = find_directory_user(open_directory(directory).get_number());
  if (!user || user->user_id == 0) return {};
  spdlog::info("continuing as uid={}, the user of directory={}", user->user_id, directory.string());
  const passwd* account = ::getpwuid(user->user_id);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  const gid_t group_id = account != nullptr ? account->pw_gid : user->group_id;
  if ((account != nullptr ? ::initgroups(account->pw_name, group_id) : ::setgroups(0, nullptr)) == 0 &&
      ::setgid(group_id) == 0 && ::setuid(user->user_id) == 0) {
    return {};
  }
  return make_error(ErrorCode::kIoError, "cannot switch to uid={}, the user of directory={}: {}",
                    user->user_id, directory.string(), std::generic_category().message(errno));
}

}  // namespace redoguard
