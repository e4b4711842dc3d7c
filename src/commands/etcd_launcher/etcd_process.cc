#include "commands/etcd_launcher/etcd_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <csignal>
#include <thread>

#include "commands/etcd_launcher/exit_record.h"
#include "commands/etcd_launcher/member_client.h"
#include "commands/etcd_launcher/member_files.h"
#include "common/base/check.h"

namespace redoguard {
namespace {

// The launcher depends on the log format, the peer API and the flags of these releases.
constexpr std::array<std::string_view, 2> kSupportedVersions = {"3.4", "3.5"};
// After a crash these releases can skip a committed write, so that the members hold different data.
constexpr std::array<std::string_view, 3> kUnsafeVersions = {"3.5.0", "3.5.1", "3.5.2"};
constexpr Duration kPromotionRetryInterval = 100ms;
constexpr Duration kClusterCheckInterval = 2s;

tl::unexpected<Error> make_execution_error(const std::string& program, int error_number) {
  return make_error(ErrorCode::kIoError, "cannot run {}: {}", program,
                    std::generic_category().message(error_number));
}

std::vector<char*> make_argument_pointers(std::vector<std::string>& command) {
  std::vector<char*> pointers(command.size() + 1);
  std::ranges::transform(command, pointers.begin(), [](std::string& argument) { return argument.data(); });
  return pointers;
}

// etcd reads a variable for each of its flags, and ETCD_CONFIG_FILE replaces all flags, also those for TLS.
// ETCD_UNSUPPORTED_ARCH sets no flag, and etcd 3.4 needs it on ARM.
bool is_etcd_setting(std::string_view variable) {
  return variable.starts_with("ETCD_") && !variable.starts_with("ETCD_UNSUPPORTED_ARCH=");
}

std::vector<char*> make_etcd_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!is_etcd_setting(*variable)) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

void log_ignored_variables() {
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (is_etcd_setting(text))
      spdlog::warn("etcd does not get the environment variable {}", text.substr(0, text.find('=')));
  }
}

std::string read_until_closed(int descriptor) {
  std::string content;
  std::array<char, 4 * kKibibyte> buffer{};
  while (true) {
    const ssize_t size = ::read(descriptor, buffer.data(), buffer.size());
    if (size == 0) return content;
    if (size > 0) content.append(buffer.data(), size);
    REDOGUARD_CHECK(size > 0 || errno == EINTR);
  }
}

// Runs `command` with --version, which etcd handles after parsing all flags. Returns the first output line.
Result<std::string> query_version(std::vector<std::string> command) {
  command.emplace_back("--version");
  std::array<int, 2> pipe{};
  if (::pipe2(pipe.data(), O_CLOEXEC) != 0) return make_execution_error(command[0], errno);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, pipe[1], STDERR_FILENO);
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, command[0].c_str(), &actions, nullptr, make_argument_pointers(command).data(),
                  make_etcd_environment().data());
  posix_spawn_file_actions_destroy(&actions);
  ::close(pipe[1]);
  std::string output = read_until_closed(pipe[0]);
  ::close(pipe[0]);
  if (error_number != 0) return make_execution_error(command[0], error_number);
  output = output.substr(0, output.find('\n'));
  if (int status = 0; ::waitpid(pid, &status, 0) == pid && status == 0) return output;
  return make_error(ErrorCode::kInvalidArgument, "{} does not start: output=\"{}\"", command[0], output);
}

Result<> check_port(const Endpoint& endpoint) {
  try {
    asio::io_context context;
    const asio::ip::tcp::acceptor acceptor(context, {asio::ip::make_address(endpoint.host), endpoint.port});
    return {};
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", format_endpoint(endpoint),
                      error.code().message());
  }
}

std::vector<std::string> make_etcd_arguments(const Config& config, const EtcdMemberConfig& member,
                                             const std::string& address) {
  std::vector<std::string> arguments = {
      "--name=" + member.name, "--data-dir=" + member.data_directory.string(),
      "--listen-client-urls=https://" + format_endpoint({address, member.client_port}),
      "--advertise-client-urls=" + config.get_etcd_client_url(member),
      "--listen-peer-urls=https://" + format_endpoint({address, member.peer_port}),
      "--initial-advertise-peer-urls=" + member.get_peer_url(), "--heartbeat-interval=50",
      "--election-timeout=500", "--pre-vote",
      "--strict-reconfig-check=false",  // It refuses a rejoin for 5 s after any member has connected.
      "--auto-compaction-mode=revision", "--auto-compaction-retention=10000", "--snapshot-count=10000",
      "--backend-batch-interval=1s",  // Durability comes from the write-ahead log.
      // The authority signs only this cluster's certificate, and NAT may change a peer's source address.
      "--experimental-peer-skip-client-san-verification", "--logger=zap"};
  // A trusted CA file makes etcd require client certificates. --client-cert-auth would only add a log line
  // for each gateway request.
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + config.credentials.authority_certificate.string());
    arguments.push_back(prefix + "cert-file=" + config.credentials.certificate.string());
    arguments.push_back(prefix + "key-file=" + config.credentials.key.string());
  }
  return arguments;
}

