#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "cluster/apply/redo_merger.h"
#include "common/protocol/value_messages.h"
#include "query/sql/row_decoder.h"
#include "query/tree/annotation.h"

namespace redoguard {

// Prints redo records as JSON Lines. It learns table definitions from add_definitions and from the records
// that it is given. A row of a table without a known definition is printed in hexadecimal.
class TransactionFormatter {
 public:
  using DefinitionFinder = std::function<Result<std::vector<Bytes>>()>;
  using ValueRequester = std::function<Result<StreamBytes>(ReadValues)>;

  // `find_definitions` is called at the first row of an unknown table.
  TransactionFormatter(const ClusterConfiguration& configuration, ValueRequester request_values,
                       DefinitionFinder find_definitions, std::ostream& output)
      : configuration_(configuration),
        request_values_(std::move(request_values)),
        find_definitions_(std::move(find_definitions)),
        output_(output) {}

  void add_definitions(const std::vector<Bytes>& definitions);
  [[nodiscard]] Result<> skip_transaction(const MergedRecord& record, bool is_void);
  // Transactions are buffered, so that one request reads the values of many.
  [[nodiscard]] Result<> write_transaction(const MergedRecord& record, bool is_void);
  [[nodiscard]] Result<> flush_transactions();
  // The damaged or deleted values of the printed transactions that are not void.
  [[nodiscard]] uint64_t get_lost_value_count() const { return lost_value_count_; }
  // The rows of those transactions that were printed in hexadecimal.
  [[nodiscard]] uint64_t get_undecoded_row_count() const { return undecoded_row_count_; }

 private:
  struct BufferedTransaction {
    std::string header;  // The JSON text up to the first change.
    Bytes record;
    bool is_void = false;
    std::vector<RowChange> changes;                  // They borrow `record`.
    std::shared_ptr<const sql::RowDecoder> decoder;  // With the definitions as of this transaction.
    const EpochCut* cut = nullptr;                   // Of its epoch, if that has ended.

    // A void record may reference a value that the site never received. A later epoch has other bytes there.
    [[nodiscard]] bool is_after_cut(const ValueReference& reference) const {
      const auto& [stream, offset] = reference.position;
      return cut != nullptr && stream < cut->ends.size() &&
             offset.value + reference.size > cut->ends[stream].offset.value;
    }
  };

  Result<std::vector<RowChange>> decode_changes(ByteSpan record, Epoch epoch, bool is_void,
                                                std::optional<uint64_t> tree_stamp = {});
  std::optional<Bytes> take_value(const ValueReference& reference);
  void add_table(ByteSpan catalog_value, bool is_void, bool is_fallback = false);
  Result<> add_missing_definitions(const std::vector<RowChange>& changes, bool is_void);
  [[nodiscard]] nlohmann::ordered_json describe_change(const RowChange& change,
                                                       const BufferedTransaction& transaction);

  const ClusterConfiguration& configuration_;
  ValueRequester request_values_;
  DefinitionFinder find_definitions_;  // Empty once it has been called.
  std::ostream& output_;
  // A void change of a table applies only to the void transactions of its epoch.
  std::shared_ptr<sql::RowDecoder> decoder_ = std::make_shared<sql::RowDecoder>();
  std::shared_ptr<sql::RowDecoder> void_decoder_ = decoder_;
  std::optional<Epoch> epoch_;  // Of the last transaction.
  std::deque<BufferedTransaction> transactions_;
  uint64_t buffered_size_ = 0;
  uint64_t lost_value_count_ = 0;
  uint64_t undecoded_row_count_ = 0;
  std::deque<ValueReference> references_;   // In the order in which the changes are printed.
  std::deque<Result<SharedBytes>> values_;  // Of the first references.
};

}  // namespace redoguard
