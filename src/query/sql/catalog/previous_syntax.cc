#include "query/sql/catalog/previous_syntax.h"

#include <algorithm>
#include <set>

#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/functions/previous_regex.h"
#include "query/sql/parser/scanner.h"

namespace redoguard::sql {
namespace {

constexpr auto kPreviousConditionNames =
    std::to_array<std::string_view>({"feature_not_supported",
                                     "case_not_found",
                                     "cardinality_violation",
                                     "data_exception",
                                     "string_data_right_truncation",
                                     "numeric_value_out_of_range",
                                     "null_value_not_allowed",
                                     "invalid_datetime_format",
                                     "datetime_field_overflow",
                                     "division_by_zero",
                                     "invalid_parameter_value",
                                     "invalid_text_representation",
                                     "integrity_constraint_violation",
                                     "restrict_violation",
                                     "not_null_violation",
                                     "foreign_key_violation",
                                     "unique_violation",
                                     "check_violation",
                                     "exclusion_violation",
                                     "dependent_objects_still_exist",
                                     "invalid_schema_name",
                                     "serialization_failure",
                                     "deadlock_detected",
                                     "syntax_error_or_access_rule_violation",
                                     "insufficient_privilege",
                                     "syntax_error",
                                     "duplicate_column",
                                     "undefined_column",
                                     "undefined_object",
                                     "duplicate_object",
                                     "duplicate_function",
                                     "datatype_mismatch",
                                     "wrong_object_type",
                                     "undefined_function",
                                     "undefined_table",
                                     "duplicate_schema",
                                     "duplicate_table",
                                     "invalid_table_definition",
                                     "object_not_in_prerequisite_state",
                                     "lock_not_available",
                                     "query_canceled",
                                     "plpgsql_error",
                                     "raise_exception",
                                     "no_data_found",
                                     "too_many_rows",
                                     "assert_failure",
                                     "internal_error"});

[[noreturn]] void throw_new_syntax(std::string_view construct) {
  throw_error(sqlstate::kFeatureNotSupported,
              "{} is not supported in a definition until `redoguard upgrade finalize`, because a site with "
              "release 0.7.0 could not use it",
              construct);
}

// kUnknown unless `node` is a cast to a built-in type.
TypeId get_cast_type(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return TypeId::kUnknown;
  const PgQuery__TypeName& name = *node.type_cast->type_name;
  return find_type_by_internal_name(get_string(*name.names[name.n_names - 1])).value_or(TypeId::kUnknown);
}

// Of a string literal, also inside casts to a string type.
std::optional<std::string_view> find_string_literal(const Node& node) {
  if (is_string_type(get_cast_type(node))) return find_string_literal(*node.type_cast->arg);
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST ||
      node.a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
    return std::nullopt;
  return node.a_const->sval->sval;
}

void require_previous_pattern(const Node& pattern) {
  const std::optional<std::string_view> text = find_string_literal(pattern);
  if (!text || find_previous_regex_matches("", *text, {})) return;
  std::ignore = find_regex_matches("", *text, {});  // An invalid pattern gets its own error.
  throw_new_syntax(fmt::format("the regular expression '{}'", *text));
}

std::string_view get_function_name(const PgQuery__FuncCall& call) {
  return get_string(*call.funcname[call.n_funcname - 1]);
}

// Whether the text alone shows that.
bool is_number(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
    const std::string_view name = get_function_name(*node.func_call);
    return name.ends_with("length") || name == "position" || name == "strpos";
  }
  if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR) {
    const std::string_view name = get_string(*node.a_expr->name[node.a_expr->n_name - 1]);
    return name == "+" || name == "-" || name == "*" || name == "/" || name == "%";
  }
  return find_integer_literal(node) != nullptr || is_integer_type(get_cast_type(node));
}

// Release 0.7.0 converted the offset for a key of type real to that type.
void require_previous_frame(const PgQuery__WindowDef& window) {
  for (const Node* offset : {window.start_offset, window.end_offset}) {
    if (offset != nullptr && get_cast_type(*offset) == TypeId::kDouble)
      throw_new_syntax("a frame offset with a cast to double precision");
  }
}

void require_previous_call(const PgQuery__FuncCall& call) {
  if (call.over != nullptr) require_previous_frame(*call.over);
  const std::string_view name = get_function_name(call);
  if (name == "substring" && call.n_args == 3) {
    if (!is_number(*call.args[1]) && !is_number(*call.args[2]))
      throw_new_syntax("substring with SIMILAR, or without a cast of its position to integer,");
  } else if ((name == "substring" || name.starts_with("regexp_")) && call.n_args >= 2) {
    require_previous_pattern(*call.args[1]);
  } else if (name == "similar_to_escape" && call.n_args >= 1) {
    const std::string_view escape = call.n_args > 1 ? find_string_literal(*call.args[1]).value_or("") : "\\";
    const std::string_view pattern = find_string_literal(*call.args[0]).value_or("");
    if (!escape.empty() && pattern.find(fmt::format("{}\"", escape)) != std::string_view::npos)
      throw_new_syntax("a quoted part in SIMILAR TO");
  }
}

