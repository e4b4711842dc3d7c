#include "query/collector/reference_scan.h"

#include "query/sql/table/row_codec.h"
#include "query/tree/page_allocator.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {

SnapshotPageAccess open_applier_snapshot(
    const SiteView& view, Scn scn, std::function<Result<DescribedVersions>(const GetPagesAsOf&)> send_request,
    std::function<Result<StreamBytes>(ReadValues)> request_values) {
  const ClusterConfiguration& configuration = view.record.configuration;
  const auto fetch_pages = [token = view.applier.token, epoch = configuration.epoch, scn,
                            send_request = std::move(send_request)](std::span<const PageId> page_ids) {
    GetPagesAsOf request{token, epoch};
    for (const PageId page_id : page_ids) request.pages.push_back({page_id, scn});
    const DescribedVersions versions = get_value_or_throw(send_request(request));
    if (versions.descriptions.size() != page_ids.size() ||
        versions.pages.size() != page_ids.size() * kPageSize) {
      throw TreeError(ErrorCode::kCorruption, fmt::format("the applier returned size={} for page_count={}",
                                                          versions.pages.size(), page_ids.size()));
    }
    std::vector<SnapshotPagePointer> pages;
    for (const VersionDescription& description : versions.descriptions) {
      if (description.error) throw TreeError(description.error->code, description.error->message);
      pages.push_back(std::make_shared<SnapshotPage>(
          SnapshotPage{load_unaligned<Page>(versions.pages.data() + pages.size() * kPageSize)}));
    }
    return pages;
  };
  if (!request_values) return {fetch_pages, configuration.stream_count, 0};
  const auto fetch_values = [request_values =
                                 std::move(request_values)](std::span<const ValueReference> references) {
    std::vector<SharedBytes> values;
    for (Result<SharedBytes>& value : read_each_value(references, request_values))
      values.push_back(get_value_or_throw(std::move(value)));
    return values;
  };
  return {fetch_pages, configuration.stream_count, 0, fetch_values};
}

std::vector<sql::TableRecord> list_table_records(const RunContext& run) {
  std::vector<sql::TableRecord> records;
  TreeStore store(run);
  sql::visit_table_records(store,
                           [&](ByteSpan value) { records.push_back(sql::decode_table_record(value)); });
  return records;
}

ScannedRows scan_references(const RunContext& run, const sql::Table& table, ByteSpan first_key,
                            size_t max_row_count) {
  ScannedRows rows;
  if (is_tree_dropped(run, table.tree)) return rows;
  TreeStore store(run);
  TreeCursor cursor(store, table.tree, {Bytes(first_key)});
  std::vector<ValueReference> references;
  for (size_t row_count = 0; cursor.advance_row(); ++row_count) {
    if (row_count == max_row_count) {
      rows.next_key = cursor.get_key();
      break;
    }
    references.clear();
    sql::list_value_references(table, cursor.read_value().value(), references);
    for (const ValueReference& reference : references)
      rows.references.push_back({Bytes(cursor.get_key()), reference});
  }
  return rows;
}

std::span<const RowReference> take_references(std::span<const RowReference>& references, uint64_t max_size,
                                              size_t max_count) {
  size_t count = 1;
  for (uint64_t size = references[0].reference.size; count < std::min(references.size(), max_count);
       ++count) {
    size += references[count].reference.size;
    if (size > max_size) break;
  }
  return std::exchange(references, references.subspan(count)).first(count);
}

std::vector<ValueReference> remove_row_keys(std::span<const RowReference> references) {
  std::vector<ValueReference> result(references.size());
  std::ranges::transform(references, result.begin(), &RowReference::reference);
  return result;
}

// A request fails as a whole, so it is bisected.
std::vector<Result<SharedBytes>> read_each_value(
    std::span<const ValueReference> references,
    const std::function<Result<StreamBytes>(ReadValues)>& send_request) {
  std::vector<Result<SharedBytes>> values;
  for (size_t max_count = references.size(); !references.empty();) {
    const std::span batch = references.first(std::min(max_count, references.size()));
    const Result<StreamBytes> response = send_request({{batch.begin(), batch.end()}});
    if (response) {
      SharedBytes bytes = response->bytes;
      for (const ValueReference& reference : batch) {
        values.emplace_back(bytes.get_slice(0, reference.size));
        bytes = bytes.get_slice(values.back()->size());
      }
      max_count = 2 * batch.size();
    } else if (response.error().code != ErrorCode::kNotFound &&
               response.error().code != ErrorCode::kCorruption) {
      throw TreeError(response.error().code, response.error().message);
    } else if (batch.size() == 1) {
      values.emplace_back(tl::unexpected(response.error()));
    } else {
      max_count = batch.size() / 2;
      continue;
    }
    references = references.subspan(batch.size());
  }
  return values;
}

}  // namespace redoguard
