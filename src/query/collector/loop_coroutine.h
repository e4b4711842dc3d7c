#pragma once

#include "common/fiber/generator.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Runs a function on an event loop, on a stack of its own, so that it can wait for a page inside tree code.
// The function must not wait inside a catch block, nor catch exceptions of unknown types.
class LoopCoroutine {
 public:
  LoopCoroutine(EventLoop& loop, std::function<void()> function)
      : loop_(loop),
        timer_(loop.create_timer([this] { generator_.advance_body(); })),
        generator_(std::move(function)) {
    timer_->start_after(Duration::zero());
  }

  void sleep_for(Duration duration) {
    timer_->start_after(duration);
    generator_.pause_body();
  }

  // Passes a callback to `start_operation`, and returns its argument. It must be called once, on any thread.
  template <typename T, typename Start>
  T wait_for_callback(const Start& start_operation) {
    std::optional<T> result;
    start_operation([this, &loop = loop_, &result](T value) {
      loop.post_task([this, &result, value = std::move(value)]() mutable {
        result.emplace(std::move(value));
        generator_.advance_body();
      });
    });
    generator_.pause_body();
    return std::move(*result);
  }

  template <typename Request>
  auto send_request(RpcClient& client, const Request& request, Duration timeout) {
    return wait_for_callback<Result<typename Request::Response>>(
        [&](auto callback) { client.send_request(request, timeout, callback); });
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;
  Generator generator_;
};

}  // namespace redoguard
