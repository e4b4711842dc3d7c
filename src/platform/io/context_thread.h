#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <deque>
#include <functional>
#include <thread>

#include "common/base/thread_setup.h"

namespace redoguard {

// Tasks that run in order, each only when its context has no ready handler. Used only on the context's
// thread.
using IdleTaskQueue = std::deque<std::function<void()>>;

// The thread runs `context` and `idle_tasks`, which may be nullptr, until `context` is stopped.
[[nodiscard]] inline std::thread start_context_thread(asio::io_context& context, std::string name,
                                                      IdleTaskQueue* idle_tasks = nullptr) {
  return std::thread([&context, idle_tasks, name = std::move(name)] {
    BusyPoller poller = set_up_thread(name);
    const auto work_guard = asio::make_work_guard(context);
    while (!context.stopped()) {
      if (idle_tasks == nullptr || idle_tasks->empty()) {
        poller.wait_for_event([&] { return context.poll() != 0; }, [&] { context.run_one(); });
      } else if (context.poll() == 0) {
        const std::function<void()> task = std::move(idle_tasks->front());
        idle_tasks->pop_front();
        task();
      }
    }
  });
}

}  // namespace redoguard
