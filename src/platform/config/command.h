#pragma once

// Subcommands of the redoguard program. An action runs after the command line is parsed. If it fails, its
// message goes to standard error, unless it is empty, and the exit status is 1. Throwing CLI::ValidationError
// gives the usage status 2.

#include <CLI/CLI.hpp>
#include <functional>

#include "platform/config/config.h"

namespace redoguard {

inline constexpr const char* kConfigVariable = "REDOGUARD_CONFIG";
inline constexpr const char* kKeyFileVariable = "REDOGUARD_BACKUP_KEY_FILE";
// The type name of an option that takes a directory or an s3:// URL.
inline constexpr const char* kBackupLocationType = "DIR|URL";

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<Result<>()> action);
// Also takes --config or REDOGUARD_CONFIG, and loads that file. Refuses the credentials of a backup.
CLI::App& add_cluster_command(CLI::App& parent, const std::string& name, const std::string& description,
                              std::function<Result<>(const Config&)> action);
[[nodiscard]] Result<Config> require_cluster_credentials(Config config);
// For a command that needs that file only with some of its options.
using ConfigLoader = std::function<Result<Config>()>;
CLI::App& add_command_with_config_loader(CLI::App& parent, const std::string& name,
                                         const std::string& description,
                                         std::function<Result<>(const ConfigLoader&)> action);

// `value` must outlive `command`, and holds the default. See config/units.h for the syntax.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description);
// Takes RFC 3339, or PostgreSQL's form with a space; both need the UTC offset.
CLI::Option* add_time_option(CLI::App& command, const std::string& name, std::optional<WallTime>& value,
                             const std::string& description);

// Adds --key-file, which sets kKeyFileVariable.
void add_backup_key_option(CLI::App& command);

// Makes a URL a usage error for every option of `command` and its subcommands whose type name is FILE or DIR.
void require_local_paths(CLI::App& command);
// Makes every option whose type name is INT or UINT decimal, also with leading zeros.
void require_decimal_integers(CLI::App& command);
// Makes an empty value a usage error for every option and argument of `command` and its subcommands. It would
// otherwise select the default, such as all sites.
void refuse_empty_values(CLI::App& command);

}  // namespace redoguard
