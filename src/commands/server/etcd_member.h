#pragma once

#include "platform/config/config.h"

namespace redoguard {

[[nodiscard]] Result<std::filesystem::path> find_etcd_program();
// Lets `member` start once with an empty data directory and without the others, to form a new cluster.
[[nodiscard]] Result<> allow_etcd_bootstrap(const EtcdMemberConfig& member);
// Replaces this process with etcd; returns only on failure. README.md explains when the member keeps its
// data.
[[nodiscard]] Result<> run_etcd_member(const Config& config, const EtcdMemberConfig& member);

}  // namespace redoguard
