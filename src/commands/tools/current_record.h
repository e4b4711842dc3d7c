#pragma once

#include "cluster/control/record_order.h"
#include "commands/changes/redo_reader.h"

namespace redoguard {

// The record that `status` would report, judged by the sites alone.
[[nodiscard]] inline std::optional<ClusterRecord> find_current_record(
    const std::vector<SiteStorageStatus>& sites) {
  SiteStatuses statuses;
  for (const auto& [site, storage] : sites) {
    if (Result<SiteStatus> status = decode_site_status(storage)) statuses.emplace(site, std::move(*status));
  }
  return select_current_record(std::nullopt, statuses);
}

}  // namespace redoguard
