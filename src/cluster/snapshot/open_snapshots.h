#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "common/base/identifiers.h"
#include "common/base/time.h"

namespace redoguard {

// The SCNs of the snapshots that this instance's transactions hold. Thread-safe.
class OpenSnapshots {
 public:
  // A paused applier closes no connection, and its successor may lack the versions of its last commit point.
  static constexpr Duration kSharingDuration = 100ms;

  struct Registration {
    std::shared_ptr<const void> handle;
    bool is_first = false;  // Since list_snapshots has last reported that none is left.
  };

  // `acknowledgement_time` is set if the applier has registered `scn`.
  [[nodiscard]] Registration register_snapshot(Scn scn, std::optional<TimePoint> acknowledgement_time) {
    const std::lock_guard lock(mutex_);
    const bool is_first = entries_.empty();
    Entry& entry = entries_[scn];
    if (!entry.handle) entry.handle = std::make_shared<char>();
    entry.first_check_time.reset();
    if (acknowledgement_time) entry.sharing_deadline = *acknowledgement_time + kSharingDuration;
    return {entry.handle, is_first};
  }

  // Returns nullptr unless the applier has registered `scn` within kSharingDuration before `now`.
  [[nodiscard]] std::shared_ptr<const void> share_registration(Scn scn, TimePoint now) {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(scn);
    if (entry == entries_.end() || entry->second.sharing_deadline <= now) return nullptr;
    entry->second.first_check_time.reset();
    return entry->second.handle;
  }

  // Returns the snapshots that are open and were registered at most `max_age` ago, or nothing if none is
  // open.
  [[nodiscard]] std::optional<std::vector<Scn>> list_snapshots(TimePoint now, Duration max_age) {
    const std::lock_guard lock(mutex_);
    absl::erase_if(entries_, [](const auto& item) { return item.second.handle.use_count() == 1; });
    if (entries_.empty()) return std::nullopt;
    std::vector<Scn> scns;
    for (auto& [scn, entry] : entries_) {
      if (!entry.first_check_time) entry.first_check_time = now;
      if (now - *entry.first_check_time <= max_age) scns.push_back(scn);
    }
    return scns;
  }

  // The next applier may lack the versions of these snapshots, so no new transaction may share them.
  void clear_acknowledgements() {
    const std::lock_guard lock(mutex_);
    for (auto& [scn, entry] : entries_) entry.sharing_deadline = TimePoint::min();
  }

  void remove_all_snapshots() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }

 private:
  struct Entry {
    std::shared_ptr<const void> handle;
    std::optional<TimePoint> first_check_time;  // After the last registration.
    TimePoint sharing_deadline = TimePoint::min();
  };

  std::mutex mutex_;
  absl::btree_map<Scn, Entry> entries_;
};

}  // namespace redoguard
