#pragma once

#include <absl/container/flat_hash_set.h>

#include "cluster/log/forwarding_queue.h"
#include "cluster/log/log_context.h"
#include "cluster/log/reply_queue.h"
#include "cluster/log/writer_channel.h"

namespace redoguard {

// The executor's part of a commit on the log loop: it passes the programs of all origins to the own writer,
// and their results back.
//
// A result leaves only after storage has accepted the own records that it depends on; if they were lost, the
// heartbeat of an adopter would make them look protected. It also waits until the clocks of all members have
// passed it, so that whatever its client does next gets a higher SCN.
class WriterProxy {
 public:
  using ResultHandler = std::function<void(const ResultHeader&, ByteSpan output)>;

  // `on_own_result` gets the results whose origin is this instance.
  WriterProxy(LogContext& context, WriterChannel& channel, ResultHandler on_own_result)
      : context_(context),
        channel_(channel),
        on_own_result_(std::move(on_own_result)),
        forwarded_results_(context.links) {}

  void add_task(const TaskHeader& header, SharedBytes program);
  void cancel_task(const TransactionId& id) { input_.cancellations.push_back(id); }
  void set_accepted_offset(RedoOffset offset) { input_.accepted_offset = offset; }
  // Sends the above to the writer.
  void send_input(const WriterControl& control, Scn published_scn, uint64_t max_records_size);

  // The records of `results` have been appended.
  void add_results(const std::vector<ResultHeader>& results, const SharedBytes& outputs, TimePoint deadline);
  void release_results(Scn accepted_scn);
  void expire_results(const Expiry& expiry);

  [[nodiscard]] UnfinishedPrograms find_unfinished_programs(std::vector<TransactionId> ids) const;
  [[nodiscard]] size_t get_held_result_count() const { return results_.get_size(); }
  [[nodiscard]] bool is_idle() const { return task_count_ == 0 && results_.is_empty(); }

 private:
  struct HeldResult {
    ResultHeader header;
    SharedBytes output;
  };

  void deliver_result(const ResultHeader& header, const SharedBytes& output);

  LogContext& context_;
  WriterChannel& channel_;
  ResultHandler on_own_result_;
  WriterInput input_;
  size_t task_count_ = 0;                                             // Of the tasks without a result.
  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> forwarded_ids_;  // Of those from other origins.
  ReplyQueue<HeldResult> results_;
  // Reported as unknown to another origin, which still accepts the result for kEvictionTimeout.
  ReplyQueue<HeldResult> expired_results_;
  ForwardingQueue<ForwardedResults> forwarded_results_;
};

}  // namespace redoguard
