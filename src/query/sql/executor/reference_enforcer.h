#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/sql/catalog/constraint_modes.h"
#include "query/sql/executor/deferred_check.h"
#include "query/sql/executor/execution.h"
#include "query/sql/table/foreign_key.h"

namespace redoguard::sql {

// Enforces foreign keys after a statement. A key is violated if a child row has it and no parent row does,
// whatever the order of their changes. Child rows are found and changed by generated statements.
class ReferenceEnforcer {
 public:
  // Runs one statement, and leaves its events in the queue.
  using StatementRunner = absl::FunctionRef<uint64_t(const Plan& plan, ByteSpan parameters)>;

  ReferenceEnforcer(ExecutionBuffers& buffers, const RunContext& run, ExecutionContext& context,
                    StatementRunner run_statement);

  // Of the events of the queue, counted as by ReferenceQueue::get_added_count.
  [[nodiscard]] uint64_t get_processed_count() const { return processed_count_; }
  // Continues until get_processed_count reaches `end_count`. `statement_plan` has caused the first events.
  void process_events(const Plan& statement_plan, uint64_t end_count);
  // With `can_defer`, a violated key that is still deferred returns to ExecutionContext::deferred_checks.
  void run_deferred_check(const DeferredCheck& check, bool can_defer);
  // Sets DeferredCheck::last_violation, before a schema change.
  void record_violation(DeferredCheck& check);

 private:
  // The values of a key, with the types of the side that has changed.
  struct KeyValues {
    [[nodiscard]] Bytes encode_values() const;

    const Table& table;
    std::span<const size_t> column_indexes;
    std::vector<Value> values;
  };

  [[nodiscard]] const Table* find_optional_table(const std::string& name);
  // nullptr only if a page is missing.
  [[nodiscard]] const Table* find_table(const std::string& name);
  // These two follow a rename, and find nothing after a drop or a rewrite.
  [[nodiscard]] const Table* find_child_table(const DeferredCheck& check);
  [[nodiscard]] std::optional<Reference> find_reference(const DeferredCheck& check);
  // The result borrows from both arguments.
  [[nodiscard]] static KeyValues decode_key(const Reference& reference, const DeferredCheck& check);
  void process_parent_change(const ReferenceEvent& event);
  // `new_key` is nullptr for a deleted row.
  void apply_action(const Reference& reference, const KeyValues& old_key, const KeyValues* new_key);
  void check_key(const Reference& reference, const KeyValues& key, bool is_parent_change, bool can_defer);
  [[nodiscard]] bool lacks_parent_row(const Reference& reference, const KeyValues& key);
  // The error for a child row that has `key`.
  [[nodiscard]] std::optional<SqlError> find_violation(const Reference& reference, const KeyValues& key,
                                                       bool is_parent_change);
  void require_no_child(const Reference& reference, const KeyValues& key, bool is_parent_change);
  // Runs `command` WHERE the child has `key`, followed by `suffix`. The parameters of `new_key` come second.
  uint64_t run_on_children(const Reference& reference, std::string_view command, const KeyValues& key,
                           const KeyValues* new_key = nullptr, std::string_view suffix = {});

  ExecutionBuffers& buffers_;
  const RunContext& run_;
  ExecutionContext& context_;
  StatementRunner run_statement_;
  std::string_view search_path_prefix_;
  uint64_t processed_count_ = buffers_.references.get_taken_count();
  std::vector<ReferenceEvent> events_;  // The last ones that it has taken from the queue.
  size_t next_event_index_ = 0;
  std::optional<ConstraintModes> modes_;  // Decoded at the first missing parent row.
  std::vector<std::shared_ptr<const Table>> tables_;
  std::optional<absl::flat_hash_map<uint64_t, std::string>> table_names_;  // By the stamp of the tree.
};

}  // namespace redoguard::sql
