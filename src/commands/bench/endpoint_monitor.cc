#include "commands/bench/endpoint_monitor.h"

#include <algorithm>

namespace redoguard::bench {
namespace {

constexpr Duration kHeartbeatInterval = 5ms;
constexpr Duration kProbeInterval = 10ms;
// Of heartbeats and probes until the load starts. On few cores they would take most of the CPU time from the
// logins.
constexpr Duration kSetupPollInterval = 250ms;
constexpr Duration kReconnectDelay = 25ms;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kConnectTimeout = 5s;
// Instances that become primary within this time belong to one promotion. Otherwise the last one would end
// the requests that wait on the first.
constexpr Duration kMaxPromotionSpread = 1s;
constexpr uint32_t kConnectionsPerConnectThread = 125;
// Independent of the core count, because connecting over a network mostly waits for round trips.
constexpr uint32_t kMaxExtraConnectThreadCount = 8;

uint32_t divide_rounding_up(uint32_t dividend, uint32_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// `start_time` is that of the last heartbeat or probe.
void wait_for_next_poll(const RunState& state, TimePoint start_time, Duration interval) {
  std::this_thread::sleep_until(start_time + interval);
  while (state.start_time.load() == TimePoint::max() && Clock::now() < start_time + kSetupPollInterval)
    std::this_thread::sleep_for(kProbeInterval);
}

}  // namespace

HeartbeatWriter::HeartbeatWriter(const RunState& state)
    : state_(state), acknowledgement_times_{Clock::now()}, thread_([this](const std::stop_token& stop_token) {
        if (state_.settings.is_first_machine()) write_heartbeats(stop_token);
      }) {}

void HeartbeatWriter::write_heartbeats(const std::stop_token& stop_token) {
  Connection connection;
  size_t endpoint_index = 0;
  for (uint64_t number = 1; !stop_token.stop_requested();) {
    const TimePoint start_time = Clock::now();
    for (size_t attempt = 0; attempt < state_.roles.size(); ++attempt) {
      if (connection && state_.roles[endpoint_index] == EndpointRole::kPrimary) break;
      connection.reset();
      endpoint_index = (endpoint_index + 1) % state_.roles.size();
      if (state_.roles[endpoint_index] != EndpointRole::kPrimary) continue;
      auto opened = open_connection(state_.settings.endpoints[endpoint_index], kProbeTimeout, stop_token);
      if (opened) connection = std::move(*opened);
    }
    if (connection) {
      const auto result = execute_query(
          connection.get(),
          fmt::format("UPDATE bench_runs SET heartbeat_number = {} WHERE run_id = {}", number, state_.run_id),
          kProbeTimeout);
      if (result) {
        const std::scoped_lock lock(mutex_);
        acknowledgement_times_.push_back(Clock::now());
        ++number;
      } else if (result.error().sqlstate.empty()) {
        connection.reset();
      }
    }
    wait_for_next_poll(state_, start_time, kHeartbeatInterval);
  }
}

Duration HeartbeatWriter::compute_lag(uint64_t visible_number, TimePoint start_time,
                                      TimePoint finish_time) const {
  const std::scoped_lock lock(mutex_);
  if (visible_number + 1 >= acknowledgement_times_.size() ||
      acknowledgement_times_[visible_number + 1] > start_time) {
    return 0s;
  }
  return finish_time - acknowledgement_times_[visible_number];
}

EndpointMonitor::EndpointMonitor(RunState& state, size_t endpoint_index,
                                 const HeartbeatWriter& heartbeat_writer, std::vector<ConnectionPool*> pools)
    : state_(state),
      endpoint_index_(endpoint_index),
      heartbeat_writer_(heartbeat_writer),
      pools_(std::move(pools)),
      probe_thread_([this](const std::stop_token& stop_token) { probe_endpoint(stop_token); }) {
  // Further threads shorten the start; during the load they would take cores from the servers.
  const uint32_t thread_count = 1 + std::min(state.settings.connection_count / kConnectionsPerConnectThread,
                                             kMaxExtraConnectThreadCount);
  for (uint32_t index = 0; index < thread_count; ++index) {
    connect_threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { open_connections(stop_token, index > 0); });
  }
}

bool EndpointMonitor::is_ready() const {
  return is_probed_ && (find_incomplete_pool() == nullptr || !get_connection_error().empty());
}

std::string EndpointMonitor::get_connection_error() const {
  const std::scoped_lock lock(mutex_);
  return connection_error_;
}

void EndpointMonitor::request_stop() {
  probe_thread_.request_stop();
  for (std::jthread& thread : connect_threads_) thread.request_stop();
}

std::vector<LagSample> EndpointMonitor::take_lag_samples() {
  request_stop();
  probe_thread_.join();
  connect_threads_.clear();
  return std::move(lag_samples_);
}

void EndpointMonitor::probe_endpoint(const std::stop_token& stop_token) {
  std::atomic<EndpointRole>& role = state_.roles[endpoint_index_];
  Connection connection;
  bool was_standby = false;
  const auto probe_once = [&]() -> QueryOutcome<> {
    if (!connection) {
      auto opened = open_connection(state_.settings.endpoints[endpoint_index_], kProbeTimeout, stop_token);
      if (!opened) return tl::unexpected(opened.error());
      connection = std::move(*opened);
    }
    const QueryOutcome<bool> is_primary = query_is_primary(connection.get(), kProbeTimeout);
    if (!is_primary) return tl::unexpected(is_primary.error());
    state_.probe_answer_times[endpoint_index_] = Clock::now();
    if (std::exchange(was_standby, !*is_primary) && *is_primary &&
        Clock::now() > state_.promotion_time.load() + kMaxPromotionSpread) {
      state_.promotion_time = Clock::now();
    }
    role = *is_primary ? EndpointRole::kPrimary : EndpointRole::kStandby;
    return *is_primary || !state_.settings.is_first_machine() ? QueryOutcome<>()
                                                              : sample_lag(connection.get());
  };
  while (!stop_token.stop_requested()) {
    const TimePoint start_time = Clock::now();
    if (const QueryOutcome<> outcome = probe_once(); !outcome && outcome.error().sqlstate.empty()) {
      connection.reset();
      role = EndpointRole::kUnreachable;
      std::this_thread::sleep_for(kReconnectDelay);
    }
    is_probed_ = true;
    wait_for_next_poll(state_, start_time, kProbeInterval);
  }
}

QueryOutcome<> EndpointMonitor::sample_lag(PGconn* connection) {
  const TimePoint start_time = Clock::now();
  const auto result = execute_query(
      connection, fmt::format("SELECT heartbeat_number FROM bench_runs WHERE run_id = {}", state_.run_id),
      kProbeTimeout);
  // 42P01: the standby has not yet applied the creation of bench_runs.
  if (!result && result.error().sqlstate != "42P01") return tl::unexpected(result.error());
  const uint64_t visible_number =
      result && PQntuples(result->get()) == 1 ? get_integer(result->get(), 0, 0) : 0;
  const TimePoint finish_time = Clock::now();
  lag_samples_.push_back(
      {finish_time, heartbeat_writer_.compute_lag(visible_number, start_time, finish_time)});
  return {};
}

ConnectionPool* EndpointMonitor::find_incomplete_pool() const {
  const EndpointRole role = state_.roles[endpoint_index_];
  if (role == EndpointRole::kUnreachable) return nullptr;
  const uint32_t target_count =
      role == EndpointRole::kPrimary
          ? divide_rounding_up(state_.settings.connection_count, std::max(1U, state_.count_primaries()))
          : state_.settings.standby_connection_count;
  const auto get_count = [&](const ConnectionPool* pool) {
    return pool->get_connection_count(endpoint_index_);
  };
  ConnectionPool* pool = *std::ranges::min_element(pools_, {}, get_count);
  return get_count(pool) < divide_rounding_up(target_count, pools_.size()) ? pool : nullptr;
}

void EndpointMonitor::open_connections(const std::stop_token& stop_token, bool stops_at_load_start) {
  use_private_openssl_context();
  while (!stop_token.stop_requested() &&
         !(stops_at_load_start && state_.start_time.load() != TimePoint::max())) {
    if (ConnectionPool* pool = find_incomplete_pool()) {
      auto connection =
          open_connection(state_.settings.endpoints[endpoint_index_], kConnectTimeout, stop_token);
      const std::scoped_lock lock(mutex_);
      connection_error_ = connection ? "" : connection.error().message;
      if (connection) {
        pool->add_connection(endpoint_index_, std::move(*connection));
        continue;
      }
    }
    std::this_thread::sleep_for(kProbeInterval);
  }
}

}  // namespace redoguard::bench
