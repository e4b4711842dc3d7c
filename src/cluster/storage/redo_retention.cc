#include "cluster/storage/redo_retention.h"

#include "common/protocol/stream_positions.h"

namespace redoguard::storage {
namespace {

bool is_retained(RedoOffset offset, const RedoStream& stream) { return offset >= stream.get_start().offset; }

// The redo that `checkpoint` covers, but keeps because the parts of a large transaction precede it.
uint64_t measure_held_back_size(const Checkpoint& checkpoint, const std::deque<RedoStream>& streams) {
  uint64_t size = 0;
  for (StreamIndex stream = 0; stream < checkpoint.starts.size(); ++stream) {
    RedoOffset end = checkpoint.starts[stream].offset;
    for (const StreamPosition& boundary : streams[stream].get_boundaries()) {
      if (boundary.scn <= checkpoint.scn) end = std::max(end, boundary.offset);
    }
    size += end.value - checkpoint.starts[stream].offset.value;
  }
  return size;
}

}  // namespace

void RedoRetention::set_release(ReleaseRedo release) {
  release.offsets.resize(kMaxStreamCount);
  std::ranges::copy(release.offsets, released_offsets_.begin());
  received_offsets_ = std::move(release.received_offsets);
  has_release_in_epoch_ = true;
  has_seeding_peer_ = release.has_seeding_peer;
  released_scn_ = release.checkpoint_scn;
  if (std::ranges::equal(released_offsets_, streams_, is_retained)) has_dropped_needed_redo_ = false;
}

ReleaseRedo RedoRetention::get_backup_release(const ControlRecord& control) const {
  ReleaseRedo release{std::vector(kMaxStreamCount, kMaxRedoOffset), kMaxScn};
  for (const BackupClaim& claim : backup_claims_) {
    std::vector<RedoOffset> offsets = release.offsets;
    for (StreamIndex stream = 0; stream < claim.offsets.size(); ++stream)
      offsets[stream] =
          std::min(offsets[stream], claim.get_needed_offset(control.site.configuration, stream));
    if (std::ranges::equal(offsets, streams_, is_retained))
      release = {std::move(offsets), std::min(release.checkpoint_scn, claim.checkpoint_scn)};
  }
  return release;
}

Scn RedoRetention::get_retention_scn(const ControlRecord& control, uint64_t missing_size) const {
  if (missing_size > 0) return control.checkpoint.scn;
  // A deletion during a seed would restart it, also if only a third site has lost its redo.
  const bool ignores_peers = has_dropped_needed_redo_ && !has_seeding_peer();
  return std::min({control.checkpoint.scn, ignores_peers ? kMaxScn : released_scn_,
                   get_backup_release(control).checkpoint_scn});
}

bool RedoRetention::has_unreleased_void_redo(const ClusterConfiguration& configuration) const {
  if (has_release_in_epoch_ && !received_offsets_.empty()) return false;
  for (const EpochCut& cut : configuration.cuts) {
    for (StreamIndex stream = 0; stream < std::min(cut.ends.size(), streams_.size()); ++stream) {
      if (may_have_void_records(cut, stream, streams_[stream].get_start().offset)) return true;
    }
  }
  return false;
}

bool RedoRetention::advance_starts(const ControlRecord& control, uint64_t missing_size) {
  // A closed site writes no redo, and may hold the only copy of commits that a promotion dropped.
  if (control.site.role == SiteRole::kClosed) return false;
  const ClusterConfiguration& configuration = control.site.configuration;
  if (std::exchange(epoch_, configuration.epoch) != configuration.epoch) has_release_in_epoch_ = false;
  if (has_unreleased_void_redo(configuration)) return false;
  uint64_t retained_size = 0;
  for (const RedoStream& stream : streams_) {
    retained_size += stream.get_tail().offset.value - stream.get_start().offset.value;
  }
  // Each stream also holds up to one segment that nobody needs and that cannot be recycled yet.
  const uint64_t configured_size = std::min(settings_.max_retained_redo_size, retained_size) +
                                   control.get_stream_count() * control.segment_size +
                                   measure_held_back_size(control.checkpoint, streams_);
  // A lagging site loses its redo before this site becomes unable to commit.
  const uint64_t available_size = retained_size - std::min(retained_size, missing_size);
  const std::vector<RedoOffset> backup_offsets = get_backup_release(control).offsets;
  for (bool has_advanced = false;; has_advanced = true) {
    // Released redo goes first, then what only a backup needs, and within each kind the oldest.
    std::optional<std::tuple<bool, bool, Scn, StreamIndex>> best;
    for (StreamIndex stream = 0; stream < control.checkpoint.starts.size(); ++stream) {
      const std::vector<StreamPosition>& boundaries = streams_[stream].get_boundaries();
      if (boundaries.size() < 2 || boundaries[1].offset > control.checkpoint.starts[stream].offset) continue;
      const bool is_needed_by_site = boundaries[1].offset > released_offsets_[stream];
      const bool is_needed = is_needed_by_site || boundaries[1].offset > backup_offsets[stream];
      // A site that keeps up may be the only possible synchronous standby after a failover.
      const bool is_in_transit = stream < received_offsets_.size() &&
                                 boundaries[1].offset > received_offsets_[stream] &&
                                 is_retained(received_offsets_[stream], streams_[stream]);
      const uint64_t max_retained_size =
          is_in_transit ? available_size : std::min(configured_size, available_size);
      const std::tuple candidate(is_needed_by_site, is_needed, boundaries[1].scn, stream);
      if ((!is_needed || retained_size > max_retained_size) && (!best || candidate < *best)) best = candidate;
    }
    if (!best) return has_advanced;
    RedoStream& stream = streams_[std::get<3>(*best)];
    const uint64_t step_size = stream.get_boundaries()[1].offset.value - stream.get_start().offset.value;
    // A site that refuses commits writes no redo that could take the place of this one. A large frame is one
    // step.
    const bool ignores_minimum = retained_size > available_size &&
                                 (!std::get<1>(*best) || step_size > settings_.min_retained_redo_size);
    retained_size -= step_size;
    if (retained_size < settings_.min_retained_redo_size && !ignores_minimum) return has_advanced;
    stream.advance_start();
    has_dropped_needed_redo_ = has_dropped_needed_redo_ || std::get<0>(*best);
  }
}

}  // namespace redoguard::storage