void promote_until_voter(const Config& config, const EtcdMemberConfig& member) {
  const EtcdMemberClient client(config, member);
  for (; !client.is_voter(); std::this_thread::sleep_for(kPromotionRetryInterval)) {
    if (!client.promote_learner()) continue;
    spdlog::info("etcd member {} has caught up and rejoins as a new member", member.name);
    break;
  }
  for (const char* marker : {kLearnerMarker, kBootstrapMarker}) ::unlink(marker);
}

// etcd keeps running while the others refuse its messages. The next launcher replaces the member.
void stop_member_of_replaced_cluster(const Config& config, const EtcdMemberConfig& member, pid_t etcd_pid) {
  const EtcdMemberClient client(config, member);
  while (true) {
    std::this_thread::sleep_for(kClusterCheckInterval);
    if (client.has_leader()) continue;
    const EtcdStartFacts facts{.peers = client.query_peers()};
    const Result<EtcdPeer> self = client.query_running_member(member.name, member.get_peer_url());
    if (self && has_foreign_majority(facts, self->cluster_id)) break;
  }
  spdlog::warn(
      "etcd member {} stops: most members belong to another etcd cluster, which it joins at its next start",
      member.name);
  if (::getppid() == etcd_pid) ::kill(etcd_pid, SIGKILL);
}

// `etcd_pipe` closes when etcd has exited. This process shares etcd's lock on the data directory, so the next
// launcher waits for the record.
[[noreturn]] void run_monitor_process(const Config& config, const EtcdMemberConfig& member, pid_t etcd_pid,
                                      int etcd_pipe) {
  // systemd and a terminal signal both processes.
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal_number, SIG_IGN);
  std::thread([&] { promote_until_voter(config, member); }).detach();
  std::thread([&] { stop_member_of_replaced_cluster(config, member, etcd_pid); }).detach();
  read_until_closed(etcd_pipe);
  try {
    // The working directory stays the one that etcd used, also if a copy has replaced it at its path.
    const std::optional<RaftLogSummary> log = read_raft_log(".");
    const Result<> result = log ? write_exit_record(member, *log) : Result<>();
    if (!result)
      spdlog::warn("etcd member {} leaves no exit record: {}", member.name, result.error().message);
  } catch (const std::exception& error) {
    spdlog::warn("etcd member {} leaves no exit record: {}", member.name, error.what());
  }
  std::_Exit(0);
}

}  // namespace

Result<std::filesystem::path> find_etcd_program() {
  const char* search_path = std::getenv("PATH");
  const std::vector<std::string> directories =
      absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin", ':');
  for (const std::string& directory : directories) {
    std::filesystem::path program = std::filesystem::absolute(std::filesystem::path(directory) / "etcd");
    if (::access(program.c_str(), X_OK) != 0 || std::filesystem::is_directory(program)) continue;
    const Result<std::string> line = query_version({program});
    if (!line) return tl::unexpected(line.error());
    for (const std::string_view version : kUnsafeVersions) {
      if (*line != fmt::format("etcd Version: {}", version)) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "{} is etcd {}, which can lose a committed write; install 3.5.3 or a later 3.5 release",
          program.string(), version);
    }
    for (const std::string_view version : kSupportedVersions) {
      if (line->starts_with(fmt::format("etcd Version: {}.", version))) return program;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "{} reports \"{}\", but the supported versions of etcd are {}", program.string(), *line,
                      fmt::join(kSupportedVersions, ", "));
  }
  return make_error(ErrorCode::kNotFound, "etcd is not in PATH; install the package etcd-server");
}

Result<std::vector<std::string>> prepare_etcd_command(const Config& config, const EtcdMemberConfig& member,
                                                      const std::string& address) {
  const auto program = find_etcd_program();
  if (!program) return tl::unexpected(program.error());
  for (const uint16_t port : {member.client_port, member.peer_port}) {
    if (auto result = check_port({address, port}); !result) return tl::unexpected(result.error());
  }
  std::vector<std::string> command = make_etcd_arguments(config, member, address);
  command.insert(command.begin(), *program);
  return query_version(command).map([&](const std::string&) { return command; });
}

Result<> execute_etcd_command(const Config& config, const EtcdMemberConfig& member,
                              std::vector<std::string> command) {
  // Otherwise a copy of the current data would match the record after etcd and the monitor were both killed.
  remove_exit_record(member);
  std::filesystem::current_path(member.data_directory);
  std::array<int, 2> pipe{};
  if (::pipe(pipe.data()) != 0) return make_execution_error(command[0], errno);
  const pid_t etcd_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_execution_error(command[0], errno);
  ::close(pipe[pid == 0 ? 1 : 0]);
  if (pid == 0) run_monitor_process(config, member, etcd_pid, pipe[0]);
  ::setenv("NO_PROXY", "*", 1);
  // The load is a few dozen small requests per second, so idle Go threads and collections are most of the
  // cost.
  ::setenv("GOMAXPROCS", std::to_string(std::clamp<size_t>(list_allowed_cores().size() / 4, 1, 4)).c_str(),
           0);
  ::setenv("GOGC", "400", 0);
  log_ignored_variables();
  ::execve(command[0].c_str(), make_argument_pointers(command).data(), make_etcd_environment().data());
  return make_execution_error(command[0], errno);
}

}  // namespace redoguard
