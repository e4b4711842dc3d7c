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

  // Passes a callback to `start_operation`, and returns its arguments in the order of the calls. It must be
  // called `call_count` times, on any threads.
  template <typename T, typename Start>
  std::vector<T> wait_for_callbacks(size_t call_count, const Start& start_operation) {
    std::vector<T> results;
    start_operation([this, &loop = loop_, &results](T value) {
      loop.post_task([this, &results, value = std::move(value)]() mutable {
        results.push_back(std::move(value));
        generator_.advance_body();
      });
    });
    while (results.size() < call_count) generator_.pause_body();
    return results;
  }

  template <typename Request>
  Result<typename Request::Response> send_request(RpcClient& client, const Request& request,
                                                  Duration timeout) {
    auto responses = wait_for_callbacks<Result<typename Request::Response>>(
        1, [&](auto callback) { client.send_request(request, timeout, callback); });
    return std::move(responses.front());
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<Timer> timer_;
  Generator generator_;
};

}  // namespace redoguard
