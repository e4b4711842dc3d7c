#include "commands/backup/file_store.h"

#include <absl/strings/numbers.h>

#include "commands/backup/local_file_store.h"
#include "commands/backup/object_file_store.h"
#include "platform/object_store/s3_client.h"

namespace redoguard::backup {
namespace {

constexpr std::string_view kDataPrefix = "blocks-";

}  // namespace

std::string format_file_name(uint64_t number) { return fmt::format("{}{:010}", kDataPrefix, number); }

std::optional<uint64_t> parse_file_name(const std::string& name) {
  uint64_t number = 0;
  if (!name.starts_with(kDataPrefix) || !absl::SimpleAtoi(name.substr(kDataPrefix.size()), &number) ||
      name != format_file_name(number)) {
    return std::nullopt;
  }
  return number;
}

std::filesystem::path normalize_location(const std::filesystem::path& location) {
  if (is_s3_url(location.native())) return get_value(parse_s3_url(location.native())).format_url();
  return std::filesystem::weakly_canonical(std::filesystem::absolute(location) / "-").parent_path();
}

std::unique_ptr<FileStore> make_file_store(const std::filesystem::path& location) {
  if (!is_s3_url(location.native())) return make_local_file_store(normalize_location(location));
  const S3Location bucket = get_value(parse_s3_url(location.native()));
  const S3Settings settings = get_value(load_s3_settings());
  return make_object_file_store(make_s3_client(settings, bucket), bucket.format_url(),
                                {.endpoint = settings.endpoint});
}

}  // namespace redoguard::backup
