#pragma once

// Requests and timers that coroutines can await. g++ 12 destroys a braced aggregate inside a co_await
// expression twice, so callers name every request that owns memory before they send it.

#include "cluster/control/site_status.h"
#include "common/runtime/configuration_store.h"
#include "common/runtime/task.h"

namespace redoguard {

// One connection per address.
class RpcPool {
 public:
  explicit RpcPool(EventLoop& loop) : loop_(loop) {}

  template <typename Request>
  Future<Result<typename Request::Response>> send_request(const std::string& site, InstanceId instance,
                                                          Service service, const Request& request,
                                                          Duration timeout) {
    Future<Result<typename Request::Response>> future;
    get_client({site, instance, service}).send_request(request, timeout, [future](auto response) {
      future.set_value(std::move(response));
    });
    return future;
  }

  template <typename Request>
  auto send_storage_request(const std::string& site, const Request& request, Duration timeout) {
    return send_request(site, {}, Service::kStorage, request, timeout);
  }

  Task<Result<SiteStatus>> fetch_site_status(std::string site, Duration timeout);
  // Asks the applier that `status` names, if there is one, and adds its failure to `status`.
  Task<> fetch_apply_failure(std::string site, SiteStatus& status, Duration timeout);
  // Replaces the role, configuration and control state, unless the site record has changed since `status`.
  Task<Result<SiteStatus>> update_site_record(std::string site, const SiteStatus& status, SiteRole role,
                                              const ClusterConfiguration& configuration,
                                              const SiteControlState& control, Duration timeout);
  // Closes `site` and stores `record`, a pending promotion, on it, so that its tails are final and it no
  // longer confirms an earlier record. An empty site stores it too, because a seed or rewind opens the same
  // process. Only a site of another database does not. Returns no status if the site is unreachable. Fails
  // with kConflict if `record` does not include the site's record.
  Task<Result<std::optional<SiteStatus>>> fence_site(std::string site, const ClusterRecord& record,
                                                     Duration timeout);
  RpcClient& get_client(const Address& address) {
    return clients_.try_emplace(address, loop_, address).first->second;
  }

 private:
  EventLoop& loop_;
  std::map<Address, RpcClient> clients_;
};

// An interruptible sleep for one task.
class InterruptibleTimer {
 public:
  explicit InterruptibleTimer(EventLoop& loop);

  // Ends after `delay`, or early if notify_waiter was called since the previous wait ended.
  Future<bool> wait_for(Duration delay);
  void notify_waiter();

 private:
  std::optional<Future<bool>> waiter_;
  bool is_notified_ = false;
  std::unique_ptr<Timer> timer_;
};

Future<Result<StoreResponse>> start_store_transaction(ConfigurationStore& store, StoreTransaction transaction,
                                                      Duration timeout);

// Discards the value of a result.
template <typename T>
[[nodiscard]] Result<> get_outcome(const Result<T>& result) {
  if (!result) return tl::unexpected(result.error());
  return {};
}

}  // namespace redoguard
