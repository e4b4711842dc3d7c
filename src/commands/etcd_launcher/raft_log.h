#pragma once

// Reads the write-ahead log of a stopped etcd member.

#include <filesystem>
#include <optional>

#include "common/base/bytes.h"

namespace redoguard {

// The subdirectory of a data directory that holds all of etcd's files.
inline constexpr const char* kEtcdStateDirectory = "member";

// Ordered as Raft orders logs in an election.
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  friend auto operator<=>(const RaftPosition&, const RaftPosition&) = default;
};

struct RaftLogSummary {
  uint64_t member_id = 0;
  RaftPosition last_entry;
  uint32_t checksum = 0;    // Of all valid records since the member was created, including its votes.
  bool is_damaged = false;  // A torn or corrupt record follows the valid ones.
  uint64_t cluster_id = 0;
};

// Extends `summary`, which describes the preceding files, by the `content` of one log file.
void summarize_raft_log_file(ByteSpan content, RaftLogSummary& summary);
// nullopt if `data_directory` has no log. Throws if a file cannot be read.
[[nodiscard]] std::optional<RaftLogSummary> read_raft_log(const std::filesystem::path& data_directory);

}  // namespace redoguard
