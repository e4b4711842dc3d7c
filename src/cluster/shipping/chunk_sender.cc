#include "cluster/shipping/chunk_sender.h"

#include "cluster/shipping/send_window.h"

namespace redoguard {

ChunkSender::Channel::Channel(EventLoop& loop, ChunkSender& sender, const Address& address, uint64_t route_id,
                              std::function<void()> on_close)
    : sender_(sender),
      channel_id_(++sender.last_channel_id_),
      on_close_(std::make_shared<std::function<void()>>(std::move(on_close))) {
  const auto report_close = [&loop, weak_callback = std::weak_ptr(on_close_)] {
    loop.post_task([weak_callback] {
      if (const auto callback = weak_callback.lock()) (*callback)();
    });
  };
  sender.loop_.post_task([&sender, channel_id = channel_id_, address, route_id, report_close] {
    sender.open_channel(channel_id, address, route_id, report_close);
  });
}

ChunkSender::Channel::~Channel() {
  sender_.loop_.post_task(
      [&sender = sender_, channel_id = channel_id_] { sender.channels_.erase(channel_id); });
}

void ChunkSender::Channel::send_chunk(RedoChunk chunk) {
  const size_t index = sent_size_ / SendWindow::kMaxChunkSize % kConnectionCount;
  sent_size_ += chunk.bytes.size();
  sender_.loop_.post_task([&sender = sender_, channel_id = channel_id_, index, chunk = std::move(chunk)] {
    if (const auto channel = sender.channels_.find(channel_id); channel != sender.channels_.end())
      channel->second[index]->send_notification(chunk);
  });
}

void ChunkSender::open_channel(uint64_t channel_id, const Address& address, uint64_t route_id,
                               const std::function<void()>& on_close) {
  for (std::unique_ptr<RpcClient>& client : channels_[channel_id]) {
    client = spares_.take_client(address);
    client->handle_close([this, channel_id, on_close] {
      on_close();
      channels_.erase(uint64_t{channel_id});
    });
    client->send_notification(RedoChunk{route_id});
  }
}

SiteConnectionsMap create_site_connections(Runtime& runtime, EventLoop& shipper_loop,
                                           const InstanceIdentity& identity) {
  SiteConnectionsMap connections;
  for (const SiteTopology& site : identity.sites) {
    if (site.name == identity.site) continue;
    EventLoop& sender_loop = runtime.create_monitored_loop(fmt::format("shipping-{}", connections.size()));
    connections.try_emplace(site.name, shipper_loop, sender_loop, site.name);
  }
  return connections;
}

}  // namespace redoguard
