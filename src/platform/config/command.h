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

// `value` must outlive `command`, and holds the default. See config/units.h for the syntax.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description);

}  // namespace redoguard
