#pragma once

#include <memory>

#include "cluster/apply/applier_settings.h"
#include "common/protocol/site_view.h"
#include "common/runtime/runtime.h"

namespace redoguard {

// Serves Service::kApplier. Exists for the life of the process, and works while the site view names this
// instance as the applier. Creates its own loops.
class Applier {
 public:
  Applier(Runtime& runtime, InstanceIdentity identity, ApplierSettings settings);
  ~Applier();

  // Thread-safe.
  void update_state(const InstanceState& state);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace redoguard
