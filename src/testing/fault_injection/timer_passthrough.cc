#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

// Takes precedence over libfaketime's, which subtracts the wall clock's offset even from an absolute time of
// the monotonic clock. asio arms a timer that is already due with the absolute time 1 ns, so the call would
// fail and the timer would not fire. NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name):
// glibc uses reserved names.
extern "C" int timerfd_settime(int descriptor, int flags, const itimerspec* value,
                               itimerspec* old_value) noexcept {
  return static_cast<int>(syscall(SYS_timerfd_settime, descriptor, flags, value, old_value));
}
