// Measures the apply rate from a backlog of payments. The applier runs on real streams and reads the redo
// over loopback TCP from an in-memory storage, which keeps only the account pages; no disk takes part.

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
constexpr uint64_t kAccountPageCount = 33000;
constexpr PageId kFirstRowPageId{1 << 20};
constexpr size_t kRowOverhead = 64;
constexpr uint16_t kPageOverhead = 24;
constexpr uint64_t kPaymentsPerFrame = 16;

// Each payment changes two uniformly chosen account pages and appends a row to its stream's last page. A new
// page also changes the previous one, a parent and an allocation page.
class PaymentGenerator {
 public:
  PaymentGenerator(MemoryStorage& storage, size_t message_size)
      : storage_(storage), row_(message_size + kRowOverhead, 'x') {}

  Scn generate_payments(uint64_t payment_count) {
    std::array<Bytes, kStreamCount> records;
    for (uint64_t index = 1; index <= payment_count; ++index) {
      records[index % kStreamCount] += make_payment(index % kStreamCount);
      if (index % (kPaymentsPerFrame * kStreamCount) != 0 && index != payment_count) continue;
      for (StreamIndex stream = 0; stream < kStreamCount; ++stream) {
        storage_.append_frame(stream, std::exchange(records[stream], {}), scn_, Epoch{1}, {});
      }
    }
    return scn_;
  }

 private:
  struct Appender {
    uint64_t page_count = 0;
    size_t used_size = kPageBodySize;
  };

  static PageId get_row_page_id(StreamIndex stream, uint64_t index) {
    return {kFirstRowPageId.value + (index / kExtentPageCount * kStreamCount + stream) * kExtentPageCount +
            index % kExtentPageCount};
  }

  void change_page(RecordBuilder& builder, PageId page_id, const std::vector<ByteRange>& ranges) {
    builder.add_change(page_id, std::exchange(page_scns_[page_id], scn_), ranges);
  }

  Bytes make_payment(StreamIndex stream) {
    ++scn_.value;
    RecordBuilder builder(scn_, ScnVector::make_uniform(scn_, kStreamCount));
    const ByteSpan number = get_object_bytes(scn_);
    const auto draw_offset = [&] { return static_cast<uint16_t>(random_() % 8000); };
    const uint64_t payer = random_() % kAccountPageCount;
    const uint64_t payee = (payer + 1 + random_() % (kAccountPageCount - 1)) % kAccountPageCount;
    for (const uint64_t page_id : {payer, payee}) change_page(builder, {page_id}, {{draw_offset(), number}});

    Appender& appender = appenders_[stream];
    if (appender.used_size + row_.size() <= kPageBodySize) {
      change_page(builder, get_row_page_id(stream, appender.page_count),
                  {{0, number}, {static_cast<uint16_t>(appender.used_size), row_}});
    } else {
      change_page(builder, get_row_page_id(stream, appender.page_count), {{8, number}});
      change_page(builder, {kAccountPageCount + stream * kExtentPageCount},
                  {{0, number}, {draw_offset(), number}});
      change_page(builder, {kAccountPageCount + stream * kExtentPageCount + 1}, {{0, number}});
      const PageId page_id = get_row_page_id(stream, ++appender.page_count);
      builder.add_change(page_id, std::nullopt, {{0, number}, {kPageOverhead, row_}});
      page_scns_[page_id] = scn_;
      appender.used_size = kPageOverhead;
    }
    appender.used_size += row_.size();
    return builder.get_bytes();
  }

  MemoryStorage& storage_;
  const Bytes row_;
  std::mt19937_64 random_{1};
  Scn scn_;
  std::array<Appender, kStreamCount> appenders_;
  absl::flat_hash_map<PageId, Scn> page_scns_;
};

// Applies all redo of `storage` with a new applier, and prints the rate. Returns false if apply fails.
bool measure_apply(const Config& config, BlockingClient& client, uint32_t worker_count, Scn last_scn) {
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
  const auto status = client.send_request(address, GetApplierStatus{}, 10s);
  runtime->stop_threads();
  if (!pages || !status) {
    spdlog::error("apply failed: {}", (pages ? status.error() : pages.error()).message);
    return false;
  }
  fmt::print("worker_count={} seconds={:.2f} megabytes_per_second={:.0f} payments_per_second={:.0f}\n",
             worker_count, elapsed.count(), status->applied_size / elapsed.count() / 1e6,
             status->applied_record_count / elapsed.count());
  return true;
}

int run_benchmark(uint64_t payment_count, size_t message_size, const std::vector<uint32_t>& worker_counts) {
  TestCluster cluster;
  const auto runtime = IoRuntime::create_for_process(cluster.get_config(), {"a"}).value();
  EventLoop& redo_loop = runtime->create_loop("redo");
  EventLoop& page_loop = runtime->create_loop("pages");
  MemoryStorage storage(redo_loop, page_loop, kStreamCount);
  storage.applier_token = {1};
  storage.first_discarded_page_id = kFirstRowPageId;
  const Checkpoint initial_checkpoint = storage.checkpoint;
  const Scn last_scn = PaymentGenerator(storage, message_size).generate_payments(payment_count);
  runtime->start_threads();
  const bool has_passed = std::ranges::all_of(worker_counts, [&](uint32_t worker_count) {
    redo_loop.post_task([&] { storage.checkpoint = initial_checkpoint; });
    page_loop.post_task([&] { storage.pages.clear(); });
    return measure_apply(cluster.get_config(), *BlockingClient::create_client(cluster.get_config()).value(),
                         worker_count, last_scn);
  });
  runtime->stop_threads();
  return has_passed ? 0 : 1;
}

}  // namespace
}  // namespace redoguard

int main(int argument_count, char** arguments) {
  CLI::App app("Measures the apply rate from a backlog of payments that is held in memory");
  uint64_t payment_count = 1000000;
  size_t message_size = 4000;
  std::vector<uint32_t> worker_counts{1, 2, 4, 8};
  app.add_option("--payments", payment_count)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--message-size", message_size)->check(CLI::Range(0, 8000))->capture_default_str();
  app.add_option("--workers", worker_counts)->delimiter(',')->check(CLI::Range(1, 64))->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  return redoguard::run_benchmark(payment_count, message_size, worker_counts);
}
