#include "query/collector/value_collector.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <set>

#include "query/collector/counter_sampler.h"
#include "query/collector/pending_change_monitor.h"
#include "query/collector/purge_forecast.h"
#include "query/collector/relocation_plan.h"
#include "query/collector/relocation_scan.h"
#include "query/program/relocation_program.h"
#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

// The interval between releases is at least this multiple of the time that reading the counters takes.
constexpr int kReleaseIntervalFactor = 20;
// That time includes every stall, so the factor is lower while the disk is nearly full.
constexpr int kLowSpaceIntervalFactor = 2;
// Freeing a segment takes three intervals, in which a nearly full disk would fill up.
constexpr int kLowSpaceIntervalDivisor = 4;
constexpr size_t kMaxErasureCount = 16;  // Transactions per release.
// One scan appends at most this fraction of the free space.
constexpr uint64_t kFreeSizeDivisor = 4;
// The rest of the usable space is for the records and the padding of the copies, and for their last segment.
constexpr uint64_t kUsableSizeDivisor = 2;
constexpr size_t kMaxOutputCount = 256;
// Fewer spare extents of a stream are not worth a commit.
constexpr size_t kMinFreedSpareCount = 4;

}  // namespace

class ValueCollector::Implementation {
 public:
  Implementation(Runtime& runtime, const InstanceIdentity& identity, const CollectorSettings& settings,
                 Engine& engine, ViewSource get_view)
      : instance_(identity.instance),
        settings_(settings),
        engine_(engine),
        get_view_(std::move(get_view)),
        site_(runtime.create_loop("collector"), identity, engine, settings.request_timeout,
              [this] { run_steps(); }) {}

  CollectorStatistics get_statistics() const {
    const std::lock_guard lock(statistics_mutex_);
    return statistics_;
  }

 private:
  // Valid for one applier token and one revision of the site record, and so within one history.
  struct Term {
    FencingToken applier_token;
    uint64_t record_revision = 0;
    bool has_space = true;  // At the last examination.
    TimePoint examination_time;
    TimePoint read_time;  // The start and the duration of the last read of the counters.
    Duration read_duration{};
    std::optional<ReleaseValues> pending_release;
    TimePoint release_time;

    ValuePosition window_start;
    std::optional<Scn> window_scn;   // Of the first release of this window after its last relocation.
    uint64_t earlier_live_size = 0;  // Of the windows before it.

    CounterSampler sampler;
    std::vector<StreamRange> unreferenced_segments;  // At the last sample.
    bool are_counters_consistent = true;

    std::unique_ptr<RelocationScan> scan;
    bool is_scan_paused = false;
    std::map<StreamRange, TimePoint> retry_times;              // Of the ranges of finished scans.
    std::optional<std::pair<TimePoint, RedoOffset>> own_tail;  // At the previous release.
    std::optional<RedoOffset> output_start;  // Of the copies of the last scan, until they are measured.
    double copy_utilization = 0;             // Of that scan.
    std::vector<SegmentUsage> outputs;       // See RelocationLimits.

    PurgeForecast purge_forecast;

    PendingChangeMonitor pending_changes;
    std::array<std::vector<PageId>, kMaxStreamCount> spare_extents;  // At the previous examination.
  };

  [[noreturn]] void run_steps() {
    while (true) {
      if (!try_step()) site_.sleep_for(scale_interval(settings_.release_interval));
    }
  }

  [[nodiscard]] Duration scale_interval(Duration interval) const {
    return term_.has_space ? interval : interval / kLowSpaceIntervalDivisor;
  }

  bool try_step() {
    try {
      return run_step();
    } catch (const TreeError& error) {
      const bool is_damage = error.get_code() == ErrorCode::kCorruption;
      spdlog::log(is_damage ? spdlog::level::warn : spdlog::level::debug, "value collection failed: {}",
                  error.what());
    } catch (const sql::SqlError& error) {
      spdlog::warn("value collection failed: {}", error.what());
    }
    return false;
  }

  // Returns whether more work is ready.
  bool run_step() {
    const std::optional<SiteView> view = get_view_();
    if (!view || view->applier.instance != instance_) {
      term_ = {};
      const std::lock_guard lock(statistics_mutex_);
      statistics_.live_size = statistics_.stored_size = std::nullopt;
      return false;
    }
    if (term_.applier_token != view->applier.token || term_.record_revision != view->record.revision)
      term_ = {view->applier.token, view->record.revision};
    if (engine_.get_access().mode == AccessMode::kUnavailable) return false;
    if (site_.get_time() >= term_.examination_time) examine_window(*view);
    if (!term_.scan || term_.is_scan_paused) return false;
    continue_scan(*view);
    return true;
  }

