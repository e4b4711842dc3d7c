// A recursive descent parser for the statements of PL/pgSQL. libpg_query parses the SQL between their
// keywords.

#include <algorithm>

#include "query/sql/routine/routine_builder.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxStepDepth = 64;

using Words = std::initializer_list<std::string_view>;

bool is_any_of(const Token& token, Words words) {
  return std::ranges::any_of(words, [&](std::string_view word) {
    return token.is_word(word) || (token.kind == TokenKind::kSymbol && token.text == word);
  });
}

// Makes ".." and ":=" one token each. The scanner reads "1..n" as a number and a period.
std::vector<Token> scan_plpgsql_tokens(std::string_view body) {
  std::vector<Token> tokens;
  const char* consumed_end = body.data();
  for (Token token : scan_tokens(body)) {
    token.text.remove_prefix(
        std::min<size_t>(std::max<ptrdiff_t>(consumed_end - token.text.data(), 0), token.text.size()));
    while (!token.text.empty()) {
      const std::string_view rest = body.substr(token.text.data() - body.data());
      const bool is_plain = token.kind == TokenKind::kNumber || token.kind == TokenKind::kSymbol;
      const bool is_pair = is_plain && (rest.starts_with("..") || rest.starts_with(":="));
      const size_t size = is_pair ? 2
                          : is_plain
                              ? std::min(token.text.size(), rest.substr(0, token.text.size() + 1).find(".."))
                              : token.text.size();
      tokens.push_back({is_pair ? TokenKind::kSymbol : token.kind, rest.substr(0, size)});
      consumed_end = rest.data() + size;
      token.text.remove_prefix(std::min(size, token.text.size()));
    }
  }
  return tokens;
}

class PlpgsqlParser {
 public:
  PlpgsqlParser(std::string_view body, const RoutineSignature& signature, RoutineBuilder& builder)
      : signature_(signature), builder_(builder), tokens_(scan_plpgsql_tokens(body)) {
    builder.add_alias("found", builder.routine.get_variable_index(Routine::kFound), signature.name);
  }

  RoutineStep parse_body() {
    if (is_next({"#"})) throw_unsupported("a PL/pgSQL option such as #variable_conflict");
    RoutineStep block = parse_block(take_label());
    accept_word(";");
    if (position_ < tokens_.size()) throw_syntax_error();
    return block;
  }

 private:
  struct Label {
    std::string name;
    bool is_loop = false;
  };

  [[noreturn]] void throw_syntax_error() const {
    if (position_ >= tokens_.size())
      throw_error(sqlstate::kSyntaxError, "syntax error at end of the PL/pgSQL body");
    throw_error(sqlstate::kSyntaxError, "syntax error at or near \"{:.64}\" in the PL/pgSQL body",
                tokens_[position_].text);
  }

  [[nodiscard]] bool is_next(Words words, size_t distance = 0) const {
    return position_ + distance < tokens_.size() && is_any_of(tokens_[position_ + distance], words);
  }

  bool accept_word(std::string_view word) {
    if (!is_next({word})) return false;
    ++position_;
    return true;
  }

  void require_word(std::string_view word) {
    if (!accept_word(word)) throw_syntax_error();
  }

  std::string take_identifier() {
    if (position_ >= tokens_.size() || !tokens_[position_].is_identifier()) throw_syntax_error();
    return tokens_[position_++].decode_identifier();
  }

  // Stops before the first of `terminators` outside parentheses and CASE.
  std::span<const Token> take_tokens(Words terminators) {
    const size_t first_position = position_;
    for (int depth = 0; depth > 0 || !is_next(terminators); ++position_) {
      if (position_ >= tokens_.size() || is_next({";"})) throw_syntax_error();
      add_current_cost(WorkMeter::kRowCost);
      if (position_ > first_position && tokens_[position_ - 1].text == ".") continue;
      depth += is_next({"(", "[", "case"}) ? 1 : is_next({")", "]", "end"}) ? -1 : 0;
    }
    return std::span(tokens_).subspan(first_position, position_ - first_position);
  }

  std::string take_text(Words terminators) {
    const std::span<const Token> tokens = take_tokens(terminators);
    if (tokens.empty()) throw_syntax_error();
    return std::string(get_source_text(tokens));
  }

  RoutineSql make_expression(const std::string& text) { return builder_.make_sql("SELECT " + text); }

