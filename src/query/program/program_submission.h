#pragma once

#include <absl/container/inlined_vector.h>

#include "common/protocol/commit.h"
#include "query/program/call_submission.h"

namespace redoguard {

// Turns the statements of one transaction into requests until one of them has a final result:
//   do result = submit(submission.build_request(...)); while (submission.handle_result(result));
// Usually the first is final. Only the last one can commit a change.
class ProgramSubmission {
 public:
  // A larger transaction runs at its origin, and has its values in the program. Other transactions would wait
  // behind it on the connection to an executor, and behind the single frame of its values.
  static constexpr size_t kMaxForwardedSize = 16 * kMebibyte;
  // A larger transaction is sent as it is, because its precomputed copy would double its memory.
  static constexpr size_t kMaxPrecomputedSize = 128 * kMebibyte;

  ProgramSubmission(StatementCache& cache, ProgramBuilder& builder, WallTime transaction_time, uint8_t origin,
                    SequenceLender* sequences = nullptr)
      : cache_(cache),
        builder_(builder),
        transaction_time_(transaction_time),
        origin_(origin),
        sequences_(sequences),
        sequence_position_(sequences != nullptr ? sequences->mark_position() : 0) {}

  // For a commit whose reported statements have not run anywhere, and can be repeated on a snapshot after
  // kNeedsSession. They may then take sequence values from an offer.
  void enable_calls() { are_calls_enabled_ = true; }

  // The builder must hold the same statements in each call, and needs restore_parameters before another use.
  // Long work calls `check_for_interrupt`, which may yield, and may throw 57014 or anything but an SqlError.
  [[nodiscard]] CommitRequest build_request(const LockRequest& lock_request,
                                            absl::FunctionRef<void()> check_for_interrupt);
  // Returns true if another request must follow. Otherwise `result` is that of the transaction.
  [[nodiscard]] bool handle_result(CommitResult& result);

 private:
  // Plans what it can, and returns the names of the tables whose definitions it needs for the rest.
  std::vector<std::string> plan_statements(absl::FunctionRef<void()> check_for_interrupt);
  // nullptr unless the statement at `index` can be precomputed.
  [[nodiscard]] const sql::Plan* find_plan(size_t index) const;
  void encode_program(const LockRequest& lock_request, absl::FunctionRef<void()> check_for_interrupt,
                      CommitRequest& request);
  // Undoes the sequence calls of the deferred statements, which an outdated plan may have made.
  void return_sequence_values();
  bool handle_catalog_result(CommitResult& result);

  StatementCache& cache_;
  ProgramBuilder& builder_;
  WallTime transaction_time_;
  uint8_t origin_;
  SequenceLender* sequences_;
  size_t sequence_position_;
  absl::InlinedVector<std::shared_ptr<CachedStatement>, 6> statements_;
  bool are_calls_enabled_ = false;
  std::optional<CallSubmission> calls_;
  size_t plannable_count_ = 0;  // The statements before the first schema change.
  uint64_t table_version_ = 0;  // That of the cache when the last program was encoded.
  bool has_requested_catalog_ = false;
  bool awaits_catalog_ = false;
  bool reports_digests_ = false;
  bool repeats_definitions_ = false;
  bool has_inline_values_ = false;
  uint32_t outdated_plan_count_ = 0;
};

}  // namespace redoguard
