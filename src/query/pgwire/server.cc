#include "query/pgwire/server.h"

#include <openssl/ssl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/base/thread_setup.h"
#include "query/pgwire/client_connection.h"
#include "query/pgwire/core_releaser.h"
#include "query/pgwire/listener.h"
#include "query/pgwire/users.h"
#include "query/session/session.h"

namespace redoguard {
namespace {

// How soon an idle session is closed after a role change or the start of a drain.
constexpr Duration kMonitorInterval = 20ms;
// A thread runs long statements if they use up this many time slices in kMonitorInterval.
constexpr uint32_t kMinExpiredSliceCount = 4;
constexpr Duration kAcceptRetryDelay = 100ms;

struct SessionThread {
  explicit SessionThread(ServerState& server)
      : environment{server.engine, server.settings.session, server.transaction_budget,
                    server.portal_stack_budget} {
    environment.sequence_allocator = server.sequence_allocator;
  }

  SessionEnvironment environment;
  std::atomic<uint64_t> connection_count = 0;
  FiberScheduler scheduler;
  std::thread thread;
};

// An accepted connection, counted until its fiber has ended or could not be started.
struct CountedClient {
  CountedClient(AcceptedClient accepted_client, ServerState& server_state, SessionThread& session_thread)
      : client(std::move(accepted_client)), server(server_state), thread(session_thread) {
    ++server.accepted_connection_count;
    ++(is_excess ? server.excess_connection_count : server.connection_count);
    ++thread.connection_count;
  }
  CountedClient(const CountedClient&) = delete;
  CountedClient& operator=(const CountedClient&) = delete;
  ~CountedClient() {
    --thread.connection_count;
    --(is_excess ? server.excess_connection_count : server.connection_count);
  }

  AcceptedClient client;
  ServerState& server;
  SessionThread& thread;
  const bool is_excess = server.connection_count >= server.settings.max_connection_count;
};

class ThreadedServer final : public PgwireServer {
 public:
  ThreadedServer(PgwireSettings settings, Engine& engine, TlsContext tls_context, ListeningSocket listener)
      : state_{std::move(settings), engine, std::move(tls_context)}, listener_(std::move(listener)) {
    for (uint32_t index = 0; index < state_.settings.thread_count; ++index) {
      threads_.push_back(std::make_unique<SessionThread>(state_));
    }
    threads_.front()->scheduler.post_fiber([this] { accept_clients(); });
    for (size_t index = 0; index < threads_.size(); ++index) {
      FiberScheduler& scheduler = threads_[index]->scheduler;
      scheduler.post_fiber([this, &scheduler] { monitor_sessions(scheduler); });
      threads_[index]->thread = std::thread([&scheduler, index] {
        const BusyPoller poller = set_up_thread(fmt::format("session-{}", index));
        sigset_t signals;
        sigemptyset(&signals);
        sigaddset(&signals, SIGPIPE);
        pthread_sigmask(SIG_BLOCK, &signals, nullptr);
        scheduler.run_loop(poller);
      });
    }
  }

  ~ThreadedServer() override {
    for (const auto& thread : threads_) {
      thread->scheduler.request_stop();
      thread->thread.join();
    }
  }

  [[nodiscard]] uint16_t get_port() const override { return listener_.port; }

  [[nodiscard]] Statistics get_statistics() const override {
    Statistics statistics{state_.connection_count, state_.accepted_connection_count,
                          state_.authentication_failure_count};
    for (const auto& thread : threads_) {
      CommitCounters& counters = thread->environment.counters;
      statistics.commit_count += counters.commit_count;
      statistics.serialization_failure_count += counters.serialization_failure_count;
      statistics.refused_commit_count += counters.refused_commit_count;
      statistics.unknown_commit_count += counters.unknown_commit_count;
      statistics.slow_transaction_count += counters.slow_transaction_count;
      statistics.latencies.add_latencies(counters.latencies);
    }
    if (const std::shared_ptr<SSL_CTX> context = state_.get_tls_context()) {
      int day_count = 0;
      int second_count = 0;
      const X509* certificate = SSL_CTX_get0_certificate(context.get());
      if (ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(certificate)) == 1)
        statistics.certificate_lifetime = std::chrono::days(day_count) + std::chrono::seconds(second_count);
    }
    return statistics;
  }

  void describe_sessions(std::function<void(std::vector<sql::SessionDescription>)> callback) override {
    describe_from_thread(0, {}, std::move(callback));
  }

  SignalOutcome deliver_signal(const SignalRequest& request) override {
    return state_.session_registry.deliver_signal(request);
  }

  Result<> reload_certificate() override {
    if (!state_.get_tls_context()) return {};
    return create_tls_context(state_.settings.tls_certificate_file, state_.settings.tls_key_file)
        .map([this](TlsContext context) {
          const std::lock_guard lock(state_.tls_mutex);
          state_.tls_context = std::move(context);
        });
  }

