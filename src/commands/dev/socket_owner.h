#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>
#include <string>

namespace redoguard {

// The name under /proc/PID/fd of the IPv4 socket on this machine that connects `client` to `server`, such as
// "socket:[1234]"; empty if it is closed, or if the kernel has no socket diagnostics.
[[nodiscard]] std::optional<std::string> find_socket_name(const asio::ip::tcp::endpoint& client,
                                                          const asio::ip::tcp::endpoint& server);
[[nodiscard]] bool has_open_file(pid_t pid, const std::string& name);
// Whether a process of the group has it open. Slower, because it lists all processes.
[[nodiscard]] bool has_open_file_in_group(pid_t process_group, const std::string& name);

}  // namespace redoguard
