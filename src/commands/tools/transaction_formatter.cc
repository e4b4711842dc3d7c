#include "commands/tools/transaction_formatter.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "query/tree/snapshot_page_access.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

Json describe_columns(const std::vector<sql::DecodedColumn>& columns) {
  Json object = Json::object();
  for (const auto& [name, text] : columns) object[name] = text ? Json(*text) : Json();
  return object;
}

const char* get_operation_name(RowOperation operation) {
  switch (operation) {
    case RowOperation::kInsert:
      return "insert";
    case RowOperation::kUpdate:
      return "update";
    case RowOperation::kDelete:
      return "delete";
    case RowOperation::kCreateTree:
      return "create";
    case RowOperation::kDropTree:
      return "drop";
  }
  return "unknown";
}

}  // namespace

void TransactionFormatter::add_table(ByteSpan catalog_value) {
  if (const Result<> result = decoder_.add_catalog_row(catalog_value); !result) {
    spdlog::warn("skipping a table definition: {}", result.error().message);
  }
}

void TransactionFormatter::load_catalog(StreamIndex stream_count, const PageReader& read_page) try {
  const auto fetch_pages = [&](std::span<const PageId> page_ids) {
    std::vector<SnapshotPagePointer> pages;
    for (const PageId page_id : page_ids) {
      const std::optional<Page> page = read_page(page_id);
      pages.push_back(page ? std::make_shared<SnapshotPage>(SnapshotPage{*page}) : nullptr);
    }
    return pages;
  };
  SnapshotPageAccess pages(fetch_pages, stream_count, 0);
  TreeStore store(pages.get_context());
  for (TreeCursor cursor(store, kCatalogTree); cursor.advance_row();) {
    if (const std::optional<ByteSpan> value = cursor.read_value()) add_table(*value);
  }
} catch (const TreeError& error) {
  spdlog::warn("the catalog in the data files is incomplete: {}", error.what());
}

Result<std::vector<RowChange>> TransactionFormatter::decode_changes(const MergedRecord& record) {
  ByteSpan bytes = record.bytes;
  Result<std::vector<RowChange>> changes = decode_row_changes(take_record(bytes));
  if (!changes) return changes;
  for (const RowChange& change : *changes) {
    if (change.tree_stamp == kCatalogTree.stamp && change.value) add_table(*change.value);
  }
  return changes;
}

Result<> TransactionFormatter::skip_transaction(const MergedRecord& record) {
  return decode_changes(record).map([](const std::vector<RowChange>&) {});
}

Json TransactionFormatter::describe_change(const RowChange& change) const {
  const std::optional<std::string> table_name = decoder_.find_table_name(change.tree_stamp);
  Json object = {{"operation", get_operation_name(change.operation)},
                 {"table", table_name ? Json(*table_name) : Json()}};
  if (!table_name) object["tree"] = fmt::format("{:016x}", change.tree_stamp);
  if (change.operation >= RowOperation::kCreateTree) return object;
  if (const auto row = decoder_.decode_row(change)) {
    object["key"] = describe_columns(row->key);
    if (change.value) object["values"] = describe_columns(row->values);
    if (!row->omitted_columns.empty()) object["omitted_columns"] = row->omitted_columns;
  } else {
    object["key_hex"] = absl::BytesToHexString(change.key);
    if (change.value) object["value_hex"] = absl::BytesToHexString(*change.value);
  }
  return object;
}

Result<> TransactionFormatter::write_transaction(const MergedRecord& record, std::ostream& output) {
  const Result<std::vector<RowChange>> changes = decode_changes(record);
  if (!changes) return tl::unexpected(changes.error());
  const absl::Time time = absl::FromUnixMicros(record.frame->time.time_since_epoch().count());
  Json transaction = {{"scn", record.scn.value},
                      {"epoch", record.frame->epoch.value},
                      {"thread", record.stream + 1},
                      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone())},
                      {"void", record.is_void},
                      {"changes", Json::array()}};
  for (const RowChange& change : *changes) {
    if (change.tree_stamp != kCatalogTree.stamp) transaction["changes"].push_back(describe_change(change));
  }
  output << transaction.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  return {};
}

}  // namespace redoguard
