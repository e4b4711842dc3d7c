#pragma once

// Stored functions: their catalog format, and their form in a plan. Functions throw SqlError.

#include "common/base/serialization.h"
#include "query/sql/access/role_id.h"
#include "query/sql/functions/catalog_object.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/routine/routine.h"

namespace redoguard::sql {

// The fields of these two are part of the catalog format.
struct FunctionParameter {
  [[nodiscard]] Type get_type() const { return {get_column_type_by_oid(type_oid), type_modifier}; }
  // For a result: whether it belongs to the row of a table. Only a plan has the domain of such a result.
  [[nodiscard]] bool is_table_column() const { return !name.empty() && !is_output; }

  std::string name;
  uint32_t type_oid = 0;
  int32_t type_modifier = -1;              // Only of an enum, or of a column of a table.
  std::optional<QualifiedName> user_type;  // An enum or a domain.
  bool is_input = true;
  bool is_output = false;
  std::string default_text;
};

// The definition of a CatalogObject of kind kFunction is a list of these.
struct FunctionRecord {
  [[nodiscard]] std::vector<const FunctionParameter*> list_inputs() const;
  [[nodiscard]] RoutineSignature make_signature(const std::string& name) const;
  // The highest n of a $n that is another parameter, or none, in release 0.7.0, which numbered only the
  // inputs.
  [[nodiscard]] std::optional<size_t> find_renumbered_parameter() const;

  std::vector<FunctionParameter> parameters;
  std::vector<FunctionParameter> results;  // Empty for void.
  std::vector<ObjectName> dependencies;    // The CatalogObject has those of all overloads.
  bool returns_set = false;
  bool is_strict = false;
  bool is_volatile = true;
  std::string language;
  std::string body;
  std::optional<std::string>
      search_path_prefix;            // From SET search_path. Otherwise that of the caller applies.
  std::optional<RoleId> definer_id;  // With SECURITY DEFINER, its owner.
  bool is_trigger = false;      // RETURNS trigger. It then has no parameters, no `results` and no overloads.
  Since<7, bool> is_immutable;  // Only the system catalog distinguishes it from STABLE.
  Since<7, bool> numbers_outputs;     // It has a renumbered parameter, and 0.7.0 has not created it.
  Since<7, bool> uses_current_rules;  // See catalog/previous_meaning.h.
};

[[nodiscard]] std::vector<FunctionRecord> decode_overloads(const CatalogObject& object);

// `name` has its schema. Throws 42704 if `objects` lacks it.
[[nodiscard]] FunctionRecord get_trigger_function(ObjectResolver& objects, const QualifiedName& name);

// False if `call` names a built-in function. Needs no catalog.
[[nodiscard]] bool may_be_stored_function(const PgQuery__FuncCall& call);

// A function or a DO block that a plan calls.
struct StoredFunction {
  std::string name;
  FunctionRecord record;
  Routine routine;
  std::string search_path_prefix;
  uint64_t id = 0;  // A hash of all the above.
};

[[nodiscard]] StoredFunction compile_function(std::string name, FunctionRecord record,
                                              std::string_view search_path_prefix);
// Includes the effects of all functions that `routine` may call.
[[nodiscard]] CallEffect compute_call_effect(const Routine& routine, ObjectResolver& objects);

// What the statement of a routine is planned for, besides its text.
struct RoutineBindings {
  struct Parameter {
    std::string name;  // Empty for one that only $n refers to.
    Type type;
    std::optional<QualifiedName> domain = QualifiedName();  // A DomainName.
  };

  // A record variable that the statement uses as a whole. The parameter with `first_index` tells whether it
  // has a row, and its fields follow.
  struct Record {
    std::string name;
    size_t first_index = 0;
    std::vector<std::string> field_names;

    friend bool operator==(const Record&, const Record&) = default;
  };

  // A function that 0.7.0 may have stored with another meaning.
  struct UnmarkedFunction {
    std::string name;
    bool has_value_field = false;  // Its body has `.value`, which may be the field of a record.
  };

  std::optional<UnmarkedFunction> unmarked_function;
  std::vector<Parameter> parameters;
  std::vector<Record> records;
  std::vector<Type> result_types;  // The first results are converted to these, unless they are kUnspecified.
  std::vector<FunctionParameter> function_results;  // The results must satisfy their domains.
  std::vector<EnumType> enum_types;
  bool prefers_columns = false;  // As in an SQL function. Otherwise a name that both have is ambiguous.
};

}  // namespace redoguard::sql
