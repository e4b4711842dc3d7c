#include "query/sql/parser/statement.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <chrono>

#include "query/sql/parser/cursor_statement.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/parser/scanner.h"
#include "query/sql/parser/schema_statement_kind.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/name.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

using enum StatementKind;

std::vector<std::string> list_truncation_notices(std::span<const Token> tokens) {
  // The notices stay in the statement cache, and are repeated for each Parse message.
  constexpr size_t kMaxNoticeCount = 16;
  constexpr size_t kMaxReportedNameSize = 256;
  std::vector<std::string> notices;
  for (const Token& token : tokens) {
    if (!token.is_identifier() || token.text.size() <= kMaxNameSize) continue;
    const std::string name = token.decode_identifier();
    if (name.size() <= kMaxNameSize) continue;
    notices.push_back(fmt::format(R"(identifier "{}" will be truncated to "{}")",
                                  truncate_name(name, kMaxReportedNameSize),
                                  truncate_name(name, kMaxNameSize)));
    if (notices.size() == kMaxNoticeCount) break;
  }
  return notices;
}

Statement make_write_statement(StatementKind kind, const char* command_tag) {
  return {.kind = kind, .command_tag = command_tag, .is_write = true};
}

Statement make_row_write_statement(StatementKind kind, const char* command_tag, bool locks_rows) {
  return {.kind = kind, .command_tag = command_tag, .is_write = true, .locks_rows = locks_rows};
}

bool returns_updated_rows(const PgQuery__InsertStmt& node) {
  return node.n_returning_list > 0 && node.on_conflict_clause != nullptr &&
         node.on_conflict_clause->action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE;
}

// Without the items of its WITH. Any other statement is kUnsupported.
Statement classify_row_command(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return {.kind = kSelect, .command_tag = "SELECT"};
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return make_row_write_statement(kInsert, "INSERT 0", returns_updated_rows(*node.insert_stmt));
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return make_row_write_statement(kUpdate, "UPDATE", node.update_stmt->n_returning_list > 0);
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return make_row_write_statement(kDelete, "DELETE", node.delete_stmt->n_returning_list > 0);
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return make_write_statement(kUpdate, "MERGE");
    default:
      return {};
  }
}

Statement classify_row_statement(const Node& node) {
  Statement statement = classify_row_command(node);
  if (statement.kind == kUnsupported) throw_unsupported(fmt::format("EXPLAIN of {}", describe_node(node)));
  statement.locks_rows |= has_locking_clause(node);
  visit_nodes(node.base, [&statement](const Node& inner) {
    // A view may call a function too, but only one without an effect.
    statement.may_call_function |=
        inner.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && may_be_stored_function(*inner.func_call);
    statement.avoids_lock_waits |=
        inner.node_case == PG_QUERY__NODE__NODE_LOCKING_CLAUSE &&
        inner.locking_clause->wait_policy != PG_QUERY__LOCK_WAIT_POLICY__LockWaitBlock;
    if (inner.node_case != PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR) return;
    const Statement item = classify_row_command(*inner.common_table_expr->ctequery);
    if (!item.is_write) return;
    statement.kind = kUpdate;
    statement.is_write = true;
    statement.locks_rows |= item.locks_rows;
  });
  return statement;
}

Statement classify_explain_statement(const PgQuery__ExplainStmt& node) {
  Statement statement = classify_row_statement(*node.query);
  if (!has_analyze_option(node)) statement = {.kind = kSelect};
  statement.command_tag = "EXPLAIN";
  statement.is_explain = true;
  return statement;
}

Statement read_transaction_modes(Statement statement, NodeList options) {
  for (const Node* option : options) {
    const std::string_view name = option->def_elem->defname;
    const std::string value = get_option_text(*option->def_elem->arg);
    if (name == "transaction_isolation") statement.isolation_level = value;
    if (name == "transaction_read_only") statement.is_read_only = value != "0";
    // The remaining mode, DEFERRABLE, asks for a snapshot that cannot fail, which every snapshot is.
  }
  return statement;
}

