#pragma once

// The formats of COPY.

#include <memory>
#include <span>

#include "query/sql/planner/plan.h"
#include "query/sql/types/time_zone.h"

namespace redoguard::sql {

// Converts the data of one COPY FROM into batches of encoded rows. A batch holds whole rows and is the
// `parameters` argument of Executor::execute_plan; batches may be executed one by one or concatenated.
class CopyParser {
 public:
  CopyParser(PlanPointer plan, TimeZone time_zone);
  ~CopyParser();

  // Appends the rows that `data` completes to `batch`. `data` may end anywhere. Throws SqlError.
  void parse_data(ByteSpan data, Bytes& batch);
  // Called for CopyDone: appends a last row that has no line terminator.
  void finish_data(Bytes& batch);
  [[nodiscard]] uint64_t get_row_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

[[nodiscard]] bool is_binary_copy(const Plan& plan);
// False if a trigger, or a foreign key to the same table, must see all rows of the COPY FROM as one
// statement.
[[nodiscard]] bool can_copy_in_batches(const Plan& plan);
// Appends the header line of a COPY TO, or nothing if the statement has no HEADER option.
void append_copy_header(const Plan& plan, Bytes& output);
// Appends one field of a COPY TO and the delimiter before it. A line feed ends the row.
void append_copy_field(const Plan& plan, size_t column_index, Value value, TimeZone time_zone, Bytes& output);

}  // namespace redoguard::sql
