#pragma once

#include <absl/container/btree_map.h>

#include "commands/changes/redo_reader.h"

namespace redoguard {

// Reads large values in batches, in the order in which their references were added.
class ValueQueue {
 public:
  explicit ValueQueue(const RedoSource& source) : source_(source) {}

  void add_reference(const ValueReference& reference) { references_.push_back(reference); }
  // Discards the references before `reference`. Empty if the value and each copy that the collector has made
  // of it are deleted or damaged. Throws TreeError.
  [[nodiscard]] std::optional<Bytes> take_value(const ValueReference& reference);

 private:
  using Relocations =
      absl::btree_multimap<ValuePosition, ValuePosition>;  // From the old to the new position.

  [[nodiscard]] std::optional<Bytes> read_relocated_value(const ValueReference& reference);
  [[nodiscard]] Relocations read_relocations() const;

  const RedoSource& source_;
  std::deque<ValueReference> references_;
  std::deque<Result<SharedBytes>> values_;  // Of the first references.
  std::optional<Relocations> relocations_;  // Of the retained redo. Read at the first missing value.
};

}  // namespace redoguard
