// The methods of TransactionCoordinator for results that an ordinary program cannot report; see ResultMode.

#include <algorithm>

#include "query/session/transaction_coordinator.h"

namespace redoguard {

bool TransactionCoordinator::handle_large_output() {
  if (!is_deferring()) return handle_conflict(ProgramStatus::kNeedsSession, {});
  context_.set_retry_deadline();
  transaction.program.restore_parameters();
  // It keeps the page versions and the values that the commit replaces.
  if (auto error = capture_statement_error([this] { transaction.snapshot.pin_snapshot(); }))
    fail_round(std::move(*error), TransactionBlock::kIdle);
  result_mode_ = ResultMode::kDigests;
  return commit_transaction();
}

void TransactionCoordinator::insert_results(size_t result_count, Decoder& results,
                                            std::optional<Scn> read_scn) {
  ProgramBuilder& program = transaction.program;
  const std::span gaps = std::span(gaps_).first(result_count);
  if (!read_scn || gaps.empty()) return fill_gaps(gaps, results, false, program, context_);
  const bool is_committed = result_count == gaps_.size();
  program.restore_parameters();
  ProgramBuilder::Position end_position = program.get_position();
  end_position.statement_count = gaps.back().statement_index + 1;
  program.truncate_to(end_position);
  portals.visit_entries([](Portal& portal) { portal.suspended_execution.reset(); });
  if (is_committed) {
    context_.reset_retry_deadline();
    context_.start_timer(0s);
  }
  GapStream stream(gaps, results, program, context_);
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    transaction.snapshot.advance_to_scn(*read_scn);
    if (const std::optional<StatementConflict> conflict = replay_statements(&stream)) {
      sql::throw_error(sqlstate::kInternalError,
                       "a result differs on the snapshot: statement_index={} read_scn={}",
                       conflict->statement_index, *read_scn);
    }
  });
  if (!error) return stream.finish_output();
  // The error follows the responses so far, of which some may have been sent.
  rewind_point_->output_size = context_.output.size();
  if (!is_committed) {
    const bool is_explicit = gaps_[result_count].block == TransactionBlock::kExplicit;
    fail_round(std::move(*error), is_explicit ? TransactionBlock::kFailed : TransactionBlock::kIdle);
  }
  // Any other SQLSTATE would claim that nothing is committed.
  fail_commit(
      context_.environment.counters.unknown_commit_count,
      {sqlstate::kTransactionResolutionUnknown,
       fmt::format("the transaction is committed, but its results are incomplete: {}", error->what())});
}

bool TransactionCoordinator::can_replace_scn() const {
  const auto has_result = [](const LoggedStatement& logged) {
    return logged.action != StatementAction::kDescribe;
  };
  return can_rewind() && rewind_point_->state.block == TransactionBlock::kIdle &&
         !transaction.state.has_unrepeatable_call &&
         std::ranges::count_if(transaction.program.get_statements(), has_result) ==
             std::ssize(unsent_results_);
}

}  // namespace redoguard
