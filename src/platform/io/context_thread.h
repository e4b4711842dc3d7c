#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <thread>

#include "common/base/thread_setup.h"

namespace redoguard {

// The thread runs `context` until it is stopped.
[[nodiscard]] inline std::thread start_context_thread(asio::io_context& context, std::string name) {
  return std::thread([&context, name = std::move(name)] {
    BusyPoller poller = set_up_thread(name);
    const auto work_guard = asio::make_work_guard(context);
    while (!context.stopped()) {
      poller.wait_for_event([&] { return context.poll() != 0; }, [&] { context.run_one(); });
    }
  });
}

}  // namespace redoguard
