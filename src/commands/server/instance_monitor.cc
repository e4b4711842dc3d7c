#include "commands/server/instance_monitor.h"

namespace redoguard {
namespace {

constexpr Duration kRequestTimeout = 800ms;

}  // namespace

InstanceMonitor::InstanceMonitor(Runtime& runtime, const InstanceIdentity& identity,
                                 const ConfigurationStoreFactory& create_store)
    : loop_(runtime.create_loop("monitor")),
      collector_(loop_, identity.sites, create_store, kRequestTimeout),
      writer_client_(loop_, {identity.site, identity.instance, Service::kLog}),
      applier_client_(loop_, {identity.site, identity.instance, Service::kApplier}) {}

void InstanceMonitor::collect_sample(Callback callback) {
  loop_.post_task([this, callback = std::move(callback)] {
    waiting_callbacks_.push_back(callback);
    start_collection();
  });
}

void InstanceMonitor::start_collection() {
  if (pending_request_count_ != 0 || waiting_callbacks_.empty()) return;
  running_callbacks_ = std::exchange(waiting_callbacks_, {});
  sample_ = {};
  pending_request_count_ = 3;
  const auto store_response = [this](auto& field) {
    return [this, &field](auto response) {
      if (response) field = std::move(*response);
      finish_request();
    };
  };
  writer_client_.send_request(GetWriterStatus{}, kRequestTimeout, store_response(sample_.writer));
  applier_client_.send_request(GetApplierStatus{}, kRequestTimeout, store_response(sample_.applier));
  collector_.collect_status([this](ClusterStatus status) {
    sample_.cluster = std::move(status);
    finish_request();
  });
}

void InstanceMonitor::finish_request() {
  if (--pending_request_count_ != 0) return;
  for (const Callback& callback : std::exchange(running_callbacks_, {})) callback(sample_);
  loop_.post_task([this] { start_collection(); });
}

std::vector<sql::ReplicationRow> make_replication_rows(const ClusterStatus& status) {
  std::vector<sql::ReplicationRow> rows;
  for (const SiteReport& site : status.sites) {
    uint32_t stream_number = 0;
    for (const StreamReport& stream : site.streams) {
      rows.push_back({.site = site.name,
                      .role = site.role,
                      .stream = ++stream_number,
                      .shipper = stream.shipper ? std::optional(stream.shipper->value) : std::nullopt,
                      .durable_scn = stream.durable_scn,
                      .published_scn = site.published_scn,
                      .transport_lag = stream.transport_lag,
                      .apply_lag = site.apply_lag});
    }
  }
  return rows;
}

}  // namespace redoguard
