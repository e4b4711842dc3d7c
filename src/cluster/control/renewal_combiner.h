#pragma once

#include "cluster/control/messages.h"
#include "cluster/control/requests.h"
#include "cluster/control/site_member.h"

namespace redoguard {

// A view of the configuration store for lease renewals. The site's coordinator executes those of all
// instances as one transaction, so the store's load does not grow with the instance count. A renewal also
// goes to the store directly if the coordinator fails or is slow, so no lease depends on another instance.
class RenewalCombiner final : public ConfigurationStore {
 public:
  RenewalCombiner(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                  const SiteMember& member, ConfigurationStore& store, RpcServer& server);

  // One call at a time. Other instances must not write the keys of `transaction`. It is not applied if a
  // condition of another instance's renewal in the same batch fails.
  void execute_transaction(StoreTransaction transaction, Duration timeout,
                           std::function<void(Result<StoreResponse>)> callback) override;
  void probe_members(Duration timeout,
                     std::function<void(std::vector<StoreMemberStatus>)> callback) override {
    store_.probe_members(timeout, std::move(callback));
  }

 private:
  struct OwnRenewal {
    StoreTransaction transaction;
    TimePoint deadline;
    std::function<void(Result<StoreResponse>)> callback;
    std::unique_ptr<Timer> fallback_timer;  // Null once the renewal has gone to the store directly.
  };

  void execute_directly();
  void finish_renewal(Result<StoreResponse> response);
  void add_to_batch(StoreTransaction transaction, Responder<CombineRenewal> responder);
  void execute_batch();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  const SiteMember& member_;
  ConfigurationStore& store_;
  RpcServer& server_;
  RpcPool clients_;

  std::optional<OwnRenewal> renewal_;
  uint64_t finished_count_ = 0;  // Tells the responses to earlier renewals apart.
  bool was_last_response_combined_ = true;

  StoreTransaction batch_;
  std::vector<Responder<CombineRenewal>> responders_;
  std::unique_ptr<Timer> batch_timer_;
};

}  // namespace redoguard
