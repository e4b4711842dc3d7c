// Measures apply on a standby: from a backlog of payments, or at a fixed rate followed by a handoff. The
// applier runs on real threads and reads over loopback TCP from an in-memory storage; no disk takes part.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <random>
#include <thread>

#include "cluster/apply/applier.h"
#include "cluster/apply/test_storage.h"
#include "common/protocol/applier_messages.h"
#include "platform/io/blocking_client.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

constexpr StreamIndex kStreamCount = 4;
constexpr uint64_t kAccountCount = 10'000'000;
constexpr uint64_t kAccountSize = 30;
constexpr uint64_t kAccountsPerPage = kPageBodySize / kAccountSize;
constexpr PageId kCounterPageId{kAccountCount / kAccountsPerPage + 1};
constexpr uint64_t kConnectionCount = 1000;
constexpr size_t kRowSize = 80;
constexpr uint16_t kPageOverhead = 24;
constexpr uint64_t kPaymentsPerFrame = 64;

// Each payment changes two accounts of a Zipf distribution and a counter, and appends a row to the last leaf
// of its connection. One stream has all records, as when the payments conflict.
class PaymentGenerator {
 public:
  explicit PaymentGenerator(MemoryStorage& storage) : storage_(storage) {}

  Scn generate_payments(uint64_t payment_count) {
    for (PageId page_id; page_id <= kCounterPageId; ++page_id.value)
      seal_page(storage_.pages[page_id], kTestDatabaseId, page_id);
    Bytes records;
    for (uint64_t index = 1; index <= payment_count; ++index) {
      records += make_payment();
      if (index % kPaymentsPerFrame != 0 && index != payment_count) continue;
      for (StreamIndex stream = 0; stream < kStreamCount; ++stream)
        storage_.append_frame(stream, std::exchange(records, {}), scn_, Epoch{1}, {});
    }
    return scn_;
  }

 private:
  struct Leaf {
    PageId page_id;
    uint16_t used_size = kPageBodySize;
  };

  void change_page(RecordBuilder& builder, PageId page_id, const std::vector<ByteRange>& ranges) {
    const Scn previous_scn = std::exchange(page_scns_[page_id], scn_);
    if (previous_scn != scn_) builder.add_change(page_id, previous_scn, ranges);
  }

  uint64_t draw_account() {
    constexpr uint64_t kScatterMultiplier = 2654435761;
    const double rank = std::pow(kAccountCount, std::uniform_real_distribution<>()(random_));
    return static_cast<uint64_t>(rank) * kScatterMultiplier % kAccountCount;
  }

  Bytes make_payment() {
    ++scn_.value;
    RecordBuilder builder(scn_, ScnVector::make_uniform(scn_, kStreamCount));
    const ByteSpan number = get_object_bytes(scn_);
    for (const uint64_t account : {draw_account(), draw_account()}) {
      change_page(builder, {account / kAccountsPerPage},
                  {{static_cast<uint16_t>(account % kAccountsPerPage * kAccountSize), number}});
    }
    change_page(builder, kCounterPageId, {{0, number}});
    Leaf& leaf = leaves_[random_() % kConnectionCount];
    if (leaf.used_size + kRowSize <= kPageBodySize) {
      change_page(builder, leaf.page_id, {{0, number}, {leaf.used_size, row_}});
    } else {
      leaf = {{++last_page_id_.value}, kPageOverhead};
      builder.add_change(leaf.page_id, std::nullopt, {{0, number}, {kPageOverhead, row_}});
      page_scns_[leaf.page_id] = scn_;
    }
    leaf.used_size += kRowSize;
    return builder.get_bytes();
  }

  MemoryStorage& storage_;
  const Bytes row_ = Bytes(kRowSize, 'x');
  std::mt19937_64 random_{1};
  Scn scn_;
  PageId last_page_id_ = kCounterPageId;
  std::array<Leaf, kConnectionCount> leaves_;
  absl::flat_hash_map<PageId, Scn> page_scns_;
};

