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
  if (movement == RowMovement::kNone || rows_.get_rows().find(key)->second.empty()) return;
  moved_index_keys_.record_row(writer, key, {});
  if (movement == RowMovement::kInTable) moved_table_keys_.record_row(writer, key, {});
}

bool HiddenChanges::restore_row(Execution& execution, const RowSource& source, ByteSpan key) const {
  const auto previous = rows_.get_rows().find(key);
  if (previous == rows_.get_rows().end()) return true;
  if (previous->second.empty() || get_moved_keys(source).get_rows().contains(key)) return false;
  load_previous_row(execution, source, previous->second);
  return true;
}

bool HiddenChanges::visit_moved_rows(Execution& execution, const RowSource& source,
                                     absl::FunctionRef<bool(ByteSpan key)> visit_row) const {
  return get_moved_keys(source).visit_rows(execution, source, [&](ByteSpan key, ByteSpan /*row*/) {
    load_previous_row(execution, source, rows_.get_rows().find(key)->second);
    return visit_row(key);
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
