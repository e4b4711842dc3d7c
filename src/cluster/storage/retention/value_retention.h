#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/redo/segment_map.h"
#include "common/protocol/value_messages.h"

namespace redoguard::storage {

// Decides which segments before the retained redo, and which pages, no row can need any more.
class ValueRetention {
 public:
  struct Deletion {
    Scn scn;  // Of the ReleaseValues that permits it.
    std::vector<StreamRange> segments;
    std::vector<PageRange> pages;
  };

  ValueRetention(const StorageSettings& settings, const SegmentMap& map) : settings_(settings), map_(map) {}

  [[nodiscard]] Result<> add_release(ReleaseValues release, Scn checkpoint_scn);
  // Required when the site may continue with another history, in which the released values may be referenced.
  void forget_releases();
  // Returns each segment and page once per release. No recovery, rewind or other site needs the rows as of an
  // SCN below `retention_scn`.
  [[nodiscard]] Deletion select_deletion(const ControlRecord& control, Scn retention_scn,
                                         Scn page_retention_scn);
  [[nodiscard]] bool has_release() const { return release_.has_value(); }
  // The ranges of `stream` before `tail` that the last select_deletion has kept. Requires has_release.
  [[nodiscard]] std::vector<StreamRange> list_needed_ranges(StreamIndex stream, RedoOffset tail) const;

 private:
  struct StreamState {
    std::deque<StreamPosition> starts;  // Of the retained redo, over time. Each bounds the SCNs before it.
    RedoOffset checked_end;             // `release_` has been applied to the segments before it.
  };

  void activate_release(Scn retention_scn);
  void append_unreferenced_segments(StreamRange range, std::vector<StreamRange>& segments) const;

  const StorageSettings& settings_;
  const SegmentMap& map_;
  // The newest one that the retention SCN has reached.
  std::optional<ReleaseValues> release_;
  // Of the others, the oldest and the newest on each side of the site's checkpoint. Under load no checkpoint
  // reaches the newest.
  std::vector<ReleaseValues> pending_releases_;
  std::array<StreamState, kMaxStreamCount> streams_;
};

}  // namespace redoguard::storage
