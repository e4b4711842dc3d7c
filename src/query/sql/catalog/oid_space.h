#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "query/sql/catalog/object_store.h"

namespace redoguard::sql {

// Gives distinct OIDs to the keys of objects. A key has its hash unless an earlier key has taken that, so all
// executions on one catalog must add their keys in the same order.
class OidSpace {
 public:
  void reserve_oid(int64_t oid) { used_oids_.insert(oid); }
  [[nodiscard]] bool contains_oid(int64_t oid) const { return used_oids_.contains(oid); }

  int64_t add_key(const std::string& key) {
    int64_t oid = derive_oid(key);
    for (; !used_oids_.insert(oid).second; ++oid) displaced_oids_[key] = oid + 1;
    return oid;
  }
  [[nodiscard]] int64_t get_oid(const std::string& key) const {
    const auto found = displaced_oids_.find(key);
    return found == displaced_oids_.end() ? derive_oid(key) : found->second;
  }

 private:
  absl::flat_hash_set<int64_t> used_oids_;
  absl::flat_hash_map<std::string, int64_t> displaced_oids_;
};

}  // namespace redoguard::sql
