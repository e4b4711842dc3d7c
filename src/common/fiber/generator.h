#pragma once

#include <exception>
#include <functional>

#include "common/fiber/coroutine.h"

namespace redoguard {

// Lets a fiber run a function piece by piece. When the function waits, the whole fiber waits.
class Generator {
 public:
  explicit Generator(std::function<void()> body);
  // Unwinds a paused body, which must not wait in its destructors.
  ~Generator();

  // Runs the body until it pauses (true) or returns (false). Rethrows its exception.
  bool advance_body();
  // Called by the body.
  void pause_body();

 private:
  struct Abandoned {};

  Coroutine coroutine_;
  std::exception_ptr exception_;
  bool is_paused_ = false;
  bool is_abandoned_ = false;
};

}  // namespace redoguard
