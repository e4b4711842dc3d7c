#pragma once

#include "query/sql/executor/row_buffer.h"
#include "query/sql/executor/spilled_run.h"

namespace redoguard::sql {

// Like RowBuffer, but the rows that do not fit into memory follow in a temporary file.
class RowSpool {
 public:
  explicit RowSpool(std::string_view operation) : first_rows_(operation) {}

  void add_row(ByteSpan row) {
    if (!later_rows_ && !first_rows_.should_spill()) return first_rows_.add_row(row);
    if (!later_rows_) later_rows_.emplace(std::make_shared<TemporaryFile>());
    later_rows_->append_row({{}, row});
  }

  // A row is valid during the call. Returns false if `visit_row` has. Visits may nest.
  bool visit_rows(absl::FunctionRef<bool(ByteSpan row)> visit_row) {
    for (const ByteSpan row : first_rows_.get_rows()) {
      if (!visit_row(row)) return false;
    }
    if (!later_rows_) return true;
    later_rows_->finish_run();
    SpilledRunReader reader(*later_rows_);
    while (const std::optional<KeyedRow> spilled = reader.read_next_row()) {
      if (!visit_row(spilled->row)) return false;
    }
    return true;
  }

 private:
  RowBuffer first_rows_;
  std::optional<SpilledRun> later_rows_;
};

}  // namespace redoguard::sql
