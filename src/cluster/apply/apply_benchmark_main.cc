// Measures the apply rate from a backlog of payments, and then a successor's time to its first page. The
// applier runs on real threads and reads over loopback TCP from an in-memory storage; no disk takes part.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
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

// Returns the seconds that a new applier needs until it serves a page at `last_scn`.
Result<double> measure_apply(const Config& config, BlockingClient& client, uint32_t worker_count,
                             Scn last_scn) {
  const auto runtime = IoRuntime::create_for_process(config, {"a", {1}}).value();
  Applier applier(*runtime, {.site = "a", .instance = {1}}, {.worker_count = worker_count});
  runtime->start_threads();
  SiteView view{.applier = {{1}, {1}}};
  view.record.role = SiteRole::kPrimary;
  // The cut declares all redo protected, so no writer has to offer that.
  view.record.configuration = {
      .database_id = kTestDatabaseId,
      .stream_count = kStreamCount,
      .epoch = {2},
      .cuts = {{{1}, {{.scn = last_scn}}, ScnVector::make_uniform(last_scn, kStreamCount)}}};
  const auto start_time = std::chrono::steady_clock::now();
  applier.update_state({view});
  const Address address{"a", {1}, Service::kApplier};
  const auto pages = client.send_request(address, GetCurrentPages{{1}, {2}, last_scn, {PageId{0}}}, 10min);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  // Time for the handoff log to reach the end of the redo.
  std::this_thread::sleep_for(300ms);
  runtime->stop_threads();
  return pages.map([&](const PageVersions& /*versions*/) { return elapsed.count(); });
}

int run_benchmark(uint64_t payment_count, const std::vector<uint32_t>& worker_counts) {
  TestCluster cluster;
  const auto runtime = IoRuntime::create_for_process(cluster.get_config(), {"a"}).value();
  EventLoop& redo_loop = runtime->create_loop("redo");
  EventLoop& page_loop = runtime->create_loop("pages");
  MemoryStorage storage(redo_loop, page_loop, kStreamCount);
  storage.applier_token = {1};
  storage.checks_page_writes = false;
  const Checkpoint initial_checkpoint = storage.checkpoint;
  const Scn last_scn = PaymentGenerator(storage).generate_payments(payment_count);
  runtime->start_threads();
  const bool has_passed = std::ranges::all_of(worker_counts, [&](uint32_t worker_count) {
    redo_loop.post_task([&] { storage.checkpoint = initial_checkpoint; });
    page_loop.post_task([&] {
      storage.pages.clear();
      storage.handoff_log.open_log({}, {});
    });
    const auto run_applier = [&] {
      return measure_apply(cluster.get_config(), *BlockingClient::create_client(cluster.get_config()).value(),
                           worker_count, last_scn);
    };
    storage.written_size = 0;
    const Result<double> apply_seconds = run_applier();
    const uint64_t written_size = storage.written_size;
    const Result<double> handoff_seconds = apply_seconds ? run_applier() : apply_seconds;
    if (!handoff_seconds) {
      spdlog::error("apply failed: {}", handoff_seconds.error().message);
      return false;
    }
    fmt::print("worker_count={} payments_per_second={:.0f} written_bytes_per_payment={} handoff_ms={:.0f}\n",
               worker_count, payment_count / *apply_seconds, written_size / payment_count,
               *handoff_seconds * 1e3);
    return true;
  });
  runtime->stop_threads();
  return has_passed ? 0 : 1;
}

}  // namespace
}  // namespace redoguard

int main(int argument_count, char** arguments) {
  CLI::App app("Measures the apply rate from a backlog of payments that is held in memory");
  uint64_t payment_count = 4'000'000;
  std::vector<uint32_t> worker_counts{1, 2, 4, 8};
  app.add_option("--payments", payment_count)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--workers", worker_counts)->delimiter(',')->check(CLI::Range(1, 64))->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  return redoguard::run_benchmark(payment_count, worker_counts);
}
