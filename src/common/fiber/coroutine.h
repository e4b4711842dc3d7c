#pragma once

#include <functional>

#include "common/base/bytes.h"

namespace redoguard {

// A function with its own stack that can suspend itself. Coroutines nest, and stay on one thread.
// Never suspend inside a catch block: the C++ runtime keeps one stack of caught exceptions per thread.
class Coroutine {
 public:
  // Address space only: a page is committed when it is first touched.
  static constexpr size_t kStackSize = 8 * kMebibyte;

  // How many stacks the clients of a process may occupy. They take three quarters of vm.max_map_count, which
  // leaves mappings for the heap, the threads and the process's own coroutines.
  [[nodiscard]] static uint64_t read_stack_limit();

  // `body` must not throw. Throws std::system_error if the stack cannot be mapped.
  explicit Coroutine(std::function<void()> body);
  Coroutine(const Coroutine&) = delete;
  Coroutine& operator=(const Coroutine&) = delete;
  // The body must have returned or never started.
  ~Coroutine();

  // Runs the body until it suspends or returns.
  void resume_body();
  // Returns from the innermost resume_body call of this thread.
  static void suspend_current();
  // Starts loading the frames of a suspended body into the processor's cache, and the deeper frames of its
  // previous suspension, to which it probably returns.
  void prefetch_stack() const;
  // Frees the pages that a suspended body has touched below its current frames, except the first few.
  void trim_stack();
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  struct EntryPoint;

  void switch_to_caller();

  std::function<void()> body_;
  char* stack_ = nullptr;
  void* context_ = nullptr;
  void* previous_context_ = nullptr;
  void* caller_context_ = nullptr;
  bool is_started_ = false;
  bool is_finished_ = false;
  // Used only by the sanitizer annotations.
  [[maybe_unused]] const void* caller_stack_ = nullptr;
  [[maybe_unused]] size_t caller_stack_size_ = 0;
  [[maybe_unused]] void* sanitizer_fiber_ = nullptr;
};

}  // namespace redoguard
