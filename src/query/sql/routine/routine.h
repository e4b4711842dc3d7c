#pragma once

// The parsed body of a function or of DO. Its SQL stays text, and is planned when it first runs.

#include <optional>
#include <string>
#include <vector>

#include "query/sql/parser/statement.h"
#include "query/sql/types/qualified_name.h"

namespace redoguard::sql {

// A variable, or a field of a record variable.
struct VariableReference {
  size_t variable_index = 0;
  std::string field;
  std::string written_name;  // With its qualifiers. Empty for a positional parameter.
};

// An expression is a SELECT without that keyword.
struct RoutineSql {
  std::string text;
  std::vector<VariableReference> references;  // They become its parameters.
  size_t index = 0;                           // Unique in the routine.
};

enum class StepKind : uint8_t {
  kBlock,    // `steps`, with the exception handlers `branches`.
  kDeclare,  // `targets[0]` gets the result types of `sql`, or else of `fallback_sql`, and becomes NULL.
  kAssign,   // `targets` get the value of the expression `sql`.
  // `targets[0]` gets the first of the other `targets` that has a row. If those are scalars, it is a kAssign.
  kCopyRecord,
  kQuery,      // Runs `sql`, and sets FOUND. `targets` get its first row.
  kIf,         // The first of `branches` whose condition holds.
  kLoop,       // Repeats `steps` while `sql`, if any, is true.
  kRangeLoop,  // `sql` gives the first value, the last value and the step for `targets[0]`.
  kQueryLoop,  // Runs `steps` with each row of `sql` in `targets`.
  kExit,       // These two apply to the step with `target_depth`.
  kContinue,
  kReturn,
  kReturnNext,   // Adds the result variables as a row.
  kReturnQuery,  // Adds the rows of `sql`.
  kRaise,        // `sql` gives the arguments of the format `text`, and then the values of `options`.
  kReraise,
};

struct RoutineStep;

struct RoutineBranch {
  std::optional<RoutineSql> condition;
  std::vector<std::string> error_codes;  // Of a handler. An empty one stands for OTHERS.
  std::vector<RoutineStep> steps;
};

struct RoutineStep {
  StepKind kind = StepKind::kBlock;
  size_t depth = 0;  // Of a block or loop. SIZE_MAX for a block that the text does not have.
  size_t target_depth = 0;
  std::optional<RoutineSql> sql;
  std::optional<RoutineSql> fallback_sql;
  std::vector<VariableReference> targets;
  std::vector<RoutineStep> steps;
  std::vector<RoutineBranch> branches;
  std::string text;  // Of kDeclare, the name of a type that is not built in.
  std::vector<std::string> options;
  std::string error_code;      // Of kRaise. Empty for a notice.
  bool is_dynamic = false;     // EXECUTE: `sql` gives the text of the statement, and then its parameters.
  bool is_strict = false;      // INTO STRICT.
  bool discards_rows = false;  // PERFORM, and the statements of an SQL function.
  bool is_reverse = false;     // Of kRangeLoop.
  bool is_foreach = false;     // Of kQueryLoop.
  bool is_hidden = false;      // Of kRaise: DEBUG or LOG.
  bool has_default = false;    // Of kDeclare.
};

struct RoutineVariable {
  std::string name;
  bool is_record = false;
  bool is_not_null = false;
  bool is_constant = false;
};

struct Routine {
  // The parameters precede these variables.
  enum FixedVariable : uint8_t { kFound, kErrorCode, kErrorMessage, kRowCount, kResult, kFixedVariableCount };

  [[nodiscard]] size_t get_variable_index(FixedVariable variable) const { return parameter_count + variable; }

  size_t parameter_count = 0;
  std::vector<RoutineVariable> variables;
  RoutineStep body;
  size_t sql_count = 0;
  bool may_read_table = false;
  CallEffect effect = CallEffect::kNone;        // Of its own statements.
  std::vector<QualifiedName> called_functions;  // Those that may be stored.
};

// In a trigger function these follow the fixed variables. The first two are records.
inline constexpr auto kTriggerVariableNames =
    std::to_array<std::string_view>({"old", "new", "tg_name", "tg_when", "tg_level", "tg_op", "tg_table_name",
                                     "tg_relname", "tg_table_schema", "tg_nargs", "tg_argv", "tg_relid"});

struct RoutineSignature {
  std::string name;
  std::vector<std::string> parameter_names;
  // For each $n, an index in `parameter_names`. PL/pgSQL also numbers the output parameters.
  std::vector<size_t> input_indexes;
  bool has_output_parameters = false;
  bool returns_set = false;
  bool returns_void = true;
  bool is_trigger = false;
};

// `language` is sql or plpgsql. Runs in a computation. Throws SqlError.
[[nodiscard]] Routine parse_routine(std::string_view body, std::string_view language,
                                    const RoutineSignature& signature);

[[nodiscard]] inline bool is_error_code(std::string_view text) {
  return text.size() == 5 &&
         text.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string_view::npos;
}
// The SQLSTATEs of a condition such as unique_violation. RAISE uses the first. Throws 42704.
[[nodiscard]] std::vector<std::string> list_condition_codes(std::string_view name);

}  // namespace redoguard::sql
