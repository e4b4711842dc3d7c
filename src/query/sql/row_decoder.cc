#include "query/sql/row_decoder.h"

#include "query/sql/catalog.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {

Result<> RowDecoder::add_catalog_row(ByteSpan value) try {
  const TableRecord record = decode_table_record(value);
  tables_[record.tree.stamp] = std::make_shared<const Table>(build_table(record));
  return {};
} catch (const SqlError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

std::optional<std::string> RowDecoder::find_table_name(uint64_t tree_stamp) const {
  const auto found = tables_.find(tree_stamp);
  if (found == tables_.end()) return std::nullopt;
  return found->second->name;
}

Result<DecodedRow> RowDecoder::decode_row(uint64_t tree_stamp, ByteSpan key,
                                          std::optional<ByteSpan> value) const try {
  const auto found = tables_.find(tree_stamp);
  if (found == tables_.end())
    return make_error(ErrorCode::kNotFound, "no table has tree_stamp={}", tree_stamp);
  const Table& table = *found->second;
  Arena arena;
  std::vector<Value> row(table.columns.size());
  decode_row_key(table, key, arena, row.data());
  if (value) decode_row_value(table, *value, arena, row.data());
  const auto decode_column = [&](size_t index) {
    DecodedColumn column{table.columns[index].name, std::nullopt};
    if (!row[index].is_null()) column.text = format_value(table.columns[index].type.id, row[index], {});
    return column;
  };
  DecodedRow decoded{.table_name = table.name};
  for (const size_t index : table.key_columns) decoded.key.push_back(decode_column(index));
  for (size_t index = 0; value && index < row.size(); ++index) decoded.values.push_back(decode_column(index));
  return decoded;
} catch (const SqlError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

}  // namespace redoguard::sql
