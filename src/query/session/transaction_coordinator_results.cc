// The methods of TransactionCoordinator that replace the unsent results of a snapshot, and that stream large
// results.

#include <algorithm>
#include <set>

#include "common/base/reused_buffer.h"
#include "query/session/transaction_coordinator.h"

namespace redoguard {
namespace {

// Only lets the verification yield and be cancelled.
class SilentStream final : public ResultStream {
 public:
  explicit SilentStream(SessionContext& context) : context_(context) {}

  void start_statement(size_t /*statement_index*/) override {}
  void reserve_row(size_t /*row_size*/) override {}
  void write_messages(ByteSpan /*messages*/) override {}
  void check_for_interrupt() override { context_.yield_to_other_sessions(); }

 private:
  SessionContext& context_;
};

}  // namespace

void TransactionCoordinator::forget_unsent_results() {
  clear_buffer(unsent_results_, SessionContext::kMaxRetainedBufferSize);
  ++unsent_generation_;
}

void TransactionCoordinator::add_unsent_result(const SnapshotExecution::UnsentResult& result,
                                               bool is_from_started_portal) {
  if (std::exchange(unsent_flush_count_, context_.flush_count) != context_.flush_count)
    forget_unsent_results();
  unsent_results_.push_back({make_gap(result.statement_index, result.output_offset, result.row_limit),
                             context_.output.size() - result.output_offset, is_from_started_portal});
}

void TransactionCoordinator::record_unsent_result(const SnapshotExecution& execution) {
  if (const auto result = execution.find_unsent_result()) add_unsent_result(*result, false);
}

void TransactionCoordinator::record_unsent_fetch(Portal& portal,
                                                 const std::optional<SnapshotExecution::UnsentResult>& result,
                                                 bool was_started) {
  const bool has_earlier_fetches =
      !portal.unsent_generation || (has_unsent_results() && portal.unsent_generation == unsent_generation_);
  portal.unsent_generation = 0;
  if (!result || !has_earlier_fetches) return;
  add_unsent_result(*result, was_started);
  portal.unsent_generation = unsent_generation_;
  portal.statement_index = result->statement_index;
}

bool TransactionCoordinator::can_replace_all_results() const {
  std::set<size_t> statement_indexes;
  for (const ReplaceableResult& result : unsent_results_)
    statement_indexes.insert(result.gap.statement_index);
  const auto has_result = [](const LoggedStatement& logged) {
    return logged.action != StatementAction::kDescribe || !logged.digest.empty();
  };
  return is_whole_transaction() && std::ranges::count_if(transaction.program.get_statements(), has_result) ==
                                       std::ssize(statement_indexes);
}

bool TransactionCoordinator::replace_unsent_results(ResultMode result_mode) {
  result_mode_ = result_mode;
  has_divided_results_ = std::ranges::any_of(unsent_results_, &ReplaceableResult::is_from_started_portal);
  gaps_ = reopen_gaps(unsent_results_, transaction.program, context_.output);
  forget_unsent_results();
  context_.completed_output_size = gaps_.front().output_offset;
  return commit_transaction();
}

bool TransactionCoordinator::commit_with_discarded_rows() {
  const auto can_stream = [this](const ReplaceableResult& result) {
    return transaction.program.get_statement(result.gap.statement_index).statement->kind !=
           sql::StatementKind::kCopyTo;
  };
  if (!can_replace_all_results() || transaction.snapshot.is_scn_revealed() ||
      !std::ranges::all_of(unsent_results_, can_stream))
    return stop_deferring();
  context_.has_discarded_rows = false;
  return replace_unsent_results(ResultMode::kDigests);
}

bool TransactionCoordinator::handle_large_output() {
  if (result_mode_ == ResultMode::kDigests) {
    transaction.program.restore_parameters();
    restart_command_batch(Mode::kOnSnapshot);
    context_.stop_holding_output();
    return false;
  }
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
  end_position.statement_count =
      std::ranges::max(gaps, {}, &ResponseSlot::statement_index).statement_index + 1;
  program.truncate_to(end_position);
  portals.visit_entries([](Portal& portal) { portal.suspended_execution.reset(); });
  if (is_committed) {
    context_.reset_retry_deadline();
    context_.start_timer(0s);
  }
  TransactionSnapshot& snapshot = transaction.snapshot;
  const TransactionSnapshot::SavedSnapshot first_snapshot = snapshot.take_snapshot();
  snapshot.restore_snapshot(first_snapshot);
  GapStream stream(gaps, results, program, context_);
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    if (first_snapshot.commit_point->scn < *read_scn) {
      snapshot.advance_to_scn(*read_scn);
      const TransactionSnapshot::SavedSnapshot read_snapshot = snapshot.take_snapshot();
      // Only the first snapshot was registered before the commit, so it is preferred if its results are
      // equal.
      snapshot.restore_snapshot(first_snapshot);
      if (SilentStream silent_stream(context_); replay_statements(&silent_stream))
        snapshot.restore_snapshot(read_snapshot);
    }
    while (!stream.is_complete()) {
      if (const std::optional<StatementConflict> conflict = replay_statements(&stream)) {
        sql::throw_error(sqlstate::kInternalError,
                         "a result differs on the snapshot: statement_index={} read_scn={}",
                         conflict->statement_index, *read_scn);
      }
      stream.finish_pass();
    }
  });
  if (!error) return;
  // The error follows the responses so far, of which some may have been sent.
  rewind_point_->output_size = context_.completed_output_size = context_.output.size();
  if (!is_committed) {
    const bool is_explicit = gaps_[result_count].block == TransactionBlock::kExplicit;
    fail_round(std::move(*error), is_explicit ? TransactionBlock::kFailed : TransactionBlock::kIdle);
  }
  commit_variables();
  // Any other SQLSTATE would claim that nothing is committed.
  fail_commit(
      context_.environment.counters.unknown_commit_count,
      {sqlstate::kTransactionResolutionUnknown,
       fmt::format("the transaction is committed, but its results are incomplete: {}", error->what())});
}

bool TransactionCoordinator::try_replay_statements() {
  if (!transaction.state.needs_replay) return true;
  if (replay_statements()) {
    transaction.snapshot.release_snapshot();
    return false;
  }
  transaction.state.needs_replay = false;
  transaction.replayed_statement_count = transaction.program.get_statement_count();
  return true;
}

}  // namespace redoguard
