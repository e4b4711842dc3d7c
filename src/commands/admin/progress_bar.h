#pragma once

#include <cstdint>
#include <functional>

namespace redoguard {

using ProgressCallback = std::function<void(uint64_t copied_size, uint64_t total_size)>;

// Redraws one line on a terminal; otherwise prints a line for every tenth of the copy.
[[nodiscard]] ProgressCallback make_progress_bar();

}  // namespace redoguard
