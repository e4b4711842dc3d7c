#include "cluster/storage/redo_retention.h"

namespace redoguard::storage {

void RedoRetention::set_release(ReleaseRedo release) {
  release.offsets.resize(kMaxStreamCount);
  std::ranges::copy(release.offsets, released_offsets_.begin());
  has_seeding_peer_ = release.has_seeding_peer;
  released_scn_ = release.checkpoint_scn;
  const auto is_retained = [](RedoOffset offset, const RedoStream& stream) {
    return offset >= stream.get_start().offset;
  };
  if (std::ranges::equal(released_offsets_, streams_, is_retained)) has_dropped_needed_redo_ = false;
}

Scn RedoRetention::get_retention_scn(const ControlRecord& control, uint64_t missing_size) const {
  if (has_dropped_needed_redo_ || missing_size > 0) return control.checkpoint.scn;
  return std::min(control.checkpoint.scn, released_scn_);
}

bool RedoRetention::advance_starts(const ControlRecord& control, uint64_t missing_size) {
  // A closed site writes no redo, and may hold the only copy of commits that a promotion dropped.
  if (control.site.role == SiteRole::kClosed) return false;
  uint64_t retained_size = 0;
  for (const RedoStream& stream : streams_) {
    retained_size += stream.get_tail().offset.value - stream.get_start().offset.value;
  }
  // Each stream also holds up to one segment that nobody needs and that cannot be recycled yet.
  const uint64_t configured_size = std::min(settings_.max_retained_redo_size, retained_size) +
                                   control.get_stream_count() * control.segment_size;
  // A lagging site loses its redo before this site becomes unable to commit.
  const uint64_t max_retained_size =
      std::min(configured_size, retained_size - std::min(retained_size, missing_size));
  for (bool has_advanced = false;; has_advanced = true) {
    // The oldest redo goes first, and released redo before any other.
    std::optional<std::tuple<bool, Scn, StreamIndex>> best;
    for (StreamIndex stream = 0; stream < control.checkpoint.starts.size(); ++stream) {
      const std::vector<StreamPosition>& boundaries = streams_[stream].get_boundaries();
      if (boundaries.size() < 2 || boundaries[1].offset > control.checkpoint.starts[stream].offset) continue;
      const bool is_needed = boundaries[1].offset > released_offsets_[stream];
      const std::tuple candidate(is_needed, boundaries[1].scn, stream);
      if ((!is_needed || retained_size > max_retained_size) && (!best || candidate < *best)) best = candidate;
    }
    if (!best) return has_advanced;
    RedoStream& stream = streams_[std::get<2>(*best)];
    retained_size -= stream.get_boundaries()[1].offset.value - stream.get_start().offset.value;
    if (retained_size < settings_.min_retained_redo_size) return has_advanced;
    stream.advance_start();
    has_dropped_needed_redo_ = has_dropped_needed_redo_ || std::get<0>(*best);
  }
}

}  // namespace redoguard::storage
