#include "query/pgwire/session_report.h"

#include "query/sql/types/text.h"

namespace redoguard {
namespace {

const char* get_state_name(bool is_active, TransactionBlock block) {
  if (is_active) return "active";
  if (block == TransactionBlock::kIdle) return "idle";
  return block == TransactionBlock::kFailed ? "idle in transaction (aborted)" : "idle in transaction";
}

}  // namespace

sql::SessionDescription make_session_description(Session& session, const ClientAddress& address,
                                                 WallTime login_time) {
  const SessionContext& context = session.get_context();
  const SessionActivity& activity = context.activity;
  const TransactionState& transaction = session.get_coordinator().transaction.state;
  sql::SessionDetails details{.client_host = address.host,
                              .client_port = address.port,
                              .login_time = login_time,
                              .state = get_state_name(activity.is_active, transaction.block)};
  details.lock_owner_id = activity.lock_owner_id;
  if (transaction.start_time != WallTime{}) details.transaction_start_time = transaction.start_time;
  // The times of `activity` come from the coarse clock, which is behind the exact one.
  const WallTime query_start_time =
      std::max({login_time, transaction.start_time, activity.round_trip_start_time});
  details.state_change_time = std::max(query_start_time, activity.idle_start_time);
  if (activity.last_statement) {
    details.query_start_time = query_start_time;
    details.query = sql::get_character_prefix(activity.last_statement->text, kMaxReportedQueryLength);
  }
  if (!activity.is_active || activity.is_waiting_for_writer) {
    details.wait_event_type = activity.is_active ? "IPC" : "Client";
    details.wait_event = activity.is_active ? "Writer" : "ClientRead";
  }
  return {context.process_id, context.identity.user_name, context.variables.get_text("application_name"),
          std::move(details), context.identity.role_id};
}

}  // namespace redoguard
