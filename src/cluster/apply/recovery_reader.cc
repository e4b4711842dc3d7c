#include "cluster/apply/recovery_reader.h"

#include <spdlog/spdlog.h>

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
    read_registrations();
    open_log(epoch_);
  });
}

// The response precedes that of open_log, which also reports a failure of their connection.
void RecoveryReader::read_registrations() {
  page_storage_.send_request(ReadRegistrations{}, timeout_,
                             [this](Result<std::vector<StoredRegistration>> registrations) {
                               if (registrations) start_.registrations = std::move(*registrations);
                             });
}

void RecoveryReader::open_log(Epoch epoch) {
  page_storage_.send_request(
      OpenHandoffLog{token_, epoch, start_.checkpoint.scn}, timeout_,
      [this](Result<std::vector<HandoffSegment>> segments) {
        if (!segments) return finish_reading(std::nullopt);
        if (std::ranges::all_of(*segments, std::bind_front(&RecoveryReader::is_segment_valid, this))) {
          start_.segments = std::move(*segments);
          return finish_reading(std::move(start_));
        }
        // A replay from the checkpoint may store older page versions than the log assumes, so no successor
        // may use the log either.
        spdlog::warn("discarding an invalid handoff log: scn={}", segments->back().scn);
        open_log({});
      });
}

bool RecoveryReader::is_segment_valid(const HandoffSegment& segment) const {
  return segment.scn <= start_.checkpoint.page_scn_limit && segment.starts.size() == stream_count_;
}

void RecoveryReader::finish_reading(std::optional<RecoveryStart> start) {
  if (const auto on_finished = std::exchange(on_finished_, {})) on_finished(std::move(start));
}

}  // namespace redoguard
