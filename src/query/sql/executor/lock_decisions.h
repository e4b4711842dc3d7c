#pragma once

#include <vector>

#include "query/sql/functions/row_lock_observer.h"

namespace redoguard::sql {

// Which rows the SKIP LOCKED and NOWAIT clauses of one statement get. That depends on other transactions, so
// the run that takes the locks records it, and every later run repeats it. A repetition thus skips the rows
// that have been inserted or released since.
class LockDecisions {
 public:
  // `recorded` is from encode_decisions, and must outlive the run. If it is empty, the run decides anew.
  void start_run(ByteSpan recorded) {
    recorded_ = recorded;
    has_clause_ = false;
    requires_full_scan_ = false;
    if (!hashes_.empty()) hashes_ = std::vector<uint64_t>();
  }
  // Called before such a clause reads its rows. Returns an upper bound for the rows that SKIP LOCKED can get.
  [[nodiscard]] size_t start_clause();
  // Makes the repetitions evaluate the rows that SKIP LOCKED does not get, because one has raised an error or
  // had a side effect in this run.
  void require_full_scan() { requires_full_scan_ = true; }
  // Returns whether the statement gets the row, and then reports its lock to `observer`. Without `observer`,
  // no other transaction has locks. `policy` is not kWait.
  [[nodiscard]] bool try_lock_row(RowLockObserver* observer, const Table& table, ByteSpan key,
                                  LockStrength strength, LockWaitPolicy policy);
  // Returns true only if try_lock_row would not get the row for SKIP LOCKED. It requests no lock.
  [[nodiscard]] bool is_row_skipped(RowLockObserver* observer, const Table& table, ByteSpan key,
                                    LockStrength strength) const;
  // Empty if the run has reached no such clause, or has repeated its decisions.
  [[nodiscard]] Bytes encode_decisions() { return has_clause_ ? encode_hashes() : Bytes(); }

 private:
  [[nodiscard]] Bytes encode_hashes();
  [[nodiscard]] bool repeats_full_scan() const { return !recorded_.empty() && recorded_.back() != '\0'; }
  [[nodiscard]] bool is_recorded(uint64_t hash) const;

  ByteSpan recorded_;  // The sorted hashes, and then one byte with `requires_full_scan_`.
  bool has_clause_ = false;
  bool requires_full_scan_ = false;
  std::vector<uint64_t>
      hashes_;  // Of the rows that SKIP LOCKED has locked, and that NOWAIT has been refused.
};

}  // namespace redoguard::sql
