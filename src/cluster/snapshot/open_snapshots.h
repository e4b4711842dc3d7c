#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "common/base/identifiers.h"
#include "common/base/time.h"

namespace redoguard {

// The SCNs of the snapshots that this instance's transactions hold. Thread-safe.
class OpenSnapshots {
 public:
  struct Registration {
    std::shared_ptr<const void> handle;
    bool is_first = false;  // Since list_snapshots has last reported that none is left.
  };

  [[nodiscard]] Registration register_snapshot(Scn scn) {
    const std::lock_guard lock(mutex_);
    const bool is_first = entries_.empty();
    Entry& entry = entries_[scn];
    if (!entry.handle) entry.handle = std::make_shared<char>();
    entry.first_check_time.reset();
    return {entry.handle, is_first};
  }

  // Returns the snapshots that are open and were registered at most `max_age` ago, or nothing if none is
  // open. It omits those that the previous call has not seen, so that short reads cause no message.
  [[nodiscard]] std::optional<std::vector<Scn>> list_snapshots(TimePoint now, Duration max_age) {
    const std::lock_guard lock(mutex_);
    absl::erase_if(entries_, [](const auto& item) { return item.second.handle.use_count() == 1; });
    if (entries_.empty()) return std::nullopt;
    std::vector<Scn> scns;
    for (auto& [scn, entry] : entries_) {
      if (!entry.first_check_time) entry.first_check_time = now;
      if (std::exchange(entry.was_seen, true) && now - *entry.first_check_time <= max_age)
        scns.push_back(scn);
    }
    return scns;
  }

  void remove_all_snapshots() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }

 private:
  struct Entry {
    std::shared_ptr<const void> handle;
    std::optional<TimePoint> first_check_time;  // After the last registration.
    bool was_seen = false;
  };

  std::mutex mutex_;
  absl::btree_map<Scn, Entry> entries_;
};

}  // namespace redoguard
