#include "common/fiber/coroutine.h"

#include <sys/mman.h>
#include <unistd.h>

// boost::context::fiber switches stacks inside its constructor, where the sanitizers cannot be told about it.
#include <boost/context/detail/fcontext.hpp>
#include <fstream>
#include <system_error>
#include <utility>

#include "common/base/check.h"
#include "common/base/coroutine_local.h"
#include "common/fiber/cache_prefetch.h"

#ifdef __has_feature
#define REDOGUARD_HAS_FEATURE(feature) __has_feature(feature)
#else
#define REDOGUARD_HAS_FEATURE(feature) 0
#endif

#if defined(__SANITIZE_ADDRESS__) || REDOGUARD_HAS_FEATURE(address_sanitizer)
#include <sanitizer/asan_interface.h>
#define REDOGUARD_IF_ASAN(...) __VA_ARGS__
#else
#define REDOGUARD_IF_ASAN(...)
#endif

#if defined(__SANITIZE_THREAD__) || REDOGUARD_HAS_FEATURE(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#define REDOGUARD_IF_TSAN(...) __VA_ARGS__
#else
#define REDOGUARD_IF_TSAN(...)
#endif

namespace redoguard {
namespace {

namespace context = boost::context::detail;

constexpr size_t kGuardSize = 64 * kKibibyte;
// Covers ordinary statements, which must not take page faults after every trim.
constexpr size_t kRetainedStackSize = 32 * kKibibyte;
constexpr uint64_t kMappingsPerStack = 2;  // The guard is a mapping of its own.
constexpr uint64_t kDefaultMaxMapCount = 65530;
constexpr size_t kMaxPrefetchSize = 16 * kKibibyte;

thread_local Coroutine* current_coroutine = nullptr;
REDOGUARD_IF_TSAN(thread_local void* caller_sanitizer_fiber = nullptr;)

}  // namespace

struct Coroutine::EntryPoint {
  static void run_body(context::transfer_t transfer) noexcept {
    Coroutine& coroutine = *static_cast<Coroutine*>(transfer.data);
    REDOGUARD_IF_ASAN(
        __sanitizer_finish_switch_fiber(nullptr, &coroutine.caller_stack_, &coroutine.caller_stack_size_));
    coroutine.caller_context_ = transfer.fctx;
    coroutine.body_();
    coroutine.body_ = nullptr;
    coroutine.is_finished_ = true;
    coroutine.switch_to_caller();
  }
};

uint64_t Coroutine::read_stack_limit() {
  uint64_t max_map_count = kDefaultMaxMapCount;
  std::ifstream("/proc/sys/vm/max_map_count") >> max_map_count;
  return max_map_count * 3 / 4 / kMappingsPerStack;
}

Coroutine::Coroutine(std::function<void()> body) : body_(std::move(body)) {
  void* mapping = mmap(nullptr, kStackSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (mapping == MAP_FAILED) throw std::system_error(errno, std::system_category(), "mmap of a stack");
  if (mprotect(mapping, kGuardSize, PROT_NONE) != 0) {
    const int error_number = errno;
    munmap(mapping, kStackSize);
    throw std::system_error(error_number, std::system_category(), "mprotect of a stack guard");
  }
  // A transparent huge page would commit 2 MiB per connection.
  madvise(mapping, kStackSize, MADV_NOHUGEPAGE);
  stack_ = static_cast<char*>(mapping);
  context_ = context::make_fcontext(stack_ + kStackSize, kStackSize, &EntryPoint::run_body);
  previous_context_ = context_;
  REDOGUARD_IF_TSAN(sanitizer_fiber_ = __tsan_create_fiber(0));
}

Coroutine::~Coroutine() {
  REDOGUARD_CHECK(is_finished_ || !is_started_);
  REDOGUARD_IF_TSAN(__tsan_destroy_fiber(sanitizer_fiber_));
  // The outermost frames never return, so their red zones are still poisoned.
  REDOGUARD_IF_ASAN(__asan_unpoison_memory_region(stack_ + kStackSize - kGuardSize, kGuardSize));
  munmap(stack_, kStackSize);
}

void Coroutine::resume_body() {
  REDOGUARD_CHECK(!is_finished_);
  is_started_ = true;
  Coroutine* const caller = std::exchange(current_coroutine, this);
  void* const caller_pointer = std::exchange(coroutine_local_pointer, nullptr);
  REDOGUARD_IF_ASAN(void* fake_stack = nullptr);
  REDOGUARD_IF_ASAN(__sanitizer_start_switch_fiber(&fake_stack, stack_, kStackSize));
  REDOGUARD_IF_TSAN(void* outer_fiber = std::exchange(caller_sanitizer_fiber, __tsan_get_current_fiber()));
  REDOGUARD_IF_TSAN(__tsan_switch_to_fiber(sanitizer_fiber_, 0));
  previous_context_ = context_;
  context_ = context::jump_fcontext(context_, this).fctx;
  REDOGUARD_IF_TSAN(caller_sanitizer_fiber = outer_fiber);
  REDOGUARD_IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
  current_coroutine = caller;
  coroutine_local_pointer = caller_pointer;
}

void Coroutine::prefetch_stack() const {
  const char* begin = static_cast<const char*>(context_);
  prefetch_memory(begin, std::min<size_t>(stack_ + kStackSize - begin, kMaxPrefetchSize));
  const char* deeper_begin = std::min(begin, static_cast<const char*>(previous_context_));
  const size_t deeper_size = std::min<size_t>(begin - deeper_begin, kMaxPrefetchSize);
  prefetch_memory(begin - deeper_size, deeper_size);
}

void Coroutine::trim_stack() {
  const size_t used_size = stack_ + kStackSize - static_cast<char*>(context_);
  const size_t retained_size = round_up(used_size, std::max<size_t>(kRetainedStackSize, getpagesize()));
  madvise(stack_, kStackSize - retained_size, MADV_DONTNEED);
}

void Coroutine::suspend_current() { current_coroutine->switch_to_caller(); }

void Coroutine::switch_to_caller() {
  void* const own_pointer = coroutine_local_pointer;
  REDOGUARD_IF_ASAN(void* fake_stack = nullptr);
  REDOGUARD_IF_ASAN(__sanitizer_start_switch_fiber(is_finished_ ? nullptr : &fake_stack, caller_stack_,
                                                   caller_stack_size_));
  REDOGUARD_IF_TSAN(__tsan_switch_to_fiber(caller_sanitizer_fiber, 0));
  caller_context_ = context::jump_fcontext(caller_context_, nullptr).fctx;
  REDOGUARD_IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, &caller_stack_, &caller_stack_size_));
  coroutine_local_pointer = own_pointer;
}

}  // namespace redoguard
