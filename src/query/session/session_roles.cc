#include "query/session/session_roles.h"

#include "query/session/errors.h"
#include "query/sql/access/access_list.h"
#include "query/sql/catalog/object_store.h"

namespace redoguard {
namespace {

// Empty if no schema has `role_name`. The session then keeps the default path, whose plans all roles share.
std::string find_user_schema(TreeStore& store, const std::string& role_name) {
  return sql::CatalogResolver({}, sql::make_row_reader(store)).has_schema(role_name) ? role_name : "";
}

}  // namespace

std::optional<RoleLogin> fetch_role_login(SessionEnvironment& environment, SessionClient& client,
                                          const SessionIdentity& identity, TimePoint deadline) {
  SessionContext context(environment, client, identity);
  context.start_timer({}, {}, deadline);
  TransactionSnapshot snapshot(context);
  std::optional<RoleLogin> login;
  const std::optional<sql::SqlError> error = capture_statement_error([&] {
    TreeStore store(snapshot.get_run());
    if (std::optional<sql::RoleRecord> role = sql::find_role_by_name(store, identity.user_name)) {
      const sql::PrivilegeSet privileges =
          sql::read_access_list(store, sql::Securable()).get_privileges(sql::RoleRights(store, role->id));
      login = {std::move(*role), (privileges & sql::privilege::kConnect) != 0,
               find_user_schema(store, identity.user_name)};
    }
    snapshot.confirm_reads();
  });
  snapshot.release_snapshot();
  // 57P03 is the only error on which libpq tries the next host.
  if (error)
    sql::throw_error(sqlstate::kCannotConnectNow, "the instance cannot read the roles: {}", error->what());
  return login;
}

bool run_set_role(const sql::Statement& statement, SessionContext& context,
                  TransactionCoordinator& coordinator) {
  const std::string& name = statement.values.front();
  if (name == "none" ||
      (name == context.identity.user_name && context.identity.role_id == sql::kAdministratorRoleId)) {
    context.variables.reset_role(statement.is_local);
    return true;
  }
  if (!coordinator.stop_deferring_and_hold_output()) return false;
  coordinator.prepare_snapshot();
  TransactionSnapshot& snapshot = coordinator.transaction.snapshot;
  TreeStore store(snapshot.get_run());
  const std::optional<sql::RoleRecord> role = sql::find_role_by_name(store, name);
  if (!role) sql::throw_error(sqlstate::kInvalidParameterValue, R"(role "{}" does not exist)", name);
  const SessionIdentity& identity = context.identity;
  if (identity.role_id == sql::kAdministratorRoleId
          ? !identity.is_administrator
          : !sql::RoleRights(store, identity.role_id).is_member_of(role->id))
    sql::throw_error(sqlstate::kInsufficientPrivilege, R"(permission denied to set role "{}")", name);
  const std::string user_schema = find_user_schema(store, name);
  snapshot.confirm_reads();
  context.variables.assume_role(role->id, name, user_schema, statement.is_local);
  return true;
}

void check_role_setting(const sql::Statement& statement, const SessionVariables& variables) {
  if (statement.command_tag != "ALTER ROLE" || statement.values.empty()) return;
  SessionVariables(variables).set_variable(statement.name, statement.values.front(), true);
}

}  // namespace redoguard
