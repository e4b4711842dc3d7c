#include "query/collector/counter_comparison.h"

namespace redoguard {

CounterComparison::CounterComparison(const ValueUsage& usage) {
  for (const auto& entry : usage) unmatched_usages_[entry.first.tree_stamp].insert(entry);
}

std::optional<CounterComparison::Mismatch> CounterComparison::add_references(
    const TreeId& tree, std::span<const RowReference> references) {
  ValueUsage added_usage;
  for (const RowReference& row : references) add_value_usage(added_usage, tree, row.reference, 1);
  ValueUsage& unmatched_usage = unmatched_usages_[tree.stamp];
  for (const auto& [key, size] : added_usage) {
    const int64_t excess_size = unmatched_usage[key] -= size;
    if (excess_size < 0) return Mismatch{key.granule_start, excess_size};
    if (excess_size == 0) unmatched_usage.erase(key);
  }
  return std::nullopt;
}

std::optional<CounterComparison::Mismatch> CounterComparison::find_excess(const TreeId& tree) const {
  const auto usage = unmatched_usages_.find(tree.stamp);
  if (usage == unmatched_usages_.end() || usage->second.empty()) return std::nullopt;
  const auto& [key, size] = *usage->second.begin();
  return Mismatch{key.granule_start, size};
}

}  // namespace redoguard
