#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/log/writer_channel.h"
#include "cluster/writer/access_sampler.h"
#include "cluster/writer/page_acquirer.h"

namespace redoguard {

// Ends transactions: it issues their SCNs, and collects their records and results for the log. Each function
// that takes a transaction releases its pages and erases it.
class Committer {
 public:
  Committer(WriterChannel& channel, uint64_t reference_horizon,
            TransactionTable<WriterTransaction>& transactions, PageOwnership& ownership,
            PageAcquirer& acquirer, AccessSampler& sampler)
      : channel_(channel),
        reference_horizon_(reference_horizon),
        transactions_(transactions),
        ownership_(ownership),
        acquirer_(acquirer),
        sampler_(sampler) {}

  // Commits or rolls back the complete `run`. Returns whether it has committed.
  bool finish_transaction(WriterTransaction& transaction, WriterRun& run, bool should_commit,
                          ByteSpan output);
  // `output` must reveal no data.
  void answer_transaction(WriterTransaction& transaction, CommitOutcome outcome, ByteSpan output) {
    add_result(transaction, {.outcome = outcome}, output);
  }
  void return_transaction(WriterTransaction& transaction, Disposition disposition) {
    const Duration extension = std::max<Duration>(transaction.deadline - transaction.initial_deadline, 0s);
    add_result(transaction, {.disposition = disposition}, encode_value(extension));
  }
  // For a complete run that has no client.
  void commit_internal_run(WriterRun& run);
  // Issues the SCN of a part, which `append_record` appends to the frame.
  void commit_part(absl::FunctionRef<void(Scn, Bytes& frame)> append_record);
  // The log cannot seal a frame beyond the first unpublished record, so call it soon.
  void publish_results() {
    channel_.publish_batch(batch_);
    channel_.publish_reads(reads_);
  }

  // The sum over all records so far.
  [[nodiscard]] uint64_t get_records_size() const { return records_size_; }

 private:
  void commit_run(WriterRun& run, Scn scn, uint64_t record_size);
  void add_result(WriterTransaction& transaction, ResultHeader result, ByteSpan output);

  WriterChannel& channel_;
  uint64_t reference_horizon_;
  TransactionTable<WriterTransaction>& transactions_;
  PageOwnership& ownership_;
  PageAcquirer& acquirer_;
  AccessSampler& sampler_;
  RecordBatch batch_;
  ReadBatch reads_;
  uint64_t records_size_ = 0;
};

}  // namespace redoguard