void require_previous_with_order(const PgQuery__WithClause* clause) {
  if (clause == nullptr || clause->recursive == 0) return;
  std::set<std::string_view> later_names;
  for (size_t index = clause->n_ctes; index-- > 0;) {
    visit_nodes(clause->ctes[index]->base, [&](const Node& node) {
      if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR && *node.range_var->schemaname == '\0' &&
          later_names.contains(node.range_var->relname))
        throw_new_syntax("a reference to a later item of WITH RECURSIVE");
    });
    later_names.insert(clause->ctes[index]->common_table_expr->ctename);
  }
}

// The qualifiers of the columns of tables and views, whose names are the same in both releases.
std::set<std::string_view> list_stored_relation_names(const Node& root) {
  std::set<std::string_view> with_names;
  std::vector<const PgQuery__RangeVar*> relations;
  visit_nodes(root.base, [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR)
      with_names.insert(node.common_table_expr->ctename);
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) relations.push_back(node.range_var);
  });
  std::set<std::string_view> names;
  for (const PgQuery__RangeVar* relation : relations) {
    if (!with_names.contains(relation->relname))
      names.insert(relation->alias != nullptr ? relation->alias->aliasname : relation->relname);
  }
  return names;
}

// Adds the names for the column of `source` that 0.7.0 does not know.
void add_new_column_names(const PgQuery__RangeFunction& source, std::set<std::string_view>& names) {
  const PgQuery__Alias* alias = source.alias;
  if (alias != nullptr && alias->n_colnames > 0) {
    if (alias->n_colnames == 1 && get_string(*alias->colnames[0]) != alias->aliasname)
      names.insert(alias->aliasname);
    return;
  }
  if (alias != nullptr && std::string_view(alias->aliasname) == "value") return;
  for (const Node* item : NodeList(source.functions, source.n_functions)) {
    if (is_array_elements_call(*item->list->items[0])) names.insert("value");
  }
}

void require_previous_step(const RoutineStep& step) {
  const auto require_previous_sql = [](const std::optional<RoutineSql>& sql) {
    if (sql) require_previous_syntax(ParseTree(sql->text).get_root());
  };
  // Only a type that is not a table can have a name without `fallback_sql`.
  if (step.kind == StepKind::kDeclare && !step.text.empty() && !step.fallback_sql)
    throw_new_syntax("a variable of type " + step.text);
  require_previous_sql(step.sql);
  std::ranges::for_each(step.steps, require_previous_step);
  for (const RoutineBranch& branch : step.branches) {
    require_previous_sql(branch.condition);
    std::ranges::for_each(branch.steps, require_previous_step);
  }
}

bool is_condition_name(std::string_view name) try {
  return !list_condition_codes(name).empty();
} catch (const SqlError& /*error*/) {
  return false;
}

void require_previous_conditions(std::string_view body) {
  constexpr auto kPrecedingWords = std::to_array<std::string_view>(
      {"when", "or", "raise", "exception", "warning", "notice", "info", "log", "debug", "errcode"});
  bool may_be_condition = false;
  for (const Token& token : scan_tokens(body)) {
    if (token.is_symbol(':') || token.is_symbol('=')) continue;
    const std::string name = token.is_identifier() ? token.decode_identifier()
                             : token.kind == TokenKind::kString
                                 ? std::string(token.text.substr(1, token.text.size() - 2))
                                 : "";
    if (std::exchange(may_be_condition, std::ranges::count(kPrecedingWords, name) != 0) &&
        is_condition_name(name) && std::ranges::count(kPreviousConditionNames, name) == 0)
      throw_new_syntax("the condition " + name);
  }
}

}  // namespace

void require_previous_syntax(const Node& root) {
  if (get_active_version() != kFirstClusterVersion) return;
  std::set<std::string_view> new_column_names;
  std::set<std::string_view> used_column_names;
  const std::set<std::string_view> relation_names = list_stored_relation_names(root);
  const auto check_node = [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
      require_previous_call(*node.func_call);
    } else if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR) {
      const PgQuery__AExpr& operation = *node.a_expr;
      const std::string_view name = get_string(*operation.name[operation.n_name - 1]);
      if (operation.lexpr != nullptr && (name == "~" || name == "~*" || name == "!~" || name == "!~*"))
        require_previous_pattern(*operation.rexpr);
    } else if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
      require_previous_with_order(node.select_stmt->with_clause);
    } else if (node.node_case == PG_QUERY__NODE__NODE_WINDOW_DEF) {
      require_previous_frame(*node.window_def);
    } else if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
      for (const Node* name : NodeList(node.join_expr->using_clause, node.join_expr->n_using_clause))
        used_column_names.insert(get_string(*name));
    } else if (node.node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION) {
      add_new_column_names(*node.range_function, new_column_names);
    } else if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
      if (fields.back()->node_case == PG_QUERY__NODE__NODE_STRING &&
          (fields.size() == 1 || !relation_names.contains(get_string(*fields[fields.size() - 2]))))
        used_column_names.insert(get_string(*fields.back()));
    }
  };
  visit_nodes(root.base, check_node);
  for (const std::string_view name : new_column_names) {
    if (used_column_names.contains(name))
      throw_new_syntax(fmt::format("the name \"{}\" for the column of a function in FROM", name));
  }
}

void require_previous_syntax(const StoredFunction& function) {
  if (get_active_version() != kFirstClusterVersion) return;
  if (function.record.find_renumbered_parameter()) throw_new_syntax("$n after an OUT parameter");
  if (function.record.language != "sql") require_previous_conditions(function.record.body);
  require_previous_step(function.routine.body);
}

}  // namespace redoguard::sql
