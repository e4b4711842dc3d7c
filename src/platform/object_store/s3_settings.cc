#include "platform/object_store/s3_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <map>
#include <regex>

#include "platform/config/files.h"

namespace redoguard {
namespace {

using Profile = std::map<std::string, std::string>;

// Adds the keys of `section` that `profile` lacks. An absent file has none. Nested settings are skipped.
Result<> read_profile(const std::filesystem::path& file, const std::string& section, Profile& profile) {
  const Result<std::string> text = read_small_file(file);
  if (!text) return text.error().code == ErrorCode::kNotFound ? Result<>() : tl::unexpected(text.error());
  const auto strip_spaces = [](absl::string_view part) {
    return std::string(absl::StripAsciiWhitespace(part));
  };
  bool is_in_section = false;
  for (const absl::string_view line : absl::StrSplit(*text, '\n', absl::SkipWhitespace())) {
    if (line.front() == '[') is_in_section = strip_spaces(line) == "[" + section + "]";
    const size_t separator = line.find('=');
    if (is_in_section && absl::ascii_isalpha(line.front()) && separator != absl::string_view::npos)
      profile.emplace(strip_spaces(line.substr(0, separator)), strip_spaces(line.substr(separator + 1)));
  }
  return {};
}

Result<Profile> load_profile(const VariableReader& read_variable) {
  const auto find_file = [&](const char* variable, const char* default_name) {
    const std::string file = read_variable(variable);
    return file.empty() ? read_variable("HOME") + "/.aws/" + default_name : file;
  };
  const std::string name = read_variable("AWS_PROFILE").empty() ? "default" : read_variable("AWS_PROFILE");
  Profile profile;
  return read_profile(find_file("AWS_SHARED_CREDENTIALS_FILE", "credentials"), name, profile)
      .and_then([&] {
        return read_profile(find_file("AWS_CONFIG_FILE", "config"),
                            name == "default" ? name : "profile " + name, profile);
      })
      .map([&] { return profile; });
}

}  // namespace

std::string S3Location::format_url() const {
  std::string url = fmt::format("s3://{}/{}", bucket, prefix);
  url.pop_back();
  return url;
}

Result<S3Location> parse_s3_url(std::string_view url) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(url.substr(is_s3_url(url) ? 5 : url.size())), '/', absl::SkipEmpty());
  if (parts.empty() || url[5] == '/' ||
      !std::regex_match(parts.front(), std::regex("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) ||
      std::ranges::any_of(parts, [](const std::string& part) { return part == "." || part == ".."; })) {
    return make_error(ErrorCode::kInvalidArgument, "invalid URL \"{}\": expected s3://BUCKET/PREFIX", url);
  }
  S3Location location{parts.front()};
  for (size_t index = 1; index < parts.size(); ++index) location.prefix += parts[index] + "/";
  return location;
}

std::string read_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

Result<S3Settings> load_s3_settings(const VariableReader& read_variable) {
  Result<Profile> profile = load_profile(read_variable);
  if (!profile) return tl::unexpected(profile.error());
  const auto find_setting = [&](std::initializer_list<const char*> variables, const char* key) {
    for (const char* variable : variables) {
      if (std::string value = read_variable(variable); !value.empty()) return value;
    }
    return (*profile)[key];
  };
  // The three parts of the credentials must come from one source.
  const bool has_key_variable = !read_variable("AWS_ACCESS_KEY_ID").empty();
  const auto find_credential = [&](const char* variable, const char* key) {
    return has_key_variable ? read_variable(variable) : (*profile)[key];
  };
  S3Settings settings{find_setting({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "endpoint_url"),
                      find_setting({"AWS_REGION", "AWS_DEFAULT_REGION"}, "region"),
                      find_credential("AWS_ACCESS_KEY_ID", "aws_access_key_id"),
                      find_credential("AWS_SECRET_ACCESS_KEY", "aws_secret_access_key"),
                      find_credential("AWS_SESSION_TOKEN", "aws_session_token"),
                      find_setting({"AWS_CA_BUNDLE"}, "ca_bundle")};
  if (settings.region.empty()) settings.region = "us-east-1";
  if (settings.endpoint.ends_with('/')) settings.endpoint.pop_back();
  if (!std::regex_match(settings.endpoint, std::regex("https?://[^/?#@ ]+"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ENDPOINT_URL=\"{}\": expected the object store's address, such as "
                      "https://s3.eu-central-1.amazonaws.com",
                      settings.endpoint);
  }
  if (settings.access_key_id.empty() || settings.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no credentials for the object store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "
                      "or use ~/.aws/credentials");
  }
  return settings;
}

}  // namespace redoguard
