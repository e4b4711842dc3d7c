#include "commands/dev/link_table.h"

namespace redoguard {
namespace {

bool matches_name(const std::string& pattern, const std::string& name) {
  return name == pattern || name.starts_with(pattern + ".");
}

const LinkRule* find_rule(const std::vector<LinkRule>& rules, const std::string& from,
                          const std::string& to) {
  for (auto rule = rules.rbegin(); rule != rules.rend(); ++rule) {
    if (matches_name(rule->from, from) && matches_name(rule->to, to)) return &*rule;
  }
  return nullptr;
}

}  // namespace

void LinkTable::add_override(LinkRule rule) {
  std::erase_if(overrides, [&](const LinkRule& earlier) {
    return matches_name(rule.from, earlier.from) && matches_name(rule.to, earlier.to);
  });
  overrides.push_back(std::move(rule));
  ++version;
}

const LinkRule* LinkTable::find_override(const std::string& from, const std::string& to) const {
  return find_rule(overrides, from, to);
}

LinkCondition LinkTable::get_condition(const std::string& from, const std::string& to) const {
  const LinkRule* rule = find_override(from, to);
  LinkCondition condition = rule != nullptr ? rule->condition : LinkCondition{};
  if (rule == nullptr || !rule->has_delay) {
    const LinkRule* default_rule = find_rule(defaults, from, to);
    condition.delay = default_rule != nullptr ? default_rule->condition.delay : Duration{};
  }
  return condition;
}

}  // namespace redoguard
