#include "cluster/control/grantor_confirmer.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {

GrantorConfirmer::GrantorConfirmer(EventLoop& loop, const InstanceIdentity& identity,
                                   const AgentSettings& settings, const ClusterObserver& observer,
                                   const LeaseHolder& lease_holder, RpcServer& server)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      observer_(observer),
      lease_holder_(lease_holder),
      clients_(loop),
      timer_(loop) {
  server.handle_request<GetPromotionAge>([this, &server](GetPromotionAge, auto responder) {
    server.send_response(responder, PromotionAge{observer_.get_promotion_age()});
  });
  tasks_.start_task(run_confirmer_loop());
}

std::optional<ConfirmWriteGrantor> GrantorConfirmer::plan_confirmation() const {
  if (!lease_holder_.is_lease_needed() || loop_.get_time() < lease_holder_.get_deadline() ||
      get_active_version() == kFirstClusterVersion)
    return std::nullopt;
  const ClusterRecord& record = *observer_.get_newest_record();
  const ClusterConfiguration& configuration = record.configuration;
  const auto standby = observer_.get_peers().find(configuration.synchronous_site);
  if (standby == observer_.get_peers().end() || !standby->second.is_reachable ||
      !lease_holder_.get_grant_holder().get_grant_time(configuration.protection_term))
    return std::nullopt;
  const uint64_t start_id = standby->second.last_status->storage.view.storage_start_id;
  if (start_id == record.grantor_start_id) return std::nullopt;
  return ConfirmWriteGrantor{start_id, record.grantor_start_id, configuration.protection_term};
}

Task<Result<>> GrantorConfirmer::check_no_promotion_since(TimePoint time) {
  std::map<Address, Future<Result<PromotionAge>>> requests;
  for (const SiteTopology& site : identity_.sites) {
    if (site.name == identity_.site) continue;
    const std::optional<SiteStatus>& status = observer_.get_peers().at(site.name).last_status;
    if (status && !status->storage.view.members.empty() &&
        status->storage.view.members.back().instance.value > site.instance_count)
      co_return make_error(ErrorCode::kConflict, "site {} has an instance that is not configured", site.name);
    for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
      requests.emplace(Address{site.name, instance, Service::kAgent},
                       clients_.send_request(site.name, instance, Service::kAgent, GetPromotionAge{},
                                             settings_.peer_timeout));
    }
  }
  for (const auto& entry : requests) {
    const Address& address = entry.first;
    const auto& request = entry.second;
    const Result<PromotionAge> response = co_await request;
    if (!response)
      co_return make_error(ErrorCode::kUnavailable, "instance {}.{} does not answer", address.site,
                           address.instance);
    if (response->age < failure_timing::add_clock_margin(loop_.get_time() - time) &&
        !is_mutation_enabled(Mutation::kIgnorePromotionAge)) {
      co_return make_error(ErrorCode::kConflict, "instance {}.{} has restarted or knows of a promotion",
                           address.site, address.instance);
    }
  }
  co_return Result<>();
}

// The process was seen before the agents are asked, so a promotion that they do not know yet must fence it.
Task<Result<>> GrantorConfirmer::confirm_grantor(ConfirmWriteGrantor confirmation) {
  const std::string site = observer_.get_newest_record()->configuration.synchronous_site;
  const TimePoint grant_time = *lease_holder_.get_grant_holder().get_grant_time(confirmation.protection_term);
  const Result<> evidence = co_await check_no_promotion_since(grant_time);
  if (!evidence) co_return evidence;
  const Result<EmptyResponse> response =
      co_await clients_.send_storage_request(site, confirmation, settings_.peer_timeout);
  co_return get_outcome(response);
}

Task<> GrantorConfirmer::run_confirmer_loop() {
  std::string last_failure;
  uint64_t confirmed_start_id = 0;
  while (true) {
    co_await timer_.wait_for(settings_.peer_poll_interval);
    const std::optional<ConfirmWriteGrantor> confirmation = plan_confirmation();
    if (!confirmation) continue;
    const Result<> outcome = co_await confirm_grantor(*confirmation);
    const std::string failure = outcome ? "" : outcome.error().message;
    if (std::exchange(last_failure, failure) != failure && !outcome)
      spdlog::warn("the restarted standby grants no write lease without etcd: {}", failure);
    if (outcome &&
        std::exchange(confirmed_start_id, confirmation->storage_start_id) != confirmation->storage_start_id)
      spdlog::info("confirmed the restarted standby as the grantor of write leases");
  }
}

}  // namespace redoguard
