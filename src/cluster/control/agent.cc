#include "cluster/control/agent.h"

#include "cluster/control/branch_rules.h"
#include "cluster/control/drain_controller.h"
#include "cluster/control/grantor_confirmer.h"
#include "cluster/control/instance_prober.h"
#include "cluster/control/link_reporter.h"
#include "cluster/control/messages.h"
#include "cluster/control/renewal_combiner.h"
#include "cluster/control/site_coordinator.h"
#include "cluster/control/store_leader_controller.h"
#include "common/protocol/loop_monitor.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

class Agent::Implementation {
 public:
  Implementation(Runtime& runtime, InstanceIdentity identity, AgentSettings settings,
                 const ConfigurationStoreFactory& create_store,
                 std::function<void(MemberHealth&)> complete_health,
                 std::function<void(const InstanceState&)> on_state)
      : loop_(runtime.create_loop("agent")),
        identity_(std::move(identity)),
        settings_(settings),
        complete_health_(std::move(complete_health)),
        on_state_(std::move(on_state)),
        store_(create_store(loop_)),
        server_(loop_, Service::kAgent),
        loop_monitor_(loop_, runtime.get_monitored_loops(), [this] { publish_state(); }),
        instance_prober_(loop_, identity_, settings_.instance_link_timeout, server_),
        member_(
            loop_, identity_, settings_, [this] { return get_health(); },
            [this] { handle_membership_change(); }),
        observer_(
            loop_, identity_, settings_, *store_, [this] { handle_record_change(); },
            [this] { coordinator_.schedule_step(); }),
        link_reporter_(loop_, identity_, settings_, member_, observer_, *store_, server_),
        leader_controller_(loop_, identity_, settings_, member_, observer_, *store_,
                           link_reporter_.get_store_health()),
        renewal_combiner_(loop_, identity_, settings_, member_, *store_, server_),
        lease_holder_(loop_, identity_, settings_, member_, observer_, renewal_combiner_, server_,
                      [this] { publish_state(); }),
        grantor_confirmer_(loop_, identity_, settings_, observer_, lease_holder_, server_),
        drain_controller_(loop_, identity_, settings_, member_, [this] { publish_state(); }),
        context_{loop_, identity_, settings_, member_, observer_, lease_holder_},
        coordinator_(context_, server_) {
    server_.handle_notification<RecordChanged>(
        [this](const RecordChanged& change, PeerId) { observer_.offer_record(change.record); });
    server_.handle_notification<LeaseChanged>(
        [this](LeaseChanged change, PeerId) { lease_holder_.expect_revision(change.revision); });
    server_.handle_request<ProbeIngest>([this](ProbeIngest, auto responder) {
      Result<EmptyResponse> response;
      if (!member_.is_member() || member_.has_storage_failed())
        response =
            make_error(ErrorCode::kUnavailable, "this instance cannot relay redo to its site's storage");
      server_.send_response(responder, response);
    });
    server_.handle_request<GetAgentStatus>([this](GetAgentStatus, auto responder) {
      server_.send_response(responder, AgentStatus{loop_.get_time() < lease_holder_.get_deadline(),
                                                   coordinator_.get_failure(), describe_instance_fault()});
    });
  }

  void leave_site(std::function<void()> callback) {
    loop_.post_task([this, callback = std::move(callback)] { drain_controller_.leave_site(callback); });
  }

 private:
  [[nodiscard]] bool has_stalled_loop() const { return !loop_monitor_.get_stalled_loop_name().empty(); }

  // After a pause of this process, is_reachable is outdated until the next poll has timed out.
  [[nodiscard]] bool reaches_other_site() const {
    return std::ranges::any_of(observer_.get_peers(), [now = loop_.get_time()](const auto& entry) {
      return entry.second.is_reachable && entry.second.poll_start_time > now - failure_timing::kOutageTimeout;
    });
  }

  [[nodiscard]] MemberHealth get_health() const {
    // A new process must not count as one that reaches the store before its first answer.
    const Duration min_downtime =
        observer_.has_store_answered() ? 0s : settings_.write_lease_duration + settings_.store_timeout;
    MemberHealth health{.has_stalled_loop = has_stalled_loop(),
                        .unreachable_instances = instance_prober_.list_unreachable_instances(),
                        .store_downtime = std::max(observer_.get_store_downtime(), min_downtime),
                        .reachable_sites = instance_prober_.list_reachable_sites()};
    complete_health_(health);
    return health;
  }

  [[nodiscard]] std::string describe_instance_fault() const {
    if (!has_stalled_loop()) return member_.get_join_refusal();
    return fmt::format("its {} loop has stalled", loop_monitor_.get_stalled_loop_name());
  }

  void handle_membership_change() {
    const SiteView& view = member_.get_last_view();
    observer_.observe_member_view(view);
    observer_.set_coordinator(member_.is_coordinator());
    const std::pair view_key(member_.get_incarnation(), view.sequence);
    if (std::exchange(view_key_, view_key) != view_key) coordinator_.schedule_step();
    lease_holder_.update_role();
    publish_state();
  }

  void handle_record_change() {
    coordinator_.schedule_step();
    lease_holder_.update_role();
    publish_state();
  }

  void publish_state() {
    InstanceState state{std::nullopt,
                        member_.get_membership_deadline(),
                        member_.get_evicted_lease_deadline(),
                        lease_holder_.get_deadline(),
                        drain_controller_.is_draining(),
                        has_stalled_loop(),
                        observer_.get_abandoned_fork_count(),
                        observer_.get_stored_barrier_term(),
                        observer_.get_storage_epoch_id(),
                        loop_monitor_.get_stall_time("log"),
                        loop_monitor_.get_stall_time("apply"),
                        member_.is_rejoining(),
                        reaches_other_site()};
    if (member_.is_member()) {
      state.view = member_.get_last_view();
      state.view->record.control_state.clear();
    }
    const std::optional<ClusterRecord>& record = observer_.get_newest_record();
    if (record && state.view && record->configuration.epoch == state.view->record.configuration.epoch &&
        record->configuration.primary_site == state.view->record.configuration.primary_site) {
      state.branch = get_history_branch(*record);
    }
    on_state_(state);
  }

  EventLoop& loop_;
  const InstanceIdentity identity_;
  const AgentSettings settings_;
  std::function<void(MemberHealth&)> complete_health_;
  std::function<void(const InstanceState&)> on_state_;
  std::unique_ptr<ConfigurationStore> store_;
  RpcServer server_;
  LoopMonitor loop_monitor_;
  InstanceProber instance_prober_;
  SiteMember member_;
  ClusterObserver observer_;
  LinkReporter link_reporter_;
  StoreLeaderController leader_controller_;
  RenewalCombiner renewal_combiner_;
  LeaseHolder lease_holder_;
  GrantorConfirmer grantor_confirmer_;
  DrainController drain_controller_;
  RoleContext context_;
  SiteCoordinator coordinator_;
  std::pair<FencingToken, uint64_t> view_key_;
};

Agent::Agent(Runtime& runtime, InstanceIdentity identity, AgentSettings settings,
             const ConfigurationStoreFactory& create_store,
             std::function<void(MemberHealth&)> complete_health,
             std::function<void(const InstanceState&)> on_state)
    : implementation_(std::make_unique<Implementation>(runtime, std::move(identity), settings, create_store,
                                                       std::move(complete_health), std::move(on_state))) {}

Agent::~Agent() = default;

void Agent::leave_site(std::function<void()> callback) { implementation_->leave_site(std::move(callback)); }

}  // namespace redoguard
