#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "cluster/apply/redo_merger.h"
#include "query/sql/row_decoder.h"
#include "query/tree/annotation.h"

namespace redoguard {

// Prints redo records as JSON Lines. It learns table definitions from the catalog tree and from the records
// that it is given. A row of a table without a known definition is printed in hexadecimal.
class TransactionFormatter {
 public:
  using PageReader = std::function<std::optional<Page>(PageId)>;

  // The pages need not belong to one snapshot; unreadable parts of the catalog are left out.
  void load_catalog(StreamIndex stream_count, const PageReader& read_page);
  [[nodiscard]] Result<> skip_transaction(const MergedRecord& record);
  [[nodiscard]] Result<> write_transaction(const MergedRecord& record, std::ostream& output);

 private:
  Result<std::vector<RowChange>> decode_changes(const MergedRecord& record);
  void add_table(ByteSpan catalog_value);
  [[nodiscard]] nlohmann::ordered_json describe_change(const RowChange& change) const;

  sql::RowDecoder decoder_;
};

}  // namespace redoguard