Statement classify_transaction_statement(const PgQuery__TransactionStmt& node) {
  switch (node.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
      return read_transaction_modes({.kind = kBegin, .command_tag = "BEGIN"}, {node.options, node.n_options});
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return read_transaction_modes({.kind = kBegin, .command_tag = "START TRANSACTION"},
                                    {node.options, node.n_options});
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      require_only_fields(node.base, {"kind"});
      return {.kind = kCommit, .command_tag = "COMMIT"};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      require_only_fields(node.base, {"kind"});
      return {.kind = kRollback, .command_tag = "ROLLBACK"};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      return {.kind = kSavepoint, .command_tag = "SAVEPOINT", .name = node.savepoint_name};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      return {.kind = kReleaseSavepoint, .command_tag = "RELEASE", .name = node.savepoint_name};
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      return {.kind = kRollbackToSavepoint, .command_tag = "ROLLBACK", .name = node.savepoint_name};
    default:
      throw_unsupported("PREPARE TRANSACTION");
  }
}

// For SET TIME ZONE INTERVAL '...', which is the only cast in a SET, returns the number of hours.
std::string get_setting_text(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return get_option_text(node);
  const Interval offset = parse_interval(get_option_text(*node.type_cast->arg),
                                         resolve_type_name(*node.type_cast->type_name).type.modifier);
  if (offset.months != 0 || offset.days != 0) return "an interval with months or days";
  return fmt::to_string(
      std::chrono::duration<double, std::ratio<3600>>(std::chrono::microseconds(offset.microseconds))
          .count());
}

Statement classify_set_statement(const PgQuery__VariableSetStmt& node) {
  Statement statement{.kind = kSet, .command_tag = "SET", .is_local = node.is_local != 0};
  const std::string name = absl::AsciiStrToLower(node.name);
  const NodeList arguments(node.args, node.n_args);
  if (node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT) throw_unsupported("SET FROM CURRENT");
  if (node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI) {
    if (name == "transaction snapshot") throw_unsupported("SET TRANSACTION SNAPSHOT");
    statement.kind = name == "transaction" ? kSetTransaction : kSetSessionCharacteristics;
    return read_transaction_modes(std::move(statement), arguments);
  }
  if (node.kind >= PG_QUERY__VARIABLE_SET_KIND__VAR_RESET) statement.command_tag = "RESET";
  statement.name = name;
  for (const Node* argument : arguments) {
    const std::string text = get_setting_text(*argument);
    statement.values.push_back(name == "search_path" ? format_identifier(text) : text);
  }
  return statement;
}

Statement classify_set_constraints(const PgQuery__ConstraintsSetStmt& node) {
  Statement statement{
      .kind = kSetConstraints, .command_tag = "SET CONSTRAINTS", .defers_constraints = node.deferred != 0};
  for (const Node* name : NodeList(node.constraints, node.n_constraints))
    statement.constraint_names.push_back(get_relation_name(*name->range_var));
  return statement;
}

Statement classify_discard_statement(const PgQuery__DiscardStmt& node) {
  switch (node.target) {
    case PG_QUERY__DISCARD_MODE__DISCARD_PLANS:
      return {.kind = kNoOperation, .command_tag = "DISCARD PLANS"};
    case PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES:
      return {.kind = kNoOperation, .command_tag = "DISCARD SEQUENCES"};
    case PG_QUERY__DISCARD_MODE__DISCARD_TEMP:
      return {.kind = kNoOperation, .command_tag = "DISCARD TEMP"};
    default:
      return {.kind = kDiscardAll, .command_tag = "DISCARD ALL"};
  }
}

Statement classify_vacuum_statement(const PgQuery__VacuumStmt& node) {
  static constexpr std::array<std::string_view, 10> kOptions{
      "verbose",       "skip_locked",   "analyze",  "freeze",  "full", "disable_page_skipping",
      "index_cleanup", "process_toast", "truncate", "parallel"};
  constexpr size_t kAnalyzeOptionCount = 2;
  const bool is_vacuum = node.is_vacuumcmd != 0;
  Statement statement{.kind = is_vacuum ? kVacuum : kNoOperation,
                      .command_tag = is_vacuum ? "VACUUM" : "ANALYZE"};
  const auto options = std::span(kOptions).first(is_vacuum ? kOptions.size() : kAnalyzeOptionCount);
  for (const Node* option : NodeList(node.options, node.n_options)) {
    if (std::ranges::count(options, option->def_elem->defname) == 0)
      statement.name = option->def_elem->defname;
  }
  for (const Node* item : NodeList(node.rels, node.n_rels)) {
    const PgQuery__VacuumRelation& relation = *item->vacuum_relation;
    std::string query = "SELECT 1";
    for (const std::string& column : get_strings({relation.va_cols, relation.n_va_cols}))
      query += ", " + format_identifier(column);
    query += " FROM ";
    if (*relation.relation->schemaname != '\0')
      query += format_identifier(relation.relation->schemaname) + ".";
    statement.values.push_back(query + format_identifier(relation.relation->relname));
  }
  return statement;
}

