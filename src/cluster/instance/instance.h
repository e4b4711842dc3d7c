#pragma once

#include <mutex>

#include "cluster/apply/applier.h"
#include "cluster/control/agent.h"
#include "cluster/shipping/receiver.h"
#include "cluster/snapshot/snapshot_reader.h"
#include "cluster/writer/writer.h"

namespace redoguard {

struct InstanceSettings {
  LogSettings log;
  WriterSettings writer;
  ShippingSettings shipping;
  ApplierSettings applier;
  SnapshotSettings snapshot;
  AgentSettings agent;
};

// The components of one instance. Create it before the runtime starts, and destroy it after the runtime
// stops.
class Instance final : public Engine {
 public:
  Instance(Runtime& runtime, const InstanceIdentity& identity, const InstanceSettings& settings,
           ProgramExecutor& executor, const ConfigurationStoreFactory& create_store);

  // Finishes the running commits and leaves the site. Thread-safe; `callback` runs on the agent's loop.
  void drain_instance(std::function<void()> callback) { agent_.leave_site(std::move(callback)); }
  // The last view that the components were given. Thread-safe.
  [[nodiscard]] std::optional<SiteView> get_view() const;

  [[nodiscard]] Access get_access() const override;
  [[nodiscard]] SnapshotSource& get_snapshot_source() override { return snapshot_reader_; }
  void open_snapshot(std::function<void(Result<CommitPoint>)> callback) override;
  [[nodiscard]] bool is_commit_point_behind() const override;
  void validate_pages(const CommitPoint& commit_point, std::span<const PageId> page_ids,
                      std::function<void(bool)> callback) override;
  void confirm_read(const CommitPoint& snapshot, const ScnVector& dependencies,
                    std::function<void(Result<>)> callback) override;
  void submit_commit(CommitRequest request, CommitCallback callback) override;
  void release_locks(uint64_t owner_id) override { writer_.release_locks(owner_id); }
  // See SnapshotReader::probe_health.
  [[nodiscard]] bool probe_snapshot_reader() { return snapshot_reader_.probe_health(); }

 private:
  // Before each request to join, it also prepares the connections that commits will need.
  void complete_health(MemberHealth& health);
  void distribute_state(const InstanceState& state);

  InstanceId instance_;
  Duration snapshot_timeout_;
  Duration outage_timeout_;
  Writer writer_;
  Log log_;
  Receiver receiver_;
  Applier applier_;
  SnapshotReader snapshot_reader_;

  mutable std::mutex access_mutex_;
  std::optional<SiteView> view_;
  Access access_;
  TimePoint access_deadline_;
  TimePoint renewal_deadline_;  // The end of Access::expects_lease_renewal.
  bool was_primary_ = false;

  Agent agent_;  // Last, so that it watches the loops of all other components.
};

}  // namespace redoguard
