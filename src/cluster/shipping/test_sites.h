#pragma once

// For tests: the shippers of a primary site "a" and the ingest of a standby "b" on a simulated network, with
// redo in memory.

#include "cluster/shipping/redo_ingest.h"
#include "cluster/shipping/relay.h"
#include "cluster/shipping/shipper.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard::shipping_test {

inline constexpr uint32_t kInstanceCount = 3;

class PeriodicTask {
 public:
  PeriodicTask(EventLoop& loop, Duration interval, std::function<void()> task)
      : timer_(loop.create_timer([this, interval, task = std::move(task)] {
          timer_->start_after(interval);
          task();
        })) {
    timer_->start_after(interval);
  }

 private:
  std::unique_ptr<Timer> timer_;
};

class MemoryStorage {
 public:
  MemoryStorage(EventLoop& loop, Service service)
      : loop_(loop), server_(loop, service), flusher_(loop, 500us, [this] { flush_appends(); }) {
    server_.handle_request<OpenStream>([this](OpenStream request, auto responder) {
      server_.send_response(responder, tails_[request.stream]);
    });
    server_.handle_request<AppendFrames>([this](const AppendFrames& request, auto responder) {
      idle_time_ = std::max(idle_time_, loop_.get_time()) +
                   Duration(request.frames.size() * std::nano::den / bandwidth_);
      appends_.push_back({responder, append_frames(request.stream, request.frames), idle_time_});
    });
    server_.handle_request<ReadFrames>([this](ReadFrames request, auto responder) {
      const auto& frames = frames_[request.stream];
      Bytes bytes;
      for (auto next = frames.find(request.offset); next != frames.end() && bytes.size() < request.max_size;
           ++next)
        bytes += next->second.get_span();
      server_.send_response(responder, FrameRange{tails_[request.stream], SharedBytes(std::move(bytes))});
    });
  }

  StreamPosition append_frames(StreamIndex stream, const SharedBytes& frames) {
    frames_[stream][tails_[stream].offset] = frames;
    stored_size_ += frames.size();
    return tails_[stream] = validate_frames(frames.get_span(), {}, stream, tails_[stream]).value();
  }
  void set_bandwidth(uint64_t bandwidth) { bandwidth_ = bandwidth; }
  [[nodiscard]] const StreamPosition& get_tail(StreamIndex stream) const { return tails_[stream]; }
  [[nodiscard]] uint64_t get_stored_size() const { return stored_size_; }

 private:
  struct Append {
    Responder<AppendFrames> responder;
    StreamPosition end;
    TimePoint durable_time;
  };

  void flush_appends() {
    for (; !appends_.empty() && appends_.front().durable_time <= loop_.get_time(); appends_.pop_front())
      server_.send_response(appends_.front().responder, appends_.front().end);
  }

  EventLoop& loop_;
  RpcServer server_;
  PeriodicTask flusher_;
  uint64_t bandwidth_ = kGibibyte;
  TimePoint idle_time_;
  std::deque<Append> appends_;
  std::array<std::map<RedoOffset, SharedBytes>, kInstanceCount> frames_;
  std::array<StreamPosition, kInstanceCount> tails_;
  uint64_t stored_size_ = 0;
};

// Writes one stream and measures how long the standby needs to acknowledge each frame.
class PrimaryInstance final : public ShipperHost {
 public:
  PrimaryInstance(Environment& environment, InstanceId instance, const ShippingSettings& settings,
                  MemoryStorage& storage)
      : process_(environment.create_process({"a", instance})),
        loop_(process_.create_loop("log")),
        stream_(instance.value - 1),
        storage_(storage),
        relay_(process_.create_loop("receiver")),
        shipper_(loop_, connections_, {{{"a", kInstanceCount}, {"b", 1}}, "a", instance}, {"b", 1}, settings,
                 *this),
        ticker_(loop_, 5ms, [this] { shipper_.maintain_link(true); }) {
    shipper_.add_stream(stream_, recent_frames_);
  }

