#include "cluster/control/grant_holder.h"

#include "common/protocol/status_messages.h"

namespace redoguard {
namespace {

// Leaves time to take the lease in the store before the last grant ends.
constexpr Duration kMaxGrantGap = 100ms;
// A longer round trip is added to the duration of a grant, which would otherwise end before the next arrives.
constexpr Duration kMaxRoundTripWithoutExtension = kMaxGrantGap - kGrantRequestInterval;

static_assert(2 * kGrantRequestInterval < kMaxGrantGap && 4 * kGrantRequestInterval < kWriteGrantDuration);

}  // namespace

GrantHolder::GrantHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                         RpcServer& server, Callbacks callbacks)
    : loop_(loop),
      identity_(identity),
      callbacks_(std::move(callbacks)),
      holder_id_(loop.generate_random()),
      router_(loop, identity, settings, server),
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
  if (std::exchange(grantor_site_, source.site) != source.site) round_trip_ = {};
  const TimePoint send_time = loop_.get_time();
  // An instance that sends but does not receive would otherwise prevent a failover with grants that it never
  // uses.
  const bool has_recent_response = send_time - response_time_ < failure_timing::kRenewalSilenceLimit;
  RequestWriteGrant request{has_recent_response ? source.grantor_start_id : 0, identity_.site,
                            source.protection_term, holder_id_, ++request_number_};
  if (round_trip_ > kMaxRoundTripWithoutExtension &&
      decltype(request.extension)::is_encoded_in(get_active_version()))
    request.extension.value = std::min(round_trip_, kMaxWriteGrantExtension);
  const TimePoint deadline =
      std::min(send_time + kWriteGrantDuration + request.extension.value, source.max_deadline);
  router_.send_request({source.site, request}, source.allows_relays,
                       [this, send_time, deadline, number = request_number_,
                        term = source.protection_term](const Result<EmptyResponse>& response) {
                         if (!response && response.error().code != ErrorCode::kConflict) return;
                         response_time_ = loop_.get_time();
                         round_trip_ = response_time_ - send_time;
                         if (response && number > std::max(released_number_, granted_number_)) {
                           granted_number_ = number;
                           accept_grant(term, send_time, deadline);
                         }
                       });
}

void GrantHolder::accept_grant(uint64_t protection_term, TimePoint send_time, TimePoint deadline) {
  if (std::exchange(granted_term_, protection_term) != protection_term) deadline_ = {};
  deadline_ = std::max(deadline_, deadline);
  grant_time_ = send_time;
  if (!series_start_time_) series_start_time_ = loop_.get_time();
  gap_timer_->start_after(std::max(send_time + kMaxGrantGap - loop_.get_time(), Duration::zero()));
  callbacks_.on_change();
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
                        router_.send_release(grantor_site_, {holder_id_, number});
                    });
}

}  // namespace redoguard
