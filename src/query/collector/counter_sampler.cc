#include "query/collector/counter_sampler.h"

namespace redoguard {
namespace {

constexpr size_t kMaxSampledTableCount = 8;

std::string describe_counter(std::string_view problem, const UsageKey& key, int64_t size) {
  return fmt::format("{}: size={} thread={} offset={} tree_stamp={}", problem, size,
                     key.granule_start.stream + 1, key.granule_start.offset, key.tree_stamp);
}

}  // namespace

std::optional<std::string> CounterSampler::find_inconsistency(const RunContext& run,
                                                              const UsageWindow& window,
                                                              const ValuePosition& start,
                                                              size_t max_row_count) {
  for (const auto& [key, size] : window.usage) {
    if (size < 0) return describe_counter("negative live size", key, size);
  }
  if (max_row_count == 0 && repeated_row_count_ == 0) return std::nullopt;
  std::map<uint64_t, sql::TableRecord> records;
  for (sql::TableRecord& record : list_table_records(run)) {
    const uint64_t stamp = record.tree.stamp;
    records.emplace(stamp, std::move(record));
  }
  std::erase_if(next_keys_, [&](const auto& entry) { return !records.contains(entry.first); });
  const size_t table_count = std::min(records.size(), kMaxSampledTableCount);
  for (size_t index = 0; index < table_count; ++index) {
    auto record = records.lower_bound(next_tree_stamp_);
    if (record == records.end()) record = records.begin();
    next_tree_stamp_ = record->first;
    const size_t row_count = std::max({max_row_count / table_count, repeated_row_count_, size_t{1}});
    std::optional<std::string> inconsistency =
        check_next_rows(run, sql::build_table(record->second), window, start, row_count);
    repeated_row_count_ = inconsistency ? row_count : 0;
    if (inconsistency) return inconsistency;
    ++next_tree_stamp_;
  }
  return std::nullopt;
}

std::optional<std::string> CounterSampler::check_next_rows(const RunContext& run, const sql::Table& table,
                                                           const UsageWindow& window,
                                                           const ValuePosition& start, size_t max_row_count) {
  Bytes& next_key = next_keys_[table.tree.stamp];
  ScannedRows rows;
  try {
    rows = scan_references(run, table, next_key, max_row_count);
  } catch (const TreeError&) {
    // An unreadable page says nothing about the counters. It must neither stop releases nor resume them.
    if (repeated_row_count_ != 0) throw;
  }
  ValueUsage sampled_usage;
  for (const RowReference& row : rows.references)
    add_value_usage(sampled_usage, table.tree, row.reference, 1);
  for (const auto& [key, sampled_size] : sampled_usage) {
    if (key.granule_start < start || key.granule_start >= window.end) continue;
    const auto counter = window.usage.find(key);
    const int64_t size = counter == window.usage.end() ? 0 : counter->second;
    if (size < sampled_size)
      return describe_counter(fmt::format("rows of table {} reference more than the live size", table.name),
                              key, size);
  }
  next_key = rows.next_key.value_or("");
  return std::nullopt;
}

}  // namespace redoguard