// One applier process, which may apply `rate` payments per second, or all at once if that is 0.
// Returns the seconds until it serves the counter page at `last_scn`.
Result<double> run_applier(const Config& config, FencingToken token, uint32_t worker_count, Scn last_scn,
                           double rate) {
  const auto runtime = IoRuntime::create_for_process(config, {"a", {1}}).value();
  ApplierSettings settings{.worker_count = worker_count};
  // The redo that the rate holds back is no backlog.
  if (rate > 0) settings.max_backlog_size = 1024 * kGibibyte;
  Applier applier(*runtime, {.site = "a", .instance = {1}}, settings);
  const Address address{"a", {1}, Service::kApplier};
  EventLoop& loop = runtime->create_loop("receiver");
  RpcClient receiver(loop, address);
  const TimePoint start_time = loop.get_time();
  const auto get_seconds = [&] {
    return std::chrono::duration<double>(loop.get_time() - start_time).count();
  };
  std::unique_ptr<Timer> timer;
  timer = loop.create_timer([&] {
    const Scn protected_scn = rate > 0 ? Scn{static_cast<uint64_t>(rate * get_seconds())} : last_scn;
    receiver.send_notification(OfferFrames{token, {1}, 0, protected_scn});
    timer->start_after(5ms);
  });
  timer->start_after(1ms);
  runtime->start_threads();
  SiteView view{.applier = {{1}, token}};
  view.record.role = SiteRole::kStandby;
  view.record.configuration = {
      .database_id = kTestDatabaseId, .stream_count = kStreamCount, .epoch = {1}, .synchronous_site = "a"};
  applier.update_state({view});
  const Result<double> seconds =
      BlockingClient::create_client(config)
          .value()
          ->send_request(address, GetCurrentPages{token, {1}, last_scn, {kCounterPageId}}, 10min)
          .map([&](const PageVersions& /*versions*/) { return get_seconds(); });
  runtime->stop_threads();
  return seconds;
}

Result<> measure_apply(uint64_t payment_count, uint32_t worker_count, double rate) {
  TestCluster cluster;
  const auto runtime = IoRuntime::create_for_process(cluster.get_config(), {"a"}).value();
  const std::array loops{&runtime->create_loop("redo"), &runtime->create_loop("pages")};
  MemoryStorage storage(*loops[0], *loops[1], kStreamCount);
  // Both loops read the token. The new one fences the predecessor's queued handoff segments.
  std::barrier token_change(loops.size() + 1, [&storage]() noexcept { ++storage.applier_token.value; });
  storage.applier_token = {1};
  storage.checks_page_writes = false;
  const Scn last_scn = PaymentGenerator(storage).generate_payments(payment_count);
  runtime->start_threads();
  Result<double> seconds =
      run_applier(cluster.get_config(), storage.applier_token, worker_count, last_scn, rate);
  if (seconds) {
    fmt::print("worker_count={} payments_per_second={:.0f} written_bytes_per_payment={}\n", worker_count,
               payment_count / *seconds, storage.written_size / payment_count);
  }
  if (seconds && rate > 0) {
    for (EventLoop* loop : loops) loop->post_task([&token_change] { token_change.arrive_and_wait(); });
    token_change.arrive_and_wait();
    seconds = run_applier(cluster.get_config(), storage.applier_token, worker_count, last_scn, 0);
    if (seconds) fmt::print("handoff_ms={:.0f}\n", *seconds * 1e3);
  }
  runtime->stop_threads();
  return seconds.map([](double /*seconds*/) {});
}

}  // namespace
}  // namespace redoguard

int main(int argument_count, char** arguments) {
  CLI::App app("Measures the apply rate from a backlog of payments that is held in memory");
  uint64_t payment_count = 4'000'000;
  std::vector<uint32_t> worker_counts{1, 2, 4, 8};
  app.add_option("--payments", payment_count)->check(CLI::PositiveNumber)->capture_default_str();
  double rate = 0;
  app.add_option("--rate", rate, "Payments per second; 0 applies a backlog")->check(CLI::NonNegativeNumber);
  app.add_option("--workers", worker_counts)->delimiter(',')->check(CLI::Range(1, 64))->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  for (const uint32_t worker_count : worker_counts) {
    if (const auto result = redoguard::measure_apply(payment_count, worker_count, rate); !result) {
      spdlog::error("apply failed: {}", result.error().message);
      return 1;
    }
  }
  return 0;
}