  std::string take_string_literal() {
    if (position_ >= tokens_.size()) throw_syntax_error();
    const ParseTree tree("SELECT " + std::string(tokens_[position_].text));
    const PgQuery__SelectStmt& select = *tree.get_root().select_stmt;
    const Node* value = select.n_target_list == 1 ? select.target_list[0]->res_target->val : nullptr;
    if (value == nullptr || value->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        value->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
      throw_syntax_error();
    ++position_;
    return value->a_const->sval->sval;
  }

  std::string take_label() {
    if (!accept_word("<")) return {};
    require_word("<");
    std::string label = take_identifier();
    require_word(">");
    require_word(">");
    return label;
  }

  VariableReference take_target() {
    std::vector<std::string> parts{take_identifier()};
    while (accept_word(".")) parts.push_back(take_identifier());
    if (is_next({"["})) throw_unsupported("an assignment to an array element");
    std::optional<VariableReference> target = builder_.find_variable(parts);
    if (!target) throw_error(sqlstate::kSyntaxError, "\"{}\" is not a known variable", fmt::join(parts, "."));
    if (builder_.routine.variables[target->variable_index].is_constant)
      throw_error(sqlstate::kErrorInAssignment, "variable \"{}\" is declared CONSTANT", target->written_name);
    return std::move(*target);
  }

  std::vector<VariableReference> take_targets() {
    std::vector<VariableReference> targets{take_target()};
    while (accept_word(",")) targets.push_back(take_target());
    return targets;
  }

  // Empty unless `tokens` are a record variable, or COALESCE of several.
  [[nodiscard]] std::vector<VariableReference> list_copied_records(std::span<const Token> tokens) const {
    const bool is_list = tokens.size() >= 4 && tokens[0].is_word("coalesce") && tokens.back().is_symbol(')');
    if (is_list) tokens = tokens.subspan(2, tokens.size() - 3);
    if (tokens.size() % 2 == 0 || (!is_list && tokens.size() > 1)) return {};
    std::vector<VariableReference> records;
    for (size_t index = 0; index < tokens.size(); index += 2) {
      if (!tokens[index].is_identifier() || (index > 0 && !tokens[index - 1].is_symbol(','))) return {};
      const std::optional<VariableReference> source =
          builder_.find_variable(std::array{tokens[index].decode_identifier()});
      if (!source || !builder_.routine.variables[source->variable_index].is_record) return {};
      records.push_back(*source);
    }
    return records;
  }

  RoutineStep parse_assigned_value(VariableReference target) {
    const std::span<const Token> tokens = take_tokens({";"});
    if (tokens.empty()) throw_syntax_error();
    std::vector<VariableReference> targets = list_copied_records(tokens);
    targets.insert(targets.begin(), std::move(target));
    return {.kind = targets.size() > 1 ? StepKind::kCopyRecord : StepKind::kAssign,
            .sql = make_expression(std::string(get_source_text(tokens))),
            .targets = std::move(targets)};
  }

  // The types are those of a query that never runs. A plain name may also be that of a table.
  RoutineStep make_declaration(std::span<const Token> type, RoutineVariable& variable) {
    RoutineStep step{StepKind::kDeclare};
    if (type.empty()) throw_syntax_error();
    const bool is_derived = type.size() >= 3 && type[type.size() - 2].text == "%";
    const std::span<const Token> name = type.first(type.size() - (is_derived ? 2 : 0));
    const std::string text(get_source_text(name));
    variable.is_record =
        is_derived ? type.back().is_word("rowtype") : type.size() == 1 && type[0].is_word("record");
    if (variable.is_record) {
      if (is_derived) step.sql = builder_.make_sql("SELECT * FROM " + text);
    } else if (is_derived) {
      step.sql = name.size() < 3 ? make_expression(text)
                                 : RoutineSql{fmt::format("SELECT {} FROM {}", name.back().text,
                                                          get_source_text(name.first(name.size() - 2))),
                                              {},
                                              builder_.routine.sql_count++};
    } else {
      step.sql = make_expression("NULL::" + text);
      const std::optional<TypeId> builtin_type = find_builtin_type(step.sql->text);
      if (builtin_type >= TypeId::kRegclass && builtin_type <= TypeId::kRegproc) {
        // The variable holds the name as text, and a cast resolves each assigned value.
        if (!name.back().is_identifier()) throw_unsupported(fmt::format("a variable of type {}", text));
        step.text = text;
      } else if (!builtin_type && name.back().is_identifier() &&
                 (name.size() == 1 || (name.size() == 3 && name[1].text == "."))) {
        step.fallback_sql = builder_.make_sql("SELECT * FROM " + text);
        step.text = text;
        variable.is_record = true;
      }
    }
    return step;
  }

  static std::optional<TypeId> find_builtin_type(const std::string& cast) {
    const ParseTree tree(cast);
    const Node& value = *tree.get_root().select_stmt->target_list[0]->res_target->val;
    if (value.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return TypeId::kUnknown;
    const PgQuery__TypeName& name = *value.type_cast->type_name;
    return find_type_by_internal_name(get_string(*name.names[name.n_names - 1]));
  }

  void parse_declaration(const std::string& label, std::vector<RoutineStep>& steps) {
    RoutineVariable variable{take_identifier()};
    if (is_next({"cursor", "scroll", "no"})) throw_unsupported("a cursor variable");
    if (accept_word("alias")) {
      require_word("for");
      const RoutineSql source = make_expression(take_text({";"}));
      if (source.references.empty()) throw_syntax_error();
      builder_.add_alias(variable.name, source.references.back().variable_index, label);
      return require_word(";");
    }
    variable.is_constant = accept_word("constant");
    steps.push_back(make_declaration(take_tokens({";", ":=", "=", "default", "not"}), variable));
    variable.is_not_null = accept_word("not");
    if (variable.is_not_null) require_word("null");
    const VariableReference target{builder_.routine.variables.size()};
    steps.back().targets = {target};
    if (accept_word(":=") || accept_word("=") || accept_word("default")) {
      steps.back().has_default = true;
      steps.push_back(parse_assigned_value(target));
    } else if (variable.is_not_null) {
      throw_error(sqlstate::kNullValueNotAllowed,
                  "variable \"{}\" must have a default value, since it's declared NOT NULL", variable.name);
    }
    builder_.declare_variable(std::move(variable), label);
    require_word(";");
  }

  RoutineBranch parse_handler() {
    RoutineBranch handler;
    do {
      const std::string name = take_identifier();
      if (name == "others" || name == "sqlstate") {
        handler.error_codes.push_back(name == "others" ? "" : take_string_literal());
      } else {
        std::ranges::move(list_condition_codes(name), std::back_inserter(handler.error_codes));
      }
    } while (accept_word("or"));
    require_word("then");
    ++handler_depth_;
    handler.steps = parse_steps();
    --handler_depth_;
    return handler;
  }

  // The handlers do not cover the declarations, so those precede an inner block.
  RoutineStep parse_block(const std::string& label) {
    const size_t name_count = builder_.get_name_count();
    RoutineStep block{.depth = labels_.size()};
    labels_.push_back({label});
    while (accept_word("declare")) {
      while (!is_next({"begin", "declare"})) parse_declaration(label, block.steps);
    }
    require_word("begin");
    RoutineStep inner{.depth = block.depth, .steps = parse_steps()};
    if (accept_word("exception")) {
      builder_.add_alias("sqlstate", builder_.routine.get_variable_index(Routine::kErrorCode), label);
      builder_.add_alias("sqlerrm", builder_.routine.get_variable_index(Routine::kErrorMessage), label);
      while (accept_word("when")) inner.branches.push_back(parse_handler());
    }
    require_word("end");
    if (!label.empty()) accept_word(label);
    labels_.pop_back();
    builder_.remove_names(name_count);
    // EXIT from the inner block ends the outer one too, since it is its last step.
    block.steps.push_back(std::move(inner));
    return block;
  }

  std::vector<RoutineStep> parse_steps() {
    if (++step_depth_ > kMaxStepDepth)
      throw_error(sqlstate::kStatementTooComplex, "PL/pgSQL can nest at most {} statements", kMaxStepDepth);
    std::vector<RoutineStep> steps;
    while (!is_next({"end", "exception", "when", "else", "elsif", "elseif"})) {
      steps.push_back(parse_step());
      require_word(";");
    }
    --step_depth_;
    return steps;
  }

  RoutineStep parse_step() {
    const std::string label = take_label();
    if (is_next({"declare", "begin"})) return parse_block(label);
    if (is_next({"loop", "while", "for", "foreach"})) return parse_loop(label);
    if (is_next({":=", "=", ".", "["}, 1)) {
      VariableReference target = take_target();
      if (!accept_word(":=")) require_word("=");
      return parse_assigned_value(std::move(target));
    }
    if (accept_word("null")) return {.depth = SIZE_MAX};
    if (accept_word("if")) return parse_if();
    if (accept_word("case")) return parse_case();
    if (is_next({"exit", "continue"})) return parse_jump();
    if (accept_word("return")) return parse_return();
    if (accept_word("raise")) return parse_raise();
    if (accept_word("assert")) return parse_assertion();
    if (accept_word("get")) return parse_diagnostics();
    if (accept_word("perform"))
      return {.kind = StepKind::kQuery, .sql = make_expression(take_text({";"})), .discards_rows = true};
    if (is_next({"open", "fetch", "move", "close", "commit", "rollback", "call"}))
      throw_unsupported(fmt::format("{} in PL/pgSQL", tokens_[position_].text));
    RoutineStep step{StepKind::kQuery};
    parse_query(step, ";");
    return step;
  }

  void take_into_clause(RoutineStep& step) {
    step.is_strict = accept_word("strict");
    step.targets = take_targets();
  }

  void parse_dynamic_query(RoutineStep& step, std::string_view terminator) {
    step.is_dynamic = step.discards_rows = true;
    std::string text = fmt::format("({})::text", take_text({"into", "using", terminator}));
    std::string lower_text = text;
    std::ranges::transform(text, lower_text.begin(),
                           [](char character) { return static_cast<char>(character | ' '); });
    const bool changes_schema = std::ranges::any_of(
        Words{"create ", "alter ", "drop ", "truncate ", "comment "},
        [&](std::string_view word) { return lower_text.find(word) != std::string::npos; });
    builder_.add_effect(changes_schema ? CallEffect::kChangesSchema : CallEffect::kWrites);
    while (!is_next({terminator})) {
      if (accept_word("using")) {
        text += ", " + take_text({"into", terminator});
      } else {
        require_word(step.kind == StepKind::kQuery ? "into" : terminator);
        take_into_clause(step);
      }
    }
    step.sql = make_expression(text);
  }

  void parse_query(RoutineStep& step, std::string_view terminator) {
    if (accept_word("execute")) return parse_dynamic_query(step, terminator);
    std::string text = take_text({"into", terminator});
    while (accept_word("into")) {
      const bool names_table =
          is_any_of(tokens_[position_ - 2], {"insert", "merge"}) || step.kind != StepKind::kQuery;
      if (!names_table) take_into_clause(step);
      text += names_table ? " INTO " : " ";
      if (!is_next({terminator})) text += take_text({"into", terminator});
    }
    step.sql = builder_.make_sql(std::move(text));
  }

  RoutineStep parse_if() {
    RoutineStep step{StepKind::kIf};
    do {
      RoutineSql condition = make_expression(take_text({"then"}));
      require_word("then");
      step.branches.push_back({std::move(condition), {}, parse_steps()});
    } while (accept_word("elsif") || accept_word("elseif"));
    if (accept_word("else")) step.branches.push_back({.steps = parse_steps()});
    require_word("end");
    require_word("if");
    return step;
  }

  static RoutineStep make_error(std::string_view code, std::string message) {
    return {.kind = StepKind::kRaise, .text = std::move(message), .error_code = std::string(code)};
  }

  // Adds a step that assigns `expression` to a new variable, and returns the quoted name of that.
  std::string evaluate_once(const std::string& expression, RoutineStep& block) {
    const std::string name = fmt::format("expression {}", position_);
    block.steps.push_back({.kind = StepKind::kAssign,
                           .sql = make_expression(expression),
                           .targets = {builder_.declare_variable({name})}});
    return '"' + name + '"';
  }

  static RoutineStep make_conditional(RoutineSql condition, RoutineStep step) {
    return {.kind = StepKind::kIf, .branches = {{std::move(condition), {}, {std::move(step)}}}};
  }

  RoutineStep parse_case() {
    RoutineStep block{.depth = SIZE_MAX};
    const std::string subject = is_next({"when"}) ? "" : evaluate_once(take_text({"when"}), block) + " IN ";
    RoutineStep step{StepKind::kIf};
    while (accept_word("when")) {
      RoutineSql condition = make_expression(fmt::format("{}({})", subject, take_text({"then"})));
      require_word("then");
      step.branches.push_back({std::move(condition), {}, parse_steps()});
    }
    step.branches.push_back(
        {.steps = accept_word("else") ? parse_steps() : std::vector{make_error("20000", "case not found")}});
    require_word("end");
    require_word("case");
    block.steps.push_back(std::move(step));
    return block;
  }

  void parse_for_header(RoutineStep& step, const std::string& label) {
    const size_t first_position = position_;
    std::ignore = take_tokens({"..", "loop"});
    const bool is_range = is_next({".."});
    position_ = first_position;
    if (!is_range) {
      step.kind = StepKind::kQueryLoop;
      step.targets = take_targets();
      require_word("in");
      return parse_query(step, "loop");
    }
    step.kind = StepKind::kRangeLoop;
    std::string name = take_identifier();
    require_word("in");
    step.is_reverse = accept_word("reverse");
    const std::string first = take_text({".."});
    require_word("..");
    const std::string last = take_text({"by", "loop"});
    step.sql = make_expression(fmt::format("({})::int, ({})::int, ({})::int", first, last,
                                           accept_word("by") ? take_text({"loop"}) : "1"));
    step.targets = {builder_.declare_variable({std::move(name)}, label)};
  }

  RoutineStep parse_loop(const std::string& label) {
    const size_t name_count = builder_.get_name_count();
    RoutineStep block{.depth = SIZE_MAX};
    RoutineStep step{StepKind::kLoop, labels_.size()};
    if (accept_word("while")) {
      step.sql = make_expression(take_text({"loop"}));
    } else if (accept_word("for")) {
      parse_for_header(step, label);
    } else if (accept_word("foreach")) {
      step.kind = StepKind::kQueryLoop;
      step.is_foreach = true;
      step.targets = {take_target()};
      require_word("in");
      require_word("array");
      const std::string array = evaluate_once(take_text({"loop"}), block);
      block.steps.push_back(make_conditional(
          make_expression(array + " IS NULL"),
          make_error(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null")));
      step.sql = make_expression(fmt::format("unnest({})", array));
    }
    require_word("loop");
    labels_.push_back({label, true});
    step.steps = parse_steps();
    labels_.pop_back();
    require_word("end");
    require_word("loop");
    if (!label.empty()) accept_word(label);
    builder_.remove_names(name_count);
    if (block.steps.empty()) return step;
    block.steps.push_back(std::move(step));
    return block;
  }

  RoutineStep parse_jump() {
    RoutineStep jump{take_identifier() == "exit" ? StepKind::kExit : StepKind::kContinue};
    const std::string label = is_next({";", "when"}) ? "" : take_identifier();
    const auto target = std::find_if(labels_.rbegin(), labels_.rend(), [&](const Label& other) {
      return label.empty() ? other.is_loop : other.name == label;
    });
    if (target == labels_.rend() || (jump.kind == StepKind::kContinue && !target->is_loop))
      throw_error(sqlstate::kSyntaxError, "EXIT or CONTINUE has no enclosing loop or label");
    jump.target_depth = labels_.rend() - target - 1;
    if (!accept_word("when")) return jump;
    return make_conditional(make_expression(take_text({";"})), std::move(jump));
  }

  RoutineStep parse_return() {
    const bool is_query = accept_word("query");
    const bool is_row = !is_query && accept_word("next");
    if ((is_query || is_row) && !signature_.returns_set)
      throw_error(sqlstate::kDatatypeMismatch,
                  "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
    RoutineStep step{is_query ? StepKind::kReturnQuery : is_row ? StepKind::kReturnNext : StepKind::kReturn};
    if (is_query) parse_query(step, ";");
    const bool takes_value = !is_query && !signature_.returns_void && !signature_.has_output_parameters &&
                             is_row == signature_.returns_set;
    if (!takes_value && !is_next({";"}))
      throw_error(sqlstate::kDatatypeMismatch, "RETURN cannot have a parameter in this function");
    if (!takes_value) return step;
    return {.depth = SIZE_MAX,
            .steps = {parse_assigned_value(builder_.get_fixed_variable(Routine::kResult)), std::move(step)}};
  }

  RoutineStep parse_raise() {
    if (is_next({";"})) return {StepKind::kReraise};
    RoutineStep step = make_error(sqlstate::kRaiseException, "");
    step.is_hidden = is_next({"debug", "log"});
    if (step.is_hidden || is_next({"info", "notice", "warning"})) step.error_code.clear();
    if (step.error_code.empty() || is_next({"exception"})) ++position_;
    std::vector<std::string> values;
    std::vector<std::string> used_options;
    if (position_ < tokens_.size() && tokens_[position_].kind == TokenKind::kWord && !is_next({"using"})) {
      step.text = take_identifier();
      const std::string code =
          step.text == "sqlstate" ? step.text = take_string_literal() : list_condition_codes(step.text)[0];
      if (!step.error_code.empty()) step.error_code = code;
      used_options.emplace_back("errcode");
    } else if (!is_next({"using"})) {
      used_options.emplace_back("message");
      step.text = take_string_literal();
      while (accept_word(",")) values.push_back(take_text({",", ";", "using"}));
    }
    size_t placeholder_count = 0;
    for (size_t index = 0; (index = step.text.find('%', index)) != std::string::npos; ++index)
      step.text.compare(index, 2, "%%") == 0 ? ++index : ++placeholder_count;
    if (placeholder_count != values.size())
      throw_error(sqlstate::kSyntaxError, "too {} parameters specified for RAISE",
                  placeholder_count < values.size() ? "many" : "few");
    std::string repeated_option;
    for (bool has_option = accept_word("using"); has_option; has_option = accept_word(",")) {
      const std::string& option = step.options.emplace_back(take_identifier());
      if (std::ranges::count(used_options, option) != 0) repeated_option = option;
      used_options.push_back(option);
      if (!accept_word(":=")) require_word("=");
      values.push_back(take_text({",", ";"}));
    }
    if (!repeated_option.empty())
      return make_error(sqlstate::kSyntaxError, "RAISE option already specified: " + repeated_option);
    if (step.is_hidden) return make_hidden_steps(values, step.options);
    if (!values.empty()) step.sql = make_expression(fmt::to_string(fmt::join(values, ", ")));
    return step;
  }

  // One step per value of RAISE DEBUG or LOG, so that an unsupported one does not suppress the others.
  // The last `values` are those of `options`.
  RoutineStep make_hidden_steps(const std::vector<std::string>& values,
                                const std::vector<std::string>& options) {
    RoutineStep block{.depth = SIZE_MAX};
    const size_t argument_count = values.size() - options.size();
    for (size_t index = 0; index < values.size(); ++index) {
      RoutineStep step{.kind = StepKind::kRaise, .sql = make_expression(values[index]), .is_hidden = true};
      if (index >= argument_count) step.options = {options[index - argument_count]};
      block.steps.push_back(std::move(step));
    }
    return block;
  }

  RoutineStep parse_assertion() {
    RoutineSql condition = make_expression(fmt::format("({})::boolean IS NOT TRUE", take_text({",", ";"})));
    RoutineStep failure = make_error(sqlstate::kAssertFailure, "assertion failed");
    if (accept_word(",")) {
      failure.sql = make_expression(take_text({";"}));
      failure.options = {"assertion"};
    }
    return make_conditional(std::move(condition), std::move(failure));
  }

  RoutineStep parse_diagnostics() {
    const bool is_stacked = accept_word("stacked");
    if (!is_stacked) accept_word("current");
    require_word("diagnostics");
    bool needs_handler = false;
    RoutineStep block{.depth = SIZE_MAX};
    do {
      VariableReference target = take_target();
      if (!accept_word(":=")) require_word("=");
      const std::string item = take_identifier();
      if (item != "row_count" && item != "returned_sqlstate" && item != "message_text")
        throw_unsupported(fmt::format("the diagnostics item {}", item));
      needs_handler |= is_stacked && item != "row_count";
      VariableReference source = builder_.get_fixed_variable(item == "row_count"      ? Routine::kRowCount
                                                             : item == "message_text" ? Routine::kErrorMessage
                                                                                      : Routine::kErrorCode);
      block.steps.push_back({.kind = StepKind::kAssign,
                             .sql = RoutineSql{"SELECT $1", {source}, builder_.routine.sql_count++},
                             .targets = {std::move(target)}});
    } while (accept_word(","));
    if (needs_handler && handler_depth_ == 0)
      return make_error("0Z002", "GET STACKED DIAGNOSTICS cannot be used outside an exception handler");
    return block;
  }

  const RoutineSignature& signature_;
  RoutineBuilder& builder_;
  std::vector<Token> tokens_;
  size_t position_ = 0;
  std::vector<Label> labels_;  // Of the enclosing blocks and loops.
  size_t step_depth_ = 0;
  size_t handler_depth_ = 0;
};

}  // namespace

RoutineStep parse_plpgsql(std::string_view body, const RoutineSignature& signature, RoutineBuilder& builder) {
  return PlpgsqlParser(body, signature, builder).parse_body();
}

}  // namespace redoguard::sql
