#pragma once

#include <future>

#include "cluster/operator/operator_client.h"
#include "commands/admin/relayed_store.h"
#include "platform/etcd/etcd_store.h"
#include "platform/io/io_runtime.h"

namespace redoguard {

// Runs a client of the control plane on its own loop, for a command that waits for the results.
template <typename Client>
class ClusterSession {
 public:
  template <typename... Arguments>
  ClusterSession(std::unique_ptr<IoRuntime> runtime, const Config& config, Arguments... arguments)
      : runtime_(std::move(runtime)),
        loop_(runtime_->create_loop("admin")),
        client_(loop_, config.get_topology(),
                config.credentials.is_backup_only() ? make_relayed_store_factory(config.list_site_names())
                                                    : make_etcd_store_factory(config),
                arguments...) {
    runtime_->start_threads();
  }
  ~ClusterSession() { runtime_->stop_threads(); }
  ClusterSession(const ClusterSession&) = delete;
  ClusterSession& operator=(const ClusterSession&) = delete;

  // Calls `start(client, callback)` on the loop and returns the value that the callback receives.
  template <typename Value, typename Start>
  std::future<Value> start_call(Start start) {
    const auto promise = std::make_shared<std::promise<Value>>();
    std::future<Value> future = promise->get_future();
    loop_.post_task([this, promise, start] {
      start(client_, [promise](Value value) { promise->set_value(std::move(value)); });
    });
    return future;
  }

  template <typename Value, typename Start>
  Value wait_for_result(Start start) {
    return start_call<Value>(std::move(start)).get();
  }

 private:
  std::unique_ptr<IoRuntime> runtime_;
  EventLoop& loop_;
  Client client_;
};

using OperatorProcedure = std::function<void(OperatorClient&, OperatorClient::Callback)>;

// Returns the procedure's summary.
[[nodiscard]] inline Result<std::string> run_operator_procedure(const Config& config,
                                                                const OperatorSettings& settings,
                                                                const OperatorProcedure& procedure) {
  return IoRuntime::create_for_client(config).and_then([&](std::unique_ptr<IoRuntime> runtime) {
    ClusterSession<OperatorClient> session(std::move(runtime), config, settings);
    return session.wait_for_result<Result<std::string>>(procedure);
  });
}

}  // namespace redoguard
