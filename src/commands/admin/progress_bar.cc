#include "commands/admin/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

#include "common/base/bytes.h"

namespace redoguard {

ProgressCallback make_progress_bar() {
  return [printed_step = -1](uint64_t copied_size, uint64_t total_size) mutable {
    constexpr int kBarWidth = 40;
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    const int percent = total_size == 0 ? 100 : static_cast<int>(copied_size * 100 / total_size);
    if (std::exchange(printed_step, percent / 10) == percent / 10 && !is_terminal) return;
    fmt::print(stderr, "[{:<{}}] {:3}% {} of {} MiB{}", std::string(percent * kBarWidth / 100, '#'),
               kBarWidth, percent, copied_size / kMebibyte, total_size / kMebibyte,
               is_terminal && percent < 100 ? '\r' : '\n');
  };
}

}  // namespace redoguard
