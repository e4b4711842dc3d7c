#pragma once

#include <mutex>

#include "query/pgwire/client_socket.h"
#include "query/pgwire/message_reader.h"
#include "query/pgwire/server.h"
#include "query/pgwire/session_registry.h"
#include "query/pgwire/user_registry.h"
#include "query/session/sequence_allocator.h"
#include "query/sql/access/scram.h"

namespace redoguard {

// Connections past max_connection_count that are served at a time, to be told 53300 or to cancel a statement.
inline constexpr uint64_t kMaxExcessConnectionCount = 256;

// What all connections of one server share. Thread-safe.
struct ServerState {
  const PgwireSettings settings;
  Engine& engine;
  std::shared_ptr<SSL_CTX> tls_context;  // nullptr without a certificate.
  mutable std::mutex tls_mutex;          // Guards `tls_context`.
  MemoryBudget input_budget{.limit = settings.large_input_memory_limit};
  MemoryBudget transaction_budget{.limit = settings.large_transaction_memory_limit};
  MemoryBudget portal_stack_budget{
      .limit = (settings.max_stack_count - settings.max_connection_count - kMaxExcessConnectionCount) *
               Coroutine::kStackSize};
  UserRegistry user_registry{settings.users_file};
  SessionRegistry session_registry{settings.session.origin};
  const std::shared_ptr<SequenceAllocator> sequence_allocator = std::make_shared<SequenceAllocator>();
  std::atomic<bool> is_draining = false;
  std::atomic<uint64_t> connection_count = 0;  // Without the excess ones.
  std::atomic<uint64_t> excess_connection_count = 0;
  std::atomic<uint64_t> accepted_connection_count = 0;
  std::atomic<uint64_t> authentication_failure_count = 0;

  [[nodiscard]] std::shared_ptr<SSL_CTX> get_tls_context() const {
    const std::lock_guard lock(tls_mutex);
    return tls_context;
  }
};

}  // namespace redoguard
