#pragma once

#include <optional>
#include <vector>

#include "query/sql/functions/row_lock_observer.h"

namespace redoguard::sql {

class Execution;
struct EffectSite;

// Which rows the SKIP LOCKED and NOWAIT clauses of one statement get. That depends on other transactions, so
// the run that takes the locks records it, and every later run repeats it. A repetition thus skips the rows
// that have been inserted or released since, and evaluates nothing for them.
class LockDecisions {
 public:
  // `recorded` is from encode_decisions, and must outlive the run. If it is empty, the run decides anew.
  void start_run(ByteSpan recorded) {
    recorded_ = recorded;
    has_clause_ = false;
    flags_ = 0;
    current_visit.reset();
    if (!hashes_.empty()) hashes_ = std::vector<uint64_t>();
  }
  // Called before such a clause reads its rows. Returns an upper bound for the rows that SKIP LOCKED can get.
  [[nodiscard]] size_t start_clause();
  // Makes the repetitions evaluate the rows that SKIP LOCKED does not get, because one has raised an error in
  // this run.
  void require_full_scan() { flags_ |= kRequiresFullScan; }
  // Returns whether the statement gets the row, and then reports its lock to `observer`. Without `observer`,
  // no other transaction has locks. `policy` is not kWait.
  [[nodiscard]] bool try_lock_row(RowLockObserver* observer, const Table& table, ByteSpan key,
                                  LockStrength strength, LockWaitPolicy policy);
  // Precedes each operator with an effect on a row that SKIP LOCKED may skip. Returns false if a repetition
  // must omit the row, because the deciding run has neither locked it nor reached `site` with the same
  // inputs.
  [[nodiscard]] bool visit_row(Execution& execution, const EffectSite& site, const Table& table, ByteSpan key,
                               LockStrength strength);
  // Follows a write of a stored function. Throws 40001 if a repetition has made it for `current_visit`, and
  // the deciding run has made none: a subquery or the function itself has read data that has changed since.
  void verify_write();
  // Returns true only if try_lock_row would not get the row for SKIP LOCKED, and a repetition has no effect
  // to repeat for it. It requests no lock. Without `observer`, the deciding run skips no row.
  [[nodiscard]] bool is_row_skipped(RowLockObserver* observer, const Table& table, ByteSpan key,
                                    LockStrength strength) const;
  // Empty if the run has reached no such clause, or has repeated its decisions.
  [[nodiscard]] Bytes encode_decisions() { return has_clause_ ? encode_hashes() : Bytes(); }

  // Of the last visit_row, unless the row is known to be locked. The locking clause restores it.
  std::optional<uint64_t> current_visit;

 private:
  enum Flag : uint8_t { kRequiresFullScan = 1, kHasVisitedRows = 2 };

  void remove_duplicate_hashes();
  [[nodiscard]] Bytes encode_hashes();
  [[nodiscard]] bool has_recorded_flag(Flag flag) const {
    return !recorded_.empty() && (recorded_.back() & flag) != 0;
  }
  [[nodiscard]] bool is_recorded(uint64_t hash) const;

  ByteSpan recorded_;  // The sorted hashes, and then one byte with `flags_`.
  bool has_clause_ = false;
  uint8_t flags_ = 0;
  // Of the rows that SKIP LOCKED has locked, that NOWAIT has been refused, and that have passed visit_row,
  // and of the visits with a write.
  std::vector<uint64_t> hashes_;
};

}  // namespace redoguard::sql
