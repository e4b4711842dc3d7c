#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "cluster/apply/redo_merger.h"
#include "common/protocol/value_messages.h"
#include "query/sql/row_decoder.h"
#include "query/tree/annotation.h"

namespace redoguard {

// Prints redo records as JSON Lines. It learns table definitions from the catalog tree and from the records
// that it is given. A row of a table without a known definition is printed in hexadecimal.
class TransactionFormatter {
 public:
  using PageReader = std::function<std::optional<Page>(PageId)>;
  using ValueRequester = std::function<Result<StreamBytes>(ReadValues)>;

  TransactionFormatter(ValueRequester request_values, std::ostream& output)
      : request_values_(std::move(request_values)), output_(output) {}

  // The pages need not belong to one snapshot; unreadable parts of the catalog are left out.
  void load_catalog(StreamIndex stream_count, const PageReader& read_page);
  [[nodiscard]] Result<> skip_transaction(const MergedRecord& record, bool is_void);
  // Transactions are buffered, so that one request reads the values of many.
  [[nodiscard]] Result<> write_transaction(const MergedRecord& record, bool is_void);
  [[nodiscard]] Result<> flush_transactions();
  // The damaged or deleted values of the printed transactions that are not void.
  [[nodiscard]] uint64_t get_lost_value_count() const { return lost_value_count_; }

 private:
  struct BufferedTransaction {
    std::string header;  // The JSON text up to the first change.
    Bytes record;
    bool is_void = false;
    std::vector<RowChange> changes;                  // They borrow `record`.
    std::shared_ptr<const sql::RowDecoder> decoder;  // With the definitions as of this transaction.
  };

  Result<std::vector<RowChange>> decode_changes(ByteSpan record, Epoch epoch, bool is_void);
  std::optional<Bytes> take_value(const ValueReference& reference);
  void add_table(ByteSpan catalog_value, bool is_void);
  [[nodiscard]] nlohmann::ordered_json describe_change(const RowChange& change,
                                                       const BufferedTransaction& transaction);

  ValueRequester request_values_;
  std::ostream& output_;
  // A void change of a table applies only to the void transactions of its epoch.
  std::shared_ptr<sql::RowDecoder> decoder_ = std::make_shared<sql::RowDecoder>();
  std::shared_ptr<sql::RowDecoder> void_decoder_ = decoder_;
  std::optional<Epoch> epoch_;  // Of the last transaction.
  std::deque<BufferedTransaction> transactions_;
  uint64_t buffered_size_ = 0;
  uint64_t lost_value_count_ = 0;
  std::deque<ValueReference> references_;   // In the order in which the changes are printed.
  std::deque<Result<SharedBytes>> values_;  // Of the first references.
};

}  // namespace redoguard
