#pragma once

#include "query/sql/functions/catalog_object.h"
#include "query/sql/functions/expression.h"

namespace redoguard::sql {

// The numeric values are those of pg_trigger.tgtype, and part of the catalog format.
enum TriggerEvent : uint8_t { kInsertEvent = 4, kDeleteEvent = 8, kUpdateEvent = 16, kTruncateEvent = 32 };

[[nodiscard]] constexpr std::string_view get_event_name(TriggerEvent event) {
  return event == kInsertEvent   ? "INSERT"
         : event == kDeleteEvent ? "DELETE"
         : event == kUpdateEvent ? "UPDATE"
                                 : "TRUNCATE";
}

// The fields are part of the catalog format.
struct TriggerDefinition {
  std::string name;
  QualifiedName function;  // With its schema.
  std::vector<std::string> arguments;
  uint8_t events = 0;  // A set of TriggerEvent.
  bool is_before = false;
  bool is_row_level = false;
  bool is_enabled = true;
  std::vector<size_t> columns;  // UPDATE OF.
  StoredExpression condition;   // WHEN.
};

struct Trigger : TriggerDefinition {
  std::optional<Expression> bound_condition;  // Reads the columns of OLD, followed by those of NEW.
};

}  // namespace redoguard::sql
