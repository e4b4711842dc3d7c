#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/redo/value_reference.h"

namespace redoguard {

// Recently fetched values. The values of one response share its buffer, so they are evicted together, oldest
// response first. Thread-safe.
class ValueCache {
 public:
  explicit ValueCache(uint64_t max_size) : max_size_(max_size) {}

  [[nodiscard]] std::optional<SharedBytes> find_value(const ValueReference& reference) const;
  // `values` is the concatenation of the values of `references`.
  void insert_values(std::vector<ValueReference> references, const SharedBytes& values);
  void remove_all_values();

 private:
  struct Response {
    std::vector<ValueReference> references;
    uint64_t memory_size = 0;
  };

  const uint64_t max_size_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<ValueReference, SharedBytes> values_;
  std::deque<Response> responses_;
  uint64_t size_ = 0;
};

}  // namespace redoguard
