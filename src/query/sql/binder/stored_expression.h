#pragma once

// Binds the expressions of definitions. Functions throw SqlError.

#include <functional>

#include "query/sql/functions/catalog_object.h"
#include "query/sql/table/table.h"

namespace redoguard::sql {

// What an expression is for.
struct ExpressionUse {
  enum Kind : uint8_t {
    kCheck,
    kDefault,
    kGeneration,
    kConversion,
    kTriggerCondition,
    kIndexColumn,
    kIndexCondition
  };

  Kind kind = kCheck;
  const Column* column = nullptr;  // To which it is assigned, if any.
  std::string_view object_name;    // Of its constraint, index or trigger, for an error.
};

// What a new expression is bound with.
struct ExpressionEnvironment {
  std::function<int64_t(std::string_view text)> read_timestamp;  // Gives the value of a timestamptz literal.
  ObjectResolver* objects = nullptr;
};

// Binds `text` on the columns of `table`, and replaces `stored` by all that load_expression needs for that.
Expression store_expression(const Table& table, std::string_view text, ExpressionUse use,
                            const ExpressionEnvironment& environment, StoredExpression& stored);
// For changed column types. The names and literals that `stored` has already resolved keep their meaning.
void rebind_expression(const Table& table, ExpressionUse use, const ExpressionEnvironment& environment,
                       StoredExpression& stored);
[[nodiscard]] Expression load_expression(const Table& table, const StoredExpression& stored,
                                         ExpressionUse use);
// What a new definition with the text of `stored` would store, whichever release has stored it.
[[nodiscard]] StoredExpression apply_current_rules(const Table& table, StoredExpression stored);
// Rewrites the subscripts and the quoted positions of an earlier release, so that a new definition with the
// resulting text means the same.
void spell_out_stored_meaning(const Table& table, ExpressionUse use, StoredExpression& stored);
// The types that the parameters $n in `stored` get from their positions.
[[nodiscard]] std::vector<TypeId> infer_parameter_types(const Table& table, const StoredExpression& stored,
                                                        const Column* assigned_column);

// The table on which the checks of a domain are bound.
[[nodiscard]] Table make_domain_table(Type base_type);
// The condition of a check of a domain, with copies of `value` for the keyword VALUE.
[[nodiscard]] Expression load_domain_check(const CheckDefinition& check, const Expression& value);
// Returns `value`, which has the base type, or raises the error of the first constraint that it violates.
[[nodiscard]] Expression make_domain_cast(const CatalogObject& domain, Expression value);

}  // namespace redoguard::sql
