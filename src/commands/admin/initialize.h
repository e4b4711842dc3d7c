#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Creates the configuration record and an empty database on every site, unless they exist. Waits up to
// `timeout` for etcd and for the storage service of every site.
[[nodiscard]] Result<> initialize_cluster(const Config& config, Duration timeout,
                                          StreamIndex stream_count = 0);

}  // namespace redoguard