  void examine_window(const SiteView& view) {
    const StorageStatus storage = get_value_or_throw(site_.send_storage_request(GetStorageStatus{}));
    term_.is_scan_paused = storage.find_hold(kSeedHoldOwner) != nullptr;
    term_.has_space = !storage.view.is_disk_full && storage.free_disk_size >= settings_.min_free_disk_size;
    send_pending_release();
    term_.examination_time = site_.get_time() + scale_interval(settings_.release_interval);
    const int factor = term_.has_space ? kReleaseIntervalFactor : kLowSpaceIntervalFactor;
    if (site_.get_time() < term_.read_time + factor * term_.read_duration) return;
    const std::vector<StreamRange> all_segments = list_segments();
    const std::vector<StreamRange> stored_ranges = select_value_segments(all_segments, storage);

    const TimePoint start_time = site_.get_time();
    const CommitPoint commit_point = site_.get_commit_point(view);
    SnapshotPageAccess snapshot = site_.open_snapshot(view, commit_point);
    const RunContext& run = snapshot.get_context();
    if (view.record.role == SiteRole::kPrimary) term_.pending_changes.read_changes(run);
    const UsageWindow window = read_value_usage(run, term_.window_start, settings_.max_counter_leaf_count);
    const uint64_t live_size = sum_counters(window.usage);
    std::vector<PageRange> deletable_pages;
    if (!term_.pending_release) deletable_pages = list_deletable_pages(run);
    const std::vector<SegmentUsage> segments = list_segment_usage(window, term_.window_start, stored_ranges);
    // A stalled request says nothing about the cost.
    term_.read_duration = std::min(site_.get_time() - start_time, settings_.release_interval);
    term_.read_time = start_time;

    std::vector<StreamRange> referenced_ranges =
        list_referenced_ranges(window, term_.window_start, run.stream_count);
    check_counters(run, window, referenced_ranges, all_segments);
    if (!term_.are_counters_consistent) referenced_ranges = list_referenced_ranges({}, {}, run.stream_count);
    if (!term_.pending_release) {
      term_.pending_release =
          ReleaseValues{view.applier.token,           commit_point.epoch,   commit_point.scn,
                        std::move(referenced_ranges), view.record.revision, std::move(deletable_pages)};
      term_.release_time = start_time + scale_interval(settings_.release_delay);
    }

    // Its copies would be refused until other space is freed. The next scan selects fewer segments.
    if (term_.scan && term_.scan->get_selected_size() > storage.view.usable_disk_size) end_scan();
    if (!term_.window_scn) term_.window_scn = commit_point.scn;
    // While a lagging site or a snapshot holds back deletion, a relocation would only take more space.
    const bool is_deleted = storage.deletion_scn >= *term_.window_scn ||
                            std::ranges::count(segments, 0, &SegmentUsage::live_size) == 0;
    if (view.record.role == SiteRole::kPrimary && term_.are_counters_consistent) {
      const RelocationLimits limits = update_limits(window.usage, storage);
      const std::vector<StreamRange>& relocated_ranges =
          term_.scan ? term_.scan->get_ranges() : limits.excluded_ranges;
      term_.purge_forecast.record_usage(window, term_.window_start, relocated_ranges, start_time);
      if (!term_.scan && is_deleted) {
        // Waiting for a purge may take as much of the free space as the copies may.
        const uint64_t max_unused_size = term_.has_space ? limits.max_live_size : 0;
        start_scan(run, window.usage,
                   select_sparse_ranges(
                       term_.purge_forecast.remove_expiring_segments(segments, max_unused_size, start_time),
                       limits));
      }
    }
    record_sizes(window, live_size, stored_ranges);
    if (!term_.scan && is_deleted && term_.are_counters_consistent) advance_window(window, live_size);
    if (view.record.role != SiteRole::kPrimary) return;
    term_.pending_changes.abort_abandoned_changes(site_, settings_.pending_change_timeout);
    release_spare_extents(run);
    erase_counters(window.obsolete_keys);
  }