  void drain_connections(Duration timeout) override {
    state_.is_draining = true;
    const TimePoint deadline = TimePoint::clock::now() + timeout;
    while (state_.connection_count > 0 && TimePoint::clock::now() < deadline)
      std::this_thread::sleep_for(1ms);
  }

 private:
  // Each thread in turn adds its own sessions.
  void describe_from_thread(size_t index, std::vector<sql::SessionDescription> sessions,
                            std::function<void(std::vector<sql::SessionDescription>)> callback) {
    if (index == threads_.size()) return callback(std::move(sessions));
    threads_[index]->scheduler.post_fiber(
        [this, index, sessions = std::move(sessions), callback = std::move(callback)]() mutable {
          std::ranges::move(state_.session_registry.describe_thread_sessions(), std::back_inserter(sessions));
          describe_from_thread(index + 1, std::move(sessions), std::move(callback));
        });
  }

  void accept_clients() {
    Fiber& fiber = Fiber::get_current();
    const PolledSocket socket(std::move(listener_.descriptor));
    while (!state_.is_draining) {
      if (state_.excess_connection_count >= kMaxExcessConnectionCount) {
        fiber.wait_for_wake(TimePoint::clock::now() + 1ms);
        continue;
      }
      Result<std::optional<AcceptedClient>> accepted = accept_client(socket.get_descriptor());
      if (!accepted) {
        spdlog::warn("{}", accepted.error().message);
        const TimePoint retry_time = TimePoint::clock::now() + kAcceptRetryDelay;
        while (TimePoint::clock::now() < retry_time) fiber.wait_for_wake(retry_time);
      } else if (!*accepted) {
        fiber.wait_for_wake();
      } else {
        start_connection(std::move(**accepted));
        fiber.yield_after_time_slice();
      }
    }
  }

  void start_connection(AcceptedClient client) {
    SessionThread& thread = **std::ranges::min_element(
        threads_, {}, [](const auto& candidate) { return candidate->connection_count.load(); });
    thread.scheduler.post_fiber([counted =
                                     std::make_shared<CountedClient>(std::move(client), state_, thread)] {
      serve_connection(counted->server, counted->thread.environment, std::move(counted->client.descriptor),
                       counted->client.address, counted->is_excess);
    });
  }

  // Wakes the sessions of `scheduler` when they may have to close, and frees the stack pages that they no
  // longer use.
  void monitor_sessions(FiberScheduler& scheduler) {
    std::tuple<uint64_t, bool, uint64_t> previous_condition;
    CoreReleaser core_releaser;
    while (true) {
      state_.user_registry.reload_if_due();
      const std::tuple condition(state_.engine.get_access().generation, state_.is_draining.load(),
                                 state_.user_registry.get_revocation_count());
      if (std::exchange(previous_condition, condition) != condition) scheduler.wake_all_fibers();
      scheduler.trim_stacks();
      core_releaser.update_affinity(scheduler.take_expired_slice_count() >= kMinExpiredSliceCount &&
                                    state_.engine.get_access().mode == AccessMode::kReadOnly);
      Fiber::get_current().wait_for_wake(TimePoint::clock::now() + kMonitorInterval);
    }
  }

  ServerState state_;
  ListeningSocket listener_;
  std::vector<std::unique_ptr<SessionThread>> threads_;
};

}  // namespace

Result<std::unique_ptr<PgwireServer>> PgwireServer::start_server(PgwireSettings settings, Engine& engine) {
  if (settings.thread_count == 0)
    return make_error(ErrorCode::kInvalidArgument, "thread_count=0: expected at least 1");
  if (const uint64_t stack_count =
          settings.max_connection_count + kMaxExcessConnectionCount + Session::kMaxPortalCount;
      stack_count > settings.max_stack_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "max_connections={} needs {} stacks, but vm.max_map_count allows {}: lower max_connections, "
        "or raise vm.max_map_count to {}",
        settings.max_connection_count, stack_count, settings.max_stack_count, 4 * stack_count);
  }
  if (const auto users = load_users(settings.users_file); !users) return tl::unexpected(users.error());
  Result<TlsContext> tls_context;
  if (!settings.tls_certificate_file.empty() || !settings.tls_key_file.empty()) {
    tls_context = create_tls_context(settings.tls_certificate_file, settings.tls_key_file);
    if (!tls_context) return tl::unexpected(tls_context.error());
  }
  Result<ListeningSocket> listener = open_listening_socket(settings.listen_host, settings.listen_port);
  if (!listener) return tl::unexpected(listener.error());
  return std::make_unique<ThreadedServer>(std::move(settings), engine, std::move(*tls_context),
                                          std::move(*listener));
}

}  // namespace redoguard
