#pragma once

// What a session reads about the roles of the database. Functions throw sql::SqlError.

#include "query/session/transaction_coordinator.h"
#include "query/sql/access/role_store.h"

namespace redoguard {

struct RoleLogin {
  sql::RoleRecord role;
  bool can_connect = false;  // It has CONNECT on the database.
  std::string user_schema;   // The schema with its name, or empty.
};

// Reads the role `identity.user_name` on a new snapshot, before its session exists. nullopt if there is none.
[[nodiscard]] std::optional<RoleLogin> fetch_role_login(SessionEnvironment& environment,
                                                        SessionClient& client,
                                                        const SessionIdentity& identity, TimePoint deadline);

// Returns false if the round was rewound.
[[nodiscard]] bool run_set_role(const sql::Statement& statement, SessionContext& context,
                                TransactionCoordinator& coordinator);

// Refuses an ALTER ROLE ... SET whose value no session would accept.
void check_role_setting(const sql::Statement& statement, const SessionVariables& variables);

}  // namespace redoguard
