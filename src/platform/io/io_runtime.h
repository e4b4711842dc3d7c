#pragma once

#include "common/runtime/runtime.h"
#include "platform/config/config.h"

namespace redoguard {

using MessageFilter = bool (*)(const Message&);

// The runtime of real threads and sockets. Create all loops and components, call start_threads, and call
// stop_threads before destroying the components. The runtime must outlive them.
class IoRuntime : public Runtime {
 public:
  // Listens on the internal port of `process`.
  [[nodiscard]] static Result<std::unique_ptr<IoRuntime>> create_for_process(const Config& config,
                                                                             const ProcessName& process);
  // For command-line tools: opens connections and accepts none.
  [[nodiscard]] static Result<std::unique_ptr<IoRuntime>> create_for_client(const Config& config);

  // Thread-safe. Later connections go to the addresses in `config`.
  virtual void update_endpoints(const Config& config) = 0;
  // The argument of the last update_endpoints call, or else the initial configuration.
  [[nodiscard]] virtual Config get_config() = 0;
  // Thread-safe. Later connections use the current credential files. A failure changes nothing. A client does
  // this by itself after a refused handshake.
  [[nodiscard]] virtual Result<> reload_credentials() = 0;
  // Thread-safe. See LoadedCredentials::digest.
  [[nodiscard]] virtual std::string get_credentials_digest() = 0;
  // Thread-safe. The number of open connections that processes of an earlier release have opened.
  [[nodiscard]] virtual uint32_t count_outdated_clients() = 0;
  // Before start_threads. A client with the backup secret can send only messages that `filter` accepts.
  virtual void set_backup_filter(MessageFilter filter) = 0;
  virtual void start_threads() = 0;
  // Joins all threads. Tasks posted afterwards never run.
  virtual void stop_threads() = 0;
};

}  // namespace redoguard
