#pragma once

#include "session/program_builder.h"
#include "session/session_context.h"

namespace redoguard {

// Submits the programs of one session, and waits for the reservations of older transactions. After
// consecutive serialization failures it reserves the conflicting leaves for the session's next attempt.
class ProgramSubmitter {
 public:
  static constexpr uint32_t kConflictCountForReservation = 2;

  struct Submission {
    CommitResult result;  // Never ProgramStatus::kReserved.
    SharedBytes program;
  };

  explicit ProgramSubmitter(SessionContext& context) : context_(context) {}

  // Waits for the outcome; nothing but the end of the server interrupts that.
  [[nodiscard]] Submission submit_program(ProgramBuilder& builder, WallTime transaction_time);
  // Called at BEGIN. Returns true if it has reserved leaves. Throws 57014 if it is cancelled while waiting.
  bool reserve_leaves();
  // Called before end_transaction for a transaction that failed validation.
  void record_conflict(WallTime transaction_time, std::span<const PageId> leaves);
  void end_transaction(bool is_explicit);

 private:
  [[nodiscard]] SharedBytes build_reservation_program(Duration duration) const;
  CommitResult await_result(const SharedBytes& program);

  SessionContext& context_;
  uint32_t conflict_count_ = 0;  // Consecutive. The following members are valid if it is not 0.
  WallTime first_attempt_time_{};
  std::vector<PageId> leaves_;
  WallTime reservation_time_{};
  Duration attempt_duration_{};
  bool is_reserved_ = false;
  bool has_new_conflict_ = false;
};

}  // namespace redoguard
