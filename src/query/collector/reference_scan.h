#pragma once

// Finds and reads the values that rows reference, for the collector and the tools. The calls block, and throw
// std::runtime_error.

#include "common/protocol/applier_messages.h"
#include "common/protocol/value_messages.h"
#include "query/sql/catalog/catalog.h"
#include "query/tree/snapshot_page_access.h"

namespace redoguard {

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) throw TreeError(result.error().code, result.error().message);
  return std::move(*result);
}

// Reads the pages as of `scn` from the applier that `view` names. A scan through an instance's SnapshotSource
// would displace its cache, and make the applier list every page change for it. Without
// `request_values` the snapshot cannot read values.
[[nodiscard]] SnapshotPageAccess open_applier_snapshot(
    const SiteView& view, Scn scn, std::function<Result<DescribedVersions>(const GetPagesAsOf&)> send_request,
    std::function<Result<StreamBytes>(ReadValues)> request_values = {});

[[nodiscard]] std::vector<sql::TableRecord> list_table_records(const RunContext& run);

struct RowReference {
  Bytes key;
  ValueReference reference;
};

struct ScannedRows {
  std::vector<RowReference> references;
  std::optional<Bytes> next_key;  // Empty at the end of the table.
};

// Reads at most `max_row_count` rows from `first_key` on, and none of a table that has been dropped.
[[nodiscard]] ScannedRows scan_references(const RunContext& run, const sql::Table& table, ByteSpan first_key,
                                          size_t max_row_count);

// Removes the first elements of `references`, at least one and within both limits, and returns them.
std::span<const RowReference> take_references(std::span<const RowReference>& references, uint64_t max_size,
                                              size_t max_count);
[[nodiscard]] std::vector<ValueReference> remove_row_keys(std::span<const RowReference> references);

// One result per reference: its bytes, kNotFound or kCorruption. Any other error is thrown.
[[nodiscard]] std::vector<Result<SharedBytes>> read_each_value(
    std::span<const ValueReference> references,
    const std::function<Result<StreamBytes>(ReadValues)>& send_request);

}  // namespace redoguard
