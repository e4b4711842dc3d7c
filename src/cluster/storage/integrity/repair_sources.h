#pragma once

// The rules for the sites from which corruption is repaired.

#include "cluster/storage/storage_settings.h"
#include "common/protocol/site_view.h"

namespace redoguard::storage {

// The other sites, with those that the commits pass through first.
[[nodiscard]] std::vector<std::string> list_repair_sources(const StorageSettings& settings,
                                                           const SiteRecord& record);
// Whether both sites have a database in the same epoch of the same history.
[[nodiscard]] bool has_same_history(const SiteRecord& first, const SiteRecord& second);

}  // namespace redoguard::storage
