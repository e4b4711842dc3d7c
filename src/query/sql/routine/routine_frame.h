#pragma once

#include <absl/container/inlined_vector.h>

#include "common/base/memory_budget.h"
#include "query/sql/executor/execution.h"
#include "query/sql/routine/routine_cache.h"
#include "query/tree/subtransaction.h"

namespace redoguard::sql {

struct RoutineField {
  std::string name;
  Type type;
  Value value;
  std::shared_ptr<const Bytes> storage;      // Of `value`, unless that is an argument of the call.
  std::shared_ptr<const DomainName> domain;  // Only in a record. nullptr if the field has none.
};

// A scalar has one field without a name.
struct RoutineValue {
  std::vector<RoutineField> fields;
  bool has_fixed_types = false;  // Otherwise each assignment decides them.
  bool has_row = false;          // Of a record. Otherwise it is NULL, and so are its fields.
};

// A statement of a routine with the values of its parameters.
struct PreparedSql {
  PlanPointer plan;
  absl::InlinedVector<Value, 16> parameters;
};

struct TriggerCall {
  const Table& table;
  const Trigger& trigger;
  TriggerEvent event;
  const Value* old_row = nullptr;  // These two are nullptr if the call has no such row.
  const Value* new_row = nullptr;
};

// The variables of one call, and the statements that read them. Methods throw SqlError.
class RoutineFrame {
 public:
  using Row = std::vector<RoutineField>;
  using TypeList = absl::InlinedVector<Type, 24>;
  using RowVisitor = absl::FunctionRef<bool(std::span<const Value>)>;

  // `arguments` must outlive it.
  RoutineFrame(Execution& caller, const StoredFunction& function, std::span<const Value> arguments);

  // `result_types` as in RoutineBindings. With `is_result`, the function returns the rows of the statement.
  [[nodiscard]] PreparedSql prepare_sql(const RoutineSql& sql, std::span<const Type> result_types = {},
                                        bool is_result = false);
  // For EXECUTE. `values` are its text and its parameters, and must outlive the result.
  [[nodiscard]] PreparedSql prepare_dynamic_sql(const Row& values, std::span<const Type> result_types,
                                                bool is_result);
  // Returns the row count. A query stops once `visit_row` returns false, and a write ignores that.
  uint64_t run_sql(const PreparedSql& prepared, RowVisitor visit_row);
  // The only row of an expression list. Its fields have no names, and are NULL if it has none.
  [[nodiscard]] Row evaluate_sql(const RoutineSql& sql, std::span<const Type> result_types = {});
  // Gives the first fields of `row` the `types`, as an assignment of an expression does. The plan is cached
  // for `assignment`.
  [[nodiscard]] Row convert_row(const RoutineSql& assignment, Row row, std::span<const Type> types);
  // Copies `values`, which may be empty for a row of NULLs.
  [[nodiscard]] static Row make_row(const Plan& plan, std::span<const Value> values, bool has_names = true);
  // Whether assign_row gives one of `targets` the names of the row's fields.
  [[nodiscard]] bool takes_field_names(std::span<const VariableReference> targets) const;

  // The types to which the values for `targets` must be converted.
  [[nodiscard]] TypeList list_target_types(std::span<const VariableReference> targets);
  // The values of `row` have those types.
  void assign_row(std::span<const VariableReference> targets, Row row);
  // For a variable that has just received the types of `plan`.
  void declare_domains(const RoutineStep& declaration, const Plan& plan);
  // Applies the domain of the function's result with `index` to the value of RETURN or RETURN NEXT.
  void check_returned_value(size_t index);
  // The rows of `call` must outlive the frame.
  void set_trigger_variables(const TriggerCall& call);
  void set_variable(size_t index, TypeId type, Value value);
  [[nodiscard]] RoutineValue& get_variable(Routine::FixedVariable variable) {
    return variables[routine_.get_variable_index(variable)];
  }

  // For memory that the call keeps outside its variables, such as the error that a handler has caught.
  void add_held_size(size_t size);
  void remove_held_size(size_t size) { held_size_ -= size; }

