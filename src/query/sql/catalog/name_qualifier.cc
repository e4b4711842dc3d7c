#include "query/sql/catalog/name_qualifier.h"

#include <map>
#include <set>

#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/system_schema.h"
#include "query/sql/functions/sequence_functions.h"
#include "query/sql/parser/name_replacer.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/types/array.h"
#include "query/sql/types/name.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// The actual name of the object that the text calls `written_name`, or nullptr.
using ObjectFinder = absl::FunctionRef<const QualifiedName*(ObjectKind, const QualifiedName& written_name)>;

void replace_object_name(const Node& node, ObjectFinder find_object, const SearchPath& path,
                         NameReplacer& replacer) {
  visit_object_names(node, [&](ObjectKind kind, const QualifiedName& written_name, int32_t location) {
    const QualifiedName* name = find_object(kind, written_name);
    if (name == nullptr) return;
    const std::string text = format_visible_name(*name, path);
    replacer.replace_name(location, kind == ObjectKind::kSequence ? quote_string_constant(text) : text);
  });
}

// Enums and domains share their names.
bool is_same_kind(ObjectKind left, ObjectKind right) { return get_kind_name(left) == get_kind_name(right); }

// Adds the references in `select` that one of its own items of WITH satisfies. An operand of a set operation
// is no Node, so visit_nodes does not report it.
void add_with_references(const PgQuery__SelectStmt& select, std::set<const Node*>& references) {
  const auto visit_references = [](const ProtobufCMessage& message, std::string_view name, auto visit) {
    visit_nodes(message, [&](const Node& node) {
      if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR && *node.range_var->schemaname == '\0' &&
          node.range_var->relname == name)
        visit(&node);
    });
  };
  for (const PgQuery__SelectStmt* operand : {select.larg, select.rarg}) {
    if (operand != nullptr) add_with_references(*operand, references);
  }
  if (select.with_clause == nullptr) return;
  const PgQuery__WithClause& clause = *select.with_clause;
  for (size_t index = 0; index < clause.n_ctes; ++index) {
    const std::string_view name = clause.ctes[index]->common_table_expr->ctename;
    std::set<const Node*> visible;
    visit_references(select.base, name, [&](const Node* found) { visible.insert(found); });
    for (size_t earlier = 0; clause.recursive == 0 && earlier <= index; ++earlier)
      visit_references(clause.ctes[earlier]->base, name, [&](const Node* found) { visible.erase(found); });
    references.merge(visible);
  }
}

// Replaces the syntax that takes only the name of a table, for a subquery at `location`.
void remove_table_keywords(int32_t location, NameReplacer& replacer) {
  if (const std::optional<int32_t> keyword_location = replacer.find_preceding_keyword(location, "only"))
    replacer.replace_name(location = *keyword_location, "");
  if (const std::optional<int32_t> keyword_location = replacer.find_preceding_keyword(location, "table"))
    replacer.replace_name(*keyword_location, "SELECT * FROM");
}

// The item of FROM that has `name` among `item` and the operands of its joins, or nullptr.
const Node* find_named_item(const Node& item, std::string_view name) {
  const PgQuery__Alias* alias = nullptr;
  if (item.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
    alias = item.range_var->alias;
    if (alias == nullptr && item.range_var->relname == name) return &item;
  } else if (item.node_case == PG_QUERY__NODE__NODE_RANGE_SUBSELECT) {
    alias = item.range_subselect->alias;
  } else if (item.node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION) {
    alias = item.range_function->alias;
  } else if (item.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
    const Node* left = find_named_item(*item.join_expr->larg, name);
    if (const Node* found = left != nullptr ? left : find_named_item(*item.join_expr->rarg, name))
      return found;
    alias = item.join_expr->alias;
  }
  return alias != nullptr && alias->aliasname == name ? &item : nullptr;
}

using ReferencedItems = std::map<const PgQuery__ColumnRef*, const Node*>;

