#pragma once

// A large DELETE on a writer finds its rows and index entries without locks, and locks their pages only to
// confirm and erase them. See "Prepared deletes" in the README of the tree.

#include "query/sql/executor/execution.h"

namespace redoguard::sql {

// What a DELETE does with a row apart from erasing it and its index entries.
class DeletedRowRecorder {
 public:
  virtual ~DeletedRowRecorder() = default;
  // Only for a table that foreign keys reference, and in the order of the scan.
  virtual void record_referenced_row(ByteSpan key, ByteSpan value) = 0;
  // In any order. `index_entries` are from append_index_entry.
  virtual void record_erased_row(ByteSpan key, ByteSpan value, ByteSpan index_entries) = 0;
};

// Returns false, and has changed nothing, if the statement must scan and erase row by row instead. Requires a
// DELETE without `input`, whose changes no enclosing statement hides.
[[nodiscard]] bool try_prepared_delete(Execution& execution, const ModifyPlan& modify,
                                       DeletedRowRecorder& recorder);

}  // namespace redoguard::sql
