#pragma once

#include "cluster/shipping/messages.h"
#include "cluster/shipping/settings.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// Probes the instances of a standby to find its receiver, which relays redo when the primary cannot reach the
// standby's storage. If no primary instance reaches the receiver, it asks another instance to take the role.
class ReceiverLocator {
 public:
  ReceiverLocator(EventLoop& loop, const SiteTopology& standby, const ShippingSettings& settings);

  // Call it every few milliseconds.
  void probe_instances();
  void record_acknowledgement(const Acknowledgement& acknowledgement);
  // The last instance that answered as the receiver; 0 if none has.
  [[nodiscard]] InstanceId get_receiver() const { return receiver_; }

 private:
  struct Endpoint {
    Address address;
    // Its silence is the time since contact_time_ in which this instance answered probes.
    FailureDetector receiver_detector;
    std::unique_ptr<RpcClient> client;
    TimePoint probe_time;
    bool is_probe_pending = false;
    bool has_answered = false;
  };

  void connect_endpoint(Endpoint& endpoint);
  void send_probe(Endpoint& endpoint);
  void record_contact();

  EventLoop& loop_;
  const ShippingSettings& settings_;
  std::vector<Endpoint> endpoints_;
  InstanceId receiver_;
  uint64_t receiver_probe_count_ = 0;
  TimePoint contact_time_;  // When a probe of any primary instance was last known to reach the receiver.
};

}  // namespace redoguard
