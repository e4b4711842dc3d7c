#pragma once

// The etcd program and its command line.

#include "platform/config/config.h"

namespace redoguard {

// The path of etcd. Refuses a version that RedoGuard does not support.
[[nodiscard]] Result<std::filesystem::path> find_etcd_program();
// The command that runs `member` on the IP address `address`, without the arguments on its membership. Fails
// if etcd rejects an argument or a port is in use.
[[nodiscard]] Result<std::vector<std::string>> prepare_etcd_command(const Config& config,
                                                                    const EtcdMemberConfig& member,
                                                                    const std::string& address);
// Replaces this process, which must have one thread, with `command`; returns only on failure. A child process
// promotes the member if it is a learner, and writes the exit record.
[[nodiscard]] Result<> execute_etcd_command(const Config& config, const EtcdMemberConfig& member,
                                            std::vector<std::string> command);

}  // namespace redoguard
