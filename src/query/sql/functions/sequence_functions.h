#pragma once

// The functions whose arguments name objects of the catalog. The names are resolved when the statement is
// planned, so they must be constants. Throws SqlError.

#include <set>

#include "query/sql/functions/coercion.h"

namespace redoguard::sql {

// nullopt, and `arguments` unchanged, if `name` is none of them.
[[nodiscard]] std::optional<Expression> make_object_function_call(TypeCoercer& coercer, std::string_view name,
                                                                  std::vector<Expression>& arguments);
[[nodiscard]] bool is_sequence_call(const Expression& expression);

// The identifiers of the sequences that some expressions use.
struct SequenceUses {
  void add_expression(const Expression& expression);
  // Whether currval or lastval can return a value that `other` takes.
  [[nodiscard]] bool reads_values_of(const SequenceUses& other) const;

  std::set<uint64_t> taken_ids;
  std::set<uint64_t> read_ids;  // 0 stands for lastval.
};

// Whether the first argument of the function is a regclass.
[[nodiscard]] inline bool takes_sequence_name(std::string_view name) {
  return name == "nextval" || name == "currval" || name == "setval";
}

}  // namespace redoguard::sql
