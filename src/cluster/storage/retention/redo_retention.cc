#include "cluster/storage/retention/redo_retention.h"

namespace redoguard::storage {
namespace {

bool needs_redo_before(const RetentionHold& hold, StreamIndex stream, RedoOffset end) {
  return stream < hold.offsets.size() && hold.offsets[stream] < end;
}

// What the holds need of the redo before one offset.
struct RedoDemand {
  std::optional<HoldPriority> priority;  // The highest; empty if no hold needs that redo.
  bool ignores_size_limit = false;
};

RedoDemand compute_demand(const std::vector<RetentionHold>& holds, StreamIndex stream, RedoOffset end) {
  RedoDemand demand;
  for (const RetentionHold& hold : holds) {
    if (!needs_redo_before(hold, stream, end)) continue;
    demand.priority = std::max(demand.priority.value_or(hold.priority), hold.priority);
    demand.ignores_size_limit |=
        hold.priority == HoldPriority::kReader || hold.priority == HoldPriority::kShipping;
  }
  return demand;
}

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

bool RedoRetention::is_redo_retained(const RetentionHold& hold) const {
  for (StreamIndex stream = 0; stream < hold.offsets.size(); ++stream) {
    if (needs_redo_before(hold, stream, streams_[stream].get_start().offset)) return false;
  }
  return true;
}

std::vector<RetentionHold> RedoRetention::select_effective_holds(std::vector<RetentionHold> holds) const {
  for (RetentionHold& hold : holds) {
    for (StreamIndex stream = 0; stream < hold.offsets.size(); ++stream)
      hold.offsets[stream] = hold.get_needed_offset(control_.site.configuration, stream);
  }
  std::erase_if(holds, [this](const RetentionHold& hold) {
    return hold.priority <= HoldPriority::kBackup && !is_redo_retained(hold);
  });
  return holds;
}

Scn RedoRetention::get_retention_scn(std::vector<RetentionHold> holds, bool lacks_space) const {
  Scn scn = kMaxScn;
  for (const RetentionHold& hold : select_effective_holds(std::move(holds))) {
    if (hold.priority == HoldPriority::kLastCopy || (!lacks_space && !preempted_owners_.contains(hold.owner)))
      scn = std::min(scn, hold.scn);
  }
  return scn;
}

bool RedoRetention::advance_starts(std::vector<RetentionHold> holds, uint64_t missing_size) {
  holds = select_effective_holds(std::move(holds));
  std::erase_if(preempted_owners_, [&](const std::string& owner) {
    const auto hold = std::ranges::find(holds, owner, &RetentionHold::owner);
    return hold == holds.end() || is_redo_retained(*hold);
  });
  uint64_t retained_size = 0;
  for (const RedoStream& stream : streams_) {
    retained_size += stream.get_tail().offset.value - stream.get_start().offset.value;
  }
  // Each stream also holds up to one segment that nobody needs and that cannot be recycled yet.
  const uint64_t configured_size = std::min(settings_.max_retained_redo_size, retained_size) +
                                   control_.get_stream_count() * control_.segment_size +
                                   measure_held_back_size(control_.checkpoint, streams_);
  // A hold loses its redo before this site becomes unable to commit.
  const uint64_t available_size = retained_size - std::min(retained_size, missing_size);
  for (bool has_advanced = false;; has_advanced = true) {
    // The lowest priority goes first, and within it the oldest redo.
    std::optional<std::tuple<std::optional<HoldPriority>, Scn, StreamIndex>> best;
    for (StreamIndex stream = 0; stream < control_.checkpoint.starts.size(); ++stream) {
      const std::vector<StreamPosition>& boundaries = streams_[stream].get_boundaries();
      if (boundaries.size() < 2) continue;
      const RedoDemand demand = compute_demand(holds, stream, boundaries[1].offset);
      if (demand.priority == HoldPriority::kLastCopy) continue;
      const uint64_t max_retained_size =
          demand.ignores_size_limit ? available_size : std::min(configured_size, available_size);
      const std::tuple candidate(demand.priority, boundaries[1].scn, stream);
      if ((!demand.priority || retained_size > max_retained_size) && (!best || candidate < *best))
        best = candidate;
    }
    if (!best) return has_advanced;
    const auto [priority, end_scn, stream_index] = *best;
    RedoStream& stream = streams_[stream_index];
    const RedoOffset end = stream.get_boundaries()[1].offset;
    const uint64_t step_size = end.value - stream.get_start().offset.value;
    // A site that refuses commits writes no redo that could take the place of this one. A large frame is one
    // step.
    const bool ignores_minimum =
        retained_size > available_size &&
        (priority <= HoldPriority::kReader || step_size > settings_.min_retained_redo_size);
    retained_size -= step_size;
    if (retained_size < settings_.min_retained_redo_size && !ignores_minimum) return has_advanced;
    stream.advance_start();
    for (const RetentionHold& hold : holds) {
      if (needs_redo_before(hold, stream_index, end)) preempted_owners_.insert(hold.owner);
    }
  }
}

}  // namespace redoguard::storage
