#pragma once

#include "common/protocol/engine.h"
#include "common/protocol/site_view.h"
#include "common/runtime/runtime.h"
#include "query/collector/collector_settings.h"

namespace redoguard {

struct CollectorStatistics {
  // The two sizes are known only on the instance that collects for its site.
  std::optional<uint64_t> live_size;    // Of the values that rows reference.
  std::optional<uint64_t> stored_size;  // Of the segments before the retained redo.
  uint64_t relocated_row_count = 0;
  uint64_t relocated_size = 0;
};

// Frees the space of values that no row references. It is active on the applier's instance of every site.
// Create it before the runtime starts, and destroy it after the runtime stops.
class ValueCollector {
 public:
  // Thread-safe. Returns the last view that the instance has passed to its applier.
  using ViewSource = std::function<std::optional<SiteView>()>;

  ValueCollector(Runtime& runtime, const InstanceIdentity& identity, const CollectorSettings& settings,
                 Engine& engine, ViewSource get_view);
  ~ValueCollector();

  // Thread-safe.
  [[nodiscard]] CollectorStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace redoguard
