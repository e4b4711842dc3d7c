#include "commands/dev/dev_cluster.h"

#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "commands/dev/core_plan.h"
#include "commands/etcd_launcher/etcd_member.h"
#include "commands/etcd_launcher/exit_record.h"
#include "common/files/directory_lock.h"
#include "common/files/file_owner.h"
#include "common/protocol/storage_messages.h"
#include "platform/config/volume.h"
#include "platform/io/blocking_client.h"

namespace redoguard {
namespace {

constexpr Duration kSignalTimeout = 60s;
constexpr Duration kStorageTimeout = 5s;

Result<> signal_processes(const ProcessList& processes, int signal_number, ProcessState expected_state) {
  for (const ClusterProcess* entry : processes) entry->process.send_signal(signal_number);
  for (const ClusterProcess* entry : processes) {
    const auto has_reacted = [&] {
      const ProcessState state = entry->process.get_state();
      return state == expected_state || state == ProcessState::kStopped;
    };
    if (!wait_until(has_reacted, kSignalTimeout)) {
      return make_error(ErrorCode::kTimeout, "{} did not react to signal {} within {} s", entry->name,
                        signal_number, kSignalTimeout / 1s);
    }
    if (!entry->etcd_member || expected_state != ProcessState::kStopped) continue;
    if (auto result = wait_for_etcd_exit(*entry->etcd_member); !result) return result;
  }
  return {};
}

Result<std::string> find_receiver(const Config& config, const std::string& site) {
  if (const auto site_config = config.find_site(site); !site_config)
    return tl::unexpected(site_config.error());
  const auto client = BlockingClient::create_client(config);
  if (!client) return tl::unexpected(client.error());
  const auto status =
      (*client)->send_request({site, {}, Service::kStorage}, GetStorageStatus{}, kStorageTimeout);
  if (!status) return tl::unexpected(status.error());
  if (status->view.record.role != SiteRole::kStandby || status->view.applier.instance.value == 0) {
    return make_error(ErrorCode::kNotFound, "site {} has no receiver: it is not a running standby", site);
  }
  return format_process_name({site, status->view.applier.instance});
}

}  // namespace

void store_state_file(const std::filesystem::path& file, ByteSpan content) {
  const std::filesystem::path temporary_file = fmt::format("{}.{}.tmp", file.string(), ::getpid());
  std::ofstream stream(temporary_file, std::ios::binary);
  if (!(stream << content << std::flush)) throw std::runtime_error("cannot write " + temporary_file.string());
  std::filesystem::rename(temporary_file, file);
}

bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration interval) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

Result<DevCluster> DevCluster::open_cluster(const std::filesystem::path& directory) {
  ClusterDirectory files(directory);
  if (!std::filesystem::exists(files.layout_file)) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster; `redoguard dev up` creates one",
                      files.root.string());
  }
  if (Result<> result = switch_to_directory_user(files.state_directory); !result)
    return tl::unexpected(result.error());
  return load_config(files.config_file).map([&](Config config) {
    return DevCluster(files, std::move(config));
  });
}

DevCluster::DevCluster(ClusterDirectory directory, Config config)
    : directory_(std::move(directory)), config_(std::move(config)) {
  const auto add_process = [&](const std::string& name,
                               std::vector<std::string> arguments) -> ClusterProcess& {
    const BackgroundProcess process(directory_.state_directory / (name + ".pid"),
                                    directory_.log_directory / (name + ".log"));
    return processes_.emplace_back(ClusterProcess{name, std::move(arguments), process});
  };
  const std::string file = config_.file;
  add_process("proxy", {"dev", "proxy", "--directory", directory_.root});
  for (const EtcdMemberConfig& member : config_.etcd_members) {
    ClusterProcess& entry =
        add_process(member.name + ".etcd", {"etcd", "--site", member.name, "--config", file});
    entry.data_directory = member.data_directory;
    entry.etcd_member = member;
    entry.ports = {{"client_port", member.client_port}, {"peer_port", member.peer_port}};
  }
  for (const SiteConfig& site : config_.sites) {
    ClusterProcess& entry =
        add_process(site.name + ".storage", {"storage", "--site", site.name, "--config", file});
    entry.data_directory = site.storage.data_directory;
    entry.database_record_file = make_volume_files(config_, site).get_database_record_file();
    entry.ports = {{"port", site.storage.port}};
    for (size_t index = 0; index < site.instances.size(); ++index) {
      const InstanceConfig& instance = site.instances[index];
      const std::string id = std::to_string(index + 1);
      add_process(site.name + "." + id, {"instance", "--site", site.name, "--id", id, "--config", file})
          .ports = {{"port", instance.port},
                    {"postgres_port", instance.postgres_port},
                    {"http_port", instance.http_port}};
    }
  }
}

ProcessList DevCluster::list_processes() const {
  ProcessList processes;
  for (const ClusterProcess& entry : processes_) processes.push_back(&entry);
  return processes;
}

