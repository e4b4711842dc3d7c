#pragma once

#include "query/sql/executor/row_buffer.h"
#include "query/sql/executor/row_sorter.h"

namespace redoguard::sql {

// Finds the rows with a key, in the order of their addition. A table that spills is sorted by hash value, and
// keeps the last hash value of each small block in memory. So a lookup reads one block, and a join yields its
// rows in the same order. Methods throw SqlError.
class RowHashTable {
 public:
  // The visitors return whether they need more rows. A row is valid during the call.
  using RowVisitor = absl::FunctionRef<bool(ByteSpan row)>;
  using KeyedRowVisitor = absl::FunctionRef<bool(const KeyedRow&)>;

  explicit RowHashTable(std::string_view operation);
  ~RowHashTable();

  // These two need a current WorkMeter, and a table uses only one of them.
  void add_row(ByteSpan key, ByteSpan row);
  // Adds an empty row, which it may omit if `key` exists.
  void add_key(ByteSpan key);
  // Precedes the remaining methods.
  void finish_build();

  [[nodiscard]] bool is_empty() const { return keys_ && keys_->get_keys().empty(); }
  // These two return false if the visitor has.
  bool visit_matches(ByteSpan key, RowVisitor visit_row) const;
  // The order depends on hash values.
  bool visit_all_rows(KeyedRowVisitor visit_row) const;

 private:
  struct ChainedRow {
    ByteSpan bytes;
    ChainedRow* next = nullptr;  // With the same key.
  };
  struct SpilledTable;

  bool visit_chain(size_t key_index, RowVisitor visit_row) const;
  void spill_large_table();

  std::string_view operation_;
  std::optional<KeyTable> keys_;  // Empty once the table has spilled.
  // The first and last row of each key.
  std::optional<std::pmr::vector<std::pair<ChainedRow*, ChainedRow*>>> chains_;
  std::unique_ptr<SpilledTable> spilled_;
};

}  // namespace redoguard::sql
