#pragma once

#include "query/sql/table/row_decoder.h"

namespace redoguard {

// The table definitions as they change during a pass over the redo.
class DefinitionHistory {
 public:
  using DefinitionFinder = std::function<Result<std::vector<Bytes>>()>;

  // Both give catalog rows, of which the last one for each tree applies. `find_definitions`, if any, is
  // called at the first row of an unknown table.
  DefinitionHistory(const std::vector<Bytes>& definitions, DefinitionFinder find_definitions);

  // Takes the transactions in SCN order. Changes outside the catalog may be omitted.
  [[nodiscard]] Result<> add_transaction(const std::vector<RowChange>& changes, Epoch epoch,
                                         bool is_committed);
  // For the transaction that was added last. Later ones do not change the result.
  [[nodiscard]] std::shared_ptr<const sql::RowDecoder> get_decoder(bool is_committed) const {
    return is_committed ? decoder_ : uncommitted_decoder_;
  }

 private:
  void add_definition(ByteSpan catalog_value, bool is_committed, bool is_fallback = false);

  DefinitionFinder find_definitions_;  // Empty once it has been called.
  std::shared_ptr<sql::RowDecoder> decoder_ = std::make_shared<sql::RowDecoder>();
  // An uncommitted change of a table applies only to the uncommitted transactions of its epoch.
  std::shared_ptr<sql::RowDecoder> uncommitted_decoder_ = decoder_;
  std::optional<Epoch> epoch_;  // Of the last transaction.
};

}  // namespace redoguard
