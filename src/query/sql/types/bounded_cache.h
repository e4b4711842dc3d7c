#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "query/sql/types/types.h"

namespace redoguard::sql {

// Maps statement text and parameter types to immutable entries. It keeps two generations: when the young one
// is full it replaces the old one, so entries in use survive. Entry::memory_size estimates the heap memory of
// an entry. Not thread-safe.
template <typename Entry>
class BoundedCache {
 public:
  using EntryPointer = std::shared_ptr<const Entry>;

  BoundedCache() = default;
  explicit BoundedCache(size_t generation_size) : generation_size_(generation_size) {}

  // nullptr if absent.
  EntryPointer find_entry(std::string_view text, std::span<const TypeId> types) {
    const KeyView key{text, {reinterpret_cast<const char*>(types.data()), types.size()}};
    if (const auto found = young_.find(key); found != young_.end()) return found->second;
    const auto node = old_.extract(key);
    if (node.empty()) return nullptr;
    store_entry(text, types, node.mapped());
    return node.mapped();
  }

  void store_entry(std::string_view text, std::span<const TypeId> types, EntryPointer entry) {
    const size_t total_size =
        text.size() + types.size() + sizeof(Entry) + entry->memory_size + kEntryOverhead;
    if (total_size > generation_size_) return;
    if (young_size_ + total_size > generation_size_) {
      old_ = std::exchange(young_, {});
      young_size_ = 0;
    }
    young_size_ += total_size;
    Key key{std::string(text), {reinterpret_cast<const char*>(types.data()), types.size()}};
    young_.insert_or_assign(std::move(key), std::move(entry));
  }

 private:
  static constexpr size_t kEntryOverhead = 128;

  using Key = std::pair<std::string, std::string>;
  using KeyView = std::pair<std::string_view, std::string_view>;
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(KeyView key) const { return absl::Hash<KeyView>()(key); }
  };
  struct KeyEqual {
    using is_transparent = void;
    bool operator()(KeyView left, KeyView right) const { return left == right; }
  };

  size_t generation_size_ = 8 * kMebibyte;
  absl::flat_hash_map<Key, EntryPointer, KeyHash, KeyEqual> young_;
  absl::flat_hash_map<Key, EntryPointer, KeyHash, KeyEqual> old_;
  size_t young_size_ = 0;
};

}  // namespace redoguard::sql
