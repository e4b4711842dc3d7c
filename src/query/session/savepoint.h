#pragma once

#include <utility>

#include "query/session/session_variables.h"

namespace redoguard {

// An immutable node of a transaction's stack of savepoints. A copy of the innermost pointer preserves the
// whole stack, so a rewind restores it.
struct Savepoint {
  // Recursive destruction of a deep stack would overflow the fiber's stack.
  ~Savepoint() {
    while (parent.use_count() == 1) parent = std::exchange(parent->parent, nullptr);
  }

  mutable std::shared_ptr<const Savepoint> parent;
  std::string name;
  uint64_t number = 0;     // Increases with each savepoint of the session.
  size_t memory_size = 0;  // Including the outer savepoints.
  // The remaining fields describe the transaction at SAVEPOINT.
  size_t statement_count = 0;
  SessionVariables variables;
  std::shared_ptr<const Bytes> constraint_modes;
  bool has_write = false;
  bool is_read_only = false;
  bool restores_read_write_mode = false;  // This savepoint or an outer one is not read-only.
};

using SavepointPointer = std::shared_ptr<const Savepoint>;

}  // namespace redoguard
