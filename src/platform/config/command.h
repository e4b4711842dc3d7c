#pragma once

// Subcommands of the redoguard program. An action runs after the command line is parsed. If it fails, its
// message goes to standard error, unless it is empty, and the exit status is 1. Throwing CLI::ValidationError
// gives the usage status 2.

#include <CLI/CLI.hpp>
#include <functional>

#include "platform/config/config.h"

namespace redoguard {

inline constexpr const char* kConfigVariable = "REDOGUARD_CONFIG";

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<Result<>()> action);
// Also takes --config or REDOGUARD_CONFIG, and loads that file.
CLI::App& add_cluster_command(CLI::App& parent, const std::string& name, const std::string& description,
                              std::function<Result<>(const Config&)> action);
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

}  // namespace redoguard
