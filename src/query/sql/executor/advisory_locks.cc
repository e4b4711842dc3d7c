#include "query/sql/executor/advisory_locks.h"

#include <algorithm>

#include "query/sql/executor/lock_decisions.h"
#include "query/sql/parser/parse_tree.h"

namespace redoguard::sql {
namespace {

// Starts each key, and names the table of these locks. No identifier has a zero byte.
constexpr ByteSpan kAdvisoryLockName{"\0advisory", 9};

}  // namespace

Value take_advisory_lock(const Execution& execution, const Expression& call,
                         std::span<const Value> arguments) {
  static const Table table{.name = std::string(kAdvisoryLockName), .tree = kCatalogTree};
  if (std::ranges::any_of(arguments, &Value::is_null)) return {};
  Bytes key(kAdvisoryLockName);
  for (const Value argument : arguments) key.append(get_object_bytes(argument.get_integer()));
  std::ignore = TreeStore(execution.buffers.store.get_run()).find_value(table.tree, key);
  const AdvisoryLockFunction& function = kAdvisoryLockFunctions[call.integer];
  const LockStrength strength = function.is_shared ? LockStrength::kShare : LockStrength::kUpdate;
  LockDecisions* decisions = execution.context.lock_decisions;
  if (function.waits || decisions == nullptr) {
    execution.record_requested_lock(table, key, strength);
    return function.waits ? Value::make_bytes("") : Value::make_boolean(true);
  }
  std::ignore = decisions->start_clause();
  return Value::make_boolean(decisions->try_lock_row(execution.context.lock_observer, table, key, strength,
                                                     LockWaitPolicy::kSkipLocked));
}

}  // namespace redoguard::sql
