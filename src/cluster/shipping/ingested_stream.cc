#include "cluster/shipping/ingested_stream.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {

IngestedStream::IngestedStream(EventLoop& loop, const std::string& site, DatabaseId database_id,
                               StreamIndex stream, FencingToken token, std::function<void()> on_open,
                               std::function<void(const FrameBatch&)> on_durable)
    : database_id_(database_id),
      stream_(stream),
      appender_(loop, site, stream, token,
                {.on_open =
                     [this, on_open = std::move(on_open)] {
                       assembler_ = FrameAssembler(appender_.get_durable_tail().offset);
                       on_open();
                     },
                 .on_durable = std::move(on_durable),
                 .on_progress = [this](const AppendProgress&) { ++write_progress_count_; }}) {}

void IngestedStream::receive_chunk(RedoChunk chunk) {
  assembler_.add_chunk(chunk.offset, std::move(chunk.bytes));
  for (SharedBytes frames = assembler_.take_frames(); !frames.empty(); frames = assembler_.take_frames()) {
    const StreamPosition tail = appender_.get_appended_tail();
    const auto end = validate_frames(frames.get_span(), database_id_, stream_, tail);
    if (!end) {
      if (refusal_.empty()) spdlog::error("refused shipped redo: {}", end.error().message);
      refusal_ = end.error().message;
      ++refusal_count_;
      assembler_ = FrameAssembler(tail.offset);
      return;
    }
    refusal_.clear();
    shipper_ = chunk.shipper;
    appender_.append_frames(std::move(frames), *end);
  }
}

AcknowledgedStream IngestedStream::get_acknowledgement() const {
  const StreamPosition& tail = appender_.get_durable_tail();
  const std::optional<FrameHeader> incomplete_header =
      is_mutation_enabled(Mutation::kShipPartialRecord) ? assembler_.find_incomplete_header() : std::nullopt;
  return {tail.offset,
          incomplete_header ? incomplete_header->last_scn : tail.scn,
          appender_.get_appended_tail().offset,
          assembler_.get_received_offset(),
          !refusal_.empty(),
          refusal_count_,
          write_progress_count_,
          assembler_.get_reordered_size()};
}

}  // namespace redoguard
