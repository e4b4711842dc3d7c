#include "common/files/private_files.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace redoguard {
namespace {

using std::filesystem::path;

Result<> copy_access_rights(const path& source, int descriptor) {
  struct stat expected {};
  struct stat actual {};
  if (::stat(source.c_str(), &expected) != 0) return {};
  if (::fstat(descriptor, &actual) != 0) return make_file_error("replace", source);
  // A user cannot assign a foreign group, which matters only if that group has rights of its own.
  const bool needs_group = (expected.st_mode & S_IRWXG) >> 3 != (expected.st_mode & S_IRWXO);
  if ((actual.st_uid != expected.st_uid || (needs_group && actual.st_gid != expected.st_gid)) &&
      ::fchown(descriptor, expected.st_uid, expected.st_gid) != 0) {
    return make_file_error("keep the owner and group of", source);
  }
  if (actual.st_mode != expected.st_mode && ::fchmod(descriptor, expected.st_mode & ACCESSPERMS) != 0)
    return make_file_error("keep the mode of", source);
  return {};
}

Result<> write_replacement(const path& file, const path& temporary_file, std::string_view content) {
  const OwnedDescriptor descriptor = open_private_file(temporary_file, O_WRONLY | O_CREAT | O_EXCL);
  if (!descriptor.is_open()) return make_file_error("open", temporary_file);
  if (Result<> result = copy_access_rights(file, descriptor.get_number()); !result) return result;
  while (!content.empty()) {
    const ssize_t written_size = ::write(descriptor.get_number(), content.data(), content.size());
    if (written_size < 0) return make_file_error("write", temporary_file);
    content.remove_prefix(written_size);
  }
  if (::fsync(descriptor.get_number()) != 0) return make_file_error("fsync", temporary_file);
  if (::rename(temporary_file.c_str(), file.c_str()) != 0) return make_file_error("replace", file);
  return {};
}

}  // namespace

tl::unexpected<Error> make_file_error(std::string_view operation, const path& file) {
  const int error_number = errno;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError, "cannot {} {}: {}",
                    operation, file.string(), std::generic_category().message(error_number));
}

Result<> write_private_file(const path& file, std::string_view content) {
  const path temporary_file = fmt::format("{}.{}.tmp", file.string(), ::getpid());
  ::unlink(temporary_file.c_str());  // A killed process may have had the same identifier.
  if (Result<> result = write_replacement(file, temporary_file, content); !result) {
    ::unlink(temporary_file.c_str());
    return result;
  }
  return sync_path(std::filesystem::absolute(file).parent_path());
}

Result<> sync_path(const std::filesystem::path& path) {
  const OwnedDescriptor descriptor = open_private_file(path, O_RDONLY);
  if (!descriptor.is_open()) return make_file_error("open", path);
  if (::fsync(descriptor.get_number()) != 0) return make_file_error("fsync", path);
  return {};
}

}  // namespace redoguard
