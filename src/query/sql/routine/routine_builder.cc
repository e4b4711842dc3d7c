#include "query/sql/routine/routine_builder.h"

#include <algorithm>

#include "query/sql/routine/function_record.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

RoutineStep parse_sql_body(std::string_view body, const RoutineSignature& signature,
                           RoutineBuilder& builder) {
  RoutineStep block;
  const std::vector<Token> tokens = scan_tokens(body);
  for (const std::span<const Token> statement : split_statements(tokens)) {
    block.steps.push_back({.kind = StepKind::kQuery,
                           .sql = builder.make_sql(std::string(get_source_text(statement))),
                           .discards_rows = true});
  }
  if (signature.returns_void) return block;
  if (block.steps.empty())
    throw_error(sqlstate::kInvalidFunctionDefinition, "function {} has no final SELECT", signature.name);
  block.steps.back().kind = StepKind::kReturnQuery;
  return block;
}

// The first subscript of TG_ARGV is 0, and that of every array value is 1.
std::string shift_argument_subscripts(std::string_view text) {
  const std::vector<Token> tokens = scan_tokens(text);
  std::string result;
  const char* copied_end = text.data();
  std::vector<bool> open_brackets;  // Whether each follows TG_ARGV.
  const auto insert_text = [&](const char* position, std::string_view addition) {
    result.append(std::exchange(copied_end, position), position).append(addition);
  };
  for (size_t index = 1; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (token.is_symbol('[')) {
      open_brackets.push_back(tokens[index - 1].is_word("tg_argv"));
      if (open_brackets.back()) insert_text(token.text.end(), "1 + (");
    } else if (token.is_symbol(']') && !open_brackets.empty()) {
      if (open_brackets.back()) insert_text(token.text.begin(), ")");
      open_brackets.pop_back();
    } else if (token.is_word("tg_argv") &&
               (index + 1 == tokens.size() || !tokens[index + 1].is_symbol('['))) {
      const auto is_operand_of = [&](std::string_view word) {
        return index >= 2 && tokens[index - 2].is_word(word);
      };
      if (std::ranges::none_of(std::array{"unnest", "any", "all", "array_length", "array_to_string"},
                               is_operand_of))
        throw_unsupported("TG_ARGV as a whole array in this expression");
    }
  }
  return result.append(copied_end, text.end());
}

}  // namespace

RoutineBuilder::RoutineBuilder(const RoutineSignature& signature) : signature_(signature) {
  routine.parameter_count = signature.parameter_names.size();
  for (const std::string& name : signature.parameter_names) declare_variable({name}, signature.name);
  routine.variables.resize(routine.parameter_count + Routine::kFixedVariableCount);
  routine.variables[routine.get_variable_index(Routine::kResult)].is_record = true;
  for (size_t index = 0; signature.is_trigger && index < kTriggerVariableNames.size(); ++index)
    declare_variable({std::string(kTriggerVariableNames[index]), index < 2}, signature.name);
}

VariableReference RoutineBuilder::declare_variable(RoutineVariable variable, const std::string& label) {
  add_alias(variable.name, routine.variables.size(), label);
  routine.variables.push_back(std::move(variable));
  return {routine.variables.size() - 1};
}

void RoutineBuilder::add_alias(std::string name, size_t variable_index, const std::string& label) {
  names_.push_back({std::move(name), label, variable_index});
}

std::optional<VariableReference> RoutineBuilder::find_variable(std::span<const std::string> parts) const {
  add_current_cost(names_.size());
  for (size_t index = names_.size(); index-- > 0;) {
    const VisibleName& visible = names_[index];
    for (size_t position = 0; position < std::min<size_t>(parts.size(), 2); ++position) {
      const size_t field_count = parts.size() - position - 1;
      if (parts[position] == visible.name && (position == 0 || parts[0] == visible.label) &&
          field_count <= (routine.variables[visible.variable_index].is_record ? 1 : 0))
        return VariableReference{visible.variable_index, field_count == 0 ? "" : parts.back(),
                                 fmt::to_string(fmt::join(parts, "."))};
    }
  }
  return std::nullopt;
}

void RoutineBuilder::add_effect(CallEffect effect) { routine.effect = std::max(routine.effect, effect); }

void RoutineBuilder::add_statement_effect(const Node& root) {
  switch (root.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
    case PG_QUERY__NODE__NODE_INSERT_STMT:
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_DELETE_STMT:
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return add_effect(has_locking_clause(root) ? CallEffect::kLocksRows : CallEffect::kNone);
    default:
      return add_effect(CallEffect::kChangesSchema);
  }
}

RoutineSql RoutineBuilder::make_sql(std::string text) {
  if (signature_.is_trigger) text = shift_argument_subscripts(text);
  RoutineSql sql{std::move(text), {}, routine.sql_count++};
  const ParseTree tree(sql.text);
  add_statement_effect(tree.get_root());
  std::vector<VariableReference> named_references;
  size_t positional_count = 0;
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
        node.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT ||
        node.node_case == PG_QUERY__NODE__NODE_DELETE_STMT ||
        node.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) {
      add_effect(CallEffect::kWrites);
    } else if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
      routine.may_read_table = true;
    } else if (node.node_case == PG_QUERY__NODE__NODE_PARAM_REF) {
      positional_count = std::max<size_t>(positional_count, node.param_ref->number);
    } else if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && may_be_stored_function(*node.func_call)) {
      routine.called_functions.push_back(
          get_qualified_name({node.func_call->funcname, node.func_call->n_funcname}));
    } else if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      std::vector<std::string> parts;
      for (const Node* field : NodeList(node.column_ref->fields, node.column_ref->n_fields))
        parts.emplace_back(field->node_case == PG_QUERY__NODE__NODE_STRING ? field->string->sval : "*");
      std::optional<VariableReference> reference = find_variable(parts);
      add_current_cost(named_references.size());
      if (reference && std::ranges::count(named_references, reference->written_name,
                                          &VariableReference::written_name) == 0)
        named_references.push_back(std::move(*reference));
    }
  });
  if (positional_count > signature_.input_indexes.size())
    throw_error(sqlstate::kUndefinedParameter, "there is no parameter ${}", positional_count);
  for (const size_t index : std::span(signature_.input_indexes).first(positional_count))
    sql.references.push_back({index});
  std::ranges::move(named_references, std::back_inserter(sql.references));
  return sql;
}

Routine parse_routine(std::string_view body, std::string_view language, const RoutineSignature& signature) {
  add_current_cost(body.size());
  RoutineBuilder builder(signature);
  builder.routine.body =
      language == "sql" ? parse_sql_body(body, signature, builder) : parse_plpgsql(body, signature, builder);
  // EXECUTE counts as a write.
  builder.routine.may_read_table |=
      !builder.routine.called_functions.empty() || builder.routine.effect >= CallEffect::kWrites;
  return std::move(builder.routine);
}

}  // namespace redoguard::sql
