#include "cluster/writer/committer.h"

namespace redoguard {

bool Committer::finish_transaction(WriterTransaction& transaction, WriterRun& run, bool should_commit,
                                   ByteSpan output) {
  REDOGUARD_CHECK(!run.is_incomplete());
  ownership_.announcements.mark_pages(run.get_used_pages());
  const uint64_t record_size = should_commit ? run.prepare_record() : 0;
  if (record_size > kMaxRecordSize) {
    run.roll_back_changes();
    answer_transaction(
        transaction, CommitOutcome::kTooLarge,
        fmt::format("the transaction needs {} bytes of redo; the limit is {}", record_size, kMaxRecordSize));
    return false;
  }
  const std::optional<StoredValues>& values = transaction.task.header.values;
  ResultHeader result{.outcome = should_commit ? CommitOutcome::kCommitted : CommitOutcome::kRolledBack,
                      .record_size = static_cast<uint32_t>(record_size)};
  if (record_size == 0) {
    run.roll_back_changes();
  } else {
    // A cut at the watermark would otherwise keep the record and lose its values.
    if (values && !is_mutation_enabled(Mutation::kCommitBelowValues))
      channel_.get_clock().advance_to(values->scn);
    result.scn = channel_.issue_scn();
    if (values && values->has_expired(result.scn, reference_horizon_) &&
        !is_mutation_enabled(Mutation::kSkipHorizonCheck)) {
      run.roll_back_changes();
      answer_transaction(
          transaction, CommitOutcome::kValuesExpired,
          fmt::format("the values may have been deleted: values_scn={} scn={}", values->scn, result.scn));
      return false;
    }
    if (values && !is_mutation_enabled(Mutation::kOmitValueDependency))
      run.add_dependency(values->position.stream, values->scn);
    commit_run(run, result.scn, record_size);
  }
  sampler_.record_run(transaction.task.header, run.get_used_pages());

  result.dependencies = run.get_dependencies();
  if (is_mutation_enabled(record_size == 0 ? Mutation::kRevealWithoutProtection
                                           : Mutation::kAcknowledgeOwnStreamOnly)) {
    result.dependencies = {};
    result.dependencies[run.get_record_stream()] = result.scn;
  }
  add_result(transaction, result, output);
  return should_commit;
}

void Committer::commit_internal_run(WriterRun& run) {
  ownership_.announcements.mark_pages(run.get_used_pages());
  const uint64_t record_size = run.prepare_record();
  if (record_size == 0) return run.roll_back_changes();
  commit_run(run, channel_.issue_scn(), record_size);
}

void Committer::commit_part(absl::FunctionRef<void(Scn, Bytes&)> append_record) {
  const size_t frame_size = batch_.frame.size();
  batch_.last_scn = channel_.issue_scn();
  append_record(batch_.last_scn, batch_.frame);
  records_size_ += batch_.frame.size() - frame_size;
}

void Committer::commit_run(WriterRun& run, Scn scn, uint64_t record_size) {
  run.commit_changes(scn, batch_.frame);
  for (const PageId page_id : run.get_changed_hints()) ownership_.publish_hint(page_id);
  batch_.last_scn = scn;
  records_size_ += record_size;
}

void Committer::add_result(WriterTransaction& transaction, ResultHeader result, ByteSpan output) {
  result.id = transaction.task.header.id;
  result.size = static_cast<uint32_t>(output.size());
  const TaskHeader& task = transaction.task.header;
  const bool is_read =
      (task.kind == TaskKind::kPointLookup || task.routing_key.needs_coordinator) && result.scn == Scn{};
  (is_read ? reads_.results : batch_.results).push_back(result);
  (is_read ? reads_.outputs : batch_.outputs) += output;
  acquirer_.release_pages(transaction);
  transactions_.erase_transaction(transaction);
}

}  // namespace redoguard
