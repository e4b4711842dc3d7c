#include "cluster/log/log_stream.h"

#include "common/base/mutation.h"
#include "common/redo/record_compression.h"

namespace redoguard {

LogStream::LogStream(LogContext& context, StreamIndex stream, FencingToken token,
                     StreamAppender::Callbacks callbacks)
    : context_(context),
      stream_(stream),
      appender_(context.loop, context.identity.site, stream, token,
                {[this, on_open = std::move(callbacks.on_open)] {
                   inherited_scn_ = appender_.get_durable_tail().scn;
                   context_.clock.advance_to(inherited_scn_);
                   recent_frames_.emplace(appender_.get_durable_tail().offset);
                   on_open();
                 },
                 [this, on_durable = std::move(callbacks.on_durable)](const FrameBatch& batch) {
                   recent_frames_->set_durable_tail(batch.end.offset);
                   on_durable(batch);
                 },
                 [this, on_accepted = std::move(callbacks.on_accepted)](const FramesAccepted& accepted) {
                   recent_frames_->release_early(accepted.end.offset, accepted.early_shipping_term);
                   on_accepted(accepted);
                 },
                 std::move(callbacks.on_durable_vector)}) {}

RedoOffset LogStream::append_frame(Bytes frame, Scn last_scn, std::span<const ByteSpan> value_blocks,
                                   bool has_request_values) {
  const StreamPosition start = appender_.get_appended_tail();
  const TimePoint now = context_.loop.get_time();
  const Scn protected_scn = context_.protection.get_protected_vector()[stream_];
  while (!sealed_frames_.empty() && sealed_frames_.front().scn <= protected_scn) sealed_frames_.pop_front();
  if (last_scn > start.scn) sealed_frames_.push_back({last_scn, start.offset, now, values_size_});
  heartbeat_time_ = now + context_.settings.heartbeat_interval;
  has_inherited_time_ = leased_time_ == WallTime{};

  size_t size = frame.size();
  for (const ByteSpan block : value_blocks) size += block.size();
  context_.loop.announce_bulk_work(size);
  const uint64_t records_size = frame.size() - sizeof(FrameHeader);
  const FrameHeader header{.format_version = compress_records(frame),
                           .database_id = context_.get_configuration().database_id,
                           .epoch = context_.get_configuration().epoch,
                           .last_scn = last_scn,
                           .time = leased_time_ != WallTime{} ? leased_time_ : start.time,
                           .stream = stream_};
  const StreamPosition end = seal_frame(frame, header, start, value_blocks);
  const auto sealed_header = load_unaligned<FrameHeader>(frame.data());
  for (CreditAccount* account : {&primary_account_, &standby_account_})
    account->charge_frame(last_scn, records_size);
  if (has_request_values) values_size_ += frame.size() - sealed_header.records_size;
  SharedBytes sealed(std::move(frame));
  recent_frames_->add_batch({start.offset, end, sealed});
  if (is_mutation_enabled(Mutation::kShipBeforeAccepted))
    recent_frames_->release_early(end.offset, context_.protection.get_term());
  appender_.append_frames(std::move(sealed), end);
  return sealed_header.get_values_offset();
}

TimePoint LogStream::append_heartbeat_if_due(Scn scn, TimePoint now, Duration delay) {
  if (!appender_.is_open()) return TimePoint::max();
  if (now < first_heartbeat_time_) return first_heartbeat_time_;
  if (scn > appender_.get_appended_tail().scn || (has_inherited_time_ && leased_time_ != WallTime{}))
    heartbeat_time_ = std::min(heartbeat_time_, now + delay);
  if (appender_.get_pending_count() > 0) return TimePoint::max();
  if (now >= heartbeat_time_) append_frame(Bytes(sizeof(FrameHeader), 0), scn, {}, false);
  return heartbeat_time_;
}

const LogStream::SealedFrame* LogStream::find_oldest_unprotected_frame() const {
  const Scn protected_scn = context_.protection.get_protected_vector()[stream_];
  const auto oldest = std::ranges::upper_bound(sealed_frames_, protected_scn, {}, &SealedFrame::scn);
  return oldest == sealed_frames_.end() ? nullptr : &*oldest;
}

RedoCredit LogStream::get_credit(uint64_t limit) const {
  const SealedFrame* oldest = find_oldest_unprotected_frame();
  if (oldest == nullptr) return {limit, limit};
  const uint64_t values_size = values_size_ - oldest->values_size;
  const uint64_t records_size =
      appender_.get_appended_tail().offset.value - oldest->offset.value - values_size;
  return {limit - std::min(limit, values_size), limit - std::min(limit, records_size)};
}

bool LogStream::is_late() const {
  const ScnVector& protected_vector = context_.protection.get_protected_vector();
  const SealedFrame* oldest = find_oldest_unprotected_frame();
  if (oldest == nullptr) return false;
  if (appender_.get_appended_tail().offset.value - oldest->offset.value > context_.settings.late_stream_size)
    return true;
  // Jitter grows with the latency, so another stream must also be protected in half of this one's time.
  const Duration margin =
      std::max(context_.settings.late_stream_margin, (context_.loop.get_time() - oldest->time) / 2);
  const auto later = std::ranges::lower_bound(sealed_frames_, oldest->time + margin, {}, &SealedFrame::time);
  return later != sealed_frames_.end() && later->scn <= protected_vector.get_maximum();
}

}  // namespace redoguard
