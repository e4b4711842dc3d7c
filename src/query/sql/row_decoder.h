#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/tree/annotation.h"

namespace redoguard::sql {

struct Table;

struct DecodedColumn {
  std::string name;
  std::optional<std::string> text;  // PostgreSQL's text form, in UTC; nullopt is NULL.
};

struct DecodedRow {
  std::string table_name;
  std::vector<DecodedColumn> key;     // Empty for a table without a primary key.
  std::vector<DecodedColumn> values;  // Empty if the change has no value.
  std::vector<std::string>
      omitted_columns;  // Those that `values` lacks, because their bytes are unavailable.
};

// Returns the verified bytes of a reference, or nullopt.
using ValueReader = std::function<std::optional<Bytes>(const ValueReference&)>;

// Decodes the keys and values of trees for tools. A tree has one table definition for its whole life, so
// catalog rows of any age may be added in any order.
class RowDecoder {
 public:
  // `value` is a value of the catalog tree, whose key is the table name.
  [[nodiscard]] Result<> add_catalog_row(ByteSpan value);
  // nullopt if no added catalog row has this tree.
  [[nodiscard]] std::optional<std::string> find_table_name(uint64_t tree_stamp) const;
  // kNotFound if no added catalog row has this tree; kCorruption for malformed input.
  [[nodiscard]] Result<DecodedRow> decode_row(const RowChange& change,
                                              const ValueReader& read_value = {}) const;

 private:
  std::map<uint64_t, std::shared_ptr<const Table>> tables_;
};

}  // namespace redoguard::sql
