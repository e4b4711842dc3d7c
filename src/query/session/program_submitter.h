#pragma once

#include "query/program/program_builder.h"
#include "query/session/session_context.h"

namespace redoguard {

// Submits the programs of one session, and decides what its transactions reserve. After a serialization
// failure the next attempt keeps the age of the first one, and reserves the rows of the statements that
// failed.
class ProgramSubmitter {
 public:
  // After this many consecutive failures, the first statement also reserves the leaves on which they
  // occurred. That covers the transactions that cannot be previewed.
  static constexpr uint32_t kConflictCountForLeafReservation = 2;
  static constexpr Duration kMaxReservationDuration = 2s;

  explicit ProgramSubmitter(SessionContext& context) : context_(context) {}
  ProgramSubmitter(const ProgramSubmitter&) = delete;
  ProgramSubmitter& operator=(const ProgramSubmitter&) = delete;
  ~ProgramSubmitter() { release_reservations(); }

  [[nodiscard]] bool should_reserve_rows(const sql::Statement& statement) const;

  // Waits for the outcome, which is never ProgramStatus::kQueued. The output of kCancelled is the message for
  // the client.
  [[nodiscard]] CommitResult submit_commit(ProgramBuilder& builder, WallTime transaction_time,
                                           ResultMode result_mode = ResultMode::kMessages);
  // Returns the output, or nullopt unless its status is kCompleted. `builder` keeps its parameters. Throws
  // 57014 if it is cancelled while waiting.
  [[nodiscard]] std::optional<Bytes> submit_preview(ProgramBuilder& builder, WallTime transaction_time,
                                                    const std::vector<PageId>& leaves = {});
  // Runs a transaction that only reads. Returns and throws like submit_preview.
  [[nodiscard]] std::optional<Bytes> submit_short_read(ProgramBuilder& builder, WallTime transaction_time);
  // Cancels the request if the statement is cancelled, and still waits: its record may already exist.
  // `on_wait` runs before each wait, and returns when it must run again.
  [[nodiscard]] CommitResult submit_request(CommitRequest request,
                                            const std::function<TimePoint()>& on_wait = {});
  // Returns true if it has reserved leaves. Throws like submit_preview.
  bool reserve_leaves(WallTime transaction_time);

  // Called before end_transaction for a transaction that failed validation. `statement` may be nullptr.
  void record_conflict(WallTime transaction_time, std::shared_ptr<const sql::Statement> statement,
                       std::span<const PageId> leaves);
  void end_transaction(bool is_explicit);
  void forget_conflicts();

 private:
  [[nodiscard]] ReservationRequest make_request(ProgramKind kind, WallTime transaction_time);
  void release_reservations();

  SessionContext& context_;
  std::stop_source stop_source_;
  Duration attempt_duration_{};  // Of the last transaction that failed or had reservations.

  // Of the current transaction.
  uint64_t owner_id_ = 0;          // 0 until it submits a program.
  bool has_reservations_ = false;  // Also if they are only requested.
  WallTime reservation_time_{};    // When its first preview was answered.
  bool has_new_conflict_ = false;

  // Of the consecutive failures.
  uint32_t conflict_count_ = 0;
  WallTime first_attempt_time_{};
  std::vector<std::shared_ptr<const sql::Statement>> conflicting_statements_;
  std::vector<PageId> conflicting_leaves_;
};

}  // namespace redoguard
