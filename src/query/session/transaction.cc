#include "query/session/transaction.h"

#include <absl/strings/ascii.h>

#include "query/session/errors.h"

namespace redoguard {

Transaction::Transaction(SessionContext& context)
    : snapshot(context),
      program(context.environment.settings.max_program_size),
      context_(context),
      charge_(context.environment.transaction_budget) {}

void Transaction::ensure_started() {
  if (state.block != TransactionBlock::kIdle) return;
  context_.check_access();
  state = {.block = TransactionBlock::kImplicit,
           .is_read_only = context_.is_on_standby || context_.variables.get_values().is_read_only_by_default,
           .is_on_standby = context_.is_on_standby,
           .start_time = get_wall_time()};
  context_.variables.refresh_time_zone(state.start_time);
}

void Transaction::check_not_failed(const sql::Statement* statement) const {
  if (state.block != TransactionBlock::kFailed) return;
  if (statement != nullptr &&
      (statement->kind == sql::StatementKind::kCommit || statement->kind == sql::StatementKind::kRollback)) {
    return;
  }
  sql::throw_error(sqlstate::kInFailedTransaction,
                   "current transaction is aborted, commands ignored until end of transaction block");
}

void Transaction::admit_statement(const sql::Statement& statement) {
  context_.check_user();
  if (state.is_read_only && (statement.is_write || statement.locks_rows)) {
    const std::string_view command = statement.kind == sql::StatementKind::kInsert ? "INSERT"
                                     : statement.locks_rows                        ? "SELECT FOR UPDATE"
                                                            : std::string_view(statement.command_tag);
    const std::string_view detail = state.is_on_standby                   ? "This site is a standby."
                                    : context_.identity.is_read_only_user ? "The user is read-only."
                                                                          : "";
    throw sql::SqlError(sqlstate::kReadOnlyTransaction,
                        fmt::format("cannot execute {} in a read-only transaction", command),
                        std::string(detail));
  }
  state.has_statement = true;
  state.has_write |= statement.is_write;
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
    if (state.has_statement) {
      sql::throw_error(sqlstate::kActiveTransaction,
                       "transaction read-write mode must be set before any query");
    }
  }
  state.is_read_only = is_read_only;
}

void Transaction::set_isolation_level(std::string_view level) {
  const std::string_view parsed_level = parse_isolation_level("transaction_isolation", level);
  if (state.has_statement && parsed_level != get_setting("transaction_isolation")) {
    sql::throw_error(sqlstate::kActiveTransaction,
                     "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  state.isolation_level = parsed_level;
}

std::string Transaction::get_setting(std::string_view name) const {
  const std::string lower_name = absl::AsciiStrToLower({name.data(), name.size()});
  if (lower_name == "transaction_read_only") return state.is_read_only ? "on" : "off";
  if (lower_name == "in_hot_standby") return state.is_on_standby ? "on" : "off";
  if (lower_name != "transaction_isolation") return context_.variables.get_text(name);
  if (!state.isolation_level.empty()) return std::string(state.isolation_level);
  return context_.variables.get_text("default_transaction_isolation");
}

void Transaction::charge_memory() {
  if (charge_.set_size(program.get_size() + snapshot.get_changed_page_count() * kPageSize)) return;
  sql::throw_error(sqlstate::kOutOfMemory, "the large transactions of all connections exceed {} bytes",
                   charge_.get_limit());
}

void Transaction::reset_transaction(TransactionBlock next_block) {
  state = {.block = next_block};
  snapshot.release_snapshot();
  program.clear_program();
  charge_.release_memory();
}

}  // namespace redoguard