Result<ProcessList> DevCluster::find_processes(const std::string& name) const {
  ProcessList processes;
  std::vector<std::string> names;
  for (const ClusterProcess& entry : processes_) {
    if (entry.name == name || entry.name.starts_with(name + ".")) processes.push_back(&entry);
    names.push_back(entry.name);
  }
  if (!processes.empty()) return processes;
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown target \"{}\": expected a site, SITE.receiver or one of {}", name,
                    fmt::join(names, ", "));
}

Result<ProcessList> DevCluster::resolve_target(const std::string& target, bool prefers_previous) const {
  const size_t separator = target.find('.');
  if (separator == std::string::npos || target.substr(separator) != ".receiver")
    return find_processes(target);
  const std::filesystem::path previous_file = directory_.state_directory / target;
  if (prefers_previous) {
    auto previous =
        read_small_file(previous_file).and_then([this](const auto& name) { return find_processes(name); });
    if (previous && previous->front()->process.get_state() != ProcessState::kRunning) return previous;
  }
  return find_receiver(config_, target.substr(0, separator)).and_then([&](const std::string& name) {
    store_state_file(previous_file, name);
    return find_processes(name);
  });
}

Result<> DevCluster::start_processes(const ProcessList& processes) const {
  const auto core_plan = load_state_file<CorePlan>(directory_.core_plan_file);
  if (!core_plan) return tl::unexpected(core_plan.error());
  // The processes inherit the affinity.
  if (!core_plan->shared_cores.empty()) {
    if (auto result = set_allowed_cores(core_plan->shared_cores); !result) return result;
  }
  for (const ClusterProcess* entry : processes) {
    if (entry->process.get_state() != ProcessState::kStopped) continue;
    const bool is_proxy = entry->name == "proxy";
    if (is_proxy) std::filesystem::remove(directory_.applied_links_file);
    if (auto result = entry->process.start_process(entry->arguments); !result) return result;
    if (!is_proxy) continue;
    if (auto result = change_links({}); !result) return result;
  }
  return {};
}

Result<> DevCluster::kill_processes(const ProcessList& processes) {
  return signal_processes(processes, SIGKILL, ProcessState::kStopped);
}

Result<> DevCluster::power_off_processes(const ProcessList& processes) {
  return kill_processes(processes).map([&] {
    for (const ClusterProcess* entry : processes) {
      if (entry->etcd_member) remove_exit_record(*entry->etcd_member);
    }
  });
}

Result<> DevCluster::stop_processes(const ProcessList& processes) {
  return resume_processes(processes).and_then(
      [&] { return signal_processes(processes, SIGTERM, ProcessState::kStopped); });
}

Result<> DevCluster::pause_processes(const ProcessList& processes) {
  return signal_processes(processes, SIGSTOP, ProcessState::kPaused);
}

Result<> DevCluster::resume_processes(const ProcessList& processes) {
  return signal_processes(processes, SIGCONT, ProcessState::kRunning);
}

Result<> DevCluster::destroy_processes(const ProcessList& processes) {
  return power_off_processes(processes).map([&] {
    for (const ClusterProcess* entry : processes) {
      if (!entry->data_directory.empty()) std::filesystem::remove_all(entry->data_directory);
      if (!entry->database_record_file.empty()) std::filesystem::remove(entry->database_record_file);
    }
  });
}

Result<> DevCluster::check_running(const ProcessList& processes) {
  for (const ClusterProcess* entry : processes) {
    if (entry->process.get_state() != ProcessState::kStopped) continue;
    return make_error(ErrorCode::kUnavailable, "{} is not running; {} ends with:\n{}", entry->name,
                      entry->process.get_log_file().string(), entry->process.read_log_tail());
  }
  return {};
}

Result<> DevCluster::change_links(const std::vector<LinkRule>& rules) const {
  const Result<DirectoryLock> lock =
      DirectoryLock::acquire_lock(directory_.state_directory, DirectoryLock::Mode::kWrite, Duration::max());
  if (!lock) return tl::unexpected(lock.error());
  auto table = load_state_file<LinkTable>(directory_.links_file);
  if (!table) return tl::unexpected(table.error());
  for (const LinkRule& rule : rules) table->add_override(rule);
  const ProcessList proxy = {&processes_.front()};
  if (!rules.empty()) {
    store_state_file(directory_.links_file, encode_value(*table));
    proxy.front()->process.send_signal(SIGHUP);
  }
  const auto is_settled = [&] {
    return load_state_file<uint64_t>(directory_.applied_links_file) == table->version ||
           !check_running(proxy);
  };
  if (wait_until(is_settled, kSignalTimeout)) return check_running(proxy);
  return make_error(ErrorCode::kTimeout, "the proxy did not apply the links within {} s",
                    kSignalTimeout / 1s);
}

}  // namespace redoguard