// Assigns the item of FROM with `name` in `select` to the references `name.column` that can see it. A later
// call for an inner query replaces that.
void assign_referenced_items(const PgQuery__SelectStmt& select, std::string_view name,
                             ReferencedItems& items) {
  for (const PgQuery__SelectStmt* operand : {select.larg, select.rarg}) {
    if (operand != nullptr) assign_referenced_items(*operand, name, items);
  }
  const Node* item = nullptr;
  for (const Node* candidate : NodeList(select.from_clause, select.n_from_clause))
    item = item != nullptr ? item : find_named_item(*candidate, name);
  if (item == nullptr) return;
  visit_nodes(select.base, [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 2 &&
        get_string(*node.column_ref->fields[0]) == name)
      items[node.column_ref] = item;
  });
}

// Returns the alias of a subquery that replaces `item`, which names `relation`. An alias has no schema, so if
// a column reference names one, the alias is unique and replaces the qualifiers of all references.
std::string assign_alias(const ParseTree& tree, const Node& item, const QualifiedName& relation,
                         NameReplacer& replacer) {
  std::vector<const PgQuery__ColumnRef*> references;
  ReferencedItems referenced_items;
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT)
      assign_referenced_items(*node.select_stmt, relation.name, referenced_items);
    if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return;
    const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
    if (fields.size() == 3 && get_qualified_name(fields.first(2)) == relation)
      references.push_back(node.column_ref);
  });
  if (references.empty()) return format_identifier(relation.name);
  for (const auto& [reference, referenced_item] : referenced_items) {
    if (referenced_item == &item) references.push_back(reference);
  }
  std::string alias = format_identifier(relation.schema + '.' + relation.name);
  for (const PgQuery__ColumnRef* reference : references) {
    const Node& column = *reference->fields[reference->n_fields - 1];
    const bool is_star = column.node_case == PG_QUERY__NODE__NODE_A_STAR;
    replacer.replace_name(reference->location,
                          alias + '.' + (is_star ? "*" : format_identifier(get_string(column))));
  }
  return alias;
}

// Whether `error` can mean that a constant is no timestamptz.
bool is_type_error(const SqlError& error) {
  return error.code.starts_with("22") || error.code.starts_with("42") ||
         error.code == sqlstate::kFeatureNotSupported;
}

using LiteralTexts = std::map<std::string, std::string, std::less<>>;

// Applies `replacements` to a string constant, or to its elements if it is an array.
std::string replace_literal_texts(std::string_view constant, const LiteralTexts& replacements) {
  if (const auto found = replacements.find(constant); found != replacements.end()) return found->second;
  if (!strip_whitespace(constant).starts_with('{')) return std::string(constant);
  Arena arena;
  constexpr TypeId kText = TypeId::kText;
  const Value array = convert_elements(
      kText, kText, parse_text_array(kText, constant, {}, arena, nullptr), arena, [&](Value element) {
        const auto found = replacements.find(element.get_bytes());
        return found == replacements.end() ? element : Value::make_bytes(found->second);
      });
  return format_value(get_array_type(kText), array, {});
}

// How many timestamptz literals of `expression` are among `replacements`.
size_t count_replaceable_literals(StoredExpression expression, const Table& table, ExpressionUse use,
                                  const LiteralTexts& replacements) {
  size_t count = 0;
  expression.timestamp_literals.clear();
  const auto count_literal = [&](std::string_view text) {
    count += replacements.count(text);
    return int64_t{0};
  };
  rebind_expression(table, use, {count_literal}, expression);
  return count;
}

}  // namespace

