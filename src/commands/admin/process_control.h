#pragma once

// The requests of `reload`, `stop` and `upgrade`, to Service::kProcess of instances and storage services.

#include "common/protocol/process_messages.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

struct ReloadResult {
  std::vector<std::string> pending_settings;  // They differ in the file, and take effect at the next start.
};

struct ReloadProcess {
  static constexpr uint16_t kType = 740;
  using Response = ReloadResult;
};

struct DrainProgress {
  uint64_t session_count = 0;
};

// The instance accepts no more clients, and closes each session once it is outside a transaction. It stays a
// member of its site.
struct DrainSessions {
  static constexpr uint16_t kType = 741;
  using Response = DrainProgress;
};

// Like SIGTERM. The process may exit before the response is sent.
struct StopProcess {
  static constexpr uint16_t kType = 742;
  using Response = EmptyResponse;
};

struct ProcessReport {
  std::string release;
  ClusterVersionRange versions;
  uint32_t outdated_client_count = 0;  // See IoRuntime::count_outdated_clients.
  std::string credentials_digest;
};

struct GetProcessReport {
  static constexpr uint16_t kType = 743;
  using Response = ProcessReport;
};

inline constexpr Duration kSessionDrainTimeout = 5s;
inline constexpr Duration kProcessRequestTimeout = 10s;

// The storage service and the instances of `site`, or of all sites if it is empty.
[[nodiscard]] std::vector<ProcessName> list_processes(const Config& config, const std::string& site = "");
// Fails with `summary` and one line for each of `problems`, if there are any.
[[nodiscard]] Result<> report_problems(std::string_view summary, const std::vector<std::string>& problems);

template <typename Request>
[[nodiscard]] std::map<ProcessName, Result<typename Request::Response>> send_to_processes(
    BlockingClient& client, const std::vector<ProcessName>& processes, const Request& request) {
  std::map<ProcessName, std::future<Result<typename Request::Response>>> futures;
  for (const ProcessName& process : processes) {
    futures[process] = client.start_request({process.site, process.instance, Service::kProcess}, request,
                                            kProcessRequestTimeout);
  }
  std::map<ProcessName, Result<typename Request::Response>> responses;
  for (auto& [process, future] : futures) responses.emplace(process, future.get());
  return responses;
}

}  // namespace redoguard
