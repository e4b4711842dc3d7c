#include "query/sql/executor/hidden_changes.h"

#include "query/sql/table/partition_bounds.h"

namespace redoguard::sql {
namespace {

void load_previous_row(Execution& execution, const RowSource& source, ByteSpan row) {
  load_registers(execution,
                 RegisterRange{source.first_register, source.first_register + source.table->columns.size()},
                 row);
}

bool can_still_read(const Execution& execution, const Table& table) {
  if (execution.has_finished_writes) return false;
  if (execution.body.has_stable_reader) return true;
  for (size_t index = 0; index < execution.body.tables.size(); ++index) {
    const PlanTable& used = execution.body.tables[index];
    if (execution.query->finished_scan_counts[index] < used.scan_count &&
        (used.table->tree == table.tree || are_parent_and_partition(*used.table, table)))
      return true;
  }
  return false;
}

void visit_hidden_changes(const Execution& caller, absl::FunctionRef<void(HiddenChanges&)> visit_changes) {
  for (const Execution* execution = &caller; execution != nullptr; execution = execution->caller) {
    if (execution->query == nullptr) continue;
    for (const auto& entry : execution->query->hidden_changes) visit_changes(*entry.second);
  }
}

}  // namespace

void HiddenChanges::record_row(Execution& writer, ByteSpan key, std::span<const Value> row,
                               RowMovement movement) {
  if (!rows_.get_rows().contains(key)) {
    // The loader of a large value ends with `writer`. One more element keeps a row without columns from
    // being absent.
    std::vector<Value> values(row.size() + 1);
    std::ranges::transform(row, values.begin(), load_value_bytes);
    rows_.record_row(writer, key, row.data() != nullptr ? std::span(values).first(row.size()) : row);
  }
  add_change(writer, key, kNoTree);
  if (movement == RowMovement::kInTable) add_change(writer, key, kAllTrees);
}

void HiddenChanges::record_index_movement(Execution& writer, ByteSpan key, const Index& index) {
  add_change(writer, key, index.tree.stamp);
}

void HiddenChanges::add_change(Execution& writer, ByteSpan key, uint64_t tree_stamp) {
  const auto [stored_key, previous_row] = *rows_.get_rows().find(key);
  if (tree_stamp != kNoTree) {
    if (previous_row.empty()) return;
    moved_keys_.record_row(writer, key, {});
    if (tree_stamp == kAllTrees) moved_table_keys_.record_row(writer, key, {});
  }
  if (!changes_.insert(Change{stored_key, tree_stamp}).second) return;
  change_log_.emplace_back(stored_key, tree_stamp);
  if (change_log_.size() <= max_change_count_) return;
  ++max_change_count_;
  memory_.add_external_size(2 * sizeof(Change));
  memory_.enforce_limits();
}

void HiddenChanges::truncate_changes(size_t change_count) {
  for (; change_log_.size() > change_count; change_log_.pop_back()) changes_.erase(change_log_.back());
}

bool HiddenChanges::has_moved(const RowSource& source, ByteSpan key) const {
  return changes_.contains(Change{key, kAllTrees}) ||
         (source.index != nullptr && changes_.contains(Change{key, source.index->tree.stamp}));
}

bool HiddenChanges::restore_row(Execution& execution, const RowSource& source, ByteSpan key) const {
  const auto previous = rows_.get_rows().find(key);
  if (previous == rows_.get_rows().end()) return true;
  if (previous->second.empty() || has_moved(source, key)) return false;
  load_previous_row(execution, source, previous->second);
  return true;
}

bool HiddenChanges::visit_moved_rows(Execution& execution, const RowSource& source,
                                     absl::FunctionRef<bool(ByteSpan key)> visit_row) const {
  const ChangedRows& candidates = source.index != nullptr ? moved_keys_ : moved_table_keys_;
  return candidates.visit_rows(execution, source, [&](ByteSpan key, ByteSpan /*row*/) {
    if (!has_moved(source, key)) return true;
    load_previous_row(execution, source, rows_.get_rows().find(key)->second);
    return visit_row(key);
  });
}

HiddenChangesSavepoint::HiddenChangesSavepoint(const Execution& caller) : caller_(caller) {
  visit_hidden_changes(
      caller, [this](HiddenChanges& changes) { change_counts_[&changes] = changes.get_change_count(); });
}

void HiddenChangesSavepoint::roll_back_changes() const {
  visit_hidden_changes(caller_, [this](HiddenChanges& changes) {
    const auto found = change_counts_.find(&changes);
    changes.truncate_changes(found == change_counts_.end() ? 0 : found->second);
  });
}

std::vector<HiddenChanges*> open_hidden_changes(const Execution& writer, const Table& table) {
  std::vector<HiddenChanges*> all_changes;
  for (const Execution* execution = writer.caller; execution != nullptr; execution = execution->caller) {
    if (!can_still_read(*execution, table)) continue;
    std::unique_ptr<HiddenChanges>& changes = execution->query->hidden_changes[table.tree.stamp];
    if (changes == nullptr) changes = std::make_unique<HiddenChanges>();
    all_changes.push_back(changes.get());
  }
  return all_changes;
}

const HiddenChanges* find_hidden_changes(const Execution& reader, const Table& table) {
  const Execution* owner = &reader;
  while (owner->caller != nullptr && owner->caller->is_calling_stable_function) owner = owner->caller;
  if (owner->query == nullptr) return nullptr;
  const auto found = owner->query->hidden_changes.find(table.tree.stamp);
  return found == owner->query->hidden_changes.end() ? nullptr : found->second.get();
}

}  // namespace redoguard::sql
