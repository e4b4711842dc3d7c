#include "cluster/apply/checkpointer.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

constexpr size_t kMaxCandidateCount = 8192;
// The recovery start moves in steps of this fraction of a period.
constexpr double kStepsPerCheckpoint = 16;
// Each raise of page_scn_limit costs two durable writes of the control record.
constexpr int kTicksPerLimitRaise = 4;

}  // namespace

void clamp_positions(std::vector<StreamPosition>& positions, const EpochCut& cut) {
  for (size_t stream = 0; stream < std::min(positions.size(), cut.ends.size()); ++stream) {
    if (positions[stream].offset > cut.ends[stream].offset) positions[stream] = cut.ends[stream];
  }
}

double count_periods(const ApplierSettings& settings, const MergePosition& start, const MergePosition& end) {
  uint64_t stream_size = 0;
  for (size_t stream = 0; stream < start.starts.size(); ++stream) {
    const RedoOffset offset = start.starts[stream].offset;
    stream_size += std::max(end.starts[stream].offset, offset).value - offset.value;
  }
  return std::max(static_cast<double>(end.record_size - start.record_size) /
                      static_cast<double>(settings.checkpoint_redo_size),
                  static_cast<double>(stream_size) / static_cast<double>(settings.checkpoint_stream_size));
}

Checkpointer::Checkpointer(EventLoop& loop, const ApplierSettings& settings, const std::string& site,
                           FencingToken token, const Checkpoint& checkpoint,
                           std::function<void()> on_write_finished)
    : loop_(loop),
      settings_(settings),
      token_(token),
      on_write_finished_(std::move(on_write_finished)),
      storage_(loop, {site}),
      durable_(checkpoint),
      next_(checkpoint),
      next_position_{checkpoint.scn, checkpoint.starts},
      last_advance_time_(loop.get_time()) {}

void Checkpointer::set_write_limit(Epoch epoch, Scn limit) {
  epoch_ = epoch;
  write_limit_ = limit;
  if (!has_write_failed_) write_if_needed();
}

void Checkpointer::record_applied_position(const MergePosition& position) {
  applied_scn_ = position.scn;
  // The last candidate is always the newest position. One per tick is kept, and in a replay one per step.
  const TimePoint now = loop_.get_time();
  if (!candidates_.empty())
    last_candidate_distance_ += count_periods(settings_, candidates_.back(), position);
  const bool is_distant = now - last_candidate_time_ >= settings_.tick_interval ||
                          last_candidate_distance_ * kStepsPerCheckpoint >= 1;
  if (candidates_.empty() || (is_distant && candidates_.size() < kMaxCandidateCount)) {
    last_candidate_time_ = now;
    last_candidate_distance_ = 0;
    candidates_.emplace_back();
  }
  candidates_.back() = position;
}

void Checkpointer::request_page_scn_limit(Scn page_scn, bool is_urgent) {
  if (is_urgent) urgent_page_scn_ = std::max(urgent_page_scn_, page_scn);
  if (page_scn > next_.page_scn_limit) requested_limits_.insert(page_scn);
  if (!has_write_failed_) write_if_needed();
}

void Checkpointer::limit_uncovered_periods(double period_count) {
  if (candidates_.empty()) return;
  const MergePosition* covered = find_position(kMaxScn);
  if (count_periods(settings_, covered != nullptr ? *covered : candidates_.front(), candidates_.back()) >
      period_count)
    request_page_scn_limit(std::min(applied_scn_, write_limit_), false);
}

void Checkpointer::record_mismatch(const PageMismatch& mismatch) {
  storage_.send_request(RecordPageMismatch{token_, mismatch}, settings_.storage_timeout,
                        [this, mismatch](const Result<EmptyResponse>& response) {
                          if (!response) unrecorded_mismatch_ = mismatch;
                        });
}

void Checkpointer::advance_checkpoint(Scn written_scn) {
  if (const auto mismatch = std::exchange(unrecorded_mismatch_, std::nullopt)) record_mismatch(*mismatch);
  const Scn limit = std::min(written_scn, std::max(write_limit_, durable_.page_scn_limit));
  while (candidates_.size() > 1 && candidates_[1].scn <= limit) candidates_.pop_front();
  if (epoch_ != Epoch{} && !candidates_.empty() && candidates_.front().scn <= limit) {
    const MergePosition& candidate = candidates_.front();
    const double distance = count_periods(settings_, next_position_, candidate);
    const TimePoint now = loop_.get_time();
    if (distance * kStepsPerCheckpoint >= 1 ||
        ((distance > 0 || candidate.scn > next_.scn) &&
         now - last_advance_time_ >= settings_.idle_checkpoint_interval)) {
      // Until the SCN advances, a successor may not have read the part that renews a retention.
      const Scn expiry_scn = candidate.scn > next_.scn ? candidate.scn : Scn{};
      next_ = {candidate.scn, candidate.starts, std::max(next_.page_scn_limit, candidate.scn)};
      part_retention_.clamp_starts(expiry_scn, next_.starts);
      next_position_ = candidate;
      candidates_.pop_front();
      last_advance_time_ = now;
      needs_write_ = true;
    }
  }
  write_if_needed();
}

const MergePosition* Checkpointer::find_position(Scn scn) const {
  const auto next =
      std::ranges::upper_bound(candidates_, std::min(scn, durable_.page_scn_limit), {}, &MergePosition::scn);
  return next == candidates_.begin() ? nullptr : &*std::prev(next);
}

void Checkpointer::apply_cut(const EpochCut& cut) {
  clamp_positions(durable_.starts, cut);
  clamp_positions(next_.starts, cut);
  clamp_positions(next_position_.starts, cut);
  for (MergePosition& candidate : candidates_) clamp_positions(candidate.starts, cut);
}

void Checkpointer::write_if_needed() {
  if (is_writing_ || epoch_ == Epoch{}) return;
  const TimePoint now = loop_.get_time();
  const bool may_raise_limit = needs_write_ || urgent_page_scn_ > next_.page_scn_limit ||
                               now - last_raise_time_ >= kTicksPerLimitRaise * settings_.tick_interval;
  if (may_raise_limit && !requested_limits_.empty() && *requested_limits_.begin() <= write_limit_) {
    last_raise_time_ = now;
    // A request exceeds applied_scn_ when a worker writes pages of a batch that others have not finished.
    const Scn limit = std::min(write_limit_, std::max(applied_scn_, *requested_limits_.rbegin()));
    next_.page_scn_limit = std::max(next_.page_scn_limit, limit);
    requested_limits_.erase(requested_limits_.begin(), requested_limits_.upper_bound(limit));
    needs_write_ = true;
  }
  if (!std::exchange(needs_write_, false)) return;
  is_writing_ = true;
  auto handle_response = [this, checkpoint = next_, record_size = next_position_.record_size,
                          epoch = epoch_](const Result<EmptyResponse>& response) {
    is_writing_ = false;
    if (!response && !has_write_failed_)
      spdlog::warn("checkpoint write failed, retrying: {}", response.error().message);
    has_write_failed_ = !response;
    // After a change of the epoch, `checkpoint.starts` may lie beyond the cut.
    if (response && epoch == epoch_) {
      durable_ = checkpoint;
      durable_record_size_ = record_size;
    } else {
      needs_write_ = true;
    }
    if (response) write_if_needed();
    on_write_finished_();
  };
  storage_.send_request(WriteCheckpoint{token_, next_, epoch_}, settings_.storage_timeout,
                        std::move(handle_response));
}

}  // namespace redoguard