// Unlike PostgreSQL, libpg_query accepts a parameter in the notation DATE '2024-01-31'. Only that cast has no
// location although its type name has one.
void check_typed_literal(const Node& node, std::span<const TypeId> literal_types) {
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return;
  const PgQuery__TypeCast& cast = *node.type_cast;
  if (cast.location >= 0 || cast.type_name->location < 0 ||
      cast.arg->node_case != PG_QUERY__NODE__NODE_PARAM_REF)
    return;
  const size_t index = static_cast<size_t>(cast.arg->param_ref->number) - 1;
  if (index >= literal_types.size() || literal_types[index] != TypeId::kUnknown)
    throw_error(sqlstate::kSyntaxError, "syntax error: only a string literal may follow a type name");
}

Statement classify_statement(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT && node.select_stmt->into_clause != nullptr)
    return classify_schema_statement(node);
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
    case PG_QUERY__NODE__NODE_INSERT_STMT:
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_DELETE_STMT:
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return classify_row_statement(node);
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
      return classify_explain_statement(*node.explain_stmt);
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return node.copy_stmt->is_from != 0 ? make_write_statement(kCopyFrom, "COPY")
                                          : Statement{.kind = kCopyTo, .command_tag = "COPY"};
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return classify_transaction_statement(*node.transaction_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return classify_set_statement(*node.variable_set_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT: {
      const std::string name = absl::AsciiStrToLower(node.variable_show_stmt->name);
      return {.kind = kShow, .command_tag = "SHOW", .name = name == "all" ? "" : name};
    }
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT: {
      const std::string name = node.deallocate_stmt->name;
      return {
          .kind = kDeallocate, .command_tag = name.empty() ? "DEALLOCATE ALL" : "DEALLOCATE", .name = name};
    }
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return classify_discard_statement(*node.discard_stmt);
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      return classify_set_constraints(*node.constraints_set_stmt);
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      return {.kind = kNoOperation, .command_tag = "UNLISTEN"};
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return classify_vacuum_statement(*node.vacuum_stmt);
    default:
      return classify_schema_statement(node);
  }
}

bool calls_setval(const Node& root) {
  bool is_found = false;
  visit_nodes(root.base, [&is_found](const Node& node) {
    is_found |= node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
                get_string(*node.func_call->funcname[node.func_call->n_funcname - 1]) == "setval";
  });
  return is_found;
}

// Scanning cannot yield, so a query of this size or more is parsed in a computation.
constexpr size_t kMinLongQuerySize = 64 * kKibibyte;

// For that computation, which this call moves to the helper thread.
QueryParser& get_long_query_parser() {
  add_current_cost(2 * kMaxInlineCost);
  thread_local QueryParser parser;
  return parser;
}

}  // namespace

std::vector<ParsedStatement> QueryParser::parse_simple_query(std::string_view query) {
  if (query.size() < kMinLongQuerySize) return split_query(query);
  return run_computation([](std::string_view text) { return get_long_query_parser().split_query(text); },
                         query);
}

std::shared_ptr<const Statement> QueryParser::parse_prepared_statement(std::string_view query) {
  if (query.size() < kMinLongQuerySize) return parse_single_statement(query);
  return run_computation(
      [](std::string_view text) { return get_long_query_parser().parse_single_statement(text); }, query);
}