void visit_object_names(const Node& node, ObjectNameVisitor visit_name) {
  const auto visit_list = [&](ObjectKind kind, NodeList names, int32_t location) {
    if (names.size() == 1 || (names.size() == 2 && get_string(*names[0]) != "pg_catalog"))
      visit_name(kind, get_qualified_name(names), location);
  };
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
    const PgQuery__TypeName& type = *node.type_cast->type_name;
    visit_list(ObjectKind::kEnum, {type.names, type.n_names}, type.location);
  }
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return;
  const PgQuery__FuncCall& call = *node.func_call;
  if (may_be_stored_function(call))
    return visit_list(ObjectKind::kFunction, {call.funcname, call.n_funcname}, call.location);
  if (call.n_args == 0 || !takes_sequence_name(get_string(*call.funcname[call.n_funcname - 1]))) return;
  const Node* literal = call.args[0];
  while (literal->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) literal = literal->type_cast->arg;
  if (literal->node_case == PG_QUERY__NODE__NODE_A_CONST &&
      literal->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL)
    visit_name(ObjectKind::kSequence, parse_qualified_name(literal->a_const->sval->sval),
               literal->a_const->location);
}

std::set<const Node*> list_with_references(const Node& query) {
  std::set<const Node*> references;
  visit_nodes(query.base, [&references](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT)
      add_with_references(*node.select_stmt, references);
  });
  return references;
}

void add_literal_offsets(StoredExpression& expression, const Table& table, ExpressionUse use) {
  LiteralTexts replacements;
  for (const TimestampLiteral& literal : std::vector(expression.timestamp_literals)) {
    const std::string text = format_value(TypeId::kTimestampTz, Value::make_integer(literal.value), {});
    if (text == literal.text) continue;
    replacements[literal.text] = text;
    expression.timestamp_literals.push_back({text, literal.value});
  }
  if (replacements.empty()) return;
  const std::string query = std::string(kExpressionQueryPrefix) + expression.text;
  NameReplacer replacer(query);
  size_t remaining_count = count_replaceable_literals(expression, table, use, replacements);
  // An equal constant may have another type, so only binding tells which ones to replace.
  visit_nodes(ParseTree(query).get_root().base, [&](const Node& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_A_CONST ||
        node.a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
      return;
    try {
      const std::string constant = replace_literal_texts(node.a_const->sval->sval, replacements);
      if (constant == node.a_const->sval->sval) return;
      NameReplacer trial_replacer = replacer;
      trial_replacer.replace_name(node.a_const->location, quote_string_constant(constant));
      StoredExpression trial = expression;
      trial.text = trial_replacer.build_text().substr(kExpressionQueryPrefix.size());
      const size_t count = count_replaceable_literals(trial, table, use, replacements);
      if (count == remaining_count) return;
      remaining_count = count;
      replacer = std::move(trial_replacer);
      expression = std::move(trial);
    } catch (const SqlError& error) {
      if (!is_type_error(error)) throw;
    }
  });
}

std::string add_query_literal_offsets(
    const std::string& query, const ExecutionContext& context,
    absl::FunctionRef<std::vector<TypeId>(const std::string&)> infer_types) {
  std::map<std::string, std::vector<int32_t>> constants;  // Their locations.
  visit_nodes(ParseTree(query).get_root().base, [&constants](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
        node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL)
      constants[node.a_const->sval->sval].push_back(node.a_const->location);
  });
  NameReplacer replacer(query);
  bool needs_all = false;
  // A constant has the type that a parameter would get in its position.
  const auto replace_constants = [&](const std::string& text, std::span<const int32_t> locations) {
    const TypeId type =
        strip_whitespace(text).starts_with('{') ? get_array_type(TypeId::kTimestampTz) : TypeId::kTimestampTz;
    try {
      Arena arena;
      const std::string exact_text = format_value(
          type, parse_text_value(type, text, context.time_zone, arena, context.get_zone_resolver()), {});
      if (exact_text == text) return;
      NameReplacer trial(query);
      for (const int32_t location : locations) trial.replace_name(location, " $1 ");
      if (infer_types(trial.build_text()) != std::vector{type}) return;
      for (const int32_t location : locations)
        replacer.replace_name(location, quote_string_constant(exact_text));
    } catch (const SqlError& error) {
      if (!is_type_error(error)) throw;
      if (error.code == sqlstate::kGroupingError || error.code == sqlstate::kInvalidColumnReference)
        needs_all = true;
    }
  };
  for (const auto& [text, locations] : constants) {
    needs_all = false;
    for (const int32_t& location : locations) replace_constants(text, {&location, 1});
    // GROUP BY and DISTINCT require that expressions stay equal.
    if (needs_all) replace_constants(text, locations);
  }
  return replacer.build_text();
}