  // Spare extents that no commit has taken since the previous examination may hold the parts of a transaction
  // that was rolled back.
  void release_spare_extents(const RunContext& run) {
    for (StreamIndex stream = 0; stream < run.stream_count; ++stream) {
      const std::vector<PageId> extents = list_spare_extents(run, stream);
      if (std::exchange(term_.spare_extents[stream], extents) != extents ||
          extents.size() < kMinFreedSpareCount)
        continue;
      for (size_t count = 0; count < extents.size(); count += kMaxFreedSpareCount)
        site_.commit_request(build_spare_release_request(stream));
    }
  }

  void send_pending_release() {
    if (!term_.pending_release || site_.get_time() < term_.release_time) return;
    if (term_.has_space && site_.fetch_oldest_snapshot_scn() < term_.pending_release->scn) return;
    const ReleaseValues request = *std::exchange(term_.pending_release, std::nullopt);
    get_value_or_throw(site_.send_storage_request(request));
  }

  std::vector<StreamRange> list_segments() {
    std::vector<StreamRange> ranges;
    for (ListSegments request;;) {
      const StoredRanges stored = get_value_or_throw(site_.send_storage_request(request));
      std::ranges::copy(stored.ranges, std::back_inserter(ranges));
      if (!request.advance_past(stored)) return ranges;
    }
  }

  // The segments that are stored only for their values.
  static std::vector<StreamRange> select_value_segments(std::vector<StreamRange> ranges,
                                                        const StorageStatus& storage) {
    std::erase_if(ranges, [&](const StreamRange& range) {
      return range.stream >= storage.streams.size() || range.end > storage.streams[range.stream].start.offset;
    });
    return ranges;
  }

  static uint64_t sum_counters(const ValueUsage& usage) {
    uint64_t live_size = 0;
    for (const auto& [key, size] : usage) live_size += std::max<int64_t>(size, 0);
    return live_size;
  }

  // Reads rows only if a release could delete a further segment, so an idle site reads none.
  void check_counters(const RunContext& run, const UsageWindow& window,
                      std::span<const StreamRange> referenced_ranges, std::span<const StreamRange> segments) {
    std::vector<StreamRange> unreferenced_segments;
    for (size_t index = 0; index + 1 < segments.size(); ++index) {
      const bool has_tail = segments[index].stream != segments[index + 1].stream;
      if (!has_tail && find_overlapping_range(referenced_ranges, segments[index]) == nullptr)
        unreferenced_segments.push_back(segments[index]);
    }
    const bool is_sample_due = !std::ranges::includes(term_.unreferenced_segments, unreferenced_segments);
    const std::optional<std::string> inconsistency = term_.sampler.find_inconsistency(
        run, window, term_.window_start, is_sample_due ? settings_.scan_row_count : 0);
    if (inconsistency && term_.are_counters_consistent) {
      spdlog::error("values are not deleted, because their counters are inconsistent: {}", *inconsistency);
      term_.pending_release.reset();
    }
    term_.are_counters_consistent = !inconsistency;
    if (!inconsistency) term_.unreferenced_segments = std::move(unreferenced_segments);
  }

  void record_sizes(const UsageWindow& window, uint64_t live_size, std::span<const StreamRange> segments) {
    const std::lock_guard lock(statistics_mutex_);
    if (window.end == kEndOfStreams) statistics_.live_size = term_.earlier_live_size + live_size;
    statistics_.stored_size = 0;
    for (const StreamRange& segment : segments)
      *statistics_.stored_size += segment.end.value - segment.start.value;
  }

  void advance_window(const UsageWindow& window, uint64_t live_size) {
    const bool is_last = window.end == kEndOfStreams;
    if (is_last && term_.window_start == ValuePosition{}) return;
    term_.window_start = is_last ? ValuePosition{} : window.end;
    term_.earlier_live_size = is_last ? 0 : term_.earlier_live_size + live_size;
    term_.window_scn.reset();
  }

