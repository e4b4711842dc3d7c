#include "query/sql/parser/cursor_statement.h"

#include <algorithm>

namespace redoguard::sql {
namespace {

// The text after the first `keyword` that is outside parentheses.
std::string get_text_after_keyword(std::string_view text, std::string_view keyword) {
  const std::vector<Token> tokens = scan_tokens(text);
  auto token = tokens.begin();
  for (int depth = 0; depth > 0 || !token->is_word(keyword); ++token)
    depth += token->is_symbol('(') ? 1 : token->is_symbol(')') ? -1 : 0;
  return std::string(get_source_text({token + 1, tokens.end()}));
}

Statement classify_prepare(const PgQuery__PrepareStmt& node, std::string_view text) {
  Statement statement{.kind = StatementKind::kPrepare, .command_tag = "PREPARE", .name = node.name};
  statement.command.query = get_text_after_keyword(text, "as");
  for (const Node* type : NodeList(node.argtypes, node.n_argtypes))
    statement.command.parameter_type_oids.push_back(get_type_oid(resolve_any_type_name(*type->type_name).id));
  return statement;
}

std::optional<std::string> read_execute_argument(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST)
    throw_unsupported("an argument of EXECUTE that is not a plain literal");
  if (node.a_const->isnull != 0) return std::nullopt;
  if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_BOOLVAL)
    return node.a_const->boolval->boolval != 0 ? "true" : "false";
  return get_option_text(node);
}

TypeId get_literal_type(const PgQuery__AConst& literal) {
  switch (literal.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return TypeId::kInteger;
    case PG_QUERY__A__CONST__VAL_FVAL:
      return TypeId::kNumeric;
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return TypeId::kBoolean;
    default:
      return TypeId::kUnknown;
  }
}

Statement classify_execute(const PgQuery__ExecuteStmt& node) {
  Statement statement{.kind = StatementKind::kExecute, .command_tag = "EXECUTE", .name = node.name};
  for (const Node* argument : NodeList(node.params, node.n_params)) {
    statement.command.arguments.push_back(read_execute_argument(*argument));
    statement.command.parameter_type_oids.push_back(get_type_oid(get_literal_type(*argument->a_const)));
  }
  return statement;
}

Statement classify_declare(const PgQuery__DeclareCursorStmt& node, std::string_view text) {
  // PostgreSQL's bits of DeclareCursorStmt::options.
  constexpr uint32_t kBinaryOption = 0x1;
  constexpr uint32_t kScrollOption = 0x2;
  constexpr uint32_t kHoldOption = 0x20;
  const auto options = static_cast<uint32_t>(node.options);
  if ((options & kScrollOption) != 0) throw_unsupported("a SCROLL cursor");
  Statement statement{
      .kind = StatementKind::kDeclareCursor, .command_tag = "DECLARE CURSOR", .name = node.portalname};
  statement.command = {.query = get_text_after_keyword(text, "for"),
                       .is_binary = (options & kBinaryOption) != 0,
                       .is_held = (options & kHoldOption) != 0};
  return statement;
}

Statement classify_fetch(const PgQuery__FetchStmt& node) {
  if (node.direction == PG_QUERY__FETCH_DIRECTION__FETCH_BACKWARD || node.how_many <= 0)
    throw_unsupported("FETCH or MOVE in another direction than forward");
  const bool is_move = node.ismove != 0;
  Statement statement{.kind = is_move ? StatementKind::kMove : StatementKind::kFetch,
                      .command_tag = is_move ? "MOVE" : "FETCH",
                      .name = node.portalname};
  statement.command.row_count = node.how_many;
  statement.command.is_absolute = node.direction == PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE;
  statement.command.selects_last_row = node.direction != PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD;
  return statement;
}

// A snapshot keeps the definitions and the rows of its tables, which is all that this mode guarantees.
Statement classify_lock(const PgQuery__LockStmt& node) {
  constexpr int32_t kAccessShareMode = 1;
  if (node.mode != kAccessShareMode) throw_unsupported("LOCK TABLE in another mode than ACCESS SHARE");
  Statement statement{.kind = StatementKind::kLockTable, .command_tag = "LOCK TABLE"};
  for (const Node* relation : NodeList(node.relations, node.n_relations))
    statement.values.push_back("SELECT 1 FROM " +
                               format_qualified_name(get_relation_name(*relation->range_var)));
  return statement;
}

}  // namespace

std::optional<Statement> classify_cursor_statement(const Node& node, std::string_view text) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      return classify_prepare(*node.prepare_stmt, text);
    case PG_QUERY__NODE__NODE_EXECUTE_STMT:
      return classify_execute(*node.execute_stmt);
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return classify_declare(*node.declare_cursor_stmt, text);
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return classify_fetch(*node.fetch_stmt);
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT: {
      const std::string name = node.close_portal_stmt->portalname;
      return Statement{.kind = StatementKind::kCloseCursor,
                       .command_tag = name.empty() ? "CLOSE CURSOR ALL" : "CLOSE CURSOR",
                       .name = name};
    }
    case PG_QUERY__NODE__NODE_LOCK_STMT:
      return classify_lock(*node.lock_stmt);
    default:
      return std::nullopt;
  }
}

}  // namespace redoguard::sql
