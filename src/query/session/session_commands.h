#pragma once

// The statements that have no plan: transaction control, SET, SHOW and the like.

#include "query/program/backend_messages.h"
#include "query/session/transaction_coordinator.h"

namespace redoguard {

// The result columns of such a statement; empty if it returns no rows.
[[nodiscard]] std::vector<sql::ResultColumn> describe_session_command(const sql::Statement& statement);

// Appends the rows and the CommandComplete, unless the round is rewound. Throws sql::SqlError.
void run_session_command(const sql::Statement& statement, FormatCodes formats, uint64_t row_limit,
                         SessionContext& context, TransactionCoordinator& coordinator);
// An empty `name` stands for all. Returns false if the round was rewound.
[[nodiscard]] bool close_cursors(const std::string& name, SessionContext& context,
                                 TransactionCoordinator& coordinator);

}  // namespace redoguard
