// Runs the storage services of several sites on one disk, sends them redo and pages over loopback at fixed
// rates, and prints the latency of appends, measured from their scheduled times.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>
#include <thread>

#include "cluster/storage/storage_service.h"
#include "common/protocol/storage_messages.h"
#include "platform/disk/uring_disk.h"
#include "platform/io/blocking_client.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

constexpr DatabaseId kDatabaseId{1};
constexpr StreamIndex kStreamCount = 4;
constexpr Duration kTimeout = 30s;
constexpr Duration kCheckpointInterval = 200ms;
constexpr uint64_t kRandomPageCount = 40000;
constexpr size_t kMaxPendingPageWriteCount = 32;
constexpr int kCommitPathSiteCount =
    2;  // Further sites are asynchronous standbys, whose latency is left out.
constexpr double kRedoSizePerPayment = 3600;

struct BenchmarkOptions {
  std::filesystem::path directory;
  int site_count = 3;
  double seconds = 3;
  double warmup_seconds = 1;
  double redo_rate = 430;  // MB/s per site, as is page_rate.
  double page_rate = 20;
  double random_page_rate = 0;  // Pages per second and site, with double writes.
  int append_interval_us = 500;
  uint64_t max_data_size = kGibibyte;
  bool uses_threads = false;
  bool recycles_segments = false;
  bool reads_backlog = false;
  StorageSettings settings;
};

class BenchmarkSite {
 public:
  BenchmarkSite(const BenchmarkOptions& options, const std::filesystem::path& directory, bool is_asynchronous)
      : options_(options),
        server_runtime_(IoRuntime::create_for_process(cluster_.get_config(), {"a"}).value()),
        disk_(open_direct_disk(directory, options.uses_threads ? DiskBackend::kThreads : DiskBackend::kUring)
                  .value()),
        service_(*server_runtime_, *disk_, options.settings),
        control_(BlockingClient::create_client(cluster_.get_config()).value()),
        client_runtime_(IoRuntime::create_for_client(cluster_.get_config()).value()),
        redo_loop_(client_runtime_->create_loop("load-redo")),
        page_loop_(client_runtime_->create_loop("load-pages")),
        page_client_(page_loop_, {"a", {}, Service::kPageStorage}) {
    server_runtime_->start_threads();
    SiteRecord record{.role = SiteRole::kStandby, .configuration = {1, kDatabaseId, kStreamCount, {1}}};
    if (is_asynchronous) record.configuration.synchronous_site = "b";
    while (!control_->send_request({"a"}, UpdateSiteRecord{record}, kTimeout))
      std::this_thread::sleep_for(10ms);
    view_ = control_->send_request({"a"}, JoinSite{{1}}, kTimeout).value().view;
  }

  void start_load() {
    start_time_ = checkpoint_time_ = redo_loop_.get_time();
    for (StreamIndex stream = 0; stream < kStreamCount; ++stream) {
      redo_clients_.emplace_back(redo_loop_, Address{"a"})
          .send_request(OpenStream{stream, view_.stream_writers[stream].token}, kTimeout, check_response);
    }
    redo_timer_ = redo_loop_.create_timer([this] { append_frames(); });
    page_timer_ = page_loop_.create_timer([this] { write_pages(); });
    redo_timer_->start_after(0ns);
    page_timer_->start_after(0ns);
    client_runtime_->start_threads();
  }

  void stop_load() { client_runtime_->stop_threads(); }
  ~BenchmarkSite() { server_runtime_->stop_threads(); }

  // Reads all streams as an applier reads its backlog, and returns the payments per second.
  double measure_read_rate() {
    const TimePoint start_time = redo_loop_.get_time();
    std::vector<std::jthread> readers;
    double total_size = 0;
    for (StreamIndex stream = 0; stream < kStreamCount; ++stream) {
      total_size += tails_[stream].offset.value;
      readers.emplace_back([this, stream] {
        for (StreamPosition position; position.offset < tails_[stream].offset;) {
          const ReadFrames request{stream, position.offset, 16 * kMebibyte, FrameLayout::kWithoutValues};
          const FrameRange range =
              control_->send_request({"a", {}, Service::kPageStorage}, request, kTimeout).value();
          position =
              validate_frames(range.frames.get_span(), kDatabaseId, stream, position, request.layout).value();
        }
      });
    }
    readers.clear();
    return total_size / kRedoSizePerPayment / ((redo_loop_.get_time() - start_time) / 1.0s);
  }

  std::vector<Duration> latencies;
  std::atomic<uint64_t> written_redo_size = 0;
  std::atomic<uint64_t> written_page_size = 0;

