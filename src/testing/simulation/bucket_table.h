#pragma once

// A table with long, scattered keys, whose trees form buckets within a simulated second. Each statement also
// runs on a narrow copy, which stays in plain leaves, and both must return the same rows.

#include "testing/simulated_environment/scheduler.h"
#include "testing/simulation/sql_adapter.h"

namespace redoguard {

class BucketTable {
 public:
  static constexpr const char* kName = "scattered_rows";

  explicit BucketTable(Scheduler& scheduler);

  // May be repeated.
  [[nodiscard]] static SqlTransaction make_creation();
  [[nodiscard]] SqlTransaction draw_write();
  [[nodiscard]] SqlTransaction draw_read();
  // `result` is that of draw_write or draw_read. Throws Violation if the two tables differ.
  static void compare_results(const SqlResult& result);
  // Compares all rows in `run`, and logs the kinds of bucket pages that the table has.
  static void check_rows(const RunContext& run);

 private:
  [[nodiscard]] std::string make_key(uint64_t id) const;
  [[nodiscard]] uint64_t draw_known_id();
  [[nodiscard]] std::string draw_content();
  void add_insert(SqlTransaction& transaction, uint64_t id);
  void add_update(SqlTransaction& transaction, uint64_t id);
  // `format` has placeholders for the table, the key column and the result columns. $1 and $2 are keys.
  void add_range_statement(SqlTransaction& transaction, std::string_view format, uint64_t max_id_count);

  Scheduler& scheduler_;
  const size_t prefix_size_;   // Common to all keys, so it also lengthens the bounds in directories.
  std::vector<uint64_t> ids_;  // Of all inserts, whatever their outcome.
};

}  // namespace redoguard
