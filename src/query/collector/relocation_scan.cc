#include "query/collector/relocation_scan.h"

#include "query/collector/relocation_plan.h"
#include "query/program/relocation_program.h"

namespace redoguard {

RelocationScan::RelocationScan(CollectorSite& site, const CollectorSettings& settings,
                               std::vector<StreamRange> ranges, std::vector<sql::TableRecord> tables)
    : site_(site), settings_(settings), ranges_(std::move(ranges)), tables_(std::move(tables)) {}

RelocationScan::Progress RelocationScan::run_step(const SiteView& view) {
  const TimePoint start_time = site_.get_time();
  // Each commit pads two frames, so only the last batch of a table may be small.
  const bool has_full_batch =
      selected_size_ >= settings_.max_batch_size || selected_.size() >= settings_.max_batch_row_count;
  if (selected_.empty() || (!has_full_batch && !next_key_.empty())) {
    select_references(view);
    site_.sleep_for(site_.get_time() - start_time);
    return {};
  }
  const Progress progress = relocate_batch();
  const Duration duration = Duration(1s) * progress.size / settings_.relocation_rate;
  site_.sleep_for(std::max(start_time + duration - site_.get_time(), Duration::zero()));
  return progress;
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

RelocationScan::Progress RelocationScan::relocate_batch() {
  std::span<const RowReference> remaining = selected_;
  const std::span batch = take_references(remaining, settings_.max_batch_size, settings_.max_batch_row_count);
  const std::vector<Result<SharedBytes>> values =
      read_each_value(remove_row_keys(batch),
                      [this](const ReadValues& request) { return site_.send_storage_request(request); });
  Progress progress;
  std::vector<ValueRelocation> relocations;
  for (size_t index = 0; index < batch.size(); ++index) {
    if (!values[index]) continue;
    relocations.push_back({batch[index].key, batch[index].reference, *values[index]});
    progress.size += values[index]->size();
  }
  if (!relocations.empty()) {
    const CommitResult result = site_.commit_request(build_relocation_request(*table_, relocations));
    if (result.outcome == CommitOutcome::kCommitted)
      progress.row_count = get_relocated_row_count(result.output);
  }
  for (const RowReference& row : batch) selected_size_ -= row.reference.size;
  selected_.erase(selected_.begin(), selected_.begin() + std::ssize(batch));
  return progress;
}

}  // namespace redoguard
