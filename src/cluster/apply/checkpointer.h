#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "cluster/apply/applier_settings.h"
#include "cluster/apply/part_retention.h"
#include "common/protocol/storage_messages.h"

namespace redoguard {

// A point of the merged order.
struct MergePosition {
  Scn scn;
  std::vector<StreamPosition> starts;  // Per stream, at or before the first record above `scn`.
  uint64_t record_size = 0;            // Merged since apply started.
};

// Moves back each of `positions` that lies beyond the end of its stream in `cut`.
void clamp_positions(std::vector<StreamPosition>& positions, const EpochCut& cut);
// The checkpoint periods by which `end` is ahead of `start`.
[[nodiscard]] double count_periods(const ApplierSettings& settings, const MergePosition& start,
                                   const MergePosition& end);

// Writes the checkpoint record: raises page_scn_limit when a page write needs it, and advances the recovery
// start behind the page writes.
class Checkpointer {
 public:
  // `on_write_finished` runs after each write, whether or not it succeeded.
  Checkpointer(EventLoop& loop, const ApplierSettings& settings, const std::string& site, FencingToken token,
               const Checkpoint& checkpoint, std::function<void()> on_write_finished);

  // Neither SCN of the checkpoint is raised above `limit`, and nothing is written while `epoch` is 0.
  void set_write_limit(Epoch epoch, Scn limit);
  // For the positions of the handoff log, in ascending order and before any that is applied.
  void add_inherited_position(const MergePosition& position) { candidates_.push_back(position); }
  void add_inherited_transaction(const RetainedTransaction& transaction) {
    // Otherwise the checkpoint has passed its end since the segment was written.
    if (transaction.start.offset >= next_.starts[transaction.stream].offset)
      part_retention_.add_transaction(transaction);
  }
  void record_applied_position(const MergePosition& position);
  // For each merged or skipped record that has a marker. `start` is at or before its frame.
  void record_part_marker(StreamIndex stream, Scn scn, const PartMarker& marker,
                          const StreamPosition& start) {
    // The first part may precede this session.
    part_retention_.add_record(stream, scn, marker, scn == marker.first_scn ? start : next_.starts[stream]);
  }
  // A page with `page_scn` waits to be written.
  void request_page_scn_limit(Scn page_scn, bool is_urgent);
  // Raises page_scn_limit if more than `period_count` periods of applied redo lie above it.
  void limit_uncovered_periods(double period_count);
  // The data files hold every change up to `written_scn`, which is applied.
  void advance_checkpoint(Scn written_scn);
  // Stores why the checkpoint stays below a record. advance_checkpoint repeats a failed request.
  void record_mismatch(const PageMismatch& mismatch);
  // No applied record lies beyond `cut`.
  void apply_cut(const EpochCut& cut);

  // The newest applied position up to `scn` that no cut can void; nullptr if it is not after the checkpoint.
  [[nodiscard]] const MergePosition* find_position(Scn scn) const;
  [[nodiscard]] const Checkpoint& get_durable_checkpoint() const { return durable_; }
  // The MergePosition::record_size of the durable checkpoint.
  [[nodiscard]] uint64_t get_durable_record_size() const { return durable_record_size_; }
  [[nodiscard]] const PartRetention& get_part_retention() const { return part_retention_; }
  [[nodiscard]] bool is_writing() const { return is_writing_; }

 private:
  void write_if_needed();

  EventLoop& loop_;
  const ApplierSettings& settings_;
  FencingToken token_;
  std::function<void()> on_write_finished_;
  RpcClient storage_;
  Checkpoint durable_;
  Checkpoint next_;  // Never behind a write that was sent, since a failed write may have taken effect.
  uint64_t durable_record_size_ = 0;
  MergePosition next_position_;  // That of `next_`, whose starts may be earlier.
  PartRetention part_retention_;
  Epoch epoch_;
  Scn write_limit_;
  Scn applied_scn_;
  std::deque<MergePosition> candidates_;  // Ascending; all after `next_`.
  TimePoint last_candidate_time_;
  double last_candidate_distance_ = 0;  // The periods that the last candidate has absorbed.
  absl::btree_set<Scn> requested_limits_;
  TimePoint last_advance_time_;
  TimePoint last_raise_time_;
  Scn urgent_page_scn_;  // Up to it, page_scn_limit is raised without delay.
  std::optional<PageMismatch> unrecorded_mismatch_;
  bool needs_write_ = false;
  bool is_writing_ = false;
  bool has_write_failed_ = false;
};

}  // namespace redoguard
