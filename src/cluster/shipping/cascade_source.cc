#include "cluster/shipping/cascade_source.h"

namespace redoguard {

void CascadeSource::add_frames(StreamIndex stream, const FrameBatch& batch, uint64_t retained_size) {
  RecentFrames& frames = frames_.try_emplace(stream, batch.offset).first->second;
  // A slice keeps its whole receive buffer, which the other streams of its connection have filled.
  constexpr size_t kMinSharedSize = 64 * kKibibyte;
  const bool is_copied = retained_size > 0 && batch.frames.size() < kMinSharedSize;
  frames.add_batch(
      {batch.offset, batch.end, is_copied ? SharedBytes(Bytes(batch.frames.get_span())) : batch.frames});
  frames.set_durable_tail(batch.end.offset);
  frames.trim_batches({}, retained_size);
}

void CascadeSource::send_chunk(const CascadeChunk& request, PeerId shipper) {
  const auto frames = frames_.find(request.chunk.stream);
  if (frames == frames_.end()) return fail_shipper(shipper);
  ChunkSender::Channel& channel =
      channels_
          .try_emplace(shipper, loop_, find_sender_(request.site),
                       Address{request.site, {}, Service::kIngest}, request.chunk.route_id,
                       [this, shipper] { fail_shipper(shipper); })
          .first->second;
  RedoChunk part = request.chunk;
  for (uint64_t remaining_size = request.size; remaining_size > 0; part.offset.value += part.bytes.size()) {
    part.bytes = frames->second.find_frames(part.offset).get_slice(0, remaining_size);
    if (part.bytes.empty()) return fail_shipper(shipper);
    remaining_size -= part.bytes.size();
    part.requests_outcome_record = request.chunk.requests_outcome_record && remaining_size == 0;
    channel.send_chunk(part);
  }
}

void CascadeSource::fail_shipper(PeerId shipper) {
  remove_shipper(shipper);
  on_failure_(shipper);
}

}  // namespace redoguard
