#include "commands/admin/commit_figures.h"

#include <numeric>

namespace redoguard {

CommitFigures summarize_commits(std::span<const RecentCommits> instances) {
  CommitFigures figures;
  LatencyDistribution sum;
  uint64_t commit_count = 0;
  for (const RecentCommits& commits : instances) {
    const uint64_t count = std::reduce(commits.bucket_counts.begin(), commits.bucket_counts.end());
    if (commits.window > 0s) figures.rate += static_cast<double>(count) / (commits.window / 1.0s);
    commit_count += count;
    sum.total_microseconds += commits.total_microseconds;
    for (size_t index = 0; index < commits.bucket_counts.size(); ++index)
      sum.bucket_counts.at(std::min(index, kLatencyBounds.size())) += commits.bucket_counts[index];
  }
  if (commit_count == 0) return figures;
  figures.mean_latency = std::chrono::microseconds(sum.total_microseconds / commit_count);
  uint64_t faster_count = 0;
  for (size_t index = 0; index < kLatencyBounds.size() && !figures.max_p99_latency; ++index) {
    faster_count += sum.bucket_counts.at(index);
    if (100 * faster_count >= 99 * commit_count) figures.max_p99_latency = kLatencyBounds.at(index);
  }
  return figures;
}

std::optional<CommitFigures> fetch_commit_figures(BlockingClient& client, const ClusterStatus& status,
                                                  Duration timeout) {
  if (!status.state.record || status.accepts_commits != true) return std::nullopt;
  const std::string& site = status.state.record->configuration.primary_site;
  const SiteStatus* primary = find_site_status(status.state.statuses, site);
  if (primary == nullptr) return std::nullopt;
  std::vector<std::future<Result<RecentCommits>>> responses;
  responses.reserve(primary->storage.view.members.size());
  for (const Assignment& member : primary->storage.view.members)
    responses.push_back(
        client.start_request({site, member.instance, Service::kProcess}, GetRecentCommits{}, timeout));
  std::vector<RecentCommits> instances;
  for (std::future<Result<RecentCommits>>& response : responses) {
    Result<RecentCommits> commits = response.get();
    if (!commits) return std::nullopt;
    instances.push_back(std::move(*commits));
  }
  return summarize_commits(instances);
}

}  // namespace redoguard
