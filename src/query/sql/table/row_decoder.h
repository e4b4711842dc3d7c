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

// Decodes the keys and values of trees for tools. The last added definition of a tree applies. Any of them
// decodes any row of that tree, but with its own names and without the columns that were added later.
class RowDecoder {
 public:
  // `value` is a value of the catalog tree, whose key is the table name. With `is_fallback`, it applies only
  // to trees without a definition.
  [[nodiscard]] Result<> add_catalog_row(ByteSpan value, bool is_fallback = false);
  // nullopt unless an added catalog row has this tree for an index.
  [[nodiscard]] std::optional<std::string> find_index_name(uint64_t tree_stamp) const;
  // nullopt unless an added catalog row has this tree for its rows or for an index.
  [[nodiscard]] std::optional<std::string> find_table_name(uint64_t tree_stamp) const;
  // kNotFound if no added catalog row has this tree; kCorruption for malformed input.
  [[nodiscard]] Result<DecodedRow> decode_row(const RowChange& change, const ValueReader& read_value = {},
                                              bool is_key_only = false) const;

 private:
  std::map<uint64_t, std::shared_ptr<const Table>> tables_;  // By the stamp of each of their trees.
};

}  // namespace redoguard::sql
