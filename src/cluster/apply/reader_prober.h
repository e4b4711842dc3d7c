#pragma once

#include "common/runtime/rpc.h"

namespace redoguard {

// Distinguishes a paused instance from one whose process has ended. The kernel still accepts connections for
// the first, so that a request times out, and refuses them for the second.
class ReaderProber {
 public:
  enum class Outcome : uint8_t { kResponded, kConnectionFailed, kTimedOut };

  // Below the transport's timeout for a handshake, which would count as kConnectionFailed.
  static constexpr Duration kTimeout = 5s;
  static constexpr Duration kInterval = 1s;  // From an outcome to the next probe.

  ReaderProber(EventLoop& loop, std::string site, std::function<void(InstanceId, Outcome)> on_outcome);

  // Starts the probes of `instances` that are due, and cancels those of other instances. The caller polls it.
  void probe_instances(const std::vector<InstanceId>& instances);

 private:
  struct Probe {
    std::unique_ptr<RpcClient> client;
    TimePoint next_time = TimePoint::min();
  };

  void start_probe(InstanceId instance, Probe& probe);

  EventLoop& loop_;
  const std::string site_;
  std::function<void(InstanceId, Outcome)> on_outcome_;
  std::map<InstanceId, Probe> probes_;
};

}  // namespace redoguard
