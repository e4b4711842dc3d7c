#include "cluster/storage/retention/value_retention.h"

#include "common/base/mutation.h"

namespace redoguard::storage {

Result<> ValueRetention::add_release(ReleaseValues release, Scn checkpoint_scn) {
  ValuePosition previous_end;
  for (const StreamRange& range : release.referenced_ranges) {
    if (range.end < range.start || ValuePosition{range.stream, range.start} < previous_end) {
      return make_error(ErrorCode::kInvalidArgument,
                        "referenced_ranges are not ascending and disjoint: thread={} start={} end={}",
                        uint64_t{range.stream} + 1, range.start, range.end);
    }
    previous_end = {range.stream, range.end};
  }
  PageId previous_page_end;
  for (const PageRange& range : release.unused_pages) {
    if (range.end <= range.start || range.start < std::exchange(previous_page_end, range.end)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unused_pages are not ascending and disjoint: start={} end={}", range.start,
                        range.end);
    }
  }
  std::erase_if(pending_releases_, [&](const ReleaseValues& other) { return other.scn >= release.scn; });
  pending_releases_.push_back(std::move(release));
  const auto is_reached = [&](size_t index) { return pending_releases_[index].scn <= checkpoint_scn; };
  for (size_t index = 1; index + 1 < pending_releases_.size();) {
    if (is_reached(index - 1) == is_reached(index + 1)) {
      pending_releases_.erase(pending_releases_.begin() + index);
    } else {
      ++index;
    }
  }
  return {};
}

void ValueRetention::forget_releases() {
  release_.reset();
  pending_releases_.clear();
  streams_ = {};
}

void ValueRetention::activate_release(Scn retention_scn) {
  while (!pending_releases_.empty() && pending_releases_.front().scn <= retention_scn) {
    release_ = std::move(pending_releases_.front());
    pending_releases_.erase(pending_releases_.begin());
    for (StreamState& state : streams_) state.checked_end = {};
  }
}

// Visits the gaps between the referenced ranges, because nearly all segments of a large database are
// referenced.
void ValueRetention::append_unreferenced_segments(StreamRange range,
                                                  std::vector<StreamRange>& segments) const {
  const std::vector<StreamRange>& ranges = release_->referenced_ranges;
  auto next = std::ranges::upper_bound(ranges, ValuePosition{range.stream, range.start}, {},
                                       [](const StreamRange& other) {
                                         return ValuePosition{other.stream, other.end};
                                       });
  while (range.start < range.end) {
    const StreamRange referenced = next != ranges.end() && next->stream == range.stream
                                       ? *next++
                                       : StreamRange{range.stream, range.end, range.end};
    const StreamRange gap{range.stream, range.start, std::min(referenced.start, range.end)};
    std::ranges::copy(map_.list_segments(gap), std::back_inserter(segments));
    range.start = referenced.end;
  }
}

ValueRetention::Deletion ValueRetention::select_deletion(const ControlRecord& control, Scn retention_scn,
                                                         Scn page_retention_scn) {
  activate_release(is_mutation_enabled(Mutation::kDeleteBeforeRetention) ? kMaxScn : retention_scn);
  const uint64_t horizon =
      is_mutation_enabled(Mutation::kDeleteWithinHorizon) ? 0 : settings_.reference_horizon;
  // A commit after the release may still introduce a reference to a newer frame.
  const auto is_past_horizon = [&](const StreamPosition& start) {
    return release_ && start.scn <= release_->scn && release_->scn.value - start.scn.value >= horizon;
  };
  Deletion deletion;
  if (release_) deletion.scn = release_->scn;
  if (release_ && release_->scn <= page_retention_scn)
    deletion.pages = std::exchange(release_->unused_pages, {});
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    auto& [starts, checked_end] = streams_[stream];
    const StreamPosition& start = control.boundaries[stream].front();
    if (starts.empty() || starts.back() != start) starts.push_back(start);
    while (starts.size() > 1 && is_past_horizon(starts[1])) starts.pop_front();
    if (!is_past_horizon(starts.front())) continue;
    const RedoOffset end = map_.get_segment_start(starts.front().offset);
    append_unreferenced_segments({stream, std::exchange(checked_end, end), end}, deletion.segments);
  }
  return deletion;
}

std::vector<StreamRange> ValueRetention::list_needed_ranges(StreamIndex stream, RedoOffset tail) const {
  const RedoOffset checked_end = streams_[stream].checked_end;
  std::vector<StreamRange> ranges{{stream, checked_end, tail}};
  for (const StreamRange& range : release_->referenced_ranges) {
    if (range.stream == stream && range.start < checked_end)
      ranges.push_back({stream, range.start, std::min(range.end, checked_end)});
  }
  return ranges;
}

}  // namespace redoguard::storage
