#pragma once

#include <functional>
#include <memory>

#include "cluster/control/agent_settings.h"
#include "common/protocol/member_health.h"
#include "common/protocol/site_view.h"
#include "common/runtime/configuration_store.h"

namespace redoguard {

// The control plane of one instance, on its own loop: membership, the write lease and role changes.
class Agent {
 public:
  // `on_state` runs on the agent's loop after every change and lease renewal, and must not block.
  // `complete_health` runs there before each request to join or renew, and adds what the other components
  // report. The agent watches the monitored loops that `runtime` has by now.
  Agent(Runtime& runtime, InstanceIdentity identity, AgentSettings settings,
        const ConfigurationStoreFactory& create_store, std::function<void(MemberHealth&)> complete_health,
        std::function<void(const InstanceState&)> on_state);
  ~Agent();
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  // Drains the instance and leaves the site for good. Thread-safe. `callback` runs on the agent's loop,
  // within about `drain_timeout` + `storage_timeout`.
  void leave_site(std::function<void()> callback);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace redoguard
