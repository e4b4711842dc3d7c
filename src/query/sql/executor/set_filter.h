#pragma once

#include "query/sql/executor/row_buffer.h"
#include "query/sql/executor/row_sorter.h"

namespace redoguard::sql {

// Selects the left rows of INTERSECT or EXCEPT by their keys. DISTINCT is EXCEPT without right rows.
//
// It decides at once while its keys fit into memory. After that it defers all rows: it sorts them by key,
// decides, and sorts the selected ones back into their order. So spilling changes neither rows nor order.
class SetFilter {
 public:
  struct Kind {
    bool is_intersection = false;
    bool keeps_duplicates = false;
  };

  SetFilter(WorkMeter& meter, std::string_view operation, Kind kind);

  // All right keys precede the left rows.
  void add_right_key(ByteSpan key);
  // Returns true if it has selected the row. It calls `append_row` if it defers the decision.
  [[nodiscard]] bool add_left_row(ByteSpan key, absl::FunctionRef<void(Bytes&)> append_row);
  // Visits the deferred rows that are selected, until `visit_row` returns false. Returns false then.
  bool visit_deferred_rows(absl::FunctionRef<bool(ByteSpan row)> visit_row, bool needs_order = true);

 private:
  static constexpr uint64_t kLeftRowFlag = uint64_t{1} << 63;

  struct CountedKeys {
    explicit CountedKeys(std::string_view operation) : keys(operation) {}

    KeyTable keys;
    // Of the right rows that no left row has used. Empty unless needs_counts, and each count is then 1.
    std::pmr::vector<uint64_t> counts{&keys.memory};
  };

  [[nodiscard]] bool needs_counts() const { return kind_.is_intersection || kind_.keeps_duplicates; }
  void add_right_count(uint64_t& count, uint64_t added_count) const;
  [[nodiscard]] bool select_left_row(uint64_t& count) const;
  void defer_right_key(ByteSpan key, uint64_t count);
  void spill_large_table();

  WorkMeter& meter_;
  std::string_view operation_;
  Kind kind_;
  std::optional<CountedKeys> table_;  // Exactly one of these two exists.
  // Each row starts with 8 big-endian bytes: the count of a right key, or kLeftRowFlag and a row number.
  std::optional<RowSorter> sorter_;
  uint64_t deferred_count_ = 0;
};

}  // namespace redoguard::sql
