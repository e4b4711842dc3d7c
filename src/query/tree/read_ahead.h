#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "common/base/bytes.h"

namespace redoguard {

// Fetches that a run has started before it needs their results. Beyond kMaxSize the oldest are forgotten.
template <typename Key, typename Value>
class ReadAhead {
 public:
  static constexpr uint64_t kMaxSize = 8 * kMebibyte;

  // Blocks, and returns one value per key or none after a failure. It may throw.
  using Waiter = std::function<std::vector<Value>()>;
  // Does not wait for the values. Returns nothing if reading them later will not block.
  using Starter = std::function<Waiter(std::span<const Key>)>;

  void set_starter(Starter starter) { starter_ = std::move(starter); }
  [[nodiscard]] bool is_enabled() const { return starter_ != nullptr; }
  [[nodiscard]] bool has_key(const Key& key) const { return positions_.contains(key); }

  // `size` is that of the values.
  void start_fetch(std::vector<Key> keys, uint64_t size) {
    Waiter waiter = starter_(keys);
    if (!waiter) return;
    while (!batches_.empty() && size_ + size > kMaxSize) remove_oldest_batch();
    size_ += size;
    Batch& batch = batches_.emplace_back(Batch{std::move(keys), size, std::move(waiter)});
    for (size_t index = 0; index < batch.keys.size(); ++index)
      batch.untaken_count += positions_.try_emplace(batch.keys[index], &batch, index).second ? 1 : 0;
  }

  // Waits for the value if its fetch has started. After a failure the caller fetches the key alone, and so
  // gets no error of a value that it never needs.
  [[nodiscard]] std::optional<Value> take_value(const Key& key) {
    const auto position = positions_.find(key);
    if (position == positions_.end()) return std::nullopt;
    const auto [batch, index] = position->second;
    if (batch->waiter) batch->values = std::exchange(batch->waiter, {})();
    std::optional<Value> value;
    if (!batch->values.empty()) value = std::move(batch->values[index]);
    positions_.erase(key);
    --batch->untaken_count;
    while (!batches_.empty() && batches_.front().untaken_count == 0) remove_oldest_batch();
    return value;
  }

 private:
  struct Batch {
    std::vector<Key> keys;
    uint64_t size = 0;
    Waiter waiter;  // Empty after it has run.
    std::vector<Value> values;
    size_t untaken_count = 0;
  };

  void remove_oldest_batch() {
    for (const Key& key : batches_.front().keys) {
      const auto position = positions_.find(key);
      if (position != positions_.end() && position->second.first == &batches_.front())
        positions_.erase(position);
    }
    size_ -= batches_.front().size;
    batches_.pop_front();
  }

  Starter starter_;
  std::list<Batch> batches_;
  absl::flat_hash_map<Key, std::pair<Batch*, size_t>> positions_;
  uint64_t size_ = 0;
};

}  // namespace redoguard
