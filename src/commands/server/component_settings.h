#pragma once

// Maps the keys of the configuration file to the settings of the components.

#include "cluster/instance/instance.h"
#include "cluster/storage/storage_settings.h"
#include "platform/config/config.h"
#include "query/pgwire/server.h"

namespace redoguard {

[[nodiscard]] StorageSettings make_storage_settings(const Config& config);
[[nodiscard]] InstanceSettings make_instance_settings(const Config& config);
[[nodiscard]] PgwireSettings make_pgwire_settings(const Config& config, const InstanceConfig& instance,
                                                  InstanceId id);

}  // namespace redoguard
