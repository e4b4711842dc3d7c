#pragma once

#include <string>
#include <vector>

#include "common/base/time.h"

namespace redoguard {

// The condition of one direction of a link.
struct LinkCondition {
  Duration delay{};
  bool is_cut = false;
  uint64_t bandwidth = 0;  // Bytes per second, shared by all connections; 0 is unlimited.
};

// `from` and `to` are a process ("a.4", "a.storage", "a.etcd") or a site, which stands for all its processes.
struct LinkRule {
  std::string from;
  std::string to;
  bool has_delay = false;  // Otherwise the default delay applies.
  LinkCondition condition;
};

// The state of all links. Among the rules that match a pair of processes, the last one applies.
struct LinkTable {
  uint64_t version = 0;
  std::vector<LinkRule> defaults;
  std::vector<LinkRule> overrides;

  // Also removes the overrides that `rule` hides completely.
  void add_override(LinkRule rule);
  [[nodiscard]] const LinkRule* find_override(const std::string& from, const std::string& to) const;
  [[nodiscard]] LinkCondition get_condition(const std::string& from, const std::string& to) const;
};

}  // namespace redoguard
