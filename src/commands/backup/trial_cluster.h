#pragma once

#include <map>

#include "common/fiber/owned_descriptor.h"
#include "platform/config/config.h"

namespace redoguard::backup {

// One site without a database, on loopback and with its own credentials. Its processes and files last as long
// as this object, and no longer than this process, even if that is killed. Failures throw BackupError.
class TrialCluster {
 public:
  // Requires that this process has only one thread. A `postgres_port` of 0 selects a free one.
  explicit TrialCluster(const std::filesystem::path& parent_directory, uint16_t postgres_port = 0);

  [[nodiscard]] const Config& get_config() const { return config_; }
  // The lines with the name and the password of its read-write user.
  [[nodiscard]] const std::string& get_login() const { return login_; }
  // Runs this program on the cluster, and returns its output.
  std::string run_command(const std::vector<std::string>& arguments);
  // Throws with the log of a server that has exited.
  void check_servers();

 private:
  // A child process that leads the process group of the servers. When its pipe closes, it kills them and
  // deletes the directory.
  class Cleaner {
   public:
    explicit Cleaner(const std::filesystem::path& directory);
    ~Cleaner();
    Cleaner(const Cleaner&) = delete;
    Cleaner& operator=(const Cleaner&) = delete;

    [[nodiscard]] pid_t get_group() const { return pid_; }

   private:
    OwnedDescriptor pipe_;
    pid_t pid_ = 0;
  };

  void write_config(uint16_t postgres_port);
  pid_t start_process(std::vector<std::string> arguments);
  [[nodiscard]] std::filesystem::path get_log_file(const std::string& command) const {
    return directory_ / (command + ".log");
  }

  std::filesystem::path directory_;
  Cleaner cleaner_;
  std::vector<OwnedDescriptor> port_reservations_;
  Config config_;
  std::string login_;
  std::map<std::string, pid_t> servers_;  // By command.
};

}  // namespace redoguard::backup
