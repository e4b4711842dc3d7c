#include "platform/config/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "common/base/bytes.h"
#include "common/fiber/owned_descriptor.h"

namespace redoguard {
namespace {

constexpr size_t kMaxFileSize = 16 * kMebibyte;

tl::unexpected<Error> make_file_error(std::string_view operation, const std::filesystem::path& file) {
  const int error_number = errno;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError, "cannot {} {}: {}",
                    operation, file.string(), std::generic_category().message(error_number));
}

Result<> write_and_sync(const std::filesystem::path& file, int flags, std::string_view content) {
  const OwnedDescriptor descriptor(::open(file.c_str(), flags | O_CLOEXEC, 0600));
  if (!descriptor.is_open()) return make_file_error("open", file);
  while (!content.empty()) {
    const ssize_t written_size = ::write(descriptor.get_number(), content.data(), content.size());
    if (written_size < 0) return make_file_error("write", file);
    content.remove_prefix(written_size);
  }
  if (::fsync(descriptor.get_number()) != 0) return make_file_error("fsync", file);
  return {};
}

// Lets root replace a file that the server's account reads.
Result<> copy_owner(const std::filesystem::path& source, const std::filesystem::path& target) {
  struct stat status {};
  if (::stat(source.c_str(), &status) != 0 || status.st_uid == ::geteuid()) return {};
  if (::chown(target.c_str(), status.st_uid, status.st_gid) != 0)
    return make_file_error("keep the owner of", source);
  return {};
}

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& file) {
  const OwnedDescriptor descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_file_error("open", file);
  std::string content;
  std::array<char, 16 * kKibibyte> buffer;
  while (content.size() <= kMaxFileSize) {
    const ssize_t read_size = ::read(descriptor.get_number(), buffer.data(), buffer.size());
    if (read_size < 0) return make_file_error("read", file);
    if (read_size == 0) return content;
    content.append(buffer.data(), read_size);
  }
  return make_error(ErrorCode::kLimitExceeded, "{} is larger than {} bytes", file.string(), kMaxFileSize);
}

Result<std::string> read_private_file(const std::filesystem::path& file) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(file, error).permissions();
  if (!error && (permissions & perms::others_all) != perms::none) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has mode {:04o}, which other users can access; run chmod 600 on it", file.string(),
                      static_cast<unsigned>(permissions));
  }
  return read_small_file(file);
}

Result<> write_private_file(const std::filesystem::path& file, std::string_view content) {
  const std::filesystem::path temporary_file = fmt::format("{}.{}.tmp", file.string(), ::getpid());
  Result<> result = write_and_sync(temporary_file, O_WRONLY | O_CREAT | O_TRUNC, content).and_then([&] {
    return copy_owner(file, temporary_file);
  });
  if (!result) {
    ::unlink(temporary_file.c_str());
    return result;
  }
  if (::rename(temporary_file.c_str(), file.c_str()) != 0) return make_file_error("replace", file);
  return sync_path(std::filesystem::absolute(file).parent_path());
}

Result<> sync_path(const std::filesystem::path& path) { return write_and_sync(path, O_RDONLY, {}); }

Result<> create_private_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", directory.string(),
                    error.message());
}

}  // namespace redoguard
