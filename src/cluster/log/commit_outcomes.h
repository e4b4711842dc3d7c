#pragma once

// An outcome record says that a record of its frame committed a forwarded program. If the executor leaves
// before it has sent the result, the origin finds the outcome record, or knows from its absence that it may
// run the program again.
//
// The values of a frame that also has records end with its outcome records and their size in 32 bits. No row
// references them, and only the epoch that wrote them reads them.

#include "cluster/log/program_task.h"
#include "common/protocol/storage_messages.h"

namespace redoguard {

struct CommitOutcomeRecord {
  TransactionId id;
  Scn scn;
  ByteSpan output;
};

// Replaces `block` with the end of the values of a frame with `results`. Returns the number of outcome
// records.
size_t encode_outcome_records(const std::vector<ResultHeader>& results, const SharedBytes& outputs,
                              InstanceId executor, Bytes& block);

// Reads the outcome records in one range of a stream. `on_end` may destroy the scanner.
class CommitOutcomeScanner {
 public:
  struct Callbacks {
    std::function<void(const CommitOutcomeRecord&)> on_outcome_record;
    // `is_complete`: storage had the whole range, and all of it is of `epoch`.
    std::function<void(bool is_complete)> on_end;
  };

  // `range` is not empty.
  CommitOutcomeScanner(EventLoop& loop, const std::string& site, Epoch epoch, const StreamRange& range,
                       Callbacks callbacks);

 private:
  void read_frames();
  [[nodiscard]] bool scan_frames(ByteSpan frames);

  RpcClient storage_;
  Epoch epoch_;
  StreamRange remaining_range_;
  Callbacks callbacks_;
};

}  // namespace redoguard
