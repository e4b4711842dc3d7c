#pragma once

#include <deque>

#include "commands/admin/commit_figures.h"
#include "commands/admin/process_description.h"
#include "query/pgwire/server.h"

namespace redoguard {

// Samples the commit counters of `server` every second, and answers GetRecentCommits on the describer's loop.
class CommitWindow {
 public:
  CommitWindow(ProcessDescriber& describer, const PgwireServer& server);

 private:
  struct Sample {
    TimePoint time;
    LatencyDistribution latencies;
  };

  [[nodiscard]] Sample take_sample() const {
    return {loop_.get_time(), server_.get_statistics().latencies.total};
  }
  void record_sample();
  [[nodiscard]] RecentCommits compute_recent_commits() const;

  EventLoop& loop_;
  const PgwireServer& server_;
  std::deque<Sample> samples_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
