#include "commands/backup/trial_cluster.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "commands/backup/backup_error.h"
#include "platform/config/files.h"

namespace redoguard::backup {
namespace {

constexpr int kMaxRemovalCount = 50;
constexpr Duration kRemovalInterval = 100ms;

void check_system_call(bool has_succeeded, std::string_view operation) {
  if (!has_succeeded)
    throw BackupError(ErrorCode::kIoError, "cannot {}: {}", operation,
                      std::generic_category().message(errno));
}

std::filesystem::path create_trial_directory(const std::filesystem::path& parent) {
  std::string path = std::filesystem::absolute(parent) / "redoguard-restore-XXXXXX";
  check_system_call(::mkdtemp(path.data()) != nullptr, "create a directory in " + parent.string());
  return path;
}

[[noreturn]] void run_cleaner(int pipe, const std::filesystem::path& directory, pid_t parent_group) {
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) std::signal(signal_number, SIG_IGN);
  for (char byte = 0; ::read(pipe, &byte, 1) < 0 && errno == EINTR;) continue;
  // It leaves its group first. If the parent's group has ended, it stays and ignores SIGTERM.
  ::kill(-::getpid(), ::setpgid(0, parent_group) == 0 ? SIGKILL : SIGTERM);
  // A server that is still exiting may create another file.
  for (int count = 0; count < kMaxRemovalCount; ++count) {
    std::this_thread::sleep_for(kRemovalInterval);
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (!error) break;
  }
  std::_Exit(0);
}

}  // namespace

TrialCluster::Cleaner::Cleaner(const std::filesystem::path& directory) {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC) == 0, "create a pipe");
  const OwnedDescriptor read_end(ends[0]);
  pipe_ = OwnedDescriptor(ends[1]);
  const pid_t own_group = ::getpgrp();
  pid_ = ::fork();
  check_system_call(pid_ >= 0, "start a process");
  if (pid_ == 0) {
    pipe_ = {};
    run_cleaner(read_end.get_number(), directory, own_group);
  }
  ::setpgid(pid_, pid_);
}

TrialCluster::Cleaner::~Cleaner() {
  pipe_ = {};
  ::waitpid(pid_, nullptr, 0);
}

TrialCluster::TrialCluster(const std::filesystem::path& parent_directory, uint16_t postgres_port)
    : directory_(create_trial_directory(parent_directory)), cleaner_(directory_) {
  write_config(postgres_port);
  login_ = run_command({"init", "--credentials-only"});
  login_.erase(0, login_.rfind("user: "));
  run_command({"etcd", "--site=trial", "--bootstrap"});
  servers_["etcd"] = start_process({"etcd", "--site=trial"});
  servers_["storage"] = start_process({"storage", "--site=trial"});
  servers_["instance"] = start_process({"instance", "--site=trial", "--id=1"});
}

void TrialCluster::write_config(uint16_t postgres_port) {
  // A bound socket that does not listen keeps its port from other programs, and lets a listener share it.
  const auto reserve_port = [this] {
    const int socket =
        port_reservations_.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get_number();
    const int is_enabled = 1;
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    check_system_call(::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0 &&
                          ::bind(socket, reinterpret_cast<sockaddr*>(&address), size) == 0 &&
                          ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0,
                      "reserve a port");
    return ntohs(address.sin_port);
  };
  const std::filesystem::path file = directory_ / "redoguard.toml";
  get_value(write_private_file(
      file, fmt::format(R"(initial_primary = "trial"
cache_size = "1GiB"
max_connections = 100
[sites.trial]
instances = [{{ host = "127.0.0.1", port = {}, postgres_port = {}, http_port = {} }}]
storage = {{ host = "127.0.0.1", port = {}, data_directory = "storage" }}
etcd = {{ host = "127.0.0.1", client_port = {}, peer_port = {}, data_directory = "etcd" }}
)",
                        reserve_port(), postgres_port != 0 ? postgres_port : reserve_port(), reserve_port(),
                        reserve_port(), reserve_port(), reserve_port())));
  config_ = get_value(load_config(file));
}

pid_t TrialCluster::start_process(std::vector<std::string> arguments) {
  const std::filesystem::path log_file = get_log_file(arguments.front());
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  arguments.push_back("--config=" + config_.file.string());
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  posix_spawnattr_setpgroup(&attributes, cleaner_.get_group());
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, pointers.front(), &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  check_system_call(error_number == 0, "start " + arguments.front());
  return pid;
}

std::string TrialCluster::run_command(const std::vector<std::string>& arguments) {
  int status = 0;
  check_system_call(::waitpid(start_process(arguments), &status, 0) > 0, "wait for a command");
  std::string output = get_value(read_small_file(get_log_file(arguments.front())));
  if (status != 0)
    throw BackupError(ErrorCode::kConflict, "`{}` has failed on the copy:\n{}", arguments.front(), output);
  return output;
}

void TrialCluster::check_servers() {
  for (const auto& [command, pid] : servers_) {
    if (::waitpid(pid, nullptr, WNOHANG) == 0) continue;
    throw BackupError(ErrorCode::kUnavailable, "the {} process of the copy has exited:\n{}", command,
                      read_small_file(get_log_file(command)).value_or(""));
  }
}

}  // namespace redoguard::backup