  void write_frame(uint64_t size, bool needs_credit) {
    loop_.post_task([this, size, needs_credit] {
      if (needs_credit && shipper_.get_backlog_size() >= shipper_.get_backlog_limit()) return;
      const StreamPosition start = storage_.get_tail(stream_);
      Bytes bytes(size, 'x');
      const StreamPosition end = seal_frame(bytes, {.stream = stream_}, start);
      const SharedBytes frame(std::move(bytes));
      storage_.append_frames(stream_, frame);
      write_times_[end.offset] = loop_.get_time();
      recent_frames_.add_batch(
          {start.offset, end, std::exchange(corrupts_next_frame_, false) ? flip_last_bit(frame) : frame});
      recent_frames_.set_durable_tail(end.offset);
      shipper_.ship_stream(stream_);
      recent_frames_.trim_batches(shipper_.get_needed_offset(stream_), 2 * kMebibyte);
    });
  }

  // The copy of the next frame in memory differs from the one in storage.
  void corrupt_next_frame() { corrupts_next_frame_ = true; }

  // The maximum since the last call, including the frames that are not acknowledged yet.
  [[nodiscard]] Duration take_max_latency() {
    const Duration age = write_times_.empty() ? 0ns : loop_.get_time() - write_times_.begin()->second;
    return std::max(std::exchange(max_latency_, 0ns), age);
  }
  [[nodiscard]] SimulatedProcess& get_process() { return process_; }
  [[nodiscard]] const Shipper& get_shipper() const { return shipper_; }

 private:
  static SharedBytes flip_last_bit(const SharedBytes& frame) {
    Bytes bytes(frame.get_span());
    bytes.back() ^= 1;
    return SharedBytes(std::move(bytes));
  }
  [[nodiscard]] ShipperState get_shipper_state(const std::string& /*site*/) const override { return {}; }
  [[nodiscard]] const Shipper* find_synchronous_shipper() const override { return &shipper_; }
  void process_acknowledgement(const std::string& /*site*/, const Acknowledgement& acknowledgement) override {
    const auto end = write_times_.upper_bound(acknowledgement.streams[stream_].durable_offset);
    if (end != write_times_.begin()) max_latency_ = take_max_latency();
    write_times_.erase(write_times_.begin(), end);
  }

  SimulatedProcess& process_;
  EventLoop& loop_;
  StreamIndex stream_;
  MemoryStorage& storage_;
  Relay relay_;
  RecentFrames recent_frames_{{}};
  SiteConnections connections_{loop_, process_.create_loop("shipping"), "b"};
  Shipper shipper_;
  PeriodicTask ticker_;
  std::map<RedoOffset, TimePoint> write_times_;  // By the end of the frame.
  Duration max_latency_{};
  bool corrupts_next_frame_ = false;
};

// The part of a receiver that shippers depend on.
class StandbyInstance {
 public:
  explicit StandbyInstance(EventLoop& loop)
      : server_(loop, Service::kReceiver),
        relay_(loop),
        ingest_(loop, {"b", {}, Service::kIngest}),
        renewer_(loop, 20ms, [this] { renew_ingest(); }) {
    server_.handle_notification<ReceiverProbe>(
        [this](ReceiverProbe, PeerId peer) { server_.send_notification(peer, ReceiverProbeReply{true}); });
  }

  void set_synchronous(bool is_synchronous) { is_synchronous_ = is_synchronous; }

 private:
  void renew_ingest() {
    if (!ingest_.has_connection())
      ingest_.send_request(OpenIngest{{}, std::vector<FencingToken>(kInstanceCount)}, 10s,
                           [](const auto&) {});
    ingest_.send_request(RenewIngest{{.is_synchronous = is_synchronous_}}, 10s, [](const auto&) {});
  }

  RpcServer server_;
  Relay relay_;
  RpcClient ingest_;
  PeriodicTask renewer_;
  bool is_synchronous_ = true;
};

}  // namespace redoguard::shipping_test
