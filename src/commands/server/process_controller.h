#pragma once

#include <mutex>

#include "commands/admin/process_control.h"
#include "commands/admin/process_description.h"

namespace redoguard {

// Serves the requests of process_control.h.
class ProcessController {
 public:
  // Each is optional, and is called on any thread.
  struct Hooks {
    std::function<Result<>()> reload_certificate;
    std::function<void(const Config&)> adopt_sites;
    std::function<uint64_t()> drain_sessions;  // Returns the number of sessions that remain.
  };

  ProcessController(IoRuntime& runtime, ProcessDescriber& describer, Config config, ProcessName process,
                    Hooks hooks);

  // Thread-safe. Logs its outcome. An invalid file changes nothing.
  Result<ReloadResult> reload_process();
  // Thread-safe. Requires Hooks::adopt_sites.
  void adopt_sites(const Config& new_config);

 private:
  Result<ReloadResult> adopt_files();
  void update_description();

  IoRuntime& runtime_;
  ProcessDescriber& describer_;
  const ProcessName process_;
  const Hooks hooks_;
  std::recursive_mutex mutex_;
  Config config_;  // The settings that are in effect.
};

}  // namespace redoguard
