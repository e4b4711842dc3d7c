#include "commands/admin/command_log.h"

#include <absl/strings/escaping.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "platform/io/blocking_client.h"

namespace redoguard {
namespace {

constexpr Duration kRequestTimeout = 1s;

struct LogRoleCommand {
  static constexpr uint16_t kType = 730;
  using Response = EmptyResponse;
  std::string command;
  std::string account;
  std::string host;
  std::string state;
};

LogRoleCommand describe_command(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  std::string text = (parent->get_parent() != nullptr ? parent->get_name() + " " : "") + command.get_name();
  for (const CLI::Option* option : command.get_options()) {
    if (option->empty()) continue;
    text += fmt::format(" {}{}", option->nonpositional() ? option->get_name() + "=" : "",
                        fmt::join(option->results(), ","));
  }
  const passwd* account = getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe): no other thread calls it.
  utsname system{};
  uname(&system);
  return {text, account != nullptr ? account->pw_name : std::to_string(getuid()), system.nodename, "started"};
}

}  // namespace

Result<> run_logged_command(const Config& config, const CLI::App& command,
                            const std::function<Result<>()>& run_command) {
  LogRoleCommand request = describe_command(command);
  const auto client = BlockingClient::create_client(config);
  if (!client) return tl::unexpected(client.error());
  const auto send_to_site = [&](const std::string& site) {
    return (*client)->start_request({site, {}, Service::kProcess}, request, kRequestTimeout);
  };
  std::map<std::string, std::future<Result<EmptyResponse>>> start_responses;
  for (const SiteConfig& site : config.sites) start_responses[site.name] = send_to_site(site.name);

  Result<> result = run_command();

  request.state = result ? "finished" : "failed: " + result.error().message;
  std::vector<std::future<Result<EmptyResponse>>> end_responses;
  for (auto& [site, response] : start_responses) {
    if (response.get()) end_responses.push_back(send_to_site(site));
  }
  for (const auto& response : end_responses) response.wait();
  return result;
}

void serve_command_log(RpcServer& server) {
  server.handle_request<LogRoleCommand>([&server](const LogRoleCommand& request, auto responder) {
    spdlog::info(R"(role command: command="{}" account="{}" host="{}" state="{}")",
                 absl::Utf8SafeCEscape(request.command), absl::Utf8SafeCEscape(request.account),
                 absl::Utf8SafeCEscape(request.host), absl::Utf8SafeCEscape(request.state));
    server.send_response(responder, EmptyResponse{});
  });
}

}  // namespace redoguard
