#include "query/collector/pending_change_monitor.h"

#include <spdlog/spdlog.h>

#include "query/program/service_program.h"

namespace redoguard {

void PendingChangeMonitor::read_changes(const RunContext& run) {
  TreeStore store(run);
  std::map<uint64_t, std::optional<TimePoint>> mark_times;
  for (const uint64_t change_id : sql::list_pending_change_ids(store))
    mark_times[change_id] = mark_times_[change_id];
  mark_times_ = std::move(mark_times);
}

void PendingChangeMonitor::abort_abandoned_changes(CollectorSite& site, Duration timeout) {
  for (auto& [change_id, mark_time] : mark_times_) {
    if (!mark_time) {
      site.commit_request(build_change_step_request({change_id, sql::ChangeAction::kMark}));
      mark_time = site.get_time();
    } else if (site.get_time() >= *mark_time + timeout) {
      // If this commit is refused, those of the session were refused too, and the timeout starts again.
      mark_time.reset();
      const CommitResult result =
          site.commit_request(build_change_step_request({change_id, sql::ChangeAction::kAbortIfMarked}));
      if (has_status(result, ProgramStatus::kCompleted) && result.scn != Scn{} &&
          decode_service_output<sql::ChangeStatus>(result.output).state == sql::ChangeState::kAbsent) {
        spdlog::info("aborted a schema change whose session has ended: change_id={} scn={}", change_id,
                     result.scn);
      }
    }
  }
}

}  // namespace redoguard
