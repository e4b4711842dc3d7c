#include "cluster/apply/recovery_reader.h"

#include <spdlog/spdlog.h>

#include "common/base/checksum.h"

namespace redoguard {

RecoveryReader::RecoveryReader(EventLoop& loop, const ApplierSettings& settings, const std::string& site,
                               const SiteView& view,
                               std::function<void(std::optional<RecoveryStart>)> on_finished)
    : timeout_(settings.storage_timeout),
      token_(view.applier.token),
      epoch_(view.record.configuration.epoch),
      stream_count_(view.record.configuration.stream_count),
      on_finished_(std::move(on_finished)),
      storage_(loop, {site}),
      page_storage_(loop, {site, {}, Service::kPageStorage}) {
  storage_.send_request(ReadCheckpoint{token_}, timeout_, [this](Result<Checkpoint> checkpoint) {
    if (!checkpoint) return finish_reading(std::nullopt);
    start_.checkpoint = std::move(*checkpoint);
    start_.checkpoint.starts.resize(stream_count_);
    open_log(epoch_);
  });
}

void RecoveryReader::open_log(Epoch epoch) {
  page_storage_.send_request(
      OpenHandoffLog{token_, epoch, start_.checkpoint.scn}, timeout_, [this](const Result<uint32_t>& count) {
        if (!count) return finish_reading(std::nullopt);
        if (*count == 0) return finish_reading(std::move(start_));
        for (uint32_t index = 0; index < *count; ++index) {
          page_storage_.send_request(ReadHandoffSegment{token_, index}, timeout_,
                                     [this, segment_count = *count](Result<HandoffSegment> segment) {
                                       if (!segment) return finish_reading(std::nullopt);
                                       add_segment(std::move(*segment), segment_count);
                                     });
        }
      });
}

bool RecoveryReader::is_segment_valid(const HandoffSegment& segment) const {
  return (start_.segments.empty() || segment.is_successor_of(start_.segments.back())) &&
         segment.scn <= start_.checkpoint.page_scn_limit && segment.starts.size() == stream_count_ &&
         segment.checksum == compute_crc32c(segment.changes.get_span());
}

void RecoveryReader::add_segment(HandoffSegment segment, uint32_t segment_count) {
  is_log_valid_ = is_log_valid_ && is_segment_valid(segment);
  std::vector<HandoffSegment>& segments = start_.segments;
  segments.push_back(std::move(segment));
  if (segments.size() < segment_count) return;
  if (is_log_valid_ &&
      is_handoff_log_usable(segments.front(), segments.back(), epoch_, start_.checkpoint.scn))
    return finish_reading(std::move(start_));
  // A replay from the checkpoint may store older page versions than the log assumes, so no successor may use
  // the log either.
  spdlog::warn("discarding an invalid handoff log: segment_count={} scn={}", segment_count,
               segments.back().scn);
  segments.clear();
  open_log({});
}

void RecoveryReader::finish_reading(std::optional<RecoveryStart> start) {
  if (const auto on_finished = std::exchange(on_finished_, {})) on_finished(std::move(start));
}

}  // namespace redoguard
