#pragma once

#include "query/sql/catalog/system_schema.h"

namespace redoguard::sql {

// What the relations and functions of the system catalog read.
struct SystemExecution {
  // Throws 0A000 if there is none.
  [[nodiscard]] SessionFunctions& get_session() const {
    if (context.session == nullptr) throw_unsupported("a system catalog query without a session");
    return *context.session;
  }
  [[nodiscard]] SearchPath get_search_path() const {
    return parse_search_path(get_session().get_setting("search_path"),
                             get_session().get_setting(kUserSchemaVariable));
  }

  const ExecutionContext& context;
  Arena& arena;  // For results.
  SystemSchema& schema;
};

// Computes a kExternal expression that has a name from the values of its arguments.
using SystemOperation = std::function<Value(SystemExecution& execution, std::span<const Value> arguments)>;

}  // namespace redoguard::sql
