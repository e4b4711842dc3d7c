#pragma once

#include "cluster/apply/applier_settings.h"
#include "common/protocol/handoff_messages.h"
#include "common/protocol/version_messages.h"

namespace redoguard {

// Where a session starts.
struct RecoveryStart {
  Checkpoint checkpoint;                 // Has a start for each stream.
  std::vector<HandoffSegment> segments;  // Validated; empty if all redo after the checkpoint is needed.
  std::vector<StoredRegistration> registrations;

  // The position from which redo is merged.
  [[nodiscard]] Scn get_redo_scn() const { return segments.empty() ? checkpoint.scn : segments.back().scn; }
  // The data files hold every change up to it.
  [[nodiscard]] Scn get_written_scn() const {
    return segments.empty() ? checkpoint.scn : std::max(checkpoint.scn, segments.back().written_scn);
  }
};

// Reads the checkpoint, the snapshot registrations and the segment list of the handoff log of a site.
class RecoveryReader {
 public:
  // `on_finished` runs once, with nothing if a request failed, and may destroy the reader.
  RecoveryReader(EventLoop& loop, const ApplierSettings& settings, const std::string& site,
                 const SiteView& view, std::function<void(std::optional<RecoveryStart>)> on_finished);

 private:
  void read_registrations();
  void open_log(Epoch epoch);
  [[nodiscard]] bool is_segment_valid(const HandoffSegment& segment) const;
  void finish_reading(std::optional<RecoveryStart> start);

  const Duration timeout_;
  const FencingToken token_;
  const Epoch epoch_;
  const StreamIndex stream_count_;
  std::function<void(std::optional<RecoveryStart>)> on_finished_;
  RpcClient storage_;
  RpcClient page_storage_;
  RecoveryStart start_;
};

}  // namespace redoguard
