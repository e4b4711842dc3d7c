#pragma once

#include "cluster/apply/checkpointer.h"
#include "cluster/apply/handoff_buffer.h"
#include "common/protocol/handoff_messages.h"

namespace redoguard {

// Joins the shards' parts of each handoff segment and sends it to storage. A segment that is lost leaves a
// gap, which makes the log unusable until the page writes have passed it.
class HandoffWriter {
 public:
  HandoffWriter(EventLoop& loop, const ApplierSettings& settings, const std::string& site, FencingToken token,
                Scn start_scn)
      : settings_(settings),
        token_(token),
        storage_(loop, {site, {}, Service::kPageStorage}),
        scn_(start_scn) {}

  // Returns false if the log has reached `end`, or the previous segment is incomplete. Otherwise add_part
  // must follow for each worker.
  [[nodiscard]] bool start_segment(Epoch epoch, const MergePosition& end, Scn written_scn, PageId page_limit,
                                   const PartRetention& part_retention);
  void add_part(HandoffPart part);
  void invalidate_log() { storage_.send_notification(InvalidateHandoffLog{token_}); }

 private:
  const ApplierSettings& settings_;
  const FencingToken token_;
  RpcClient storage_;
  Scn scn_;
  HandoffSegment segment_;
  std::vector<Bytes> parts_;
  uint32_t missing_part_count_ = 0;
};

}  // namespace redoguard
