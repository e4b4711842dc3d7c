#include "testing/fault_injection/loop_stall.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <thread>

namespace redoguard {
namespace {

constexpr Duration kPollInterval = 20ms;

void stall_while_requested(const std::string& file) {
  for (std::string mode; std::ifstream(file) >> mode;) {
    if (mode != "spin") std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void enable_loop_stall(EventLoop& loop, const std::string& directory) {
  thread_local std::unique_ptr<Timer> timer;
  if (timer || gettid() == getpid()) return;
  std::array<char, 16> thread_name{};
  pthread_getname_np(pthread_self(), thread_name.data(), thread_name.size());
  timer = loop.create_timer([file = fmt::format("{}/stall-{}-{}", directory, getpid(), thread_name.data())] {
    stall_while_requested(file);
    timer->start_after(kPollInterval);
  });
  timer->start_after(kPollInterval);
}

}  // namespace redoguard
