#pragma once

#include <fmt/format.h>

#include <string_view>

namespace redoguard {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view details);

}  // namespace redoguard

// Asserts an internal invariant, also in release builds. The optional arguments go to fmt::format.
#define REDOGUARD_CHECK(condition, ...)              \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::redoguard::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format("" __VA_ARGS__)))
