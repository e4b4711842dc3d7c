#include "cluster/apply/reader_prober.h"

#include "common/protocol/applier_messages.h"

namespace redoguard {

ReaderProber::ReaderProber(EventLoop& loop, std::string site,
                           std::function<void(InstanceId, Outcome)> on_outcome)
    : loop_(loop), site_(std::move(site)), on_outcome_(std::move(on_outcome)) {}

void ReaderProber::probe_instances(const std::vector<InstanceId>& instances) {
  std::erase_if(probes_, [&](const auto& entry) { return std::ranges::count(instances, entry.first) == 0; });
  for (const InstanceId instance : instances) {
    if (Probe& probe = probes_[instance]; probe.next_time <= loop_.get_time()) start_probe(instance, probe);
  }
}

void ReaderProber::start_probe(InstanceId instance, Probe& probe) {
  probe.next_time = TimePoint::max();
  probe.client = std::make_unique<RpcClient>(loop_, Address{site_, instance, Service::kApplier});
  // An instance without the applier role responds with an error, and leaves the connection open.
  probe.client->send_request(
      GetApplierStatus{}, kTimeout, [this, instance, &probe](const Result<ApplierStatus>& status) {
        probe.next_time = loop_.get_time() + kInterval;
        if (status || probe.client->has_connection()) return on_outcome_(instance, Outcome::kResponded);
        on_outcome_(instance, status.error().code == ErrorCode::kTimeout ? Outcome::kTimedOut
                                                                         : Outcome::kConnectionFailed);
      });
}

}  // namespace redoguard
