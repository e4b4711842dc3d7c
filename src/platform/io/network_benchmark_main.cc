// Measures the round trip, the throughput and the timer accuracy of the runtime on loopback.

#include <algorithm>
#include <future>

#include "platform/io/io_runtime.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

constexpr Duration kRunDuration = 1s;

struct Path {
  const char* name;
  bool is_local = false;
  bool uses_tls = false;
};

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::string format_percentiles(std::vector<Duration>& samples) {
  std::ranges::sort(samples);
  return fmt::format("p50 {:7.1f} us  p99 {:7.1f} us", samples[samples.size() / 2] / 1.0us,
                     samples[samples.size() * 99 / 100] / 1.0us);
}

// Keeps `window` messages in flight; the server answers each with an empty one.
void measure_path(TestCluster& cluster, const Path& path, size_t payload_size, int window) {
  cluster.get_config().tls_on_loopback = path.uses_tls;
  const auto server_runtime =
      IoRuntime::create_for_process(cluster.get_config(), {"a", InstanceId{1}}).value();
  const auto client_runtime =
      IoRuntime::create_for_process(cluster.get_config(), {"a", InstanceId{2}}).value();
  EventLoop& loop = (path.is_local ? server_runtime : client_runtime)->create_loop("client");
  std::unique_ptr<Connection> server;
  const auto listener =
      server_runtime->create_loop("server").listen_for_service(Service::kWriter, [&](auto connection) {
        server = std::move(connection);
        server->set_handlers({[&](const Message& message) {
          server->send_message({1, message.request_id});
        }});
      });

  const auto client = loop.open_connection({"a", InstanceId{1}, Service::kWriter});
  const SharedBytes payload(Bytes(payload_size, 'x'));
  const TimePoint start_time = loop.get_time();
  const auto send_message = [&] {
    client->send_message({1, static_cast<uint64_t>((loop.get_time() - start_time).count()), {}, payload});
  };
  std::vector<Duration> round_trips;
  client->set_handlers({[&](const Message& message) {
    round_trips.push_back(loop.get_time() - start_time - Duration(message.request_id));
    send_message();
  }});
  for (int index = 0; index < window; ++index) send_message();
  std::promise<Duration> cpu_time;
  const auto timer = loop.create_timer([&] { cpu_time.set_value(get_thread_cpu_time()); });
  timer->start_after(kRunDuration);
  server_runtime->start_threads();
  client_runtime->start_threads();
  const double utilization = 100.0 * cpu_time.get_future().get() / kRunDuration;
  server_runtime->stop_threads();
  client_runtime->stop_threads();
  const double message_rate = round_trips.size() / (kRunDuration / 1.0s);
  fmt::print(
      "{:<14} size {:>6}  window {:>2}  {:>8.0f} messages/s {:>7.0f} MB/s  {}  sending loop {:3.0f}% CPU\n",
      path.name, payload_size, window, message_rate, message_rate * payload_size / 1e6,
      format_percentiles(round_trips), utilization);
}

void measure_timer(TestCluster& cluster) {
  constexpr Duration kDelay = 1ms;
  const auto runtime = IoRuntime::create_for_client(cluster.get_config()).value();
  EventLoop& loop = runtime->create_loop("timer");
  std::vector<Duration> errors;
  std::promise<void> is_finished;
  TimePoint start_time = loop.get_time();
  std::unique_ptr<Timer> timer;
  timer = loop.create_timer([&] {
    errors.push_back(loop.get_time() - start_time - kDelay);
    if (std::ssize(errors) == kRunDuration / kDelay) return is_finished.set_value();
    start_time = loop.get_time();
    timer->start_after(kDelay);
  });
  timer->start_after(kDelay);
  runtime->start_threads();
  is_finished.get_future().wait();
  runtime->stop_threads();
  fmt::print("lateness of a 1 ms timer: {}\n", format_percentiles(errors));
}

}  // namespace
}  // namespace redoguard

int main() {
  using namespace redoguard;
  TestCluster cluster;
  measure_timer(cluster);
  for (const Path& path : {Path{"same process", true}, Path{"socket"}, Path{"TLS", false, true}}) {
    measure_path(cluster, path, 64, 1);
    measure_path(cluster, path, 8 * kKibibyte, 64);
    measure_path(cluster, path, 300 * kKibibyte, 8);
  }
}
