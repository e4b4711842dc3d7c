#include "testing/simulation/retention_checker.h"

#include <spdlog/spdlog.h>

#include "common/protocol/applier_messages.h"
#include "common/protocol/storage_messages.h"
#include "common/protocol/value_messages.h"

namespace redoguard {

RetentionChecker::RetentionChecker(Environment& environment, const History& history, bool is_space_low)
    : history_(history), is_space_low_(is_space_low) {
  environment.get_network().add_observer(
      [this, &environment](const Host& source, const Host&, const Message& message) {
        observe_message(source, message, environment.get_scheduler().get_time());
      });
}

void RetentionChecker::observe_message(const Host& source, const Message& message, Duration time) {
  if (message.type == SubscribeCommitPoints::kType) {
    const auto request = decode_value<SubscribeCommitPoints>(message.header).value();
    std::erase_if(registrations_, [&](const auto& entry) {
      const auto& [host, scn] = entry.first;
      return host == source && (entry.second.applier_token != request.applier_token ||
                                std::ranges::count(request.snapshot_scns, scn) == 0);
    });
    for (const Scn scn : request.snapshot_scns)
      registrations_.try_emplace({source, scn}, Registration{request.applier_token, time});
  } else if (message.type == ReleaseValues::kType) {
    release_tokens_[source.site] = decode_value<ReleaseValues>(message.header).value().applier_token;
  } else if (message.type == ViewChanged::kType &&
             decode_value<ViewChanged>(message.header).value().view.is_disk_full) {
    sites_with_full_disks_.insert(source.site);
  }
}

Duration RetentionChecker::get_retention_start_time(const Host& host, Scn snapshot_scn) const {
  const auto registration = registrations_.find({host, snapshot_scn});
  const bool is_retained = !is_space_low_ && !sites_with_full_disks_.contains(host.site) &&
                           registration != registrations_.end() &&
                           registration->second.applier_token == release_tokens_.at(host.site);
  return is_retained ? registration->second.time : Duration::max();
}

void RetentionChecker::check_deleted_pages(const Host& host, Scn snapshot_scn) const {
  const auto is_permitted_drop = [&](const CommitAttempt& attempt) {
    return attempt.program.kind == Program::Kind::kReplaceScratch &&
           (attempt.outcome == CommitOutcome::kUnknown || attempt.scn > snapshot_scn) &&
           attempt.start_time < get_retention_start_time(host, snapshot_scn);
  };
  if (!release_tokens_.contains(host.site) || std::ranges::none_of(history_.attempts, is_permitted_drop)) {
    throw Violation("pages of an open snapshot are missing: host={} snapshot_scn={}", host.get_name(),
                    snapshot_scn);
  }
  spdlog::info("a read found deleted pages: host={} snapshot_scn={}", host.get_name(), snapshot_scn);
}

}  // namespace redoguard
