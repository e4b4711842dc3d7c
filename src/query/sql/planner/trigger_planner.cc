// Selects and compiles the triggers that a write can fire.

#include <algorithm>

#include "query/sql/planner/planner.h"
#include "query/sql/planner/row_update.h"

namespace redoguard::sql {
namespace {

// For UPDATE OF. A generated column counts as assigned if one of its operands is.
bool assigns_any_column(const Table& table, const RowUpdate& update, std::span<const size_t> columns) {
  std::vector<bool> is_watched(table.columns.size());
  for (const size_t index : columns) {
    if (table.columns[index].generation) {
      mark_used_columns(*table.columns[index].generation, is_watched);
    } else {
      is_watched[index] = true;
    }
  }
  return std::ranges::any_of(update.assignments,
                             [&](const auto& assignment) -> bool { return is_watched[assignment.first]; });
}

// `update` is nullptr unless `events` has kUpdateEvent.
void plan_target_triggers(Planner& planner, WriteTarget& target, uint8_t events, RowUpdate* update) {
  const Table& table = *target.table;
  bool may_change_any_column = false;
  for (const Trigger& trigger : table.triggers) {
    auto trigger_events = static_cast<uint8_t>(trigger.events & events);
    if (update != nullptr && !trigger.columns.empty() && !assigns_any_column(table, *update, trigger.columns))
      trigger_events &= ~kUpdateEvent;
    if (trigger_events == 0 || !trigger.is_enabled) continue;
    target.triggers.push_back({&trigger, trigger_events, planner.binder.compile_trigger(trigger)});
    planner.add_plan_size(64 * target.triggers.back().function.record.body.size());
    planner.fires_triggers = true;
    may_change_any_column |=
        trigger.is_before && trigger.is_row_level && (trigger_events & kUpdateEvent) != 0;
  }
  if (update != nullptr && may_change_any_column)
    *update = plan_row_update(table, std::move(update->assignments), true);
  planner.may_cascade |= !table.referenced_columns.empty() &&
                         (update != nullptr ? update->affects_references : events == kDeleteEvent);
}

}  // namespace

void plan_triggers(Planner& planner, InsertPlan& insert) {
  if (insert.conflict_action == ConflictAction::kUpdate)
    return plan_target_triggers(planner, insert.target, kInsertEvent | kUpdateEvent, &insert.conflict_update);
  plan_target_triggers(planner, insert.target, kInsertEvent, nullptr);
}

void plan_triggers(Planner& planner, ModifyPlan& modify) {
  plan_target_triggers(planner, modify.target, modify.update ? kUpdateEvent : kDeleteEvent,
                       modify.update ? &*modify.update : nullptr);
}

}  // namespace redoguard::sql
