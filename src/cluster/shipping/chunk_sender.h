#pragma once

#include <map>

#include "cluster/shipping/spare_connections.h"

namespace redoguard {

// The data connections to one standby, on a loop of their own. Encrypting and sending redo would otherwise
// take a quarter of the log's loop, and delay the programs and results that wait behind it. Thread-safe.
class ChunkSender {
 public:
  // One TCP connection is limited by its window, and uses only one of several parallel paths.
  static constexpr size_t kConnectionCount = 2;

  // The data connections of one route, as the shipper's loop sees them. Destroying it closes them.
  class Channel {
   public:
    // `address` is the standby's ingest or a relay. `on_close` runs on `loop` after either connection has
    // failed; later chunks are dropped.
    Channel(EventLoop& loop, ChunkSender& sender, const Address& address, uint64_t route_id,
            std::function<void()> on_close);
    ~Channel();
    Channel(const Channel&) = delete;
    Channel& operator=(const Channel&) = delete;

    void send_chunk(RedoChunk chunk);

   private:
    ChunkSender& sender_;
    const uint64_t channel_id_;
    const std::shared_ptr<std::function<void()>> on_close_;
    uint64_t sent_size_ = 0;
  };

  ChunkSender(EventLoop& loop, std::string site) : loop_(loop), site_(std::move(site)) {}

  // See SpareConnections::open_connections.
  void open_spare_connections() {
    loop_.post_task([this] { spares_.open_connections(); });
  }

 private:
  void open_channel(uint64_t channel_id, const Address& address, uint64_t route_id,
                    const std::function<void()>& on_close);

  EventLoop& loop_;
  const std::string site_;
  std::atomic<uint64_t> last_channel_id_ = 0;
  // Only loop_ uses these.
  SpareConnections spares_{loop_, site_, kConnectionCount};
  std::map<uint64_t, std::array<std::unique_ptr<RpcClient>, kConnectionCount>> channels_;
};

// What the shippers of one instance need for one other site. It outlives the primary role.
struct SiteConnections {
  SiteConnections(EventLoop& shipper_loop, EventLoop& sender_loop, const std::string& site)
      : control_spares(shipper_loop, site, 1), sender(sender_loop, site) {}

  // Call it periodically.
  void open_spare_connections(TimePoint now) {
    constexpr Duration kRetryInterval = 1s;
    if (now < next_open_time) return;
    next_open_time = now + kRetryInterval;
    control_spares.open_connections();
    sender.open_spare_connections();
  }

  SpareConnections control_spares;
  ChunkSender sender;
  TimePoint next_open_time;
};

// By the name of the other site.
using SiteConnectionsMap = std::map<std::string, SiteConnections>;

// Creates one loop for each other site, so that the large transmissions to a distant standby never delay the
// synchronous one.
[[nodiscard]] SiteConnectionsMap create_site_connections(Runtime& runtime, EventLoop& shipper_loop,
                                                         const InstanceIdentity& identity);

}  // namespace redoguard
