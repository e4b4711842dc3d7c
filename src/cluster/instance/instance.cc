#include "cluster/instance/instance.h"

namespace redoguard {
namespace {

AccessMode get_access_mode(const InstanceState& state) {
  if (!state.view || state.is_draining || state.has_stalled_loop ||
      state.view->verification.protection_term == 0)
    return AccessMode::kUnavailable;
  if (state.view->record.role == SiteRole::kPrimary) return AccessMode::kReadWrite;
  return state.view->record.role == SiteRole::kStandby ? AccessMode::kReadOnly : AccessMode::kUnavailable;
}

}  // namespace

Instance::Instance(Runtime& runtime, const InstanceIdentity& identity, const InstanceSettings& settings,
                   ProgramExecutor& executor, const ConfigurationStoreFactory& create_store)
    : instance_(identity.instance),
      snapshot_timeout_(settings.log.commit_timeout),
      outage_timeout_(settings.log.outage_timeout),
      writer_(runtime, identity, settings.writer, settings.log, executor),
      log_(runtime, identity, settings.log, settings.shipping, writer_),
      receiver_(runtime, identity, settings.shipping),
      applier_(runtime, identity, settings.applier),
      snapshot_reader_(runtime, identity, settings.snapshot),
      agent_(
          runtime, identity, settings.agent, create_store,
          [this](MemberHealth& health) { complete_health(health); },
          [this](const InstanceState& state) { distribute_state(state); }) {}

void Instance::complete_health(MemberHealth& health) {
  health.receiver = receiver_.get_health();
  const std::array preparers{&log_.get_link_preparer(), &writer_.get_link_preparer()};
  // Only this thread changes `view_`.
  if (view_) {
    for (LinkPreparer* preparer : preparers) preparer->forget_links();
    return;
  }
  for (InstanceId peer{1}; peer.value <= kMaxStreamCount; ++peer.value) {
    const auto is_prepared = [peer](const LinkPreparer* preparer) { return preparer->is_prepared(peer); };
    if (peer != instance_ && !std::ranges::all_of(preparers, is_prepared))
      health.unprepared_instances.value.push_back(peer);
  }
  // The agent's own handshakes go first, because they have a shorter timeout.
  if (health.unreachable_instances.size() < kMaxStreamCount - 1) log_.prepare_redo_connections();
  for (LinkPreparer* preparer : preparers) preparer->prepare_links(health.unreachable_instances);
}

void Instance::distribute_state(const InstanceState& state) {
  {
    const std::lock_guard lock(access_mutex_);
    access_.branch = state.branch;
  }
  // The applier first: the others address it with the tokens of this state.
  applier_.update_state(state);
  snapshot_reader_.update_state(state);
  receiver_.update_state(state);
  log_.update_state(state);

  const std::lock_guard lock(access_mutex_);
  view_ = state.view;
  access_.mode = get_access_mode(state);
  access_deadline_ = state.membership_deadline + failure_timing::kMembershipGracePeriod;
  renewal_deadline_ = {};
  if (access_.mode == AccessMode::kReadWrite) {
    access_deadline_ = std::min(access_deadline_, state.write_lease_deadline);
    // An isolated instance would keep its clients from the promoted site.
    if (state.reaches_other_site && state.write_lease_deadline != TimePoint{})
      renewal_deadline_ = std::min(state.membership_deadline, state.write_lease_deadline) + outage_timeout_;
  }
  if (!state.view) return;
  access_.stream_count = state.view->record.configuration.stream_count;
  const bool is_primary = state.view->record.role == SiteRole::kPrimary;
  if (std::exchange(was_primary_, is_primary) && !is_primary) ++access_.generation;
}

std::optional<SiteView> Instance::get_view() const {
  const std::lock_guard lock(access_mutex_);
  return view_;
}

Engine::Access Instance::get_access() const {
  const TimePoint now = log_.get_time();
  const uint64_t reset_count = snapshot_reader_.get_reset_count();
  const std::lock_guard lock(access_mutex_);
  // Until the writer has adopted a promotion, snapshots would lack the commits of the old primary.
  const bool is_promotion_pending = access_.mode == AccessMode::kReadWrite && log_.is_standby();
  return {now < access_deadline_ && !is_promotion_pending ? access_.mode : AccessMode::kUnavailable,
          access_.generation + reset_count, access_.stream_count,
          access_deadline_ <= now && now < renewal_deadline_, access_.branch};
}

void Instance::open_snapshot(std::function<void(Result<CommitPoint>)> callback) {
  log_.get_read_gate().get_snapshot_floor([this, callback = std::move(callback)](Result<Scn> floor) mutable {
    if (!floor) return callback(tl::unexpected(floor.error()));
    snapshot_reader_.open_snapshot(*floor, snapshot_timeout_, std::move(callback));
  });
}

bool Instance::is_commit_point_behind() const {
  const std::optional<CommitPoint> point = snapshot_reader_.get_commit_point();
  return point && point->scn < log_.get_read_gate().peek_snapshot_floor();
}

void Instance::validate_pages(const CommitPoint& commit_point, std::span<const PageId> page_ids,
                              std::function<void(bool)> callback) {
  if (log_.get_read_gate().is_open_standby()) return callback(true);
  // In this order: the validator then has the membership of those leases, or a later one. confirm_read cannot
  // replace this check, because it waits for the leases of any membership.
  if (!log_.get_read_gate().has_leases()) return callback(false);
  log_.get_read_validator().validate_pages(commit_point, page_ids, std::move(callback));
}

void Instance::confirm_read(const CommitPoint& snapshot, const ScnVector& dependencies,
                            std::function<void(Result<>)> callback) {
  log_.get_read_gate().confirm_read(snapshot, dependencies, std::move(callback));
}

void Instance::submit_commit(CommitRequest request, CommitCallback callback) {
  log_.submit_commit(std::move(request), std::move(callback));
}

}  // namespace redoguard
