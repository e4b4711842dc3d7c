#include "query/session/session_activity.h"

#include "query/sql/types/text.h"

namespace redoguard {

void SessionActivity::end_commit(const CommitResult& result, uint64_t transaction_count,
                                 CommitLatencies& latencies) const {
  if (result.outcome != CommitOutcome::kCommitted) return;
  const Duration execution = request_times.execution - times_before_commit.execution;
  const Duration protection = request_times.protection - times_before_commit.protection;
  // The log reads its clock once per batch, which may have begun before the submission.
  const Duration total = std::max(TimePoint::clock::now() - commit_start_time, execution + protection);
  latencies.total.add_samples(total, transaction_count);
  latencies.session.add_samples(total - execution - protection, transaction_count);
  latencies.execution.add_samples(execution, transaction_count);
  latencies.protection.add_samples(protection, transaction_count);
}

void SessionActivity::truncate_last_statement() {
  last_statement = std::make_shared<const sql::Statement>(sql::Statement{
      .text = std::string(sql::get_character_prefix(last_statement->text, kMaxReportedQueryLength))});
}

}  // namespace redoguard
