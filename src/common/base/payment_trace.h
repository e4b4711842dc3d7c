#pragma once

// Temporary: appends events of 16 integers to one file per thread in $REDOGUARD_TRACE_DIRECTORY.

#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace redoguard {

inline uint64_t get_trace_time() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

inline bool is_traced(uint64_t transaction_number) { return transaction_number % 32 == 0; }

inline void write_trace_event(const std::array<uint64_t, 16>& event) {
  thread_local FILE* const file = []() -> FILE* {
    const char* directory = std::getenv("REDOGUARD_TRACE_DIRECTORY");
    if (directory == nullptr) return nullptr;
    return std::fopen((directory + ("/" + std::to_string(gettid()))).c_str(), "a");
  }();
  if (file != nullptr) std::fwrite(event.data(), sizeof(event), 1, file);
}

}  // namespace redoguard