  [[nodiscard]] bool is_in_atomic_block() const { return atomic_block_ != nullptr; }
  // Undoes the writes of `function` if that throws.
  void run_atomically(absl::FunctionRef<void()> function);

  std::vector<RoutineValue> variables;
  const RunContext* run;  // That of the caller, or of a subtransaction.
  ExecutionContext context;

 private:
  // For each parameter of a statement, RoutineField::domain.
  using DomainList = absl::InlinedVector<const DomainName*, 16>;

  // A running call of run_atomically.
  struct AtomicBlock {
    AtomicBlock* outer_block;
    std::unique_ptr<Subtransaction> subtransaction;  // From its first statement that may write on.
  };

  struct DomainCheck {
    size_t variable_index;
    size_t field_index;
    RoutineSql sql;        // Casts $1 to the domain.
    QualifiedName domain;  // Empty for a type such as regclass.
  };

  // For a query that is fetched in parts. `list_name` is kTableListName or kFunctionListName.
  void record_catalog_read(std::string_view list_name) const;
  void start_subtransactions(AtomicBlock* block);
  void add_domain_check(size_t variable_index, size_t field_index, std::string statement,
                        QualifiedName domain);
  // `type_name` is an enum or a domain.
  void add_domain(size_t variable_index, size_t field_index, const QualifiedName& type_name);
  // `plan` selects columns of one table.
  void add_column_domains(size_t variable_index, const Plan& plan);
  [[nodiscard]] const DomainCheck* find_domain_check(size_t variable_index, const RoutineField& field) const;
  // Throws unless `field` may become `value`, which a variable of a type such as regclass also resolves.
  void check_domain(size_t variable_index, const RoutineField& field, RoutineField& value);
  // Throws unless `field` has a value of `domain`.
  void check_value(const QualifiedName& domain, const RoutineField& field);
  // nullptr for a whole record, or for a field that it lacks.
  [[nodiscard]] RoutineField* find_field(const VariableReference& reference);
  [[nodiscard]] RoutineField& get_field(const VariableReference& reference);
  // Throws unless `fields`, which `target` names, may get `values`.
  void check_assignment(const VariableReference& target, std::span<const RoutineField> fields,
                        std::span<RoutineField> values);
  [[nodiscard]] PlanPointer make_plan(const std::string& text, RoutineBindings bindings, bool is_result);
  // Adds the parameters of the records that `sql` uses as a whole.
  [[nodiscard]] std::vector<RoutineBindings::Record> append_whole_records(const RoutineSql& sql,
                                                                          PreparedSql& prepared,
                                                                          TypeList& types,
                                                                          DomainList& domains);
  // Plans `sql` unless the cache has its plan. `types` and `records` are those of RoutineCache::Entry.
  [[nodiscard]] PlanPointer get_plan(const RoutineSql& sql, std::span<const Type> types,
                                     size_t parameter_count, std::vector<RoutineBindings::Record> records,
                                     bool is_result = false, const DomainList& domains = {});
  [[nodiscard]] DomainName find_variable_domain(const VariableReference& reference);
  [[nodiscard]] Row fetch_only_row(const PreparedSql& prepared);
  void check_permission(const Plan& plan) const;
  void charge_variables();
  // Counts this call towards the limits of the outermost statement and of the instance.
  void charge_memory(size_t variable_size);

  Execution& caller_;
  const StoredFunction& function_;
  const Routine& routine_;
  const Plan& root_plan_;
  RoutineCache& cache_;
  const Table* trigger_table_ = nullptr;
  AtomicBlock* atomic_block_ = nullptr;  // The innermost one.
  std::vector<DomainCheck> domain_checks_;
  size_t held_size_ = 0;
  MemoryCharge charge_{get_work_memory_budget()};
};

// Calls `write_row` for each row of the result: exactly once, unless the function returns a set.
void run_function(Execution& caller, const StoredFunction& function, std::span<const Value> arguments,
                  absl::FunctionRef<void(std::span<const Value>)> write_row);
// Calls `write_row` with the returned row, unless that is NULL.
void run_trigger_function(Execution& caller, const StoredFunction& function, const TriggerCall& call,
                          absl::FunctionRef<void(std::span<const Value>)> write_row);

}  // namespace redoguard::sql
