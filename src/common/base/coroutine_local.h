#pragma once

namespace redoguard {

// Each Coroutine, and each thread outside any coroutine, has its own value, which starts as nullptr.
// sql::WorkMeter is its only user.
inline thread_local constinit void* coroutine_local_pointer = nullptr;

}  // namespace redoguard