std::vector<ParsedStatement> QueryParser::split_query(std::string_view query) {
  validate_utf8(query);
  const std::vector<Token> tokens = scan_tokens(query);
  std::vector<ParsedStatement> statements;
  for (const std::span<const Token> statement_tokens : split_statements(tokens)) {
    ParameterizedText parameterized = parameterize_literals(statement_tokens);
    if (!parameterized.types.empty()) {
      try {
        statements.push_back({get_statement(parameterized.text, parameterized.types, statement_tokens),
                              std::move(parameterized.parameters)});
        continue;
      } catch (const SqlError&) {  // NOLINT(bugprone-empty-catch)
        // The grammar requires a literal here, as in char(2), or the original text is wrong too.
      }
    }
    statements.push_back({get_statement(get_source_text(statement_tokens), {}, statement_tokens), {}});
  }
  return statements;
}

std::shared_ptr<const Statement> QueryParser::parse_single_statement(std::string_view query) {
  validate_utf8(query);
  const std::vector<Token> tokens = scan_tokens(query);
  const std::vector<std::span<const Token>> statements = split_statements(tokens);
  if (statements.size() > 1)
    throw_error(sqlstate::kSyntaxError, "cannot insert multiple commands into a prepared statement");
  return statements.empty() ? nullptr : get_statement(get_source_text(statements[0]), {}, statements[0]);
}

std::shared_ptr<const Statement> QueryParser::get_statement(std::string_view text,
                                                            std::span<const TypeId> literal_types,
                                                            std::span<const Token> tokens) {
  if (auto cached = cache_.find_entry(text, literal_types)) return cached;
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  visit_nodes(tree->get_root().base, [&](const Node& node) { check_typed_literal(node, literal_types); });
  auto statement = std::make_shared<Statement>();
  try {
    std::optional<Statement> command = classify_cursor_statement(tree->get_root(), text);
    Statement classified = command ? std::move(*command) : classify_statement(tree->get_root());
    if (classified.kind == kSelect && calls_setval(tree->get_root())) {
      // It runs as a schema change, which has no trial run that takes row locks.
      if (classified.locks_rows) throw_unsupported("setval in a statement that takes locks");
      classified = make_write_statement(kChangeObject, "SELECT");
    }
    *statement = std::move(classified);
  } catch (const UnsupportedError& error) {
    // Unlike a syntax error, this does not prevent the earlier statements of the query from running.
    statement->name = error.construct;
  }
  statement->text = text;
  statement->literal_types.assign(literal_types.begin(), literal_types.end());
  statement->truncation_notices = list_truncation_notices(tokens);
  statement->memory_size = 2 * text.size();
  cache_.store_entry(text, literal_types, statement);
  return statement;
}

std::string get_call_effect_suffix(CallEffect effect) {
  return fmt::format(" /* call effect {} */", static_cast<int>(effect));
}

std::shared_ptr<const Statement> QueryParser::apply_call_effect(std::shared_ptr<const Statement> statement,
                                                                CallEffect effect) {
  if (effect == CallEffect::kNone || !statement->may_call_function) return statement;
  std::string text = statement->text + get_call_effect_suffix(effect);
  if (auto cached = cache_.find_entry(text, statement->literal_types)) return cached;
  auto changed = std::make_shared<Statement>(*statement);
  changed->text = std::move(text);
  changed->may_call_function = false;

  changed->is_write |= effect >= CallEffect::kWrites;
  if (changed->kind == kSelect && changed->is_write)
    changed->kind = effect == CallEffect::kWrites ? kUpdate : kChangeObject;
  changed->locks_rows = changed->kind != kChangeObject;
  cache_.store_entry(changed->text, changed->literal_types, changed);
  return changed;
}

std::shared_ptr<const Statement> QueryParser::apply_search_path(std::shared_ptr<const Statement> statement,
                                                                std::string_view path_prefix) {
  const std::string_view old_prefix = get_search_path_prefix(statement->text);
  if (old_prefix == path_prefix || !is_planned(statement->kind)) return statement;
  std::string text = std::string(path_prefix).append(statement->text, old_prefix.size());
  if (auto cached = cache_.find_entry(text, statement->literal_types)) return cached;
  auto changed = std::make_shared<Statement>(*statement);
  changed->text = std::move(text);
  cache_.store_entry(changed->text, changed->literal_types, changed);
  return changed;
}

}  // namespace redoguard::sql
