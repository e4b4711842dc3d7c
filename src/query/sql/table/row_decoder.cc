#include "query/sql/table/row_decoder.h"

#include "common/base/checksum.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

class ChangeValueLoader final : public ValueLoader {
 public:
  ChangeValueLoader(const RowChange& change, const ValueReader& read_value)
      : change_(change), read_value_(read_value) {}

  std::optional<ByteSpan> load_stored_bytes(const LargeValue& value) override {
    if (!value.is_reference()) return value.payload;
    bytes_.reset();
    if (value.location == ValueLocation::kStream && read_value_) bytes_ = read_value_(value.get_reference());
    if (value.location == ValueLocation::kOverflow && change_.read_overflow_value) {
      bytes_ = change_.read_overflow_value(value.get_overflow_value());
      if (bytes_ && compute_crc32c(*bytes_) != value.get_overflow_checksum()) bytes_.reset();
    }
    return bytes_;
  }

 private:
  const RowChange& change_;
  const ValueReader& read_value_;
  std::optional<Bytes> bytes_;
};

}  // namespace

Result<> RowDecoder::add_catalog_row(ByteSpan value, bool is_fallback) try {
  const TableRecord record = decode_table_record(value);
  if (is_fallback && tables_.contains(record.tree.stamp)) return {};
  const auto table = std::make_shared<const Table>(build_table(record));
  tables_[table->tree.stamp] = table;
  for (const Index& index : table->indexes) tables_[index.tree.stamp] = table;
  return {};
} catch (const SqlError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

std::optional<std::string> RowDecoder::find_index_name(uint64_t tree_stamp) const {
  const auto found = tables_.find(tree_stamp);
  if (found == tables_.end()) return std::nullopt;
  for (const Index& index : found->second->indexes) {
    if (index.tree.stamp == tree_stamp) return index.name;
  }
  return std::nullopt;
}

std::optional<std::string> RowDecoder::find_table_name(uint64_t tree_stamp) const {
  const auto found = tables_.find(tree_stamp);
  if (found == tables_.end()) return std::nullopt;
  return found->second->name;
}

Result<DecodedRow> RowDecoder::decode_row(const RowChange& change, const ValueReader& read_value,
                                          bool is_key_only) const try {
  const auto found = tables_.find(change.tree_stamp);
  if (found == tables_.end())
    return make_error(ErrorCode::kNotFound, "no table has tree_stamp={}", change.tree_stamp);
  const Table& table = *found->second;
  Arena arena;
  std::vector<Value> row(table.columns.size());
  ChangeValueLoader loader(change, read_value);
  decode_row_key(table, change.key, arena, row.data());
  if (change.value) decode_row_value(table, *change.value, arena, loader, row.data());
  const auto decode_column = [&](size_t index) {
    DecodedColumn column{table.columns[index].name, std::nullopt};
    if (!row[index].is_null()) column.text = format_value(table.columns[index].type.id, row[index], {});
    return column;
  };
  const auto is_available = [&](size_t index) {
    return row[index].find_lazy_bytes() == nullptr || !row[index].get_bytes().empty();
  };
  if (!std::ranges::all_of(table.key_columns, is_available))
    decode_row_key(table, change.key, arena, row.data());
  DecodedRow decoded{.table_name = table.name};
  for (const size_t index : table.key_columns) decoded.key.push_back(decode_column(index));
  for (size_t index = 0; change.value && !is_key_only && index < row.size(); ++index) {
    if (is_available(index)) {
      decoded.values.push_back(decode_column(index));
    } else {
      decoded.omitted_columns.push_back(table.columns[index].name);
    }
  }
  return decoded;
} catch (const SqlError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

}  // namespace redoguard::sql
