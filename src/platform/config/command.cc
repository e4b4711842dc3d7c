#include "platform/config/command.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "platform/config/local_path.h"
#include "platform/config/units.h"

namespace redoguard {
namespace {

template <typename T>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, T& value,
                               const std::string& description, Result<T> (*parse_text)(std::string_view)) {
  const auto store_value = [name, &value, parse_text](const std::string& text) {
    const Result<T> result = parse_text(text);
    if (!result) throw CLI::ValidationError(name, result.error().message);
    value = *result;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

Result<std::optional<WallTime>> parse_time(std::string_view text) {
  for (const char* format : {"%E4Y-%m-%dT%H:%M:%E*S%Ez", "%E4Y-%m-%d %H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, std::string(text), &time, nullptr) && time != absl::InfinitePast() &&
        time != absl::InfiniteFuture())
      return WallTime(std::chrono::microseconds(absl::ToUnixMicros(time)));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid time \"{}\"; expected one with a UTC offset, such as 2027-01-07T11:40:02.5Z",
                    text);
}

// CLI11 takes a leading 0 for octal and 0x for hexadecimal, and wraps a negative number into an unsigned
// type.
std::string normalize_decimal_integer(bool is_signed, std::string& text) {
  const size_t start = text.starts_with('+') || (is_signed && text.starts_with('-')) ? 1 : 0;
  if (start == text.size() || text.find_first_not_of("0123456789", start) != std::string::npos)
    return fmt::format("\"{}\" is not a decimal integer{}", text, is_signed ? "" : " of at least 0");
  text.erase(start, std::min(text.find_first_not_of('0', start), text.size() - 1) - start);
  uint64_t unsigned_value = 0;
  int64_t signed_value = 0;
  const bool is_in_range =
      is_signed ? absl::SimpleAtoi(text, &signed_value) : absl::SimpleAtoi(text, &unsigned_value);
  return is_in_range ? std::string() : fmt::format("{} is out of range", text);
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<Result<>()> action) {
  return *parent.add_subcommand(name, description)->callback([action = std::move(action)] {
    const Result<> result = action();
    if (result) return;
    std::fflush(stdout);
    if (!result.error().message.empty()) fmt::print(stderr, "error: {}\n", result.error().message);
    throw CLI::RuntimeError(1);
  });
}

CLI::App& add_command_with_config_loader(CLI::App& parent, const std::string& name,
                                         const std::string& description,
                                         std::function<Result<>(const ConfigLoader&)> action) {
  auto file = std::make_shared<std::string>();
  const ConfigLoader load_file = [file] {
    if (const char* variable = std::getenv(kConfigVariable); file->empty() && variable != nullptr) {
      *file = variable;
    }
    if (file->empty()) throw CLI::RequiredError(fmt::format("--config FILE or {}", kConfigVariable));
    return load_config(*file);
  };
  CLI::App& command = add_command(parent, name, description, std::bind_front(std::move(action), load_file));
  command.add_option("--config", *file, fmt::format("Configuration file; default ${}", kConfigVariable))
      ->type_name("FILE");
  return command;
}

Result<Config> require_cluster_credentials(Config config) {
  if (!config.credentials.is_backup_only()) return config;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} holds the credentials of a backup, which do not permit this command",
                    config.credentials.directory.string());
}

CLI::App& add_cluster_command(CLI::App& parent, const std::string& name, const std::string& description,
                              std::function<Result<>(const Config&)> action) {
  return add_command_with_config_loader(
      parent, name, description, [action = std::move(action)](const ConfigLoader& load_file) {
        return load_file().and_then(require_cluster_credentials).and_then(action);
      });
}

void add_backup_key_option(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--key-file", [](const std::string& file) { setenv(kKeyFileVariable, file.c_str(), 1); },
          fmt::format("The key of an encrypted backup; default ${}", kKeyFileVariable))
      ->type_name("FILE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  CLI::Option* option = add_parsed_option(command, name, value, description, parse_duration);
  if (value >= 1s) {
    option->default_str(fmt::format("{:g}s", value / 1.0s));
  } else if (value > 0s) {
    option->default_str(fmt::format("{:g}ms", value / 1.0ms));
  }
  return option->type_name("DURATION");
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description) {
  CLI::Option* option = add_parsed_option(command, name, value, description, parse_size);
  if (value > 0) option->default_str(format_exact_size(value));
  return option->type_name("SIZE");
}

CLI::Option* add_time_option(CLI::App& command, const std::string& name, std::optional<WallTime>& value,
                             const std::string& description) {
  return add_parsed_option(command, name, value, description, parse_time)->type_name("TIME");
}

void require_local_paths(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (!type_name.starts_with("FILE") && !type_name.starts_with("DIR")) continue;
    option->check([accepts_bucket = type_name == kBackupLocationType](const std::string& path) {
      if (accepts_bucket && path.starts_with("s3://")) return std::string();
      const Result<> result = check_local_path(path);
      return result ? std::string() : result.error().message;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_local_paths(*subcommand);
}

void require_decimal_integers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const bool is_signed = type_name.starts_with("INT");
    if (option->get_expected_min() == 0 || (!is_signed && !type_name.starts_with("UINT"))) continue;
    option->transform(CLI::Validator(std::bind_front(normalize_decimal_integer, is_signed), ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_decimal_integers(*subcommand);
}

void refuse_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) continue;
    option->check([](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) refuse_empty_values(*subcommand);
}

}  // namespace redoguard
