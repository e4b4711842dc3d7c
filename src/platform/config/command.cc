#include "platform/config/command.h"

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

CLI::App& add_cluster_command(CLI::App& parent, const std::string& name, const std::string& description,
                              std::function<Result<>(const Config&)> action) {
  auto file = std::make_shared<std::string>();
  CLI::App& command = add_command(parent, name, description, [file, action = std::move(action)] {
    if (const char* variable = std::getenv(kConfigVariable); file->empty() && variable != nullptr) {
      *file = variable;
    }
    if (file->empty()) throw CLI::RequiredError(fmt::format("--config FILE or {}", kConfigVariable));
    return load_config(*file).and_then(action);
  });
  command.add_option("--config", *file, fmt::format("Configuration file; default ${}", kConfigVariable))
      ->type_name("FILE");
  return command;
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

}  // namespace redoguard
