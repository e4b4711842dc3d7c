#include "cluster/control/store_leader_controller.h"

#include "cluster/control/link_reporter.h"
#include "cluster/control/standby_selection.h"

namespace redoguard {
namespace {

constexpr Duration kCheckInterval = 200ms;

// Returns the other reachable sites, the best first. The result of select_store_leader_site is preferred
// unless another site is clearly nearer. With idle leases the first standby is last at any distance, because
// the loss of that site or of the link to it must be followed by a write at once.
std::vector<std::string> list_leader_candidates(const ClusterObserver& observer, const ClusterRecord& record,
                                                const AgentSettings& settings) {
  std::vector<std::string> sites;
  for (const auto& [site, peer] : observer.get_peers()) {
    if (peer.is_reachable) sites.push_back(site);
  }
  const std::string preferred_site = select_store_leader_site(record);
  const std::string first_standby = has_listed_standby(record) ? list_listed_standbys(record).front()
                                                               : record.configuration.synchronous_site;
  std::ranges::stable_sort(sites, {}, [&](const std::string& site) {
    const Duration round_trip = observer.get_peers().at(site).round_trip;
    return std::pair(site == first_standby && has_idle_leases(record, settings),
                     site == preferred_site ? round_trip : add_distance_margin(round_trip));
  });
  return sites;
}

}  // namespace

StoreLeaderController::StoreLeaderController(EventLoop& loop, const InstanceIdentity& identity,
                                             const AgentSettings& settings, const SiteMember& member,
                                             const ClusterObserver& observer, ConfigurationStore& store,
                                             StoreMemberHealth& health)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      member_(member),
      observer_(observer),
      store_(store),
      health_(health),
      check_time_(loop.get_time()),
      store_detector_(failure_timing::kStoreRequestTimeout, kCheckInterval, check_time_),
      timer_(loop) {
  tasks_.start_task(run_controller_loop());
}

bool StoreLeaderController::is_primary_coordinator() const {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  const SiteView& view = member_.get_last_view();
  return member_.is_coordinator() && record && record->configuration.primary_site == identity_.site &&
         view.record.role == SiteRole::kPrimary && view.verification.protection_term != 0 &&
         observer_.get_storage_epoch_id() == record->get_epoch_id();
}

void StoreLeaderController::count_store_silence() {
  const TimePoint now = loop_.get_time();
  const TimePoint answer_time = now - observer_.get_store_downtime();
  if (answer_time >= check_time_) {
    store_detector_.record_progress(answer_time);
    is_silence_probed_ = false;
  }
  store_detector_.advance_timeout(now);
  if (now - std::exchange(check_time_, now) > failure_timing::kEvictionTimeout) resume_time_ = now;
}

// The probe ends when the silence becomes a timeout, so its evidence delays no transfer.
void StoreLeaderController::probe_before_timeout() {
  const Duration silence = store_detector_.get_silence();
  if (silence < kCheckInterval || store_detector_.has_failed() || health_.is_overloaded()) return;
  if (!std::exchange(is_silence_probed_, true))
    tasks_.start_task(probe_members(failure_timing::kStoreRequestTimeout - silence));
}

Task<> StoreLeaderController::probe_members(Duration timeout) {
  const auto probe = start_member_probe(store_, timeout);
  const std::vector<StoreMemberStatus> statuses = co_await probe;
  health_.compare_round_trips(statuses);
  timer_.notify_waiter();
}

void StoreLeaderController::update_leader_site() {
  // A poll that has timed out during a pause would exclude its site from the candidates.
  if (resume_time_ && !observer_.are_peers_polled_since(*resume_time_)) return;
  const ClusterRecord& record = *observer_.get_newest_record();
  health_.observe_downtime(store_detector_.get_silence());
  const std::string site =
      health_.select_leader_site(list_leader_candidates(observer_, record, settings_), identity_.site);
  // A leader transfer delays writes to the store, so it waits until a role change has settled.
  if (!record.promotion && record.configuration.switchover_target.empty() &&
      (record.history.back().opened_time || health_.is_store_unavailable())) {
    store_.prefer_leader_site(site, [] {});
  }
}

Task<> StoreLeaderController::run_controller_loop() {
  while (true) {
    // One check is at the instant when the downtime exceeds the timeout.
    const Duration remaining_time = failure_timing::kStoreRequestTimeout - store_detector_.get_silence();
    const bool expects_timeout = is_primary_coordinator() && remaining_time >= Duration::zero();
    co_await timer_.wait_for(expects_timeout ? std::min(remaining_time + 1ms, kCheckInterval)
                                             : kCheckInterval);
    count_store_silence();
    if (!is_primary_coordinator()) continue;
    probe_before_timeout();
    update_leader_site();
  }
}

}  // namespace redoguard
