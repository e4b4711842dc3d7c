#pragma once

#include "query/program/statement_cache.h"

namespace redoguard {

// The part of a ProgramSubmission that lets the writer run stored calls and other statements that are not
// precomputed without a session: it offers them sequence values, and names their rows for placement. A
// statement that has run on a snapshot gets an offer only if it needs more values than it took there.
class CallSubmission {
 public:
  // `statements` has one element for each statement of `builder`. Both must outlive it. Without
  // `serves_deferred_statements`, those go to a snapshot for their values.
  CallSubmission(SequenceLender& lender, const ProgramBuilder& builder,
                 std::span<const std::shared_ptr<CachedStatement>> statements,
                 bool serves_deferred_statements);

  // Whether the statement takes its sequence values from the offer, and so must not take any in the session.
  // That holds for all statements from some index on, so the values ascend in the order of the statements.
  [[nodiscard]] bool uses_offer(size_t statement_index) const {
    return statement_index >= first_offer_index_;
  }
  // The deferred statements that lack values then go to a snapshot.
  void stop_serving_deferred_statements() { serves_deferred_statements_ = false; }
  // For a statement whose arguments are precomputed.
  void add_call(size_t statement_index, ByteSpan argument_keys, ProgramPlacement& placement);
  // Returns ProgramHeader::call_request, which is valid until the next call. Throws only 57014.
  // With `needs_report` the run reports how the session must correct its current values.
  [[nodiscard]] ByteSpan build_request(bool needs_report);
  // Removes the CallReport from `result`. Returns true if another request must follow. `has_read_scn` is for
  // ResultMode::kDigests.
  [[nodiscard]] bool handle_result(CommitResult& result, bool has_read_scn);

 private:
  static constexpr uint32_t kNoStatement = CallRequest::kNoStatement;

  // The first index from which no statement has sequence values of its own or has already run.
  [[nodiscard]] size_t get_min_offer_index() const;
  [[nodiscard]] std::span<const std::shared_ptr<CachedStatement>> get_offer_statements() const {
    return statements_.subspan(std::min<size_t>(first_offer_index_, statements_.size()));
  }
  [[nodiscard]] bool handle_shortage(ByteSpan output, bool has_read_scn);
  [[nodiscard]] bool supplement_values(uint32_t statement_index, const MissingSequence& missing);
  void record_restarts(const CallReport& report);
  void correct_current_values(const CallReport& report);

  SequenceLender& lender_;
  const ProgramBuilder& builder_;
  std::span<const std::shared_ptr<CachedStatement>> statements_;
  SequenceOffer offer_;
  bool serves_deferred_statements_;
  uint32_t first_offer_index_ = kNoStatement;
  bool has_failed_reservation_ = false;
  bool has_call_ = false;  // These four describe the current request.
  uint32_t traced_index_ = kNoStatement;
  Bytes traced_argument_keys_;
  Bytes encoded_request_;
};

}  // namespace redoguard
