#include "cluster/control/grant_holder.h"

#include "common/protocol/status_messages.h"

namespace redoguard {
namespace {

constexpr Duration kGrantRequestInterval = 40ms;
// Leaves time to take the lease in the store before the last grant ends.
constexpr Duration kMaxGrantGap = 100ms;

static_assert(2 * kGrantRequestInterval < kMaxGrantGap && 4 * kGrantRequestInterval < kWriteGrantDuration);

}  // namespace

GrantHolder::GrantHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                         Callbacks callbacks)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      callbacks_(std::move(callbacks)),
      holder_id_(loop.generate_random()),
      log_(loop, {identity.site, identity.instance, Service::kLog}),
      timer_(loop.create_timer([this] { process_tick(); })),
      gap_timer_(loop.create_timer([this] {
        series_start_time_.reset();
        callbacks_.on_gap();
      })) {}

void GrantHolder::process_tick() {
  if (!callbacks_.is_lease_needed()) return release_grant();
  timer_->start_after(kGrantRequestInterval);
  if (const std::optional<Source> source = callbacks_.find_source()) request_grant(*source);
}

void GrantHolder::request_grant(const Source& source) {
  if (std::exchange(grantor_site_, source.site) != source.site)
    grantor_.emplace(loop_, Address{source.site, {}, Service::kStorage});
  if (grantor_->get_queued_size() > kKibibyte) return;
  const TimePoint send_time = loop_.get_time();
  // An instance that sends but does not receive would otherwise prevent a failover with grants that it never
  // uses.
  const bool has_recent_response = send_time - response_time_ < failure_timing::kRenewalSilenceLimit;
  const RequestWriteGrant request{has_recent_response ? source.grantor_start_id : 0, identity_.site,
                                  source.protection_term, holder_id_, ++request_number_};
  const TimePoint deadline = std::min(send_time + kWriteGrantDuration, source.max_deadline);
  grantor_->send_request(
      request, settings_.peer_timeout,
      [this, send_time, deadline, number = request_number_,
       term = source.protection_term](const Result<EmptyResponse>& response) {
        if (response || response.error().code == ErrorCode::kConflict) response_time_ = loop_.get_time();
        if (!response || number <= released_number_) return;
        granted_term_ = term;
        deadline_ = deadline;
        if (!series_start_time_) series_start_time_ = loop_.get_time();
        gap_timer_->start_after(std::max(send_time + kMaxGrantGap - loop_.get_time(), Duration::zero()));
        callbacks_.on_change();
      });
}

// The log answers after it has processed the state without a lease. A new primary may acknowledge a write as
// soon as the release has arrived.
void GrantHolder::release_grant() {
  if (std::exchange(released_number_, request_number_) == request_number_) return;
  deadline_ = {};
  callbacks_.on_change();
  log_.send_request(GetWriterStatus{}, kWriteGrantDuration,
                    [this, number = request_number_](const Result<WriterStatus>& barrier) {
                      if (barrier || barrier.error().code != ErrorCode::kTimeout)
                        grantor_->send_notification(ReleaseWriteGrant{holder_id_, number});
                    });
}

}  // namespace redoguard
