#pragma once

#include "commands/changes/definition_history.h"
#include "commands/changes/protection_boundary.h"
#include "commands/changes/table_definitions.h"
#include "commands/changes/transaction_sink.h"
#include "commands/changes/value_queue.h"

namespace redoguard {

enum class ReadAction : uint8_t { kDecode, kSkip, kStop };
// Receives the whole record of each transaction, unless lacks_parts holds for it.
using TransactionFilter = std::function<ReadAction(const MergedRecord&, RecordState)>;

// Stops at an unprotected transaction, because a reader that resumes after a later SCN would never see it.
[[nodiscard]] ReadAction select_committed(const MergedRecord& record, RecordState state);

// All records above `scn` that `status` retains, and all after its checkpoint, which may define their tables.
[[nodiscard]] std::vector<StreamExtent> select_ranges(const StorageStatus& status, Scn scn);

// Turns the redo of a site or a backup into transactions with table names, columns and large values.
class ChangeDecoder {
 public:
  // `source` must outlive the decoder.
  ChangeDecoder(const RedoSource& source, ProtectionBoundary boundary, DefinitionHistory definitions)
      : source_(source),
        boundary_(std::move(boundary)),
        definitions_(std::move(definitions)),
        role_names_([&source] { return read_stored_role_names(source); }),
        values_(source) {}

  // Passes the transactions above `after_scn` that `filter` selects to `sink`, in SCN order, also those
  // before a failure. Without `damage_visitor`, a damaged frame is an error.
  [[nodiscard]] Result<> read_transactions(Scn after_scn, TransactionSink& sink,
                                           const TransactionFilter& filter = select_committed,
                                           const DamageVisitor& damage_visitor = {});
  // The damaged or deleted values of the decoded transactions with the state kCommitted.
  [[nodiscard]] uint64_t get_lost_value_count() const { return lost_value_count_; }
  // The row changes of those transactions that have no DecodedChange::row.
  [[nodiscard]] uint64_t get_undecoded_row_count() const { return undecoded_row_count_; }

 private:
  struct BufferedTransaction {
    TransactionHeader header;
    Bytes record;  // Empty if the transaction is passed before the next record is read.
    RowChangeReader changes;
    // The changes of the catalog and of whole trees, and the first row of each tree, with their indexes among
    // all.
    std::vector<RowChange> outline;
    std::vector<size_t> outline_indexes;
    std::shared_ptr<const sql::RowDecoder> decoder;  // With the definitions as of this transaction.
  };

  // Also adds them to `role_names_`.
  [[nodiscard]] Result<std::vector<CatalogRowChange>> read_catalog_row_changes(ByteSpan record,
                                                                               bool is_committed);
  [[nodiscard]] Result<> skip_transaction(const MergedRecord& record, RecordState state);
  // Transactions are buffered, so that one request reads the values of many.
  [[nodiscard]] Result<> buffer_transaction(const MergedRecord& record, RecordState state);
  [[nodiscard]] static Result<> read_outline(ByteSpan record, BufferedTransaction& transaction);
  [[nodiscard]] Result<> flush_transactions(TransactionSink& sink);
  [[nodiscard]] Result<> pass_transaction(const BufferedTransaction& transaction, TransactionSink& sink);
  [[nodiscard]] DecodedChange decode_change(const RowChange& change, const BufferedTransaction& transaction);
  [[nodiscard]] bool is_after_cut(const ValueReference& reference, Epoch epoch) const;

  const RedoSource& source_;
  ProtectionBoundary boundary_;
  DefinitionHistory definitions_;
  RoleNameHistory role_names_;
  ValueQueue values_;
  std::deque<BufferedTransaction> transactions_;
  uint64_t buffered_size_ = 0;
  uint64_t lost_value_count_ = 0;
  uint64_t undecoded_row_count_ = 0;
};

}  // namespace redoguard
