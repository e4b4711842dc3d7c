#pragma once

#include "cluster/shipping/frame_assembler.h"
#include "cluster/shipping/messages.h"
#include "cluster/shipping/stream_appender.h"

namespace redoguard {

// Appends the shipped chunks of one stream to the standby's storage: each byte once, and only whole frames
// that continue the checksum chain.
class IngestedStream {
 public:
  IngestedStream(EventLoop& loop, const std::string& site, DatabaseId database_id, StreamIndex stream,
                 FencingToken token, std::function<void()> on_open,
                 std::function<void(const FrameBatch&)> on_durable);

  // Requires an open appender.
  void receive_chunk(RedoChunk chunk);

  [[nodiscard]] const StreamAppender& get_appender() const { return appender_; }
  [[nodiscard]] AcknowledgedStream get_acknowledgement() const;
  [[nodiscard]] InstanceId get_shipper() const { return shipper_; }
  [[nodiscard]] const std::string& get_failure() const {
    return refusal_.empty() ? appender_.get_failure() : refusal_;
  }

 private:
  DatabaseId database_id_;
  StreamIndex stream_;
  FrameAssembler assembler_;
  StreamAppender appender_;
  InstanceId shipper_;
  std::string refusal_;  // Why the last frames did not continue the stream.
  uint32_t refusal_count_ = 0;
  uint32_t write_progress_count_ = 0;
};

}  // namespace redoguard
