#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "commands/admin/commands.h"
#include "commands/backup/archived_redo.h"
#include "commands/backup/commands.h"
#include "commands/bench/commands.h"
#include "commands/dev/commands.h"
#include "commands/server/commands.h"
#include "commands/tools/commands.h"
#include "platform/config/command.h"

namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;

void prepare_process() {
  std::signal(SIGPIPE, SIG_IGN);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  spdlog::set_default_logger(spdlog::stderr_color_mt("redoguard"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v", spdlog::pattern_time_type::utc);
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace redoguard;
  prepare_process();
  CLI::App app("RedoGuard: a multi-writer database with synchronous and asynchronous standby sites",
               "redoguard");
  app.set_version_flag("--version", "redoguard " REDOGUARD_VERSION);
  app.require_subcommand(0, 1);
  app.add_option_function<std::string>(
         "--config", [](const std::string& file) { setenv(kConfigVariable, file.c_str(), 1); },
         fmt::format("Configuration file; default ${}", kConfigVariable))
      ->type_name("FILE");
  register_server_commands(app);
  register_admin_commands(app);
  register_backup_commands(app);
  register_tools_commands(app, backup::dump_archived_redo);
  register_bench_commands(app);
  register_dev_commands(app);
  require_local_paths(app);
  require_decimal_integers(app);
  refuse_empty_values(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return kFailureStatus;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return kUsageStatus;
}
