#pragma once

#include "query/sql/executor/operators.h"

namespace redoguard::sql {

// The rows of an item of WITH that is scanned several times. All are computed at once, but as in PostgreSQL
// those that no scan reads neither fail the statement nor write.
class SharedRows {
 public:
  SharedRows(Execution& execution, const SharedQuery& query);

  // Throws the error of the query after its last row.
  bool yield_rows(const OperatorRun& run, RegisterRange columns);
  // Throws 0A000 if a function has written for a row that no scan has read.
  void check_unread_rows() const;

 private:
  const SharedQuery& query_;
  RowSpool rows_{"a WITH query"};
  RowEffectTracker effects_;
  std::optional<SqlError> error_;
  uint64_t read_row_count_ = 0;  // The end counts as a row.
};

}  // namespace redoguard::sql
