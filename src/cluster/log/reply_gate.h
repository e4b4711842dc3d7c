#pragma once

#include "cluster/log/program_task.h"
#include "cluster/log/reply_queue.h"
#include "common/base/check.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// The only way from the log to a committing client. Whatever a program has read or written waits here for
// its protection.
class ReplyGate {
 public:
  explicit ReplyGate(WriterStatus& statistics) : statistics_(statistics) {}

  [[nodiscard]] static bool reveals_data(CommitOutcome outcome) {
    return outcome == CommitOutcome::kCommitted || outcome == CommitOutcome::kRolledBack;
  }

  void send_failure(const CommitCallback& callback, CommitOutcome outcome, ByteSpan reason,
                    RequestTimes times = {}) {
    REDOGUARD_CHECK(!reveals_data(outcome));
    ++(outcome == CommitOutcome::kUnknown ? statistics_.unknown_outcome_count : statistics_.refused_count);
    callback({outcome, {}, Bytes(reason), times});
  }

  void hold_reply(const ScnVector& dependencies, TimePoint now, Duration timeout, CommitCallback callback,
                  CommitResult result) {
    replies_.add_reply(dependencies, now + timeout, {std::move(callback), std::move(result), now});
  }

  // Requires that the leases of the instance hold.
  void release_replies(const ScnVector& protected_vector, TimePoint now) {
    replies_.release_covered(protected_vector, [now](Reply& reply) {
      reply.result.times.protection = now - reply.hold_time;
      reply.callback(std::move(reply.result));
    });
  }

  void expire_replies(const Expiry& expiry, TimePoint now) {
    replies_.release_expired(expiry.time, [&](const Reply& reply) {
      send_failure(reply.callback, expiry.get_outcome(reply.result.scn), expiry.reason,
                   {reply.result.times.execution, now - reply.hold_time});
    });
  }

  [[nodiscard]] size_t get_held_count() const { return replies_.get_size(); }
  [[nodiscard]] bool is_empty() const { return replies_.is_empty(); }

 private:
  struct Reply {
    CommitCallback callback;
    CommitResult result;
    TimePoint hold_time;
  };

  WriterStatus& statistics_;
  ReplyQueue<Reply> replies_;
};

}  // namespace redoguard
