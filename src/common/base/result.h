#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace redoguard {

// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kUnavailable = 2,  // No connection, or the peer does not hold the required role. The request may have run.
  kTimeout = 3,      // The request may have run.
  kFenced = 4,       // The fencing token or incarnation is no longer valid.
  kConflict = 5,     // A compare-and-swap or another precondition failed.
  kCorruption = 6,
  kDiskFull = 7,
  kIoError = 8,
  kNotFound = 9,  // Also: the redo range was recycled.
  kSnapshotTooOld = 10,
  kLimitExceeded = 11,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace redoguard
