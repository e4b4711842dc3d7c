#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/fiber/coroutine.h"
#include "common/protocol/engine.h"
#include "query/session/commit_latencies.h"
#include "query/session/session_settings.h"
#include "query/session/site_sessions.h"

namespace redoguard {

struct PgwireSettings {
  std::string listen_host = "127.0.0.1";
  uint16_t listen_port = 5432;  // 0 picks a free port.
  uint32_t thread_count = 2;
  uint32_t max_connection_count = 10000;
  // One stack is reserved for each possible connection, and suspended portals share the others.
  uint64_t max_stack_count = Coroutine::read_stack_limit();
  std::string database_name = "redoguard";
  // See pgwire/users.h and UserRegistry.
  std::filesystem::path users_file;
  // The salts of unknown users derive from it. Like real salts, they must be the same on every instance.
  std::string mock_salt_secret;
  // PEM files. Without them only loopback clients can connect.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  // TLS 1.3 keys are updated after this many records. RFC 8446 allows 2^24.5 for one AES-GCM key.
  uint64_t tls_records_per_key = uint64_t{1} << 22;
  // From accept to the end of authentication.
  Duration startup_timeout = 10s;
  // How long a client may stall inside one message, or leave its responses unread.
  Duration transfer_timeout = 60s;
  // The total of the input buffers that have grown past 128 KiB, over all connections.
  uint64_t large_input_memory_limit = 512 * kMebibyte;
  // The total of the programs and changed pages of the open transactions that have grown past 128 KiB. The
  // default admits one transaction of the maximum size.
  uint64_t large_transaction_memory_limit = 5 * kGibibyte;
  SessionSettings session;
};

// Serves the PostgreSQL protocol on its own threads. All methods are thread-safe. Destruction closes every
// connection and joins the threads; it does not wait for `engine`, whose callbacks may still run afterwards.
class PgwireServer {
 public:
  struct Statistics {
    uint64_t connection_count = 0;
    uint64_t accepted_connection_count = 0;
    uint64_t authentication_failure_count = 0;
    uint64_t commit_count = 0;
    uint64_t serialization_failure_count = 0;
    uint64_t refused_commit_count = 0;
    uint64_t unknown_commit_count = 0;
    uint64_t slow_transaction_count = 0;
    CommitLatencies latencies;
    std::optional<std::chrono::seconds> certificate_lifetime;  // What remains; negative once it has expired.
  };

  // Listens on return. `engine` must outlive the server.
  [[nodiscard]] static Result<std::unique_ptr<PgwireServer>> start_server(PgwireSettings settings,
                                                                          Engine& engine);
  virtual ~PgwireServer() = default;

  [[nodiscard]] virtual uint16_t get_port() const = 0;
  [[nodiscard]] virtual Statistics get_statistics() const = 0;
  // `callback` runs on a session thread, or never if the server stops or cannot map a stack.
  virtual void describe_sessions(std::function<void(std::vector<sql::SessionDescription>)> callback) = 0;
  virtual SignalOutcome deliver_signal(const SignalRequest& request) = 0;
  // Later connections use the current TLS files. A failure changes nothing.
  [[nodiscard]] virtual Result<> reload_certificate() = 0;
  // Stops accepting, and closes each session with 57P01 once it is outside a transaction. Blocks until all
  // are closed or `timeout` has passed.
  virtual void drain_connections(Duration timeout) = 0;
};

}  // namespace redoguard
