#pragma once

#include <stdexcept>

#include "common/protocol/run_context.h"

namespace redoguard {

inline constexpr size_t kMaxKeySize = 2000;
inline constexpr size_t kMaxValueSize = kGibibyte;

// Both fields are constant for the life of a tree. `root` may be reused after a drop; `stamp` is random.
struct TreeId {
  PageId root;
  uint64_t stamp = 0;

  friend bool operator==(const TreeId&, const TreeId&) = default;
};

// Where a row probably is. Any value is allowed, and page 0 is no hint.
struct LeafHint {
  PageId page_id;
  size_t row_index = SIZE_MAX;
};

// Exists, empty, in an all-zero database.
inline constexpr TreeId kCatalogTree{PageId{2}, 0};

// Thrown with kCorruption or kLimitExceeded. The transaction must roll back.
class TreeError : public std::runtime_error {
 public:
  TreeError(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  [[nodiscard]] ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

}  // namespace redoguard
