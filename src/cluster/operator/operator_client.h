#pragma once

// The procedures behind the operator's commands. All progress is stored on the sites and in the configuration
// store, so a procedure that is interrupted at any step finishes when it is run again.

#include "cluster/operator/site_copier.h"

namespace redoguard {

// Used on one loop, for one procedure at a time. Destroying it interrupts the procedure without a callback.
class OperatorClient {
 public:
  // Receives a summary for the operator, or the reason of a refusal or failure.
  using Callback = std::function<void(Result<std::string>)>;

  OperatorClient(EventLoop& loop, std::vector<SiteTopology> sites,
                 const ConfigurationStoreFactory& create_store, OperatorSettings settings = {});

  // Needs the store and the storage service of every site. `standby_list` has the comma-separated names of
  // the synchronous standbys, in their order. An empty one gives maximum performance.
  void initialize_cluster(std::string primary_site, std::string standby_list, Callback callback);
  void promote_site(std::string site, FailoverOptions options, Callback callback);
  void switch_primary(std::string site, Callback callback);
  // The first usable site of `standby_list` becomes the synchronous standby. An empty list keeps the current
  // one.
  void set_protection(ProtectionMode mode, std::string standby_list, Callback callback);
  // Moves the roles of `site` to other sites, and returns once it can be stopped.
  void begin_maintenance(std::string site, Callback callback);
  // Waits until `site` has caught up, and moves them back.
  void end_maintenance(std::string site, Callback callback);
  void seed_site(std::string site, CopyOptions options, Callback callback);
  void rejoin_site(std::string site, CopyOptions options, Callback callback);

 private:
  using Outcome = Result<std::string>;
  using RequestSender = std::function<Task<Result<EmptyResponse>>(const SiteStatus& target)>;

  void start_procedure(Task<Outcome> procedure, Callback callback);
  Task<> run_procedure(Task<Outcome> procedure, Callback callback);
  Task<Outcome> run_initialization(std::string primary_site, std::string standby_list);
  Task<Result<bool>> advance_initialization(const std::string& primary_site, const std::string& standby_list);
  // Fails if the storage service, an instance or the store's member of one of `sites_off` answers.
  Task<Result<>> check_sites_stopped(const std::vector<std::string>& sites_off);
  // Spares `site`, which the promoted site may not reach, the wait for the end of a detached promotion.
  Task<Result<>> store_record_on_site(const ClusterRecord& record, const std::string& site);
  // Sends `request` to the target `site`. A pending detached promotion in `status` is first stored on the
  // sites of `running_sites`, because the target may not reach them.
  Task<Result<EmptyResponse>> send_failover_request(const std::string& site, const SiteStatus& status,
                                                    const SiteStatuses& running_sites,
                                                    StartFailover& request);
  Task<Outcome> preview_failover(const std::string& site, const StartFailover& request);
  // Waits until `site` applies its redo promptly. A dry run does not wait.
  Task<Result<>> wait_for_apply(const std::string& site, ClusterStatus status);
  Task<Outcome> run_failover(std::string site, FailoverOptions options);
  Task<Outcome> run_switchover(std::string site);
  Task<Outcome> run_protection_change(ProtectionMode mode, std::string standby_list);
  // Refuses a site that is unreachable or empty.
  Task<Result<SiteStatus>> fetch_target_status(const std::string& site);
  Task<Result<ClusterRecord>> request_promotion(const std::string& site, const RequestSender& send_request);
  Task<Result<EmptyResponse>> send_switchover_request(const std::string& site, const SiteStatus& status);
  // Fails unless commits can wait for `site` at once.
  Task<Result<>> wait_for_new_standby(const std::string& site, ClusterStatus status);
  // Sends `request` to the coordinator that `status` names.
  template <typename Request>
  Task<Result<typename Request::Response>> send_to_coordinator(const std::string& site,
                                                               const SiteStatus& status,
                                                               const Request& request);
  Task<std::string> describe_synchronous_standby(const ClusterRecord& record);
  Task<Result<EmptyResponse>> send_maintenance_request(const std::string& site, const SiteStatus& status,
                                                       const ChangeMaintenance& request);

  // In operator_client_maintenance.cc.
  Task<Outcome> run_maintenance_start(std::string site);
  Task<Outcome> run_maintenance_end(std::string site);
  // Returns a record that has the change.
  Task<Result<ClusterRecord>> request_maintenance_change(ChangeMaintenance request);
  // Also waits for `request.synchronous_site`, before the change and after it.
  Task<Result<ClusterRecord>> replace_synchronous_standby(ChangeMaintenance request);

  OperatorContext context_;
  SiteCopier copier_;
  TaskScope tasks_;
};

}  // namespace redoguard
