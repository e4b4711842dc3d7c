#include "cluster/snapshot/value_cache.h"

namespace redoguard {
namespace {

constexpr uint64_t kIndexSizePerValue = 128;

}  // namespace

std::optional<SharedBytes> ValueCache::find_value(const ValueReference& reference) const {
  const std::lock_guard lock(mutex_);
  const auto entry = values_.find(reference);
  return entry == values_.end() ? std::nullopt : std::optional(entry->second);
}

void ValueCache::insert_values(std::vector<ValueReference> references, const SharedBytes& values) {
  const uint64_t memory_size = values.size() + references.size() * kIndexSizePerValue;
  if (memory_size > max_size_) return;
  const std::lock_guard lock(mutex_);
  for (size_ += memory_size; size_ > max_size_; responses_.pop_front()) {
    for (const ValueReference& reference : responses_.front().references) values_.erase(reference);
    size_ -= responses_.front().memory_size;
  }
  size_t offset = 0;
  for (const ValueReference& reference : references) {
    values_.emplace(reference, values.get_slice(offset, reference.size));
    offset += reference.size;
  }
  responses_.push_back({std::move(references), memory_size});
}

void ValueCache::remove_all_values() {
  const std::lock_guard lock(mutex_);
  values_.clear();
  responses_.clear();
  size_ = 0;
}

}  // namespace redoguard
