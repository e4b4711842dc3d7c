#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/fiber/cache_prefetch.h"

namespace redoguard {

// Named objects of a session. Changes can be undone until forget_changes.
template <typename T>
class UndoableMap {
 public:
  using Pointer = std::shared_ptr<T>;

  // nullptr if there is none.
  [[nodiscard]] const Pointer& find_entry(std::string_view name) const {
    static const Pointer kMissing;
    if (name.empty()) return unnamed_;
    const auto found = named_.find(absl::string_view(name.data(), name.size()));
    return found == named_.end() ? kMissing : found->second;
  }
  [[nodiscard]] bool is_empty() const { return !unnamed_ && named_.empty(); }
  [[nodiscard]] size_t get_named_count() const { return named_.size(); }

  template <typename Visitor>
  void visit_entries(Visitor visitor) {
    if (unnamed_) visitor(*unnamed_);
    for (auto& [name, entry] : named_) visitor(*entry);
  }

  // nullptr removes the entry.
  void set_entry(std::string_view name, Pointer entry) {
    if (entry || find_entry(name)) changes_.emplace_back(name, exchange_entry(name, std::move(entry)));
  }
  template <typename Predicate>
  void remove_entries_if(Predicate predicate) {
    std::vector<std::string> names;
    if (unnamed_ && predicate(*unnamed_)) names.emplace_back();
    for (const auto& [name, entry] : named_) {
      if (predicate(*entry)) names.push_back(name);
    }
    for (const std::string& name : names) set_entry(name, nullptr);
  }
  void remove_named_entries() {
    for (auto& [name, entry] : named_) changes_.emplace_back(name, std::move(entry));
    named_.clear();
  }

  [[nodiscard]] size_t get_change_count() const { return changes_.size(); }
  // Of the changes and the entries that they keep. Unused capacity is not resident.
  [[nodiscard]] size_t get_undo_log_size() const { return changes_.size() * (sizeof(Change) + sizeof(T)); }
  // The name and the current entry, possibly nullptr, of each name changed from `first_change_index` on.
  [[nodiscard]] std::map<std::string, Pointer> list_changed_entries(size_t first_change_index) const {
    std::map<std::string, Pointer> entries;
    for (size_t index = first_change_index; index < changes_.size(); ++index)
      entries.emplace(changes_[index].first, find_entry(changes_[index].first));
    return entries;
  }
  // Visits the entries that the changes from `first_change_index` on have removed, if an earlier change had
  // added them. So undoing all changes would not restore them.
  template <typename Predicate, typename Visitor>
  void visit_transient_entries(size_t first_change_index, Predicate predicate, Visitor visitor) {
    for (size_t index = first_change_index; index < changes_.size(); ++index) {
      const auto& [name, entry] = changes_[index];
      if (entry && predicate(*entry) &&
          &*std::ranges::find(changes_, name, &Change::first) != &changes_[index])
        visitor(*entry);
    }
  }
  void undo_changes(size_t kept_change_count) {
    for (; changes_.size() > kept_change_count; changes_.pop_back()) {
      exchange_entry(changes_.back().first, std::move(changes_.back().second));
    }
  }
  void forget_changes() {
    changes_.clear();
    if (changes_.capacity() > kMaxRetainedChangeCount) changes_.shrink_to_fit();
  }
  void prefetch_undo_log() const { prefetch_buffer(changes_, kMaxPrefetchedChangeCount * sizeof(Change)); }
  // The unnamed entry and the first replaced ones. Reads the undo log.
  void prefetch_changed_entries() const {
    prefetch_shared_object(unnamed_.get());
    for (size_t index = 0; index < std::min(changes_.size(), kMaxPrefetchedChangeCount); ++index)
      prefetch_shared_object(changes_[index].second.get());
  }
  // These cannot be undone.
  void remove_unnamed_entry() { unnamed_.reset(); }
  void clear_entries() {
    unnamed_.reset();
    named_.clear();
    forget_changes();
  }

 private:
  using Change = std::pair<std::string, Pointer>;  // A name and its previous entry.

  static constexpr size_t kMaxRetainedChangeCount = 64;
  static constexpr size_t kMaxPrefetchedChangeCount = 16;

  Pointer exchange_entry(std::string_view name, Pointer entry) {
    if (name.empty()) return std::exchange(unnamed_, std::move(entry));
    const auto position = named_.try_emplace(std::string(name)).first;
    position->second.swap(entry);
    if (!position->second) named_.erase(position);
    return entry;
  }

  Pointer unnamed_;
  absl::flat_hash_map<std::string, Pointer> named_;
  std::vector<Change> changes_;
};

}  // namespace redoguard
