#include "query/session/session_commands.h"

#include <absl/strings/str_join.h>

#include "query/session/errors.h"
#include "query/session/session_roles.h"

namespace redoguard {
namespace {

using sql::StatementKind;

void apply_transaction_modes(const sql::Statement& statement, Transaction& transaction) {
  if (statement.isolation_level) transaction.set_isolation_level(*statement.isolation_level);
  if (statement.is_read_only) transaction.set_read_only(*statement.is_read_only);
}

void apply_session_modes(const sql::Statement& statement, SessionVariables& variables) {
  if (statement.isolation_level) {
    variables.set_variable("default_transaction_isolation", *statement.isolation_level, statement.is_local);
  }
  if (statement.is_read_only) {
    variables.set_variable("default_transaction_read_only", *statement.is_read_only ? "on" : "off",
                           statement.is_local);
  }
}

void run_set(const sql::Statement& statement, SessionVariables& variables, Transaction& transaction) {
  const std::string value = absl::StrJoin(statement.values, ", ");
  if (statement.name.empty()) {
    variables.reset_all_variables();
  } else if (statement.values.empty() && statement.name == "transaction_read_only") {
    transaction.set_read_only(transaction.state.is_on_standby);
  } else if (statement.values.empty() && statement.name == "transaction_isolation") {
    transaction.state.isolation_level = {};
  } else if (statement.values.empty()) {
    variables.set_variable(statement.name, std::nullopt, statement.is_local);
  } else if (statement.name == "transaction_read_only") {
    transaction.set_read_only(parse_boolean_setting(statement.name, value));
  } else if (statement.name == "transaction_isolation") {
    transaction.set_isolation_level(value);
  } else {
    variables.set_variable(statement.name, value, statement.is_local);
  }
}

void run_deallocate(const sql::Statement& statement, UndoableMap<PreparedStatement>& prepared_statements) {
  if (statement.name.empty()) {
    prepared_statements.remove_named_entries();
    return;
  }
  if (!prepared_statements.find_entry(statement.name)) {
    sql::throw_error(sqlstate::kInvalidStatementName, R"(prepared statement "{}" does not exist)",
                     statement.name);
  }
  prepared_statements.set_entry(statement.name, nullptr);
}

void check_outside_block(const sql::Statement& statement, const TransactionState& state) {
  if (state.block == TransactionBlock::kExplicit) {
    sql::throw_error(sqlstate::kActiveTransaction, "{} cannot run inside a transaction block",
                     statement.command_tag);
  }
}

// Returns false if the round was rewound.
bool run_savepoint_command(const sql::Statement& statement, TransactionCoordinator& coordinator) {
  Transaction& transaction = coordinator.transaction;
  if (transaction.state.block < TransactionBlock::kExplicit)
    sql::throw_error(sqlstate::kNoActiveTransaction, "savepoints can only be used in transaction blocks");
  if (statement.kind == StatementKind::kSavepoint) {
    transaction.create_savepoint(statement.name);
  } else if (statement.kind == StatementKind::kReleaseSavepoint) {
    transaction.release_savepoint(statement.name);
  } else {
    if (!coordinator.stop_deferring_and_hold_output()) return false;
    coordinator.roll_back_to_savepoint(statement.name);
  }
  return true;
}

// Also for ANALYZE and LOCK TABLE. Returns false if the round was rewound.
bool check_vacuum_arguments(const sql::Statement& statement, SessionContext& context,
                            TransactionCoordinator& coordinator) {
  if (!statement.name.empty())
    sql::throw_error(sqlstate::kSyntaxError, R"(unrecognized {} option "{}")", statement.command_tag,
                     statement.name);
  if (statement.values.empty()) return true;
  if (!coordinator.stop_deferring_and_hold_output()) return false;
  coordinator.prepare_snapshot();
  TransactionSnapshot& snapshot = coordinator.transaction.snapshot;
  for (const std::string& query : statement.values)
    std::ignore = context.environment.plans.get_plan(
        context.variables.get_values().search_path_prefix + query, {}, snapshot.get_run());
  snapshot.confirm_reads();
  return true;
}

// Returns false if the round was rewound.
bool run_set_constraints(const sql::Statement& statement, SessionContext& context,
                         TransactionCoordinator& coordinator) {
  Transaction& transaction = coordinator.transaction;
  const bool has_names = !statement.constraint_names.empty();
  const bool checks_keys = !statement.defers_constraints && transaction.state.has_write;
  if ((has_names || checks_keys) && !coordinator.stop_deferring_and_hold_output()) return false;
  sql::ConstraintModes modes{statement.defers_constraints};
  if (has_names) {
    modes = transaction.get_constraint_modes();
    coordinator.prepare_snapshot();
    TreeStore store(transaction.snapshot.get_run());
    const sql::SearchPath path = sql::get_search_path(context.variables.get_values().search_path_prefix);
    for (const sql::QualifiedName& name : statement.constraint_names)
      modes.set_named_mode(store, path, name, statement.defers_constraints);
  }
  transaction.set_constraint_modes(modes);
  if (checks_keys) {
    // Only a replay can run the deferred checks, because a statement on the snapshot does not collect them.
    transaction.state.needs_replay = true;
    std::optional<sql::SqlError> error = capture_statement_error([&] { coordinator.prepare_snapshot(true); });
    // After ROLLBACK TO, nothing else would make the commit depend on the outcome.
    if (transaction.may_commit_after_error() && (!error || error->code == sqlstate::kForeignKeyViolation)) {
      transaction.program.add_statement(
          {.action = StatementAction::kDescribe,
           .statement = context.environment.parser.parse_prepared_statement("SELECT"),
           .digest = make_key_check_digest(error),
           .awaits_fetch = true,
           .constraint_modes = transaction.state.constraint_modes,
           .verifies_deferred_keys = true});
    }
    if (error) throw std::move(*error);
  }
  if (has_names || checks_keys) transaction.snapshot.confirm_reads();
  return true;
}

// COMMIT and ROLLBACK.
void run_transaction_end(const sql::Statement& statement, SessionContext& context,
                         TransactionCoordinator& coordinator) {
  const TransactionBlock block = coordinator.transaction.state.block;
  const bool is_commit = statement.kind == StatementKind::kCommit && block != TransactionBlock::kFailed;
  if (!(is_commit ? coordinator.commit_transaction() : coordinator.stop_deferring())) return;
  if (!is_commit) {
    coordinator.roll_back_transaction(TransactionBlock::kIdle);
    context.sequences.skip_rolled_back_values(0);
  }
  if (block == TransactionBlock::kImplicit) {
    context.append_warning(sqlstate::kNoActiveTransaction, "there is no transaction in progress");
  }
  append_command_complete(is_commit ? "COMMIT" : "ROLLBACK", context.output);
}

}  // namespace

bool close_cursors(const std::string& name, SessionContext& context, TransactionCoordinator& coordinator) {
  if (name.empty() ? !coordinator.held_cursors.empty() : coordinator.held_cursors.contains(name)) {
    if (!coordinator.stop_deferring()) return false;
    coordinator.transaction.snapshot.confirm_reads();
    context.flush_output();
    std::erase_if(coordinator.held_cursors,
                  [&](const auto& entry) { return name.empty() || entry.first == name; });
  } else if (!name.empty() && !coordinator.portals.find_entry(name)) {
    sql::throw_error(sqlstate::kInvalidCursorName, R"(cursor "{}" does not exist)", name);
  }
  name.empty() ? coordinator.portals.remove_named_entries() : coordinator.portals.set_entry(name, nullptr);
  return true;
}

std::vector<sql::ResultColumn> describe_session_command(const sql::Statement& statement) {
  if (statement.kind != StatementKind::kShow) return {};
  return {{std::string(SessionVariables::get_display_name(statement.name)), {sql::TypeId::kText}}};
}

void run_session_command(const sql::Statement& statement, FormatCodes formats, uint64_t row_limit,
                         SessionContext& context, TransactionCoordinator& coordinator) {
  Transaction& transaction = coordinator.transaction;
  switch (statement.kind) {
    case StatementKind::kBegin:
      if (transaction.state.block == TransactionBlock::kExplicit) {
        context.append_warning(sqlstate::kActiveTransaction, "there is already a transaction in progress");
      }
      apply_transaction_modes(statement, transaction);
      transaction.state.block = TransactionBlock::kExplicit;
      break;
    case StatementKind::kCommit:
    case StatementKind::kRollback:
      run_transaction_end(statement, context, coordinator);
      return;
    case StatementKind::kSavepoint:
    case StatementKind::kReleaseSavepoint:
    case StatementKind::kRollbackToSavepoint:
      if (!run_savepoint_command(statement, coordinator)) return;
      break;
    case StatementKind::kSetTransaction:
      apply_transaction_modes(statement, transaction);
      break;
    case StatementKind::kSetSessionCharacteristics:
      apply_session_modes(statement, context.variables);
      break;
    case StatementKind::kSet:
      if (statement.name == "role" && !statement.values.empty()) {
        if (!run_set_role(statement, context, coordinator)) return;
        break;
      }
      run_set(statement, context.variables, transaction);
      break;
    case StatementKind::kShow: {
      if (statement.name.empty() || statement.name == "all") sql::throw_unsupported("SHOW ALL");
      const std::string text = transaction.get_setting(statement.name);
      const sql::Value value = sql::Value::make_bytes(text);
      append_data_row(describe_session_command(statement), formats, {}, {&value, 1}, context.output);
      if (row_limit == 1) return append_message(BackendMessage::kPortalSuspended, {}, context.output);
      break;
    }
    case StatementKind::kDeallocate:
      run_deallocate(statement, coordinator.prepared_statements);
      break;
    case StatementKind::kDiscardAll:
      check_outside_block(statement, transaction.state);
      // A rewind could not restore these two.
      if (!coordinator.stop_deferring_and_hold_output()) return;
      coordinator.clear_conflicts();
      context.last_commit_scn.reset();
      context.sequences.forget_current_values();
      coordinator.prepared_statements.remove_named_entries();
      if (!close_cursors("", context, coordinator)) return;
      context.variables.set_variable("role", std::nullopt, false);
      context.variables.reset_all_variables();
      break;
    case StatementKind::kCloseCursor:
      if (!close_cursors(statement.name, context, coordinator)) return;
      break;
    case StatementKind::kSetConstraints:
      if (!run_set_constraints(statement, context, coordinator)) return;
      break;
    case StatementKind::kLockTable:
      if (transaction.state.block != TransactionBlock::kExplicit)
        sql::throw_error(sqlstate::kNoActiveTransaction, "LOCK TABLE can only be used in transaction blocks");
      if (!check_vacuum_arguments(statement, context, coordinator)) return;
      transaction.snapshot.pin_snapshot();
      break;
    case StatementKind::kVacuum:
      check_outside_block(statement, transaction.state);
      [[fallthrough]];
    case StatementKind::kNoOperation:
      if (!check_vacuum_arguments(statement, context, coordinator)) return;
      break;
    default:
      sql::throw_unsupported(statement.name);
  }
  append_command_complete(statement.command_tag, context.output);
}

}  // namespace redoguard
