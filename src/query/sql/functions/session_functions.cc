// The functions that describe the server or call SessionFunctions.

#include <absl/strings/ascii.h>

#include "query/sql/functions/function_registry.h"

namespace redoguard::sql {
namespace {

Value make_size(size_t size) { return Value::make_integer(static_cast<int64_t>(size)); }

Value call_version(const Call& /*call*/) {
  return Value::make_bytes("PostgreSQL 15.0 (RedoGuard " REDOGUARD_VERSION ")");
}
// Connection pools call it. It does not release the advisory locks of a transaction, and no others exist.
Value call_advisory_unlock_all(const Call& /*call*/) { return Value::make_bytes(""); }

SessionFunctions& get_session(const Call& call) {
  if (call.context.session == nullptr) throw_unsupported("a session function in a transaction that writes");
  return *call.context.session;
}

Value call_is_in_recovery(const Call& call) {
  return Value::make_boolean(get_session(call).is_in_recovery());
}
Value call_current_scn(const Call& call) { return make_size(get_session(call).get_current_scn().value); }
Value call_backend_pid(const Call& call) { return make_size(get_session(call).get_process_id()); }
Value call_current_user(const Call& call) {
  if (call.context.has_switched_role) return call.arena.copy_bytes(call.context.switched_role_name);
  return call.arena.copy_bytes(get_session(call).get_user_name());
}
Value call_session_user(const Call& call) {
  return call.arena.copy_bytes(get_session(call).get_setting("session_authorization"));
}
Value call_current_database(const Call& call) {
  return call.arena.copy_bytes(get_session(call).get_database_name());
}
Value call_current_setting(const Call& call) {
  return call.arena.copy_bytes(
      get_session(call).get_setting(absl::AsciiStrToLower(std::string(call.get_bytes(0)))));
}

Value call_set_config(const Call& call) {
  if (call.arguments[0].is_null()) throw_error(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
  const auto value = call.arguments[1].is_null() ? std::nullopt : std::optional(call.get_bytes(1));
  get_session(call).change_setting(absl::AsciiStrToLower(std::string(call.get_bytes(0))), value,
                                   call.arguments[2].is_true());
  return call_current_setting(call);
}

Value call_last_commit_scn(const Call& call) {
  const std::optional<Scn> scn = get_session(call).get_last_commit_scn();
  return scn ? make_size(scn->value) : Value();
}

Value call_wait_for_scn(const Call& call) {
  if (call.get_integer(0) < 0) {
    throw_error(sqlstate::kInvalidParameterValue, "wait_for_scn: scn={} must not be negative",
                call.get_integer(0));
  }
  return make_size(get_session(call).wait_for_scn(Scn{static_cast<uint64_t>(call.get_integer(0))}).value);
}

constexpr auto kSessionFunctions = std::to_array<FunctionDefinition>({
    {"version() text", call_version},
    {"pg_advisory_unlock_all() text", call_advisory_unlock_all},
    {"pg_is_in_recovery() bool", call_is_in_recovery, kNeedsSession},
    {"pg_backend_pid() int4", call_backend_pid, kNeedsSession},
    {"current_scn() int8", call_current_scn, kNeedsSession},
    {"last_commit_scn() int8", call_last_commit_scn, kNeedsSession},
    {"wait_for_scn(int8) int8", call_wait_for_scn, kNeedsSession},
    {"current_user() text", call_current_user, kNeedsSession},
    {"session_user() text", call_session_user, kNeedsSession},
    {"current_database() text", call_current_database, kNeedsSession},
    {"current_setting(text) text", call_current_setting, kNeedsSession | kStable},
    {"set_config(text, text, bool) text", call_set_config, kNeedsSession | kStable | kCalledOnNull},
});

}  // namespace

std::span<const FunctionDefinition> get_session_functions() { return kSessionFunctions; }

}  // namespace redoguard::sql
