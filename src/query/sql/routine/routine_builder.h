#pragma once

#include "query/sql/parser/parse_tree.h"
#include "query/sql/routine/routine.h"

namespace redoguard::sql {

// Keeps the variables that are in scope while a routine is parsed, and finds those that its SQL names.
class RoutineBuilder {
 public:
  explicit RoutineBuilder(const RoutineSignature& signature);

  // `label` can qualify the name.
  VariableReference declare_variable(RoutineVariable variable, const std::string& label = {});
  void add_alias(std::string name, size_t variable_index, const std::string& label);
  [[nodiscard]] size_t get_name_count() const { return names_.size(); }
  // Ends the scope of the names after the first `count`.
  void remove_names(size_t count) { names_.resize(count); }
  [[nodiscard]] std::optional<VariableReference> find_variable(std::span<const std::string> parts) const;
  [[nodiscard]] VariableReference get_fixed_variable(Routine::FixedVariable variable) const {
    return {routine.get_variable_index(variable)};
  }
  // Checks the syntax of one statement.
  [[nodiscard]] RoutineSql make_sql(std::string text);
  void add_effect(CallEffect effect);

  Routine routine;

 private:
  struct VisibleName {
    std::string name;
    std::string label;
    size_t variable_index = 0;
  };

  void add_statement_effect(const Node& root);

  const RoutineSignature& signature_;
  std::vector<VisibleName> names_;
};

// In plpgsql_parser.cc.
[[nodiscard]] RoutineStep parse_plpgsql(std::string_view body, const RoutineSignature& signature,
                                        RoutineBuilder& builder);

}  // namespace redoguard::sql
