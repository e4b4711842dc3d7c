#include "platform/config/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "common/base/bytes.h"
#include "common/fiber/owned_descriptor.h"

namespace redoguard {
namespace {

constexpr size_t kMaxFileSize = 16 * kMebibyte;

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

}  // namespace redoguard
