#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"

namespace redoguard {

enum class ProcessState : uint8_t { kStopped, kRunning, kPaused };

// A process that outlives the command that started it. Its file holds the process identifier and start time,
// so a signal never reaches another process that reuses the identifier.
class BackgroundProcess {
 public:
  BackgroundProcess(std::filesystem::path pid_file, std::filesystem::path log_file)
      : pid_file_(std::move(pid_file)), log_file_(std::move(log_file)) {}

  // Runs this program with `arguments` in a new session, appending its output to the log file.
  [[nodiscard]] Result<> start_process(std::vector<std::string> arguments) const;
  [[nodiscard]] ProcessState get_state() const;
  // Empty if the process is stopped.
  [[nodiscard]] std::optional<pid_t> find_pid() const;
  void send_signal(int signal_number) const;
  [[nodiscard]] const std::filesystem::path& get_log_file() const { return log_file_; }
  [[nodiscard]] std::string read_log_tail() const;

 private:
  [[nodiscard]] std::pair<ProcessState, pid_t> inspect_process() const;

  std::filesystem::path pid_file_;
  std::filesystem::path log_file_;
};

}  // namespace redoguard
