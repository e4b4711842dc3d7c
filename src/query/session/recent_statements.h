#pragma once

#include <array>

#include "query/session/portal.h"

namespace redoguard {

// The addresses of the prepared statements that a session has bound last, because it probably binds them
// again. They are only prefetched, so the statements may have been destroyed.
class RecentStatements {
 public:
  // `prepared` is an entry of the session's map.
  void add_statement(const std::shared_ptr<PreparedStatement>& prepared) {
    if (std::ranges::find(entries_, prepared.get(), &Entry::statement) != entries_.end()) return;
    entries_[next_index_++ % entries_.size()] = {&prepared, prepared.get(), prepared->parameter_types.data()};
  }

  void prefetch_statements() const {
    for (const Entry& entry : entries_) {
      if (entry.statement == nullptr) return;
      // The name precedes the pointer in the map.
      prefetch_memory(static_cast<const char*>(entry.map_entry) - sizeof(std::string),
                      sizeof(std::string) + sizeof(std::shared_ptr<PreparedStatement>));
      prefetch_shared_object(entry.statement);
      __builtin_prefetch(entry.parameter_types);
    }
  }
  void prefetch_reference_counts() const {
    for (const Entry& entry : entries_)
      prefetch_shared_object(reinterpret_cast<const char*>(entry.statement));
  }

 private:
  struct Entry {
    const void* map_entry = nullptr;
    const PreparedStatement* statement = nullptr;
    const sql::TypeId* parameter_types = nullptr;
  };

  std::array<Entry, 8> entries_{};
  size_t next_index_ = 0;
};

}  // namespace redoguard
