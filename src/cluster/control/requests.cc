#include "cluster/control/requests.h"

#include <spdlog/spdlog.h>

#include "cluster/control/record_order.h"
#include "common/base/mutation.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

Task<Result<SiteStatus>> RpcPool::fetch_site_status(std::string site, Duration timeout) {
  Result<StorageStatus> storage = co_await send_storage_request(site, GetStorageStatus{}, timeout);
  co_return decode_site_status(std::move(storage));
}

Task<> RpcPool::fetch_apply_failure(std::string site, SiteStatus& status, Duration timeout) {
  const InstanceId instance = status.storage.view.applier.instance;
  if (instance == InstanceId{}) co_return;
  const Result<ApplierStatus> applier =
      co_await send_request(site, instance, Service::kApplier, GetApplierStatus{}, timeout);
  if (applier) status.add_apply_failure(*applier);
}

Task<Result<SiteStatus>> RpcPool::update_site_record(std::string site, const SiteStatus& status,
                                                     SiteRole role, const ClusterConfiguration& configuration,
                                                     const SiteControlState& control, Duration timeout) {
  const UpdateSiteRecord request{
      {status.storage.view.record.revision, role, configuration, encode_control_value(control)}};
  Result<StorageStatus> storage = co_await send_storage_request(site, request, timeout);
  co_return decode_site_status(std::move(storage));
}

Task<Result<std::optional<SiteStatus>>> RpcPool::fence_site(std::string site, const ClusterRecord& record,
                                                            Duration timeout) {
  Result<SiteStatus> status = co_await fetch_site_status(site, timeout);
  if (!status) co_return std::optional<SiteStatus>();
  if (status->is_foreign_to(record) ||
      (status->is_empty() && is_mutation_enabled(Mutation::kFenceSkipsEmptySite)))
    co_return std::optional(std::move(*status));
  const std::optional<ClusterRecord>& stored = status->control.newest_record;
  if (stored && !includes_record(record, *stored)) {
    co_return make_error(ErrorCode::kConflict, "site {} has a newer or forked configuration record", site);
  }
  // A primary stops replying when its instances see the record, and must stay open to cancel the promotion.
  const bool stays_open = status->get_role() == SiteRole::kPrimary && !record.is_detached;
  const bool is_open =
      status->is_in_epoch_of(record) && status->get_role() >= SiteRole::kStandby && !stays_open;
  if (!stored || stored->get_id() != record.get_id() || is_open) {
    SiteControlState control = status->control;
    control.newest_record = record;
    status = co_await update_site_record(site, *status, is_open ? SiteRole::kClosed : status->get_role(),
                                         status->get_configuration(), control, timeout);
    if (!status)
      co_return make_error(ErrorCode::kUnavailable, "cannot close site {}: {}", site, status.error().message);
    if (status->is_empty()) spdlog::info("fenced a site without a complete copy: site={}", site);
  }
  co_return std::optional(std::move(*status));
}

InterruptibleTimer::InterruptibleTimer(EventLoop& loop)
    : timer_(loop.create_timer([this] {
        is_notified_ = false;
        std::exchange(waiter_, {})->set_value(true);
      })) {}

Future<bool> InterruptibleTimer::wait_for(Duration delay) {
  timer_->start_after(is_notified_ ? Duration::zero() : delay);
  return waiter_.emplace();
}

void InterruptibleTimer::notify_waiter() {
  if (!std::exchange(is_notified_, true) && waiter_) timer_->start_after(Duration::zero());
}

Future<Result<StoreResponse>> start_store_transaction(ConfigurationStore& store, StoreTransaction transaction,
                                                      Duration timeout) {
  Future<Result<StoreResponse>> future;
  store.execute_transaction(std::move(transaction), timeout, [future](Result<StoreResponse> response) {
    future.set_value(std::move(response));
  });
  return future;
}

}  // namespace redoguard
