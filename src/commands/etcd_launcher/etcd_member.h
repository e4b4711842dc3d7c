#pragma once

// The forms of `redoguard etcd`.

#include "platform/config/config.h"

namespace redoguard {

// Waits until `member` may start, then replaces this process with etcd. Returns only on failure.
[[nodiscard]] Result<> run_etcd_member(const Config& config, const EtcdMemberConfig& member);
// Lets `member` start once with an empty data directory to form a new cluster. Without a `token`, the members
// agree on one.
[[nodiscard]] Result<> allow_etcd_bootstrap(const EtcdMemberConfig& member, const std::string& token = {});
// Lets the waiting `member` start without comparing its log with those of the members `names`.
[[nodiscard]] Result<> declare_etcd_members_off(const Config& config, const EtcdMemberConfig& member,
                                                const std::vector<std::string>& names);
// Refuses a removal after which the running members would have no majority.
[[nodiscard]] Result<> remove_etcd_member(const Config& config, const EtcdMemberConfig& member);
// Waits until no process of `member` uses its data directory.
[[nodiscard]] Result<> wait_for_etcd_exit(const EtcdMemberConfig& member);

}  // namespace redoguard
