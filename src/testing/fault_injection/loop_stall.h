#pragma once

#include "common/runtime/runtime.h"

namespace redoguard {

// From now on `loop` stalls while `directory` has the file that README.md describes. Call it on `loop`;
// repeated calls, and calls before the runtime starts, do nothing.
void enable_loop_stall(EventLoop& loop, const std::string& directory);

}  // namespace redoguard
