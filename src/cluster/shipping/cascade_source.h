#pragma once

#include "cluster/shipping/chunk_sender.h"
#include "cluster/shipping/recent_frames.h"

namespace redoguard {

// On the synchronous standby: keeps the newest durable frames of one ingest session, and sends them to other
// standbys as the primary's shippers request.
class CascadeSource {
 public:
  // Returns the sender of the data connections to a site.
  using SenderFinder = std::function<ChunkSender&(const std::string& site)>;

  // `on_failure` gets the connection of a shipper whose chunks may have been lost.
  CascadeSource(EventLoop& loop, SenderFinder find_sender, std::function<void(PeerId)> on_failure)
      : loop_(loop), find_sender_(std::move(find_sender)), on_failure_(std::move(on_failure)) {}

  // `batch` continues the previous one of `stream`. At most `retained_size` bytes stay.
  void add_frames(StreamIndex stream, const FrameBatch& batch, uint64_t retained_size);
  void send_chunk(const CascadeChunk& request, PeerId shipper);
  void remove_shipper(PeerId shipper) { channels_.erase(shipper); }

 private:
  void fail_shipper(PeerId shipper);

  EventLoop& loop_;
  SenderFinder find_sender_;
  std::function<void(PeerId)> on_failure_;
  std::map<StreamIndex, RecentFrames> frames_;
  std::map<PeerId, ChunkSender::Channel> channels_;
};

}  // namespace redoguard
