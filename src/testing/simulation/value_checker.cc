#include "testing/simulation/value_checker.h"

#include "common/base/checksum.h"
#include "query/tree/value_usage.h"
#include "testing/simulation/history.h"

namespace redoguard {

void check_values(const std::string& site, const RunContext& run,
                  const std::function<Result<StreamBytes>(ReadValues)>& read_values) {
  ValueUsage expected_usage;
  for (const sql::TableRecord& record : list_table_records(run)) {
    const sql::Table table = sql::build_table(record);
    const ScannedRows rows = scan_references(run, table, {}, SIZE_MAX);
    for (std::span<const RowReference> remaining = rows.references; !remaining.empty();) {
      const std::vector<ValueReference> references =
          remove_row_keys(take_references(remaining, kMebibyte, 256));
      const std::vector<Result<SharedBytes>> values = read_each_value(references, read_values);
      for (size_t index = 0; index < references.size(); ++index) {
        const ValueReference& reference = references[index];
        add_value_usage(expected_usage, table.tree, reference, 1);
        if (values[index] && compute_crc32c(values[index]->get_span()) == reference.checksum) continue;
        throw Violation("lost value: site={} table={} stream={} offset={} error={}", site, table.name,
                        reference.position.stream, reference.position.offset,
                        values[index] ? "wrong checksum" : values[index].error().message);
      }
    }
  }
  const ValueUsage usage = read_value_usage(run).usage;
  if (usage == expected_usage) return;
  const auto [actual, expected] = std::ranges::mismatch(usage, expected_usage);
  throw Violation("value counters differ from the rows: site={} size={} expected_size={}", site,
                  actual == usage.end() ? 0 : actual->second,
                  expected == expected_usage.end() ? 0 : expected->second);
}

}  // namespace redoguard