void qualify_expression(StoredExpression& expression, const SearchPath& path) {
  const std::string query = std::string(kExpressionQueryPrefix) + expression.text;
  const auto find_object = [&](ObjectKind kind, const QualifiedName& written_name) -> const QualifiedName* {
    for (const UsedObject& used : expression.used_objects) {
      if (used.written_name == written_name && is_same_kind(used.object.name.kind, kind))
        return &used.object.name.name;
    }
    return nullptr;
  };
  NameReplacer replacer(query);
  visit_nodes(ParseTree(query).get_root().base,
              [&](const Node& node) { replace_object_name(node, find_object, path, replacer); });
  expression.text = replacer.build_text().substr(kExpressionQueryPrefix.size());
  for (UsedObject& used : expression.used_objects)
    used.written_name = parse_qualified_name(format_visible_name(used.object.name.name, path));
}

std::string qualify_view_query(const ViewRecord& view, const SearchPath& path,
                               absl::FunctionRef<std::vector<std::string>(const ObjectName&)> list_columns) {
  const auto find_object = [&](ObjectKind kind, const QualifiedName& written_name) -> const QualifiedName* {
    for (const ViewReference& reference : view.references) {
      if (reference.written_name == written_name && is_same_kind(reference.object.kind, kind))
        return &reference.object.name;
    }
    return nullptr;
  };
  const ParseTree tree(view.query);
  const std::set<const Node*> with_references = list_with_references(tree.get_root());
  // A later column would change a star, a NATURAL join, or the meaning of a name.
  bool uses_all_columns = false;
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    uses_all_columns |= node.node_case == PG_QUERY__NODE__NODE_A_STAR ||
                        (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR && node.join_expr->is_natural != 0);
  });
  std::set<std::string> identifiers;
  for (const Token& token : scan_tokens(view.query)) {
    if (token.is_identifier()) identifiers.emplace(truncate_name(token.decode_identifier(), kMaxNameSize));
  }
  const auto is_affected_by = [&](const std::string& column) {
    return uses_all_columns || identifiers.contains(column);
  };
  NameReplacer replacer(view.query);
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    replace_object_name(node, find_object, path, replacer);
    if (node.node_case != PG_QUERY__NODE__NODE_RANGE_VAR || with_references.contains(&node)) return;
    const PgQuery__RangeVar& relation = *node.range_var;
    const auto reference = std::ranges::find_if(view.references, [&](const ViewReference& other) {
      return other.object.kind <= ObjectKind::kView && other.written_name == get_relation_name(relation);
    });
    if (reference == view.references.end()) return;
    std::string text = format_visible_name(reference->object.name, path);
    std::vector<std::string> columns = list_columns(reference->object);
    if (columns.size() > reference->column_count &&
        std::any_of(columns.begin() + reference->column_count, columns.end(), is_affected_by)) {
      columns.resize(reference->column_count);
      remove_table_keywords(relation.location, replacer);
      std::ranges::transform(columns, columns.begin(), format_identifier);
      text = fmt::format(
          "(SELECT {} FROM {}) {}", fmt::join(columns, ", "), text,
          relation.alias == nullptr ? assign_alias(tree, node, reference->object.name, replacer) : "");
    }
    replacer.replace_name(relation.location, std::move(text));
  });
  return replacer.build_text();
}

}  // namespace redoguard::sql
