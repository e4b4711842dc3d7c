#include "common/fiber/generator.h"

#include <utility>

namespace redoguard {

Generator::Generator(std::function<void()> body)
    : coroutine_([this, body = std::move(body)] {
        try {
          body();
        } catch (...) {
          exception_ = std::current_exception();
        }
      }) {}

Generator::~Generator() {
  is_abandoned_ = true;
  if (is_paused_) coroutine_.resume_body();
}

bool Generator::advance_body() {
  is_paused_ = false;
  while (true) {
    coroutine_.resume_body();
    if (is_paused_ || coroutine_.is_finished()) break;
    // The body is inside Fiber::wait_for_wake.
    Coroutine::suspend_current();
  }
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
  return is_paused_;
}

void Generator::pause_body() {
  is_paused_ = true;
  Coroutine::suspend_current();
  if (is_abandoned_) throw Abandoned{};
}

}  // namespace redoguard
