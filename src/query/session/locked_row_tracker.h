#pragma once

#include <deque>
#include <map>
#include <memory>

#include "query/session/write_set.h"

namespace redoguard {

// The locked rows of a query that is fetched in parts. PostgreSQL skips one that its own transaction has
// changed before the fetch. A commit could not repeat that, so such a fetch gets 0A000. So does one for which
// a VOLATILE function reads a table that the transaction has changed since the query started.
class LockedRowTracker final : public sql::RowLockObserver {
 public:
  explicit LockedRowTracker(std::shared_ptr<const WriteSet> writes) : writes_(std::move(writes)) {}

  void record_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override;
  bool try_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    record_row_lock(table, key, strength);
    return true;
  }
  void record_unique_key(const sql::Table& /*table*/, const TreeId& /*tree*/, ByteSpan /*key*/,
                         sql::UniqueKeyAccess /*access*/) override {}
  void record_volatile_read(const sql::Table& table) override;

  // The rows that were locked since the last call belong to the next result row.
  void finish_result_row() { ++result_row_count_; }
  // Notes the content of the rows that have none yet. `run` shows the pages of the query, but no statement
  // may be running on it.
  void read_original_rows(const RunContext& run);
  // Forgets the rows of the next result row. Throws 0A000 if one of them differs in `run`, unless that is
  // nullptr.
  void check_next_result_row(const RunContext* run);
  // Throws 0A000 if a table has changed that a function has read after the last checked row.
  void check_volatile_reads();
  [[nodiscard]] bool has_refused_fetch() const { return has_refused_fetch_; }
  [[nodiscard]] size_t get_memory_size() const { return memory_size_; }

 private:
  struct LockedRow {
    uint64_t result_index = 0;
    TreeId tree;
    Bytes key;
    std::optional<size_t> content_hash;  // nullopt for an absent row.
  };

  [[noreturn]] void refuse_fetch(std::string_view construct);

  std::shared_ptr<const WriteSet> writes_;
  std::map<std::string, uint64_t> last_read_indexes_;  // By table, the last result row of a volatile read.
  bool has_refused_fetch_ = false;
  std::deque<LockedRow> rows_;
  size_t unread_count_ = 0;  // The last elements of `rows_` lack their content.
  uint64_t result_row_count_ = 0;
  uint64_t checked_row_count_ = 0;
  size_t memory_size_ = 0;
};

}  // namespace redoguard
