#include "cluster/shipping/stream_appender.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/protocol/durability_messages.h"

namespace redoguard {
namespace {

constexpr Duration kReopenDelay = 20ms;
// Membership detects a dead or hung storage service much earlier; this only has to allow the largest frame.
constexpr Duration kStorageTimeout = 120s;
constexpr uint64_t kMinAppendRate = kMebibyte;  // Per second.

}  // namespace

StreamAppender::StreamAppender(EventLoop& loop, const std::string& site, StreamIndex stream,
                               FencingToken token, Callbacks callbacks)
    : loop_(loop),
      storage_address_{site, {}, Service::kStorage},
      stream_(stream),
      token_(token),
      callbacks_(std::move(callbacks)),
      reopen_timer_(loop.create_timer([this] { open_stream(); })) {
  open_stream();
}

void StreamAppender::append_frames(SharedBytes frames, const StreamPosition& end) {
  REDOGUARD_CHECK(is_open_);
  pending_.push_back({{get_appended_tail().offset, end, std::move(frames)}, loop_.get_time()});
  send_append(pending_.back().batch);
}

uint64_t StreamAppender::get_sent_size() const {
  // After a failure, the queue holds appends that were sent before.
  const uint64_t queued_size = storage_ && failure_.empty() ? storage_->get_queued_size() : 0;
  return get_pending_size() - std::min(get_pending_size(), queued_size);
}

Duration StreamAppender::get_oldest_pending_age() const {
  return pending_.empty() ? Duration{} : loop_.get_time() - pending_.front().start_time;
}

void StreamAppender::open_stream() {
  storage_.emplace(loop_, storage_address_);
  sent_report_delay_ = {};
  storage_->handle_notification<FramesAccepted>([this](const FramesAccepted& accepted) {
    accepted_end_ = accepted.end;
    callbacks_.on_accepted(accepted);
  });
  storage_->handle_notification<DurableVector>(callbacks_.on_durable_vector);
  storage_->handle_notification<AppendProgress>(callbacks_.on_progress);
  const OpenStream request{stream_, token_, callbacks_.on_durable_vector != nullptr};
  storage_->send_request(request, kStorageTimeout, [this](Result<StreamPosition> tail) {
    if (!tail) return schedule_reopen(tail.error());
    if (!is_open_) {
      is_open_ = is_connected_ = true;
      durable_tail_ = *tail;
      failure_.clear();
      return callbacks_.on_open();
    }
    complete_appends(tail->offset);
    if (!pending_.empty() && tail->offset > pending_.front().batch.offset) {
      FrameBatch& partial = pending_.front().batch;
      const FrameBatch stored{partial.offset, *tail,
                              partial.frames.get_slice(0, tail->offset.value - partial.offset.value)};
      partial = {tail->offset, partial.end, partial.frames.get_slice(stored.frames.size())};
      durable_tail_ = *tail;
      callbacks_.on_durable(stored);
    }
    REDOGUARD_CHECK(*tail == durable_tail_, "thread={} offset={} expected_offset={}", stream_ + 1,
                    tail->offset, durable_tail_.offset);
    is_connected_ = true;
    for (const PendingAppend& append : pending_) send_append(append.batch);
  });
}

void StreamAppender::send_append(const FrameBatch& batch) {
  if (!is_connected_) return;
  if (std::exchange(sent_report_delay_, report_delay_) != report_delay_)
    storage_->send_notification(SetDurabilityReportDelay{report_delay_});
  const AppendFrames request{stream_, token_, batch.frames, callbacks_.on_accepted != nullptr,
                             callbacks_.on_progress != nullptr};
  storage_->send_request(request, kStorageTimeout + get_pending_size() / kMinAppendRate * 1s,
                         [this](Result<StreamPosition> end) {
                           if (!end) return schedule_reopen(end.error());
                           complete_appends(end->offset);
                         });
}

void StreamAppender::complete_appends(RedoOffset durable_offset) {
  while (!pending_.empty() && pending_.front().batch.end.offset <= durable_offset) {
    const FrameBatch batch = std::move(pending_.front().batch);
    pending_.pop_front();
    durable_tail_ = batch.end;
    failure_.clear();
    callbacks_.on_durable(batch);
  }
}

void StreamAppender::schedule_reopen(const Error& error) {
  if (failure_ != error.message)
    spdlog::warn("redo append failed: thread={}: {}", stream_ + 1, error.message);
  failure_ = error.message;
  is_connected_ = false;
  storage_.reset();
  reopen_timer_->start_after(kReopenDelay);
}

}  // namespace redoguard
