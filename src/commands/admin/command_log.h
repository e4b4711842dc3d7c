#pragma once

// Records role commands in the log of each site's storage, which outlasts the operator's terminal.

#include "common/runtime/rpc.h"
#include "platform/config/command.h"

namespace redoguard {

// Calls `run_command` at once, whether or not the sites answer, and returns its result.
[[nodiscard]] Result<> run_logged_command(const Config& config, const CLI::App& command,
                                          const std::function<Result<>()>& run_command);
// `server` is that of Service::kProcess.
void serve_command_log(RpcServer& server);

}  // namespace redoguard
