#pragma once

// The recent rate and latency of commits, for `redoguard status`.

#include "cluster/operator/status_collector.h"
#include "platform/io/blocking_client.h"
#include "query/session/commit_latencies.h"

namespace redoguard {

inline constexpr Duration kCommitWindowDuration = 10s;

// The commits of an instance's clients in about the last kCommitWindowDuration.
struct RecentCommits {
  Duration window{};
  std::vector<uint64_t> bucket_counts;  // See LatencyDistribution.
  uint64_t total_microseconds = 0;
};

// To Service::kProcess of an instance.
struct GetRecentCommits {
  static constexpr uint16_t kType = 761;
  using Response = RecentCommits;
};

struct CommitFigures {
  double rate = 0;  // Per second.
  // Without commits, both are unknown. So is a percentile above the last bound.
  std::optional<Duration> mean_latency;
  std::optional<Duration> max_p99_latency;  // The bound of its bucket.
};

[[nodiscard]] CommitFigures summarize_commits(std::span<const RecentCommits> instances);
// nullopt unless every member of the primary site answers within `timeout`.
[[nodiscard]] std::optional<CommitFigures> fetch_commit_figures(BlockingClient& client,
                                                                const ClusterStatus& status,
                                                                Duration timeout);

}  // namespace redoguard
