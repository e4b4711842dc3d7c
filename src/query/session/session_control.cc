#include "query/session/session_control.h"

#include "query/session/errors.h"
#include "query/session/session_log.h"

namespace redoguard {
namespace {

constexpr std::string_view kWarningCode = "01000";

SiteSessions& get_site_sessions(const SessionContext& context) {
  SiteSessions* sessions = context.environment.settings.site_sessions;
  if (sessions == nullptr) sql::throw_unsupported("access to other sessions outside a site");
  return *sessions;
}

}  // namespace

std::vector<sql::InstanceSessions> list_visible_sessions(SessionContext& context) {
  const auto listing = context.await_cancellable<SiteSessions::Listing>(
      [&](auto callback) { get_site_sessions(context).list_sessions(std::move(callback)); });
  std::vector<sql::InstanceSessions> instances;
  for (const auto& [instance, failure, sessions] : *listing) {
    if (failure) {
      context.append_warning(
          kWarningCode,
          fmt::format("pg_stat_activity lacks the sessions of instance {}: {}", instance, *failure));
    }
    instances.push_back({instance, failure});
    for (const sql::SessionDescription& session : sessions) {
      sql::SessionDescription& visible = instances.back().sessions.emplace_back(session);
      if (!context.identity.is_administrator && session.user_name != context.identity.user_name)
        visible.details.reset();
      context.yield_to_other_sessions();
    }
  }
  return instances;
}

bool send_session_signal(SessionContext& context, int32_t process_id, sql::SessionSignal signal) {
  if (context.delivered_signals.skip_delivery(process_id, signal)) return true;
  const std::string_view action = signal == sql::SessionSignal::kCancel ? "cancel" : "terminate";
  SignalRequest request{static_cast<uint32_t>(process_id), signal};
  if (!context.identity.is_administrator) request.user_name = context.identity.user_name;
  // Before the wait, which a cancellation can end although the signal is delivered.
  log_session_event(context, "signal requested", fmt::format("signal={} target_pid={}", action, process_id));
  const auto outcome = context.await_cancellable<Result<SignalOutcome>>(
      [&](auto callback) { get_site_sessions(context).send_signal(request, std::move(callback)); });
  context.check_for_cancellation();  // The session may have signalled itself.
  if (!outcome) {
    sql::throw_error(sqlstate::kObjectNotInPrerequisiteState, "cannot {} PID {}: {}", action, process_id,
                     outcome.error().message);
  }
  if (*outcome == SignalOutcome::kDenied) {
    sql::throw_error(sqlstate::kInsufficientPrivilege,
                     "permission denied to {} PID {}, which belongs to another user", action, process_id);
  }
  if (*outcome == SignalOutcome::kNotFound)
    context.append_warning(kWarningCode, fmt::format("PID {} is not a session of this site", process_id));
  if (*outcome != SignalOutcome::kDelivered) return false;
  context.delivered_signals.record_delivery(process_id, signal);
  return true;
}

}  // namespace redoguard
