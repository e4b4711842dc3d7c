#include "commands/server/commit_window.h"

namespace redoguard {

CommitWindow::CommitWindow(ProcessDescriber& describer, const PgwireServer& server)
    : loop_(describer.get_loop()), server_(server), timer_(loop_.create_timer([this] { record_sample(); })) {
  RpcServer& rpc_server = describer.get_server();
  rpc_server.handle_request<GetRecentCommits>([this, &rpc_server](GetRecentCommits, auto responder) {
    rpc_server.send_response(responder, compute_recent_commits());
  });
  loop_.post_task([this] { record_sample(); });
}

void CommitWindow::record_sample() {
  samples_.push_back(take_sample());
  while (samples_.back().time - samples_.front().time > kCommitWindowDuration) samples_.pop_front();
  timer_->start_after(1s);
}

RecentCommits CommitWindow::compute_recent_commits() const {
  const Sample current = take_sample();
  const Sample& oldest = samples_.empty() ? current : samples_.front();
  RecentCommits commits{current.time - oldest.time,
                        {},
                        current.latencies.total_microseconds - oldest.latencies.total_microseconds};
  for (size_t index = 0; index < current.latencies.bucket_counts.size(); ++index)
    commits.bucket_counts.push_back(current.latencies.bucket_counts.at(index) -
                                    oldest.latencies.bucket_counts.at(index));
  return commits;
}

}  // namespace redoguard
