#pragma once

#include "common/runtime/configuration_store.h"
#include "platform/config/config.h"

namespace redoguard {

// Stores that reach the etcd members of `config` as process `source` does.
[[nodiscard]] ConfigurationStoreFactory make_etcd_store_factory(const Config& config,
                                                                const ProcessName& source = {});

}  // namespace redoguard
