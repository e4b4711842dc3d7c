#pragma once

#include "cluster/control/cluster_record.h"
#include "cluster/control/site_status.h"

namespace redoguard {

// The storage process that grants the write lease under `record`. `statuses` must precede the write of
// `record`: a later process may have a disk from before a fence.
[[nodiscard]] inline uint64_t select_grantor(const ClusterRecord& record, const SiteStatuses& statuses) {
  const SiteStatus* standby = find_site_status(statuses, record.configuration.synchronous_site);
  return standby != nullptr && record.configuration.requires_standby()
             ? standby->storage.view.storage_start_id
             : record.grantor_start_id;
}

}  // namespace redoguard
