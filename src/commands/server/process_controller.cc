#include "commands/server/process_controller.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

namespace redoguard {
namespace {

// The description of a process omits the paths and cores, which may differ between machines.
std::map<std::string, std::string> list_settings(const Config& config, const ProcessName& process) {
  std::map<std::string, std::string> settings{{"credentials_directory", config.credentials.directory},
                                              {"export_key_file", config.export_key_file}};
  for (const auto& [name, value] : describe_process(config).settings) settings[name] = value;
  settings.erase("encrypts_exports");
  const SiteConfig* site = config.find_site(process.site).value_or(nullptr);
  if (site != nullptr && process.instance == InstanceId{}) {
    settings["data_directory"] = site->storage.data_directory;
    settings["dedicated_cores"] = fmt::format("{}", site->storage.dedicated_cores);
  } else if (const Result<const InstanceConfig*> instance = config.find_instance(process)) {
    settings["dedicated_cores"] = fmt::format("{}", (*instance)->dedicated_cores);
  }
  return settings;
}

std::vector<std::string> list_changed_settings(const Config& current, const Config& next,
                                               const ProcessName& process) {
  std::map<std::string, std::array<std::string, 2>> values;
  for (const auto& [name, value] : list_settings(current, process)) values[name][0] = value;
  for (const auto& [name, value] : list_settings(next, process)) values[name][1] = value;
  std::vector<std::string> names;
  for (const auto& [name, pair] : values) {
    if (pair[0] != pair[1]) names.push_back(name);
  }
  return names;
}

}  // namespace

ProcessController::ProcessController(IoRuntime& runtime, ProcessDescriber& describer, Config config,
                                     ProcessName process, Hooks hooks)
    : runtime_(runtime),
      describer_(describer),
      process_(std::move(process)),
      hooks_(std::move(hooks)),
      config_(std::move(config)) {
  RpcServer& server = describer.get_server();
  server.handle_request<ReloadProcess>(
      [this, &server](ReloadProcess, auto responder) { server.send_response(responder, reload_process()); });
  server.handle_request<DrainSessions>([this, &server](DrainSessions, auto responder) {
    server.send_response(responder, DrainProgress{hooks_.drain_sessions ? hooks_.drain_sessions() : 0});
  });
  server.handle_request<StopProcess>([&server](StopProcess, auto responder) {
    server.send_response(responder, EmptyResponse{});
    ::kill(::getpid(), SIGTERM);
  });
  server.handle_request<GetProcessReport>([this, &server](GetProcessReport, auto responder) {
    server.send_response(responder,
                         ProcessReport{get_release_name(), get_process_versions().get_range(),
                                       runtime_.count_outdated_clients(), runtime_.get_credentials_digest()});
  });
  update_description();
}

Result<ReloadResult> ProcessController::reload_process() {
  const std::lock_guard lock(mutex_);
  Result<ReloadResult> result = adopt_files();
  if (result) {
    spdlog::info("reloaded: credentials={} pending_settings=\"{}\"", runtime_.get_credentials_digest(),
                 fmt::join(result->pending_settings, ", "));
  } else {
    spdlog::warn("keeping the previous credentials and settings: {}", result.error().message);
  }
  return result;
}

Result<ReloadResult> ProcessController::adopt_files() {
  const Result<Config> new_config = load_config(config_.file);
  if (!new_config) return tl::unexpected(new_config.error());
  Result<> result = runtime_.reload_credentials();
  if (result && hooks_.reload_certificate) result = hooks_.reload_certificate();
  if (!result) return tl::unexpected(result.error());
  if (hooks_.adopt_sites) adopt_sites(*new_config);
  config_.log_level = new_config->log_level;
  spdlog::set_level(spdlog::level::from_str(config_.log_level));
  update_description();
  return ReloadResult{list_changed_settings(config_, *new_config, process_)};
}

void ProcessController::adopt_sites(const Config& new_config) {
  const std::lock_guard lock(mutex_);
  hooks_.adopt_sites(new_config);
  const StorageConfig own_storage = config_.find_site(process_.site).value()->storage;
  if (!new_config.find_site(process_.site)) return;
  config_.sites = new_config.sites;
  config_.etcd_members = new_config.etcd_members;
  config_.routes = new_config.routes;
  std::ranges::find(config_.sites, process_.site, &SiteConfig::name)->storage = own_storage;
  update_description();
}

void ProcessController::update_description() {
  describer_.set_description(describe_process(config_, runtime_.get_credentials_digest()));
}

}  // namespace redoguard
