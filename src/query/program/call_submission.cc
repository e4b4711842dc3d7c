#include "query/program/call_submission.h"

#include <map>

#include "query/program/statement_error.h"

namespace redoguard {

CallSubmission::CallSubmission(SequenceLender& lender, const ProgramBuilder& builder,
                               std::span<const std::shared_ptr<CachedStatement>> statements,
                               bool serves_deferred_statements)
    : lender_(lender),
      builder_(builder),
      statements_(statements),
      offer_(lender),
      serves_deferred_statements_(serves_deferred_statements) {
  const auto has_demand = [](const std::shared_ptr<CachedStatement>& cached) {
    return !cached->sequence_demands.empty();
  };
  if (!serves_deferred_statements || std::ranges::none_of(statements, has_demand)) return;
  for (size_t index = statements.size(), min_index = get_min_offer_index(); index-- > min_index;) {
    if (builder.get_statements()[index].action == StatementAction::kReport && has_demand(statements[index]))
      first_offer_index_ = index;
  }
}

size_t CallSubmission::get_min_offer_index() const {
  const std::span<const LoggedStatement> logged = builder_.get_statements();
  size_t index = logged.size();
  while (index > 0 && logged[index - 1].sequence_values.empty() &&
         logged[index - 1].action <= StatementAction::kReport)
    --index;
  return index;
}

void CallSubmission::add_call(size_t statement_index, ByteSpan argument_keys, ProgramPlacement& placement) {
  CallRoute& route = statements_[statement_index]->call_route;
  route.add_rows(argument_keys, placement);
  if (std::exchange(has_call_, true) || !route.should_trace_call()) return;
  traced_index_ = statement_index;
  traced_argument_keys_ = argument_keys;
}

ByteSpan CallSubmission::build_request(bool needs_report) {
  encoded_request_.clear();
  if (first_offer_index_ == kNoStatement && traced_index_ == kNoStatement && !needs_report) return {};
  CallRequest request{.first_statement_index = first_offer_index_, .traced_statement_index = traced_index_};
  for (size_t index = first_offer_index_; index < statements_.size(); ++index) {
    if (serves_deferred_statements_ && builder_.get_statements()[index].is_deferred())
      offer_.add_demands(statements_[index]->sequence_demands);
  }
  // If the run needs a value, the execution on a snapshot reports the error at the right statement.
  if (std::optional<sql::SqlError> error =
          capture_statement_error([&] { request.sequences = offer_.borrow_values(); })) {
    offer_.settle_values(nullptr);
    if (error->code == sql::sqlstate::kQueryCanceled) throw std::move(*error);
    has_failed_reservation_ = true;
  }
  Encoder(encoded_request_).write_value(request);
  return encoded_request_;
}

bool CallSubmission::handle_result(CommitResult& result, bool has_read_scn) {
  has_call_ = false;
  const uint32_t traced_index = std::exchange(traced_index_, kNoStatement);
  const std::optional<CallReport> report =
      !encoded_request_.empty() && has_output(result) ? take_call_report(result.output) : std::nullopt;
  const bool is_refused = !has_output(result) && result.outcome != CommitOutcome::kUnknown;
  if (report || is_refused) {
    // An error may show a value.
    const bool uses_values = has_status(result, ProgramStatus::kCompleted) ||
                             has_status(result, ProgramStatus::kStatementFailed) ||
                             has_status(result, ProgramStatus::kAborted);
    if (report && uses_values) record_restarts(*report);
    if (report && has_status(result, ProgramStatus::kCompleted)) correct_current_values(*report);
    offer_.settle_values(report && uses_values ? &*report : nullptr);
    if (report && has_status(result, ProgramStatus::kCompleted)) {
      for (const std::shared_ptr<CachedStatement>& cached : get_offer_statements())
        offer_.update_demands(cached->sequence_demands);
      if (traced_index != kNoStatement)
        statements_[traced_index]->call_route.record_trace(report->rows, traced_argument_keys_);
    }
  }
  return (has_status(result, ProgramStatus::kNeedsSession) || has_status(result, ProgramStatus::kConflict)) &&
         handle_shortage(result.output, has_read_scn);
}

void CallSubmission::record_restarts(const CallReport& report) {
  for (const auto& [statement_index, restart] : report.restarts) {
    if (builder_.get_statements()[statement_index].action == StatementAction::kReport)
      lender_.record_restart(restart);
  }
}

void CallSubmission::correct_current_values(const CallReport& report) {
  const std::span<const PartialSequenceUse> partial_uses = report.partial_uses;
  std::map<uint64_t, std::optional<int64_t>> last_values;
  for (const PartialSequenceUse& use : partial_uses) last_values[use.sequence_id];
  for (auto& [sequence_id, last_value] : last_values) {
    auto use = partial_uses.begin();
    for (size_t index = 0; index < statements_.size(); ++index) {
      const SequenceValues& values = builder_.get_statements()[index].sequence_values;
      uint64_t used_count = count_taken_values(values, sequence_id);
      for (; use != partial_uses.end() && use->statement_index == index; ++use) {
        if (use->sequence_id == sequence_id) used_count = std::min(used_count, use->used_count);
      }
      if (used_count > 0) last_value = get_taken_value(values, sequence_id, used_count - 1);
    }
    lender_.correct_current_value(sequence_id, last_value);
  }
}

bool CallSubmission::supplement_values(uint32_t statement_index, const MissingSequence& missing) {
  // The source of a long statement may have grown by some percent.
  constexpr uint64_t kGrowthDivisor = 8;
  constexpr uint64_t kMaxGrowthCount = 65'536;
  const std::span<const LoggedStatement> logged = builder_.get_statements().subspan(statement_index);
  uint64_t count =
      1 + std::min(count_taken_values(logged.front().sequence_values, missing.id) / kGrowthDivisor,
                   kMaxGrowthCount);
  for (const LoggedStatement& later : logged.subspan(1))
    count += count_taken_values(later.sequence_values, missing.id);
  first_offer_index_ = std::min(first_offer_index_, statement_index);
  return !has_failed_reservation_ && offer_.require_values(missing, count);
}

bool CallSubmission::handle_shortage(ByteSpan output, bool has_read_scn) {
  Decoder decoder(output);
  OutputHeader header;
  StatementConflict conflict;
  decoder.read_value(header);
  if (Scn read_scn; has_read_scn) decoder.read_value(read_scn);
  decoder.read_value(conflict);
  if (decoder.is_truncated() || !conflict.missing_sequence || conflict.statement_index >= statements_.size())
    return false;
  if (!builder_.get_statements()[conflict.statement_index].is_deferred())
    return supplement_values(conflict.statement_index, *conflict.missing_sequence);
  if (!serves_deferred_statements_) return false;
  // The demand also serves the next transaction, if this one cannot use it.
  if (!offer_.handle_shortage(*conflict.missing_sequence,
                              statements_[conflict.statement_index]->sequence_demands) ||
      has_failed_reservation_ || conflict.statement_index < get_min_offer_index())
    return false;
  first_offer_index_ = std::min(first_offer_index_, conflict.statement_index);
  return true;
}

}  // namespace redoguard
