#pragma once

// The exit record describes the log that the last etcd process of a member left behind. It is kept in shared
// memory, so that no restored disk can bring back an earlier one.

#include "commands/etcd_launcher/raft_log.h"
#include "platform/config/config.h"

namespace redoguard {

[[nodiscard]] Result<> write_exit_record(const EtcdMemberConfig& member, const RaftLogSummary& log);
[[nodiscard]] bool matches_exit_record(const EtcdMemberConfig& member, const RaftLogSummary& log);
void remove_exit_record(const EtcdMemberConfig& member);

}  // namespace redoguard
