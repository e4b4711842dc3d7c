#include "commands/admin/relayed_store.h"

#include "cluster/control/requests.h"

namespace redoguard {
namespace {

constexpr Duration kMaxRelayedReadTimeout = 10s;

class RelayedStore final : public ConfigurationStore {
 public:
  RelayedStore(EventLoop& loop, std::vector<std::string> sites)
      : loop_(loop), sites_(std::move(sites)), clients_(loop) {}

  // Asks every site, and returns the first success or the last failure.
  void execute_transaction(StoreTransaction transaction, Duration timeout,
                           std::function<void(Result<StoreResponse>)> callback) override {
    if (!transaction.writes.empty() || !transaction.conditions.empty()) {
      return defer_callback([callback] {
        callback(make_error(ErrorCode::kInvalidArgument, "the backup credentials cannot write to etcd"));
      });
    }
    const auto pending_count = std::make_shared<size_t>(sites_.size());
    const auto on_response = [pending_count, callback](Result<StoreResponse> response) {
      if (*pending_count == 0) return;
      *pending_count = response ? 0 : *pending_count - 1;
      if (*pending_count == 0) callback(std::move(response));
    };
    for (const std::string& site : sites_) {
      clients_.get_client({site, {}, Service::kProcess})
          .send_request(ReadConfigurationStore{transaction.read_keys, timeout}, timeout, on_response);
    }
  }

  void probe_members(Duration /*timeout*/,
                     std::function<void(std::vector<StoreMemberStatus>)> callback) override {
    defer_callback([callback] { callback({}); });
  }

 private:
  void defer_callback(const std::function<void()>& callback) {
    loop_.post_task([callback, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) callback();
    });
  }

  EventLoop& loop_;
  std::vector<std::string> sites_;
  RpcPool clients_;
  std::shared_ptr<char> lifetime_ = std::make_shared<char>();
};

}  // namespace

ConfigurationStoreFactory make_relayed_store_factory(std::vector<std::string> sites) {
  return [sites = std::move(sites)](EventLoop& loop) { return std::make_unique<RelayedStore>(loop, sites); };
}

void serve_store_reads(EventLoop& loop, RpcServer& server, ConfigurationStoreFactory create_store) {
  server.handle_request<ReadConfigurationStore>(
      [&loop, &server, create_store = std::move(create_store), store = std::shared_ptr<ConfigurationStore>()](
          ReadConfigurationStore request, auto responder) mutable {
        if (!store) store = create_store(loop);
        store->execute_transaction({.read_keys = std::move(request.keys)},
                                   std::clamp<Duration>(request.timeout, 0s, kMaxRelayedReadTimeout),
                                   [&server, responder](const Result<StoreResponse>& response) {
                                     server.send_response(responder, response);
                                   });
      });
}

}  // namespace redoguard
