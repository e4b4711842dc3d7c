#include "common/base/cluster_version.h"

namespace redoguard {

VersionState& get_process_versions() {
  static constinit VersionState state(/*oldest=*/6, /*newest=*/7);
  return state;
}

}  // namespace redoguard
