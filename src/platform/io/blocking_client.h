#pragma once

#include <future>
#include <map>

#include "common/runtime/rpc.h"
#include "platform/io/io_runtime.h"

namespace redoguard {

// Requests from ordinary threads, for command-line tools. Thread-safe. Keeps one connection per address.
class BlockingClient {
 public:
  [[nodiscard]] static Result<std::unique_ptr<BlockingClient>> create_client(const Config& config) {
    return IoRuntime::create_for_client(config).map([](std::unique_ptr<IoRuntime> runtime) {
      return std::make_unique<BlockingClient>(std::move(runtime));
    });
  }

  explicit BlockingClient(std::unique_ptr<IoRuntime> runtime)
      : runtime_(std::move(runtime)), loop_(runtime_->create_loop("client")) {
    runtime_->start_threads();
  }
  ~BlockingClient() { runtime_->stop_threads(); }
  BlockingClient(const BlockingClient&) = delete;
  BlockingClient& operator=(const BlockingClient&) = delete;

  // Returns at once, so that requests to several addresses overlap.
  template <typename Request>
  [[nodiscard]] std::future<Result<typename Request::Response>> start_request(const Address& address,
                                                                              Request request,
                                                                              Duration timeout) {
    auto promise = std::make_shared<std::promise<Result<typename Request::Response>>>();
    auto future = promise->get_future();
    loop_.post_task([this, address, request = std::move(request), timeout, promise] {
      RpcClient& client = clients_.try_emplace(address, loop_, address).first->second;
      client.send_request(request, timeout,
                          [promise](auto response) { promise->set_value(std::move(response)); });
    });
    return future;
  }

  template <typename Request>
  [[nodiscard]] Result<typename Request::Response> send_request(const Address& address, Request request,
                                                                Duration timeout) {
    return start_request(address, std::move(request), timeout).get();
  }

  // Returns when `function` has run on the loop of the connections.
  void run_on_loop(const std::function<void(EventLoop&)>& function) {
    auto completion = std::make_shared<std::promise<void>>();
    const std::future<void> future = completion->get_future();
    loop_.post_task([this, &function, completion] {
      function(loop_);
      completion->set_value();
    });
    future.wait();
  }

 private:
  std::unique_ptr<IoRuntime> runtime_;
  EventLoop& loop_;
  std::map<Address, RpcClient> clients_;
};

}  // namespace redoguard
