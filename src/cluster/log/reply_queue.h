#pragma once

#include <optional>
#include <vector>

#include "common/base/identifiers.h"
#include "common/base/time.h"

namespace redoguard {

// Replies that wait until a vector covers their dependencies. They leave in any order, so that one which
// depends on a late stream does not delay the others.
template <typename Reply>
class ReplyQueue {
 public:
  void add_reply(const ScnVector& dependencies, TimePoint deadline, Reply reply) {
    entries_.push_back({dependencies, deadline, std::move(reply)});
    checked_limit_.reset();
  }

  // Each passes the selected replies to `finish` and removes them. `finish` must not add replies.
  void release_covered(const ScnVector& limit, auto finish) {
    if (checked_limit_ == limit) return;
    checked_limit_ = limit;
    remove_entries([&](const Entry& entry) { return entry.dependencies.is_covered_by(limit); }, finish);
  }
  void release_expired(TimePoint now, auto finish) {
    remove_entries([now](const Entry& entry) { return entry.deadline <= now; }, finish);
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

 private:
  struct Entry {
    ScnVector dependencies;
    TimePoint deadline;
    Reply reply;
  };

  void remove_entries(auto is_selected, auto finish) {
    std::erase_if(entries_, [&](Entry& entry) {
      if (!is_selected(entry)) return false;
      finish(entry.reply);
      return true;
    });
  }

  std::vector<Entry> entries_;
  std::optional<ScnVector> checked_limit_;  // It covers no entry.
};

}  // namespace redoguard
