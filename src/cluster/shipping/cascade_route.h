#pragma once

#include "cluster/shipping/messages.h"
#include "cluster/shipping/settings.h"

namespace redoguard {

// Decides when a shipper has the synchronous standby send its chunks to a distant standby, and requests them.
// That saves a third of the bytes that leave the primary's machines. The shipper keeps its window, its
// acknowledgements and its shipping limit, so only the path of the bytes changes.
class CascadeRoute {
 public:
  struct Observation {
    // The synchronous standby, if it and this standby answer on their direct routes.
    std::optional<std::string> source_site;
    Duration source_delay = Duration::max();  // The round trip to the synchronous standby.
    uint64_t source_session_id = 0;
    uint64_t durable_size = 0;  // The sum of the offsets up to which the source has stored the streams.
    uint64_t unsent_size = 0;   // The most by which the source is ahead of the chunks of one stream.
    Duration delay{};           // The round trip to this standby.
    bool has_bytes_in_flight = false;
  };

  // `on_stop` runs when the route ends by itself; requested chunks may then be lost.
  CascadeRoute(EventLoop& loop, std::string site, const ShippingSettings& settings,
               std::function<void()> on_stop)
      : loop_(loop), site_(std::move(site)), settings_(settings), on_stop_(std::move(on_stop)) {}

  // Call it every few milliseconds.
  void update_route(const Observation& observation);
  // The standby has received further bytes.
  void record_delivery() { delivery_time_ = loop_.get_time(); }
  // Ends an active route after a loss of chunks. Each failure doubles the time until the next attempt.
  void fail_route(std::string_view reason);
  // Requires is_active. The source has stored the `size` bytes at `chunk.offset`; `chunk.bytes` is empty.
  void send_chunk(RedoChunk chunk, uint64_t size);

  [[nodiscard]] bool is_active() const { return source_.has_value(); }

 private:
  void update_period(const Observation& observation);
  void start_route(const Observation& observation);
  // Why the active route must end; nullptr if it works.
  [[nodiscard]] const char* find_failure(const Observation& observation) const;

  EventLoop& loop_;
  const std::string site_;
  const ShippingSettings& settings_;
  const std::function<void()> on_stop_;
  std::optional<RpcClient> source_;
  uint64_t source_session_id_ = 0;
  TimePoint start_time_;
  TimePoint delivery_time_;

  TimePoint retry_time_;
  int failure_count_ = 0;
  TimePoint period_start_time_;
  uint64_t period_start_size_ = UINT64_MAX;
  Duration min_delay_{};  // These two are of the current period.
  Duration min_source_delay_ = Duration::max();
  uint64_t rate_ = 0;        // Bytes per second in the last period.
  bool is_distant_ = false;  // The source was much closer than this standby in the last period.
};

}  // namespace redoguard
