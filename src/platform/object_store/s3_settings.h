#pragma once

#include <functional>

#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

struct S3Location {
  std::string bucket;
  std::string prefix;  // Empty, or ends with a slash.

  [[nodiscard]] std::string format_url() const;
};

[[nodiscard]] inline bool is_s3_url(std::string_view text) { return text.starts_with("s3://"); }
[[nodiscard]] Result<S3Location> parse_s3_url(std::string_view url);

struct S3Settings {
  std::string endpoint;  // A scheme, a host and possibly a port.
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string authority_file;  // Empty for the system's.
  Duration retry_timeout = 60s;
};

// Returns an empty string for a variable that is not set.
using VariableReader = std::function<std::string(const char* name)>;
[[nodiscard]] std::string read_environment_variable(const char* name);

// docs/backup.md lists the variables and files.
[[nodiscard]] Result<S3Settings> load_s3_settings(
    const VariableReader& read_variable = read_environment_variable);

}  // namespace redoguard
