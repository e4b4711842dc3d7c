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

// `updates` is empty unless `events` has kUpdateEvent.
void plan_target_triggers(Planner& planner, WriteTarget& target, uint8_t events,
                          std::span<RowUpdate* const> updates) {
  const Table& table = *target.table;
  planner.body.returns_modified_rows |= target.returns_rows && events != kInsertEvent;
  bool may_change_any_column = false;
  for (const Trigger& trigger : table.triggers) {
    const auto assigns_listed_column = [&](const RowUpdate* update) {
      return assigns_any_column(table, *update, trigger.columns);
    };
    auto trigger_events = static_cast<uint8_t>(trigger.events & events);
    if (!trigger.columns.empty() && std::ranges::none_of(updates, assigns_listed_column))
      trigger_events &= ~kUpdateEvent;
    if (trigger_events == 0 || !trigger.is_enabled) continue;
    target.triggers.push_back({&trigger, trigger_events, planner.binder.compile_trigger(trigger)});
    planner.add_plan_size(64 * target.triggers.back().function.record.body.size());
    planner.fires_triggers = true;
    may_change_any_column |=
        trigger.is_before && trigger.is_row_level && (trigger_events & kUpdateEvent) != 0;
  }
  bool may_change_key = (events & kDeleteEvent) != 0;
  for (RowUpdate* update : updates) {
    if (may_change_any_column) *update = plan_row_update(table, std::move(update->assignments), true);
    may_change_key |= update->affects_references;
  }
  planner.plan.may_cascade |= may_change_key && !table.referenced_columns.empty();
}

void plan_merge_triggers(Planner& planner, ModifyPlan& merge) {
  uint8_t events = 0;
  std::vector<RowUpdate*> updates;
  for (MergeAction& action : merge.merge_actions) {
    if (!action.does_nothing)
      events |= action.insert ? kInsertEvent : action.update ? kUpdateEvent : kDeleteEvent;
    if (action.update) updates.push_back(&*action.update);
  }
  plan_target_triggers(planner, merge.target, events, updates);
  for (MergeAction& action : merge.merge_actions) {
    if (action.insert) plan_triggers(planner, *action.insert);
  }
}

}  // namespace

void plan_triggers(Planner& planner, InsertPlan& insert) {
  if (insert.conflict_action != ConflictAction::kUpdate)
    return plan_target_triggers(planner, insert.target, kInsertEvent, {});
  plan_target_triggers(planner, insert.target, kInsertEvent | kUpdateEvent,
                       std::array{&insert.conflict_update});
}

void plan_triggers(Planner& planner, ModifyPlan& modify) {
  if (!modify.merge_actions.empty()) return plan_merge_triggers(planner, modify);
  if (!modify.update) return plan_target_triggers(planner, modify.target, kDeleteEvent, {});
  plan_target_triggers(planner, modify.target, kUpdateEvent, std::array{&*modify.update});
}

}  // namespace redoguard::sql
