#pragma once

#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// Reads the range of `frame`, an entry of the site's CorruptionRegistry. Moves that entry to the first
// retained frame that is still invalid, or removes it.
Task<> recheck_invalid_frame(SiteStore& store, Corruption frame);

}  // namespace redoguard::storage