 private:
  static constexpr auto check_response = [](const auto& response) {
    REDOGUARD_CHECK(response, "{}", response.error().message);
  };

  [[nodiscard]] double get_seconds(TimePoint time) const { return (time - start_time_) / 1.0s; }

  void append_frames() {
    const Duration spacing = options_.append_interval_us * 1000ns / kStreamCount;
    const size_t frame_size = round_up(options_.redo_rate * 1e6 * (spacing / 1.0s) + 1, kFrameAlignment);
    const TimePoint now = redo_loop_.get_time();
    for (; start_time_ + append_count_ * spacing <= now; ++append_count_) {
      const TimePoint scheduled_time = start_time_ + append_count_ * spacing;
      const StreamIndex stream = append_count_ % kStreamCount;
      while (random_bytes_.size() < frame_size)
        random_bytes_ += get_object_bytes(redo_loop_.generate_random());
      // One stream has all records, which are a tenth of the bytes. Only segments without values are
      // recycled.
      const size_t values_size =
          options_.recycles_segments ? 0 : (frame_size - kDiskBlockSize / 2) * (stream == 0 ? 6 : 10) / 10;
      const size_t prefix_size = frame_size - values_size - kDiskBlockSize / 2 + sizeof(FrameHeader);
      const ByteSpan values = ByteSpan(random_bytes_).substr(0, values_size);
      Bytes frame = random_bytes_.substr(0, prefix_size);
      ends_[stream] = seal_frame(frame, {.database_id = kDatabaseId, .epoch = {1}, .stream = stream},
                                 ends_[stream], {&values, 1});
      const AppendFrames request{stream, view_.stream_writers[stream].token, SharedBytes(std::move(frame))};
      redo_clients_[stream].send_request(request, kTimeout, [=, this](const Result<StreamPosition>& tail) {
        check_response(tail);
        tails_[stream] = *tail;
        if (get_seconds(redo_loop_.get_time()) < options_.warmup_seconds) return;
        latencies.push_back(redo_loop_.get_time() - scheduled_time);
        written_redo_size += frame_size;
      });
    }
    if (now - checkpoint_time_ >= kCheckpointInterval && !options_.reads_backlog) {
      checkpoint_time_ = now;
      RpcClient& client = redo_clients_.front();
      client.send_request(WriteCheckpoint{view_.applier.token, {{}, tails_}}, kTimeout, check_response);
      const RedoOffset released_offset{options_.recycles_segments ? UINT64_MAX : 0};
      client.send_request(
          StoreHold{{kStandbyHoldOwner, HoldPriority::kStandby, std::vector(kStreamCount, released_offset)}},
          kTimeout, check_response);
    }
    redo_timer_->start_after(start_time_ + append_count_ * spacing - now);
  }

  void write_pages() {
    const double seconds = get_seconds(page_loop_.get_time());
    while (pending_page_write_count_ < kMaxPendingPageWriteCount) {
      const bool is_random = new_page_count_ != 0 && random_page_count_ < options_.random_page_rate * seconds;
      if (!is_random && new_page_count_ * kPageSize >= options_.page_rate * 1e6 * seconds) break;
      WritePages request{view_.applier.token, !is_random};
      Bytes pages(kExtentPageCount * kPageSize, 'p');
      for (size_t index = 0; index < kExtentPageCount; ++index) {
        const PageId page_id{is_random
                                 ? page_loop_.generate_random() % std::min(new_page_count_, kRandomPageCount)
                                 : new_page_count_ % (options_.max_data_size / kPageSize)};
        ++(is_random ? random_page_count_ : new_page_count_);
        request.page_ids.push_back(page_id);
        seal_page(reinterpret_cast<Page*>(pages.data())[index], kDatabaseId, page_id);
      }
      request.pages = SharedBytes(std::move(pages));
      ++pending_page_write_count_;
      page_client_.send_request(request, kTimeout, [this](const auto& response) {
        check_response(response);
        --pending_page_write_count_;
        if (get_seconds(page_loop_.get_time()) < options_.warmup_seconds) return;
        written_page_size += kExtentPageCount * kPageSize;
      });
    }
    page_timer_->start_after(1ms);
  }

  const BenchmarkOptions& options_;
  TestCluster cluster_;
  std::unique_ptr<IoRuntime> server_runtime_;
  std::unique_ptr<Disk> disk_;
  StorageService service_;
  std::unique_ptr<BlockingClient> control_;
  SiteView view_;

