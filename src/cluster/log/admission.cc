#include "cluster/log/admission.h"

namespace redoguard {

Admission decide_admission(const LogContext& context, const StreamSet& streams, TimePoint now) {
  const LogSettings& settings = context.settings;
  const InstanceState& state = context.state;
  const ProtectionTracker& protection = context.protection;
  const StreamAppender& appender = streams.get_own_stream().get_appender();
  const Duration lease_overrun =
      now - std::max(context.start_time, std::min(state.membership_deadline, state.write_lease_deadline));
  const Duration silence = protection.get_standby_silence();

  if (context.is_leaving) return {.block_reason = "this instance is leaving the site", .is_outage = true};
  if (state.view->is_disk_full && !appender.get_failure().empty())
    return {.block_reason = "the primary's disk is full, and so is its reserve", .is_outage = true};
  if (silence > settings.standby_silence_limit || !protection.has_standby_answered()) {
    // A promoted standby becomes silent, which must not make an instance without a lease queue commits again.
    return {.block_reason = "the synchronous standby is unreachable or has not caught up",
            .is_outage = std::max(silence, lease_overrun) > settings.outage_timeout};
  }
  if (lease_overrun >= 0s)
    return {.block_reason = "this instance has no valid lease",
            .is_outage = lease_overrun > settings.outage_timeout};
  if (context.links.has_silent_peer()) return {"another instance of the primary does not answer"};
  if (!context.is_open || now < context.predecessor_lease_deadline)
    return {"the instances are reconfiguring"};
  if (!context.get_configuration().switchover_target.empty()) return {"a switchover is in progress"};
  const CreditAccount& account = streams.get_own_stream().get_lowest_credit_account();
  if (account.get_remaining_size() == 0) {
    return {.block_reason = account.get_credit().describe_limit(),
            .is_pacing = account.get_credit().limit == ApplyLimit::kApplyRate};
  }
  RedoCredit credit = streams.get_credit();
  credit.records_size = std::min(credit.records_size, account.get_remaining_size());
  if (credit.records_size > 0) return {.credit = credit};
  if (appender.get_oldest_pending_age() > failure_timing::kSlowAppendThreshold)
    return {"redo writes are slow"};
  return {.block_reason = "redo is protected more slowly than it is written", .is_pacing = true};
}

const char* find_disk_full_reason(const LogContext& context) {
  if (context.state.view->is_disk_full) return "the primary's disk is full";
  return context.protection.is_standby_disk_full() ? "the synchronous standby's disk is full" : nullptr;
}

const char* find_reply_block_reason(const LogContext& context, const StreamSet& streams, TimePoint now) {
  const Duration timeout = context.settings.outage_timeout;
  if (context.state.has_stalled_loop) return "a loop of this instance has stalled";
  const Shipper* shipper = streams.find_synchronous_shipper();
  if (shipper != nullptr && now - shipper->get_delivery_time() > timeout)
    return "no redo reaches the synchronous standby";
  const Duration append_age = streams.get_own_stream().get_appender().get_oldest_pending_age();
  return append_age > timeout ? "a redo write does not complete" : nullptr;
}

}  // namespace redoguard