  RelocationLimits update_limits(const ValueUsage& usage, const StorageStatus& storage) {
    const TimePoint now = site_.get_time();
    RelocationLimits limits{std::min(storage.free_disk_size / kFreeSizeDivisor,
                                     storage.view.usable_disk_size / kUsableSizeDivisor)};
    std::erase_if(term_.retry_times, [&](const auto& entry) { return entry.second <= now; });
    for (const auto& [range, time] : term_.retry_times) limits.excluded_ranges.push_back(range);

    // The copies go to this instance's stream, between redo like that since the previous release.
    const StreamIndex stream = get_own_stream(instance_);
    if (stream >= storage.streams.size()) return limits;
    const RedoOffset tail = get_granule({stream, storage.streams[stream].tail.offset}).start;
    const auto [previous_time, previous_tail] = term_.own_tail.value_or(std::pair(now, tail));
    term_.own_tail = {now, tail};
    update_outputs(usage, {stream, tail});
    limits.earlier_outputs = term_.outputs;
    if (tail > previous_tail) {
      const double copied_size =
          (now - previous_time) / 1.0s * static_cast<double>(settings_.relocation_rate);
      limits.output_utilization =
          (copied_size + static_cast<double>(get_live_size(usage, {stream, previous_tail, tail}))) /
          (copied_size + static_cast<double>(tail.value - previous_tail.value));
    }
    return limits;
  }

  void update_outputs(const ValueUsage& usage, const ValuePosition& tail) {
    if (term_.scan || !term_.output_start) return;
    const StreamRange range{tail.stream, *std::exchange(term_.output_start, std::nullopt), tail.offset};
    const uint64_t live_size = get_live_size(usage, range);
    if (live_size == 0) return;
    if (term_.outputs.size() == kMaxOutputCount) term_.outputs.erase(term_.outputs.begin());
    // The range also holds the redo of clients, whose space another relocation can free.
    const auto max_size = static_cast<uint64_t>(static_cast<double>(live_size) / term_.copy_utilization);
    term_.outputs.push_back({range, std::min(range.end.value - range.start.value, max_size), live_size});
  }

  void start_scan(const RunContext& run, const ValueUsage& usage, std::vector<StreamRange> ranges) {
    if (ranges.empty()) return;
    std::set<uint64_t> tree_stamps;
    for (const auto& [key, size] : usage) {
      if (find_overlapping_range(ranges, get_granule(key.granule_start)) != nullptr)
        tree_stamps.insert(key.tree_stamp);
    }
    std::vector<sql::TableRecord> tables = list_table_records(run);
    std::erase_if(tables,
                  [&](const sql::TableRecord& table) { return !tree_stamps.contains(table.tree.stamp); });
    spdlog::info("relocating values: segment_count={} table_count={}", ranges.size(), tables.size());
    if (term_.own_tail) term_.output_start = term_.own_tail->second;
    term_.scan = std::make_unique<RelocationScan>(site_, settings_, std::move(ranges), std::move(tables));
  }

  void end_scan() {
    term_.copy_utilization = term_.scan->estimate_copy_utilization();
    term_.scan.reset();
    term_.window_scn.reset();
  }

  void continue_scan(const SiteView& view) {
    if (term_.scan->is_finished()) {
      for (const StreamRange& range : term_.scan->get_ranges())
        term_.retry_times[range] = site_.get_time() + settings_.retry_interval;
      return end_scan();
    }
    const RelocationScan::Progress progress = term_.scan->run_step(view, term_.has_space);
    const std::lock_guard lock(statistics_mutex_);
    statistics_.relocated_row_count += progress.row_count;
    statistics_.relocated_size += progress.size;
  }

  // Erasing counters takes pages from all streams, so it waits for a full batch.
  void erase_counters(std::span<const UsageKey> keys) {
    const size_t key_count = settings_.max_batch_row_count;
    for (size_t index = 0; index < std::min(keys.size() / key_count, kMaxErasureCount); ++index)
      site_.commit_request(build_counter_erasure_request(keys.subspan(index * key_count, key_count)));
  }

  const InstanceId instance_;
  const CollectorSettings settings_;
  Engine& engine_;
  const ViewSource get_view_;
  Term term_;
  mutable std::mutex statistics_mutex_;
  CollectorStatistics statistics_;
  CollectorSite site_;  // Last, because its destructor unwinds run_steps.
};

ValueCollector::ValueCollector(Runtime& runtime, const InstanceIdentity& identity,
                               const CollectorSettings& settings, Engine& engine, ViewSource get_view)
    : implementation_(
          std::make_unique<Implementation>(runtime, identity, settings, engine, std::move(get_view))) {}

ValueCollector::~ValueCollector() = default;

CollectorStatistics ValueCollector::get_statistics() const { return implementation_->get_statistics(); }

}  // namespace redoguard