  std::unique_ptr<IoRuntime> client_runtime_;
  EventLoop& redo_loop_;
  EventLoop& page_loop_;
  std::deque<RpcClient> redo_clients_;
  RpcClient page_client_;
  std::unique_ptr<Timer> redo_timer_;
  std::unique_ptr<Timer> page_timer_;
  TimePoint start_time_;
  TimePoint checkpoint_time_;
  std::array<StreamPosition, kStreamCount> ends_;
  std::vector<StreamPosition> tails_{kStreamCount};
  Bytes random_bytes_;
  int64_t append_count_ = 0;
  uint64_t new_page_count_ = 0;
  uint64_t random_page_count_ = 0;
  size_t pending_page_write_count_ = 0;
};

// Of all threads except those that generate the load.
Duration get_storage_cpu_time() {
  Duration cpu_time{};
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    int64_t nanoseconds = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    if (!name.starts_with("load-")) cpu_time += nanoseconds * 1ns;
  }
  return cpu_time;
}

void run_benchmark(const BenchmarkOptions& options) {
  std::deque<BenchmarkSite> sites;
  for (int index = 0; index < options.site_count; ++index) {
    sites.emplace_back(options, options.directory / std::to_string(index), index >= kCommitPathSiteCount);
  }
  for (BenchmarkSite& site : sites) site.start_load();
  std::this_thread::sleep_for(options.warmup_seconds * 1s);
  const Duration warmup_cpu_time = get_storage_cpu_time();
  std::this_thread::sleep_for(options.seconds * 1s);
  const Duration cpu_time = get_storage_cpu_time() - warmup_cpu_time;
  std::vector<Duration> latencies;
  double redo_size = 0;
  double page_size = 0;
  for (int index = 0; BenchmarkSite & site : sites) {
    site.stop_load();
    if (index++ < kCommitPathSiteCount)
      latencies.insert(latencies.end(), site.latencies.begin(), site.latencies.end());
    redo_size += site.written_redo_size;
    page_size += site.written_page_size;
  }
  REDOGUARD_CHECK(!latencies.empty(), "no append completed");
  std::ranges::sort(latencies);
  const auto get_percentile = [&](double share) { return latencies[share * (latencies.size() - 1)] / 1.0ms; };
  const double divisor = 1e6 * options.seconds * options.site_count;
  fmt::print(
      "per site: redo {:.0f} MB/s, pages {:.0f} MB/s; append ms: p50 {:.2f} p90 {:.2f} p99 {:.2f} max "
      "{:.1f}; CPU per payment and site: {:.1f} us\n",
      redo_size / divisor, page_size / divisor, get_percentile(0.5), get_percentile(0.9),
      get_percentile(0.99), get_percentile(1), cpu_time / 1.0us / (redo_size / kRedoSizePerPayment));
  if (options.reads_backlog)
    fmt::print("backlog read: {:.0f} payments/s\n", sites.front().measure_read_rate());
}

}  // namespace
}  // namespace redoguard

int main(int argument_count, char** arguments) {
  redoguard::BenchmarkOptions options;
  redoguard::StorageSettings& settings = options.settings;
  settings.eviction_timeout = std::chrono::hours(1);
  CLI::App application("Measures redo append latency under page writes");
  application.option_defaults()->always_capture_default();
  application.add_option("--directory", options.directory, "Created, and removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--sites", options.site_count)->check(CLI::Range(1, 8));
  application.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  application.add_option("--warmup-seconds", options.warmup_seconds);
  application.add_option("--redo-rate", options.redo_rate, "MB/s per site");
  application.add_option("--page-rate", options.page_rate, "MB/s of new pages per site");
  application.add_option("--random-page-rate", options.random_page_rate, "Overwritten pages/s per site");
  application.add_option("--append-interval-us", options.append_interval_us)->check(CLI::PositiveNumber);
  application.add_flag("--recycle", options.recycles_segments,
                       "Reuse segments instead of writing new blocks");
  application.add_flag("--read-backlog", options.reads_backlog,
                       "Write no checkpoint, and read the redo afterwards");
  application.add_option("--max-frame-index-size", settings.max_frame_index_size);
  application.add_option("--lazy-flush-size", settings.lazy_flush_size);
  application.add_option("--max-spare-redo-size", settings.max_spare_redo_size);
  application.add_option("--deallocation-step-size", settings.deallocation_step_size)
      ->check(CLI::PositiveNumber);
  application.add_option("--max-redo-write-count", settings.max_redo_write_count)->check(CLI::PositiveNumber);
  application.add_flag("--blocking-calls", options.uses_threads, "Use threads instead of io_uring");
  application.add_option("--min-retained-redo-size", settings.min_retained_redo_size);
  application.add_option("--page-write-quantum-size", settings.page_write_quantum_size);
  application.add_option("--max-page-write-size", settings.max_page_write_size)->check(CLI::PositiveNumber);
  application.add_option("--max-page-write-count", settings.max_page_write_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  redoguard::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
}
