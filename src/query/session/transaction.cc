#include "query/session/transaction.h"

#include <absl/strings/ascii.h>

#include "query/session/errors.h"
#include "query/session/session_roles.h"

namespace redoguard {

Transaction::Transaction(SessionContext& context)
    : snapshot(context),
      numbering_check(context, snapshot),
      program(context.environment.settings.max_program_size, sql::generate_random_seed(),
              {context.identity.user_name, context.identity.role_id}),
      context_(context),
      charge_(context.environment.transaction_budget) {
  program.read_clock = get_wall_time;
}

void Transaction::ensure_started() {
  if (state.block != TransactionBlock::kIdle) return;
  context_.check_access();
  state = {.block = TransactionBlock::kImplicit,
           .is_read_only = context_.is_on_standby || context_.variables.get_values().is_read_only_by_default,
           .is_on_standby = context_.is_on_standby,
           .start_time = get_wall_time(),
           .monotonic_start_time = TimePoint::clock::now()};
  program.set_branch(context_.branch);
  context_.sequences.start_transaction();
  context_.variables.refresh_time_zone(state.start_time);
}

void Transaction::check_not_failed(const sql::Statement* statement) const {
  if (state.block != TransactionBlock::kFailed) return;
  if (statement != nullptr &&
      (statement->kind == sql::StatementKind::kCommit || statement->kind == sql::StatementKind::kRollback ||
       statement->kind == sql::StatementKind::kRollbackToSavepoint)) {
    return;
  }
  sql::throw_error(sqlstate::kInFailedTransaction,
                   "current transaction is aborted, commands ignored until end of transaction block");
}

void Transaction::admit_statement(const sql::Statement& statement) {
  context_.check_user();
  if (state.is_read_only && (statement.is_write || statement.locks_rows)) {
    const std::string_view command = statement.kind == sql::StatementKind::kInsert ? "INSERT"
                                     : !statement.is_write                         ? "SELECT FOR UPDATE"
                                                           : std::string_view(statement.command_tag);
    const std::string_view detail = state.is_on_standby                   ? "This site is a standby."
                                    : context_.identity.is_read_only_user ? "The user is read-only."
                                                                          : "";
    throw sql::SqlError(sqlstate::kReadOnlyTransaction,
                        fmt::format("cannot execute {} in a read-only transaction", command),
                        std::string(detail));
  }
  if (statement.kind >= sql::StatementKind::kCreateTable) {
    // The execution checks the rights of a role.
    if (!context_.identity.is_administrator && context_.identity.role_id == sql::kAdministratorRoleId) {
      sql::throw_error(sqlstate::kInsufficientPrivilege,
                       R"(permission denied for {}: user "{}" can only change rows)", statement.command_tag,
                       context_.identity.user_name);
    }
    check_role_setting(statement, context_.variables);
    if (statement.command_tag == "CREATE SCHEMA")
      context_.variables.add_user_schema(statement.name,
                                         context_.identity.role_id != sql::kAdministratorRoleId);
    state.has_schema_change = true;
    if (state.constraint_modes) {
      // A new constraint of the same name has its declared mode.
      sql::ConstraintModes modes = get_constraint_modes();
      const sql::SearchPath path = sql::get_search_path(statement.text);
      for (const sql::QualifiedName& name : statement.constraint_names) modes.remove_named_mode(path, name);
      set_constraint_modes(modes);
    }
  }
  if (statement.is_concurrent && (state.block != TransactionBlock::kImplicit || state.has_statement)) {
    sql::throw_error(sqlstate::kActiveTransaction, "{} CONCURRENTLY cannot run inside a transaction block",
                     statement.command_tag);
  }
  state.has_statement = true;
  state.has_write |= statement.is_write;
  state.has_locking_statement |= statement.locks_rows;
  if (statement.is_write && !statement.locks_rows)
    state.commit_lock_timeout =
        get_shorter_timeout(state.commit_lock_timeout, context_.variables.get_values().lock_timeout);
}

void Transaction::set_read_only(bool is_read_only) {
  if (!is_read_only && state.is_read_only) {
    if (state.is_on_standby) {
      sql::throw_error(sqlstate::kReadOnlyTransaction, "cannot set transaction read-write mode on a standby");
    }
    if (context_.identity.is_read_only_user) {
      sql::throw_error(sqlstate::kInsufficientPrivilege,
                       R"(read-only user "{}" cannot set transaction read-write mode)",
                       context_.identity.user_name);
    }
    if (state.has_statement || state.savepoint) {
      sql::throw_error(sqlstate::kActiveTransaction,
                       "transaction read-write mode must be set before any query or savepoint");
    }
  }
  state.is_read_only = is_read_only;
}

void Transaction::set_isolation_level(std::string_view level) {
  const std::string_view parsed_level = parse_isolation_level("transaction_isolation", level);
  std::string_view previous_level = state.isolation_level;
  if (previous_level.empty()) previous_level = context_.variables.get_text("default_transaction_isolation");
  if ((state.has_statement || state.savepoint) && parsed_level != previous_level &&
      parsed_level != kProvidedIsolationLevel) {
    sql::throw_error(sqlstate::kActiveTransaction,
                     "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
  }
  state.isolation_level = parsed_level;
}

sql::ConstraintModes Transaction::get_constraint_modes() const {
  return sql::ConstraintModes::decode_modes(state.constraint_modes ? *state.constraint_modes : ByteSpan());
}

void Transaction::set_constraint_modes(const sql::ConstraintModes& modes) {
  state.constraint_modes = std::make_shared<const Bytes>(encode_value(modes));
}

void Transaction::confirm_primary_role() {
  if (!state.is_on_standby && context_.environment.engine.get_access().mode != AccessMode::kReadWrite)
    snapshot.confirm_lease();
}

std::string Transaction::get_setting(std::string_view name) {
  const std::string lower_name = absl::AsciiStrToLower({name.data(), name.size()});
  if (lower_name == "transaction_read_only" || lower_name == "in_hot_standby") confirm_primary_role();
  if (lower_name == "transaction_read_only") return state.is_read_only ? "on" : "off";
  if (lower_name == "in_hot_standby") return state.is_on_standby ? "on" : "off";
  if (lower_name == "transaction_isolation" || lower_name == "default_transaction_isolation")
    return std::string(kProvidedIsolationLevel);
  return context_.variables.get_text(name);
}

void Transaction::create_savepoint(std::string_view name) {
  const Savepoint* parent = state.savepoint.get();
  const size_t own_size = 2 * sizeof(Savepoint) +
                          (parent == nullptr ? 0 : context_.variables.get_unshared_size(parent->variables));
  state.savepoint = std::make_shared<const Savepoint>(
      Savepoint{.parent = state.savepoint,
                .name = std::string(name),
                .number = ++last_savepoint_number,
                .memory_size = own_size + (parent == nullptr ? 0 : parent->memory_size),
                .statement_count = program.start_savepoint(),
                .variables = context_.variables,
                .constraint_modes = state.constraint_modes,
                .has_write = state.has_write,
                .is_read_only = state.is_read_only,
                .restores_read_write_mode =
                    !state.is_read_only || (parent != nullptr && parent->restores_read_write_mode)});
  context_.sequences.start_savepoint(last_savepoint_number);
}

SavepointPointer Transaction::get_savepoint(std::string_view name) const {
  for (SavepointPointer savepoint = state.savepoint; savepoint; savepoint = savepoint->parent) {
    if (savepoint->name == name) return savepoint;
  }
  sql::throw_error(sqlstate::kInvalidSavepoint, R"(savepoint "{}" does not exist)", name);
}

void Transaction::release_savepoint(std::string_view name) {
  const SavepointPointer savepoint = get_savepoint(name);
  state.is_read_only = savepoint->is_read_only;
  state.savepoint = savepoint->parent;
}

void Transaction::roll_back_to_savepoint(const SavepointPointer& savepoint) {
  if (state.has_write) {
    program.mark_rolled_back(savepoint->statement_count);
    snapshot.undo_changes(*savepoint);
    // The next statement on the snapshot then replays the program.
    state.needs_replay |= savepoint->statement_count < replayed_statement_count;
  }
  visit_write_sets([&](WriteSet& writes) { writes.roll_back_to_savepoint(savepoint->number); });
  context_.variables.roll_back_to(savepoint->variables);
  state.block = TransactionBlock::kExplicit;
  state.constraint_modes = savepoint->constraint_modes;
  state.has_write = savepoint->has_write;
  state.is_read_only = savepoint->is_read_only;
  state.savepoint = savepoint;
  context_.sequences.skip_rolled_back_values(savepoint->number);
}

std::shared_ptr<const WriteSet> Transaction::start_write_set(bool tracks_rows) {
  std::erase_if(write_sets_, [](const std::weak_ptr<WriteSet>& entry) { return entry.expired(); });
  auto writes = std::make_shared<WriteSet>(tracks_rows);
  write_sets_.push_back(writes);
  return writes;
}

void Transaction::charge_memory(size_t additional_size) {
  visit_write_sets([&](const WriteSet& writes) { additional_size += writes.get_memory_size(); });
  const size_t savepoints_size = state.savepoint ? state.savepoint->memory_size : 0;
  if (charge_.set_size(program.get_size() + savepoints_size + additional_size +
                       snapshot.get_changed_page_count() * kPageSize))
    return;
  sql::throw_error(sqlstate::kOutOfMemory, "the large transactions of all connections exceed {} bytes",
                   charge_.get_limit());
}

void Transaction::reset_transaction(TransactionBlock next_block) {
  state = {.block = next_block};
  snapshot.release_snapshot();
  program.clear_program();
  replayed_statement_count = 0;
  charge_.release_memory();
}

}  // namespace redoguard
