#include "cluster/operator/operator_context.h"

namespace redoguard {
namespace {

// A timeout can be a stall under load, so it is retried; a refused connection is final.
Error describe_unreachable_storage(const std::string& site, const Error& cause, bool may_retry) {
  return {may_retry && cause.code == ErrorCode::kTimeout ? ErrorCode::kUnavailable : ErrorCode::kConflict,
          fmt::format("the storage of site {} is unreachable", site)};
}

}  // namespace

OperatorContext::OperatorContext(EventLoop& event_loop, std::vector<SiteTopology> topology,
                                 const ConfigurationStoreFactory& create_store,
                                 OperatorSettings operator_settings)
    : loop(event_loop),
      sites(std::move(topology)),
      settings(operator_settings),
      collector(loop, sites, create_store, settings.status_timeout, settings.max_status_timeout),
      clients(loop),
      timer_(loop) {}

Task<Result<>> OperatorContext::wait_before_retry(const Error& error) {
  if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout) {
    co_return tl::unexpected(error);
  }
  if (loop.get_time() >= deadline_) {
    co_return make_error(ErrorCode::kTimeout, "not finished within {} ms: {}", settings.timeout / 1ms,
                         error.message);
  }
  co_await timer_.wait_for(settings.poll_interval);
  co_return Result<>();
}

Task<> OperatorContext::wait_for_epoch_adoption(const std::string& site) {
  const TimePoint deadline = std::min(deadline_, loop.get_time() + settings.epoch_adoption_timeout);
  while (loop.get_time() < deadline) {
    const Result<ClusterState> state = co_await fetch_state();
    if (!state || !state->statuses.contains(site)) break;
    const SiteStatus& status = state->statuses.at(site);
    if (status.is_empty() || status.is_in_epoch_of(*state->record)) break;
    co_await timer_.wait_for(settings.poll_interval);
  }
}

Task<Result<>> OperatorContext::wait_for_opening_record() {
  const TimePoint deadline = std::min(deadline_, loop.get_time() + settings.opening_record_timeout);
  while (loop.get_time() < deadline) {
    const Result<ClusterState> state = co_await fetch_state();
    if (!state) co_return tl::unexpected(state.error());
    if (state->record->history.back().opened_time) break;
    co_await timer_.wait_for(settings.poll_interval);
  }
  co_return Result<>();
}

Result<> OperatorContext::check_site_name(const std::string& site) const {
  if (std::ranges::find(sites, site, &SiteTopology::name) != sites.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "the configuration has no site named '{}'", site);
}

Duration OperatorContext::get_request_timeout() const {
  return std::min(settings.request_timeout, std::max(deadline_ - loop.get_time(), settings.status_timeout));
}

Task<Result<ClusterState>> OperatorContext::fetch_state() {
  ClusterState state = co_await collector.fetch_state();
  co_return state.check_record_found().map([&] { return std::move(state); });
}

Task<Result<>> OperatorContext::wait_for_standby(const std::string& site, const ClusterRecord& record,
                                                 Duration max_duration) {
  const TimePoint deadline = loop.get_time() + max_duration;
  Scn watermark_scn;
  while (true) {
    Result<SiteStatus> status = co_await clients.fetch_site_status(site, settings.status_timeout);
    if (!status) {
      const Error error = describe_unreachable_storage(site, status.error(), loop.get_time() < deadline);
      const Result<> retry = co_await wait_before_retry(error);
      if (!retry) co_return retry;
      continue;
    }
    if (status->is_empty()) co_return make_error(ErrorCode::kConflict, "site {} is empty", site);
    co_await clients.fetch_apply_failure(site, *status, settings.status_timeout);
    if (!status->storage.corruptions.is_empty()) {
      co_return make_error(ErrorCode::kConflict, "site {0} is damaged: {1}; run `redoguard seed {0}`", site,
                           status->storage.corruptions.get_description());
    }
    SiteStatuses statuses;
    statuses.emplace(site, *status);
    const ClusterRecord& newest_record = *status->control.newest_record;
    const bool has_followed = status->is_in_epoch_of(record) || (status->is_in_epoch_of(newest_record) &&
                                                                 includes_record(newest_record, record));
    const ClusterRecord& current_record = includes_record(newest_record, record) ? newest_record : record;
    if (status->control.exported_epoch_id != record.get_epoch_id() && !has_followed &&
        is_deposed(current_record, site, statuses) &&
        !can_rejoin_automatically(current_record, site, *status)) {
      co_return make_error(ErrorCode::kConflict, "site {0} is deposed; run `redoguard rejoin {0}`", site);
    }
    if (has_followed &&
        status->storage.view.verification.protection_term >= record.configuration.protection_term) {
      co_return Result<>();
    }
    if (std::exchange(watermark_scn, status->get_watermark()) < status->get_watermark()) restart_timeout();
    const Error error{loop.get_time() < deadline ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                      status->storage.view.members.empty()
                          ? fmt::format("no instance of site {} is running", site)
                          : fmt::format("site {} has not caught up with the primary", site)};
    const Result<> retry = co_await wait_before_retry(error);
    if (!retry) co_return retry;
  }
}

Task<Result<>> OperatorContext::wait_for_backlog(const std::string& site, const std::string& primary_site) {
  // Smaller changes are noise, which must not restart the timeout.
  constexpr Duration kMinLagReduction = 200ms;
  for (Duration lowest_lag = Duration::max();;) {
    const Result<SiteStatus> primary =
        co_await clients.fetch_site_status(primary_site, settings.status_timeout);
    const Result<SiteStatus> standby = co_await clients.fetch_site_status(site, settings.status_timeout);
    if (!primary || !standby) {
      const Error error = primary ? describe_unreachable_storage(site, standby.error(), true)
                                  : describe_unreachable_storage(primary_site, primary.error(), true);
      const Result<> retry = co_await wait_before_retry(error);
      if (!retry) co_return retry;
      continue;
    }
    const Duration lag = get_transport_lag(*primary, *standby);
    const Result<> readiness = check_transport_lag(site, lag);
    if (readiness) co_return readiness;
    // The lag behind a deposed primary can fall for as long as the two sites' wall clocks differ.
    const ClusterConfiguration& configuration = standby->get_configuration();
    if (configuration.epoch > primary->get_configuration().epoch &&
        configuration.primary_site != primary_site) {
      co_return make_error(ErrorCode::kConflict, "the primary has changed from site {} to site {}",
                           primary_site, configuration.primary_site);
    }
    if (lag < lowest_lag - kMinLagReduction) {
      lowest_lag = lag;
      restart_timeout();
    }
    const Result<> retry = co_await wait_before_retry(readiness.error());
    if (!retry) co_return retry;
  }
}

}  // namespace redoguard
