#include "commands/dev/socket_owner.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <filesystem>

#include "common/fiber/owned_descriptor.h"

namespace redoguard {

// One hash lookup; reading /proc/net/tcp takes time in proportion to all sockets of the machine.
std::optional<std::string> find_socket_name(const asio::ip::tcp::endpoint& client,
                                            const asio::ip::tcp::endpoint& server) {
  struct {
    nlmsghdr header{.nlmsg_len = NLMSG_LENGTH(sizeof(inet_diag_req_v2)),
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST};
    inet_diag_req_v2 query{.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U};
  } request;
  request.query.id = {.idiag_sport = htons(client.port()),
                      .idiag_dport = htons(server.port()),
                      .idiag_src = {htonl(client.address().to_v4().to_uint())},
                      .idiag_dst = {htonl(server.address().to_v4().to_uint())},
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    inet_diag_msg socket;
  } response{};
  const OwnedDescriptor descriptor(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(descriptor.get_number(), &request, sizeof(request), 0) < 0 ||
      ::recv(descriptor.get_number(), &response, sizeof(response), 0) < 0 ||
      response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return fmt::format("socket:[{}]", response.socket.idiag_inode);
}

bool has_open_file(pid_t pid, const std::string& name) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    if (std::filesystem::read_symlink(entry->path(), error) == name) return true;
  }
  return false;
}

bool has_open_file_in_group(pid_t process_group, const std::string& name) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    if (pid_t pid = 0; absl::SimpleAtoi(entry->path().filename().native(), &pid) &&
                       ::getpgid(pid) == process_group && has_open_file(pid, name))
      return true;
  }
  return false;
}

}  // namespace redoguard
