#include "query/session/session_control.h"

#include <map>
#include <set>

#include "query/program/row_lock_table.h"
#include "query/program/service_program.h"
#include "query/session/errors.h"
#include "query/session/session_log.h"

namespace redoguard {
namespace {

constexpr std::string_view kWarningCode = "01000";
constexpr Duration kLockWaitListingTimeout = 500ms;

SiteSessions& get_site_sessions(const SessionContext& context) {
  SiteSessions* sessions = context.environment.settings.site_sessions;
  if (sessions == nullptr) sql::throw_unsupported("access to other sessions outside a site");
  return *sessions;
}

// Empty if the coordinator's writer does not answer in time, because a stalled site must still show its
// sessions.
std::vector<RowLockTable::Wait> fetch_lock_waits(SessionContext& context) {
  struct Timeout {};
  const TimePoint deadline = TimePoint::clock::now() + kLockWaitListingTimeout;
  try {
    const auto result = await_callback<CommitResult>(
        [&](auto callback) {
          context.environment.engine.submit_commit(build_lock_request({.kind = ProgramKind::kListLockWaits}),
                                                   std::move(callback));
        },
        [&] {
          if (TimePoint::clock::now() >= deadline) throw Timeout{};
          return std::min(deadline, context.check_for_cancellation());
        });
    if (!has_status(result, ProgramStatus::kCompleted)) return {};
    return decode_service_output<std::vector<RowLockTable::Wait>>(result.output);
  } catch (const Timeout&) {
    return {};
  }
}

// Only the lock table knows whether a request to a writer is waiting for another transaction.
void describe_lock_waits(SessionContext& context, std::vector<sql::InstanceSessions>& instances) {
  std::map<uint64_t, sql::SessionDescription*> owners;
  bool has_request = false;
  for (sql::InstanceSessions& instance : instances) {
    for (sql::SessionDescription& session : instance.sessions) {
      if (!session.details) continue;
      owners[session.details->lock_owner_id] = &session;
      has_request |= session.details->wait_event == "Writer";
    }
  }
  if (!has_request || context.is_on_standby) return;
  for (const RowLockTable::Wait& wait : fetch_lock_waits(context)) {
    const auto waiter = owners.find(wait.owner_id);
    if (waiter == owners.end() || waiter->second->details->wait_event != "Writer") continue;
    std::set<uint32_t> process_ids;
    for (const uint64_t blocker_id : wait.blocker_ids) {
      if (const auto blocker = owners.find(blocker_id); blocker != owners.end())
        process_ids.insert(blocker->second->process_id);
    }
    sql::SessionDetails& details = *waiter->second->details;
    details.wait_event_type = "Lock";
    details.wait_event = "tuple";
    details.blocking_process_ids.assign(process_ids.begin(), process_ids.end());
  }
}

// nullopt if `role` has access to all sessions.
std::optional<SessionOwner> find_accessible_owner(const SessionIdentity& identity,
                                                  const sql::ActingRole& role) {
  if (role.id == identity.role_id ? identity.is_administrator : role.is_superuser()) return std::nullopt;
  return SessionOwner{role.id, identity.user_name};
}

}  // namespace

std::vector<sql::InstanceSessions> list_visible_sessions(SessionContext& context,
                                                         const sql::ActingRole& role) {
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
      instances.back().sessions.push_back(session);
      context.yield_to_other_sessions();
    }
  }
  describe_lock_waits(context, instances);
  const std::optional<SessionOwner> owner = find_accessible_owner(context.identity, role);
  for (sql::InstanceSessions& instance : instances) {
    for (sql::SessionDescription& session : instance.sessions) {
      if (owner && !owner->is_same_owner({session.role_id, session.user_name})) session.details.reset();
    }
  }
  return instances;
}

bool send_session_signal(SessionContext& context, const sql::ActingRole& role, int32_t process_id,
                         sql::SessionSignal signal) {
  if (context.delivered_signals.skip_delivery(process_id, signal)) return true;
  const std::string_view action = signal == sql::SessionSignal::kCancel ? "cancel" : "terminate";
  SignalRequest request{static_cast<uint32_t>(process_id), signal,
                        find_accessible_owner(context.identity, role)};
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
