#pragma once

#include <functional>

#include "commands/dev/background_process.h"
#include "commands/dev/link_table.h"
#include "common/base/serialization.h"
#include "platform/config/config.h"
#include "platform/config/files.h"

namespace redoguard {

struct ClusterProcess {
  std::string name;  // "a.2", "a.storage", "a.etcd" or "proxy".
  std::vector<std::string> arguments;
  BackgroundProcess process;
  std::filesystem::path data_directory;  // Empty if it has none.
  std::vector<std::pair<std::string, uint16_t>> ports;
  std::optional<EtcdMemberConfig> etcd_member;
  std::filesystem::path database_record_file;  // Of a storage service; see VolumeFiles.
};
using ProcessList = std::vector<const ClusterProcess*>;

// The files of a one-machine cluster.
struct ClusterDirectory {
  explicit ClusterDirectory(const std::filesystem::path& directory)
      : root(std::filesystem::weakly_canonical(std::filesystem::absolute(directory))) {}

  std::filesystem::path root;
  std::filesystem::path config_file = root / "redoguard.toml";
  std::filesystem::path password_file = root / "password";
  std::filesystem::path log_directory = root / "logs";
  std::filesystem::path state_directory = root / "run";
  std::filesystem::path layout_file = state_directory / "layout";
  std::filesystem::path core_plan_file = state_directory / "cores";
  std::filesystem::path links_file = state_directory / "links";
  std::filesystem::path applied_links_file = state_directory / "links.applied";  // The proxy's version.
  std::filesystem::path ready_file = state_directory / "ready";  // Exists once `dev up` has succeeded.
};

template <typename T>
[[nodiscard]] Result<T> load_state_file(const std::filesystem::path& file) {
  return read_small_file(file).and_then([](const std::string& content) { return decode_value<T>(content); });
}

// Atomic but not durable, so that a busy disk does not delay a fault.
void store_state_file(const std::filesystem::path& file, ByteSpan content);

// Polls `condition`; false if it does not hold within `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout,
                              Duration interval = 1ms);

// The processes and links of a cluster that `dev up` has created.
class DevCluster {
 public:
  [[nodiscard]] static Result<DevCluster> open_cluster(const std::filesystem::path& directory);

  [[nodiscard]] const ClusterDirectory& get_directory() const { return directory_; }
  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] ProcessList list_processes() const;
  // `name` is a site, a witness or a process.
  [[nodiscard]] Result<ProcessList> find_processes(const std::string& name) const;
  // Also accepts "SITE.receiver": the present receiver or, with `prefers_previous`, the instance that the
  // name last stood for if that is not running.
  [[nodiscard]] Result<ProcessList> resolve_target(const std::string& target, bool prefers_previous) const;

  // Each skips the processes that are already in the requested state, and returns once all are in it.
  [[nodiscard]] Result<> start_processes(const ProcessList& processes) const;
  [[nodiscard]] static Result<> kill_processes(const ProcessList& processes);
  // Also discards what a machine keeps in memory across the restart of a process.
  [[nodiscard]] static Result<> power_off_processes(const ProcessList& processes);
  [[nodiscard]] static Result<> stop_processes(const ProcessList& processes);
  [[nodiscard]] static Result<> pause_processes(const ProcessList& processes);
  [[nodiscard]] static Result<> resume_processes(const ProcessList& processes);
  [[nodiscard]] static Result<> destroy_processes(const ProcessList& processes);
  // Names the first of `processes` that is stopped, with the end of its log.
  [[nodiscard]] static Result<> check_running(const ProcessList& processes);

  // Returns once the proxy has applied the change.
  [[nodiscard]] Result<> change_links(const std::vector<LinkRule>& rules) const;

 private:
  DevCluster(ClusterDirectory directory, Config config);

  ClusterDirectory directory_;
  Config config_;
  std::vector<ClusterProcess> processes_;
};

}  // namespace redoguard
