#include "commands/dev/background_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "platform/config/files.h"

namespace redoguard {
namespace {

constexpr size_t kLogTailLineCount = 10;

// From /proc/PID/stat.
struct ProcessStatus {
  char state = 0;
  bool has_other_threads = false;
  std::string start_time;
};

std::vector<std::string> split_fields(const std::string& text) {
  return absl::StrSplit(text, ' ', absl::SkipEmpty());
}

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  const auto text = read_small_file(fmt::format("/proc/{}/stat", pid));
  if (!text) return std::nullopt;
  const std::vector<std::string> fields = split_fields(text->substr(text->rfind(')') + 1));
  if (fields.size() < 20) return std::nullopt;
  return ProcessStatus{fields[0][0], std::stoi(fields[17]) > 1, fields[19]};
}

}  // namespace

Result<> BackgroundProcess::start_process(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file_.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, argument_pointers[0], &actions, &attributes, argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {}: {}", arguments[0],
                      std::generic_category().message(error_number));
  }
  std::ofstream file(pid_file_);
  file << pid << ' ' << read_process_status(pid).value_or(ProcessStatus{}).start_time << '\n' << std::flush;
  if (file) return {};
  ::kill(pid, SIGKILL);
  return make_error(ErrorCode::kIoError, "cannot write {}", pid_file_.string());
}

std::pair<ProcessState, pid_t> BackgroundProcess::inspect_process() const {
  pid_t pid = 0;
  std::string start_time;
  if (!(std::ifstream(pid_file_) >> pid >> start_time) || pid <= 1) return {ProcessState::kStopped, 0};
  const auto status = read_process_status(pid);
  // A zombie holds its ports and file locks until its other threads have exited too.
  if (!status || status->start_time != start_time || (status->state == 'Z' && !status->has_other_threads)) {
    return {ProcessState::kStopped, 0};
  }
  return {status->state == 'T' ? ProcessState::kPaused : ProcessState::kRunning, pid};
}

ProcessState BackgroundProcess::get_state() const { return inspect_process().first; }

std::optional<pid_t> BackgroundProcess::find_pid() const {
  const pid_t pid = inspect_process().second;
  return pid == 0 ? std::nullopt : std::optional(pid);
}

void BackgroundProcess::send_signal(int signal_number) const {
  if (const auto pid = find_pid()) ::kill(*pid, signal_number);
}

std::string BackgroundProcess::read_log_tail() const {
  std::ifstream file(log_file_);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace redoguard
