#include "query/collector/relocation_scan.h"

#include "common/redo/frame.h"
#include "query/collector/relocation_plan.h"
#include "query/program/relocation_program.h"

namespace redoguard {
namespace {

// A transaction pads its two frames, and a heartbeat may follow each.
constexpr uint64_t kMaxBatchOverheadSize = 4 * kFrameAlignment;
// The changes of a reference and of two counters.
constexpr uint64_t kMaxRowOverheadSize = 256;
// With the default settings, a batch of smaller values reaches `max_batch_row_count` before `max_batch_size`.
constexpr uint64_t kFullBatchValueSize = 4 * kKibibyte;

}  // namespace

RelocationScan::RelocationScan(CollectorSite& site, const CollectorSettings& settings,
                               std::vector<StreamRange> ranges, std::vector<sql::TableRecord> tables)
    : site_(site), settings_(settings), ranges_(std::move(ranges)), tables_(std::move(tables)) {}

RelocationScan::Progress RelocationScan::run_step(const SiteView& view, bool has_space) {
  const TimePoint start_time = site_.get_time();
  const size_t batch_count = has_space ? compute_batch_count() : settings_.low_space_batch_count;
  // Each commit pads two frames, so only the last batch of a table may be small.
  const bool has_full_batches = selected_size_ >= batch_count * settings_.max_batch_size ||
                                selected_.size() >= batch_count * settings_.max_batch_row_count;
  if (selected_.empty() || (!has_full_batches && !next_key_.empty())) {
    select_references(view);
    if (has_space) site_.sleep_for(site_.get_time() - start_time);
    return {};
  }
  const Progress progress = relocate_batches(batch_count);
  const Duration duration = Duration(1s) * progress.size / settings_.relocation_rate;
  site_.sleep_for(std::max(start_time + duration - site_.get_time(), Duration::zero()));
  return progress;
}

double RelocationScan::estimate_copy_utilization() const {
  if (copied_size_ == 0) return 1;
  return static_cast<double>(copied_size_) / static_cast<double>(copied_size_ + max_overhead_size_);
}

// The bytes per round trip must not depend on the value size, or other redo would dilute the copies of small
// values far more than `RelocationLimits::output_utilization` assumes.
size_t RelocationScan::compute_batch_count() const {
  if (selected_size_ == 0) return 1;
  return std::clamp<size_t>(kFullBatchValueSize * selected_.size() / selected_size_, 1,
                            settings_.low_space_batch_count);
}

void RelocationScan::select_references(const SiteView& view) {
  if (next_key_.empty()) table_.emplace(sql::build_table(tables_.back()));
  SnapshotPageAccess snapshot = site_.open_snapshot(view, site_.get_commit_point(view));
  ScannedRows rows = scan_references(snapshot.get_context(), *table_, next_key_, settings_.scan_row_count);
  for (RowReference& row : rows.references) {
    const auto& [position, size, checksum] = row.reference;
    const StreamRange* range =
        find_overlapping_range(ranges_, {position.stream, position.offset, {position.offset.value + size}});
    // The copy of a value that exceeds a segment would take more than its last segment frees.
    if (range == nullptr || size > range->end.value - range->start.value) continue;
    selected_size_ += size;
    selected_.push_back(std::move(row));
  }
  next_key_ = rows.next_key.value_or("");
  if (!rows.next_key) tables_.pop_back();
}

RelocationScan::Progress RelocationScan::relocate_batches(size_t batch_count) {
  std::span<const RowReference> unread = selected_;
  const std::span rows = take_references(unread, batch_count * settings_.max_batch_size,
                                         batch_count * settings_.max_batch_row_count);
  const std::vector<Result<SharedBytes>> values =
      read_each_value(remove_row_keys(rows),
                      [this](const ReadValues& request) { return site_.send_storage_request(request); });
  Progress progress;
  std::vector<CommitRequest> requests;
  size_t value_index = 0;
  for (std::span remaining = rows; !remaining.empty();) {
    std::vector<ValueRelocation> relocations;
    for (const RowReference& row :
         take_references(remaining, settings_.max_batch_size, settings_.max_batch_row_count)) {
      const Result<SharedBytes>& value = values[value_index++];
      if (!value) continue;
      relocations.push_back({row.key, row.reference, *value});
      progress.size += value->size();
    }
    if (relocations.empty()) continue;
    requests.push_back(build_relocation_request(*table_, relocations));
    max_overhead_size_ += kMaxBatchOverheadSize + relocations.size() * kMaxRowOverheadSize;
  }
  copied_size_ += progress.size;
  for (const CommitResult& result : site_.commit_requests(std::move(requests))) {
    if (result.outcome == CommitOutcome::kCommitted)
      progress.row_count += get_relocated_row_count(result.output);
  }
  for (const RowReference& row : rows) selected_size_ -= row.reference.size;
  selected_.erase(selected_.begin(), selected_.begin() + std::ssize(rows));
  return progress;
}

}  // namespace redoguard
