#include "cluster/control/site_member.h"

#include <spdlog/spdlog.h>

#include "common/protocol/status_messages.h"

namespace redoguard {

SiteMember::SiteMember(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                       std::function<MemberHealth()> get_health, std::function<void()> on_change)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      get_health_(std::move(get_health)),
      on_change_(std::move(on_change)),
      storage_(loop, {identity.site, {}, Service::kStorage}),
      log_(loop, {identity.site, identity.instance, Service::kLog}),
      tick_timer_(loop.create_timer([this] { handle_tick(); })),
      storage_detector_(settings.storage_failure_timeout, 2 * settings.membership_renewal_interval,
                        loop.get_time()),
      rejoin_detector_(storage_detector_),
      late_response_detector_(settings.storage_failure_timeout) {
  storage_.handle_notification<ViewChanged>([this](ViewChanged change) {
    if (!is_member()) return;
    accept_view(change.evicted_lease_remaining, std::move(change.view));
  });
  storage_.handle_close([this] { end_membership(); });
  tick_timer_->start_after(Duration::zero());
}

// After a pause, storage refuses the instance until the other members have reported its links as restored.
bool SiteMember::is_rejoining() const {
  return !is_member() && !rejoin_detector_.has_failed() && !has_storage_failed_ && !has_stalled_loop() &&
         loop_.get_time() >= rejoin_time_;
}

void SiteMember::handle_tick() {
  tick_timer_->start_after(settings_.membership_renewal_interval);
  late_response_detector_.count_tick();
  storage_detector_.advance_timeout(loop_.get_time());
  if (storage_detector_.has_failed()) report_storage_failure("it does not answer");
  if (!rejoin_detector_.has_failed()) {
    rejoin_detector_.advance_timeout(loop_.get_time());
    if (rejoin_detector_.has_failed()) on_change_();
  }
  // An instance that sends but does not receive would otherwise stay a member, although it can do no work.
  if (storage_detector_.get_silence() > failure_timing::kRenewalSilenceLimit) return probe_storage();
  if (is_member()) return renew_membership();
  if (loop_.get_time() < rejoin_time_) return probe_storage();
  if (!is_joining_) join_site();
}

void SiteMember::join_site() {
  is_joining_ = true;
  const auto on_response = [this, send_time = loop_.get_time()](Result<MembershipResponse> response) {
    is_joining_ = false;
    if (!response) {
      const Error& error = response.error();
      if (error.code == ErrorCode::kConflict && std::exchange(join_refusal_, error.message) != error.message)
        spdlog::info("this instance cannot join the site yet: {}", error.message);
      return process_request_error(error);
    }
    if (loop_.get_time() < rejoin_time_) {
      return storage_.send_request(LeaveSite{response->incarnation}, settings_.storage_timeout, [](auto) {});
    }
    spdlog::info("joined the site: site={} instance={}", identity_.site, identity_.instance);
    incarnation_ = response->incarnation;
    join_refusal_.clear();
    join_time_ = loop_.get_time();
    accept_response(send_time, std::move(*response));
  };
  storage_.send_request(JoinSite{identity_.instance, get_health_()}, settings_.storage_timeout, on_response);
}

// An absent instance keeps its write lease, which would prevent a failover if it missed the loss of storage.
void SiteMember::probe_storage() {
  const auto on_response = [this, start = late_response_detector_.start_request(loop_.get_time())](
                               const Result<MembershipResponse>& response) {
    if (response) return;
    process_request_error(response.error());
    if (response.error().code != ErrorCode::kFenced || leave_if_storage_is_slow(start)) return;
    if (!is_member() && !is_joining_ && loop_.get_time() >= rejoin_time_) join_site();
  };
  storage_.send_request(RenewMembership{}, settings_.storage_timeout, on_response);
}

void SiteMember::process_request_error(const Error& error) {
  const bool is_refusal = error.code == ErrorCode::kConflict || error.code == ErrorCode::kFenced;
  if (is_refusal) return storage_detector_.record_progress(loop_.get_time());
  if (error.code != ErrorCode::kTimeout) report_storage_failure(error.message);
}

void SiteMember::renew_membership() {
  const auto on_response =
      [this, incarnation = incarnation_,
       start = late_response_detector_.start_request(loop_.get_time())](Result<MembershipResponse> response) {
        if (incarnation != incarnation_) return;
        if (!response) return end_membership();
        late_response_detector_.set_lease_duration(response->lease_duration);
        if (!leave_if_storage_is_slow(start)) accept_response(start.time, std::move(*response));
      };
  storage_.send_request(RenewMembership{incarnation_, get_health_()}, settings_.storage_timeout, on_response);
}

// A member without a valid lease does no work, but would keep its roles and its write lease.
bool SiteMember::leave_if_storage_is_slow(const LateResponseDetector::RequestStart& start) {
  const TimePoint now = loop_.get_time();
  if (!late_response_detector_.record_response(start, now)) return false;
  join_refusal_ =
      fmt::format("storage renews its membership too slowly: round_trip_ms={}", (now - start.time) / 1ms);
  leave_site(now + failure_timing::kRejoinDelay, [] {});
  report_storage_failure(join_refusal_);
  return true;
}

void SiteMember::accept_response(TimePoint send_time, MembershipResponse response) {
  storage_detector_.record_progress(loop_.get_time());
  rejoin_detector_.record_progress(loop_.get_time());
  has_storage_failed_ = false;
  renewal_time_ = loop_.get_time();
  membership_deadline_ = send_time + response.lease_duration;
  accept_view(response.evicted_lease_remaining, std::move(response.view));
}

void SiteMember::accept_view(Duration evicted_lease_remaining, SiteView view) {
  if (std::ranges::find(view.members, incarnation_, &Assignment::token) == view.members.end()) {
    return end_membership();
  }
  // The writers would wait for a member without a stream forever.
  if (const StreamIndex stream_count = view.record.configuration.stream_count;
      stream_count != 0 && identity_.instance.value > stream_count) {
    spdlog::error("instance={} cannot serve: the database was created with thread_count={}",
                  identity_.instance, stream_count);
    return leave_site(TimePoint::max(), [] {});
  }
  const TimePoint now = loop_.get_time();
  if (evicted_lease_remaining > Duration::zero()) {
    // Every report of one deadline is an upper bound of it, so a later report must not keep extending it.
    const bool is_same_eviction = view.membership_id == view_.membership_id && now < evicted_lease_deadline_;
    const TimePoint deadline = now + evicted_lease_remaining;
    evicted_lease_deadline_ = is_same_eviction ? std::min(evicted_lease_deadline_, deadline) : deadline;
  }
  if (view.verification.protection_term != view_.verification.protection_term) verification_time_ = now;
  view_ = std::move(view);
  on_change_();
}

void SiteMember::end_membership() {
  if (!is_member()) return;
  spdlog::warn("lost the site membership: site={} instance={}", identity_.site, identity_.instance);
  incarnation_ = {};
  membership_deadline_ = {};
  tick_timer_->start_after(Duration::zero());
  on_change_();
}

void SiteMember::report_storage_failure(std::string_view reason) {
  if (std::exchange(has_storage_failed_, true)) return;
  spdlog::warn("the storage of site {} is unavailable: {}", identity_.site, reason);
  on_change_();
}

void SiteMember::leave_site(TimePoint rejoin_time, std::function<void()> on_left) {
  rejoin_time_ = std::max(rejoin_time_, rejoin_time);
  if (!is_member()) return on_left();
  const LeaveSite request{std::exchange(incarnation_, {})};
  const TimePoint lease_deadline = std::exchange(membership_deadline_, {});
  on_change_();
  // LeaveSite releases the lease, after which the other members acknowledge commits without this instance.
  wait_for_log_to_close(lease_deadline, [this, request, on_left = std::move(on_left)] {
    storage_.send_request(request, settings_.storage_timeout, [on_left](auto) { on_left(); });
  });
}

void SiteMember::wait_for_log_to_close(TimePoint lease_deadline, const std::function<void()>& on_closed) {
  const Duration timeout = lease_deadline - loop_.get_time();
  if (timeout <= 0s) return on_closed();
  // The log refuses this request once it has ended its primary role.
  log_.send_request(GetWriterStatus{}, timeout, [=, this](const Result<WriterStatus>& status) {
    if (!status && status.error().code != ErrorCode::kTimeout) return on_closed();
    wait_for_log_to_close(lease_deadline, on_closed);
  });
}

}  // namespace redoguard
