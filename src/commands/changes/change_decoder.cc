#include "commands/changes/change_decoder.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "commands/changes/transaction_assembler.h"

namespace redoguard {
namespace {

constexpr uint64_t kMaxBufferedSize = 8 * kMebibyte;

Result<std::vector<RowChange>> list_catalog_changes(ByteSpan record) {
  if (lacks_parts(record)) return std::vector<RowChange>();
  return decode_row_changes(take_record(record), kCatalogTree.stamp);
}

// Sets `row` and `old_row` of `decoded`, or neither.
void decode_rows(const sql::RowDecoder& decoder, const sql::ValueReader& read_value,
                 const sql::ValueReader& read_old_value, DecodedChange& decoded) {
  const RowChange& change = decoded.encoded;
  Result<sql::DecodedRow> row = decoder.decode_row(change, read_value);
  if (!row) return;
  if (change.old_value) {
    const RowChange old_version{change.operation, change.tree_stamp, change.key, change.old_value};
    Result<sql::DecodedRow> old_row = decoder.decode_row(old_version, read_old_value, !row->key.empty());
    if (!old_row) return;
    decoded.old_row = std::move(*old_row);
  }
  decoded.row = std::move(*row);
}

}  // namespace

ReadAction select_committed(const MergedRecord& /*record*/, RecordState state) {
  if (state == RecordState::kUnprotected) return ReadAction::kStop;
  return state == RecordState::kCommitted ? ReadAction::kDecode : ReadAction::kSkip;
}

std::vector<StreamExtent> select_ranges(const StorageStatus& status, Scn scn) {
  std::vector<StreamExtent> ranges = status.streams;
  for (StreamIndex stream = 0; stream < ranges.size() && scn >= status.checkpoint.scn; ++stream) {
    ranges[stream].start = status.checkpoint.starts[stream];
  }
  return ranges;
}

Result<> ChangeDecoder::read_transactions(Scn after_scn, TransactionSink& sink,
                                          const TransactionFilter& filter,
                                          const DamageVisitor& damage_visitor) {
  const auto visit_transaction = [&](const MergedRecord& record) -> Result<bool> {
    const RecordState state = boundary_.classify_record(record, source_.status);
    const ReadAction action = record.scn > after_scn ? filter(record, state) : ReadAction::kSkip;
    if (action == ReadAction::kStop) return false;
    Result<> outcome =
        action == ReadAction::kSkip ? skip_transaction(record, state) : buffer_transaction(record, state);
    if (outcome && buffered_size_ >= kMaxBufferedSize) outcome = flush_transactions(sink);
    return outcome.map([&] { return sink.is_open(); });
  };
  TransactionAssembler assembler(source_);
  const auto visit_record = [&](const MergedRecord& record) -> Result<bool> {
    if (!assembler.add_record(record) || (record.scn <= after_scn && !is_schema_change(record.bytes)))
      return true;
    return assembler.assemble_record(record).and_then(visit_transaction);
  };
  const Result<> result =
      read_merged_redo(source_, select_ranges(source_.status, after_scn), visit_record, damage_visitor);
  const Result<> flush_result = flush_transactions(sink);
  return result ? flush_result : result;
}

Result<std::vector<CatalogRowChange>> ChangeDecoder::read_catalog_row_changes(ByteSpan record,
                                                                              bool is_committed) {
  if (lacks_parts(record)) return {};
  Result<std::vector<CatalogRowChange>> changes = decode_catalog_row_changes(take_record(record));
  if (changes) role_names_.add_transaction(*changes, is_committed);
  return changes;
}

Result<> ChangeDecoder::skip_transaction(const MergedRecord& record, RecordState state) {
  return read_catalog_row_changes(record.bytes, state == RecordState::kCommitted)
      .and_then([&](const auto& /*changes*/) { return list_catalog_changes(record.bytes); })
      .and_then([&](const std::vector<RowChange>& changes) {
        return definitions_.add_transaction(changes, record.frame->epoch, state == RecordState::kCommitted);
      });
}

Result<> ChangeDecoder::buffer_transaction(const MergedRecord& record, RecordState state) {
  const bool is_committed = state == RecordState::kCommitted;
  const Result<std::vector<CatalogRowChange>> catalog_changes =
      read_catalog_row_changes(record.bytes, is_committed);
  if (!catalog_changes) return tl::unexpected(catalog_changes.error());
  BufferedTransaction& transaction = transactions_.emplace_back();
  transaction.header = {record.scn, record.frame->epoch,      record.stream, record.frame->time,
                        state,      lacks_parts(record.bytes)};
  const bool is_borrowed = record.bytes.size() >= kMaxBufferedSize;
  if (!is_borrowed) transaction.record = record.bytes;
  if (ByteSpan bytes = record.bytes; !transaction.header.are_changes_recycled) {
    const Record decoded = take_record(bytes);
    transaction.header.user_name = find_user_name(decoded);
    transaction.header.statements = list_statements(decoded);
    transaction.header.objects =
        describe_object_changes(*catalog_changes, std::bind_front(&RoleNameHistory::find_name, &role_names_));
  }
  Result<> outcome = read_outline(is_borrowed ? record.bytes : transaction.record, transaction).and_then([&] {
    return definitions_.add_transaction(transaction.outline, record.frame->epoch, is_committed);
  });
  if (!outcome) {
    transactions_.pop_back();
    return outcome;
  }
  transaction.decoder = definitions_.get_decoder(is_committed);
  buffered_size_ += record.bytes.size();
  return {};
}

// Also finds a malformed change before any is passed.
Result<> ChangeDecoder::read_outline(ByteSpan record, BufferedTransaction& transaction) {
  if (lacks_parts(record)) return {};
  const Result<RowChangeReader> reader = RowChangeReader::open_record(take_record(record));
  if (!reader) return tl::unexpected(reader.error());
  transaction.changes = *reader;
  absl::flat_hash_set<uint64_t> changed_trees;
  size_t index = 0;
  return reader->visit_changes([&](RowChange change) {
    if (change.tree_stamp == kCatalogTree.stamp || change.operation >= RowOperation::kCreateTree ||
        changed_trees.insert(change.tree_stamp).second) {
      transaction.outline.push_back(std::move(change));
      transaction.outline_indexes.push_back(index);
    }
    ++index;
  });
}

// A void record may reference a value that the site never received. A later epoch has other bytes there.
bool ChangeDecoder::is_after_cut(const ValueReference& reference, Epoch epoch) const {
  const EpochCut* cut = source_.status.view.record.configuration.find_cut(epoch);
  const auto& [stream, offset] = reference.position;
  return cut != nullptr && stream < cut->ends.size() &&
         offset.value + reference.size > cut->ends[stream].offset.value;
}

DecodedChange ChangeDecoder::decode_change(const RowChange& change, const BufferedTransaction& transaction) {
  const sql::RowDecoder& decoder = *transaction.decoder;
  DecodedChange decoded{change, decoder.find_table_name(change.tree_stamp),
                        decoder.find_index_name(change.tree_stamp)};
  if (change.operation >= RowOperation::kCreateTree) return decoded;
  const bool is_committed = transaction.header.state == RecordState::kCommitted;
  const auto find_value = [&](const ValueReference& reference) {
    return is_after_cut(reference, transaction.header.epoch) ? std::nullopt : values_.take_value(reference);
  };
  const auto read_value = [&](const ValueReference& reference) {
    std::optional<Bytes> value = find_value(reference);
    if (!value && is_committed) ++lost_value_count_;
    return value;
  };
  decode_rows(decoder, read_value, find_value, decoded);
  if (!decoded.row && is_committed) ++undecoded_row_count_;
  return decoded;
}

// Catalog rows that cannot be decoded are passed like the rows of an unknown table.
Result<> ChangeDecoder::pass_transaction(const BufferedTransaction& transaction, TransactionSink& sink) {
  sink.begin_transaction(transaction.header);
  const Result<TableChanges> tables = derive_table_changes(transaction.outline);
  if (!tables)
    spdlog::warn("cannot decode the schema change at SCN {}: {}", transaction.header.scn,
                 tables.error().message);
  size_t change_index = 0;
  size_t outline_count = 0;
  const Result<> outcome = transaction.changes.visit_changes([&](const RowChange& change) {
    const bool is_in_outline = outline_count < transaction.outline_indexes.size() &&
                               transaction.outline_indexes[outline_count] == change_index;
    ++change_index;
    const size_t index = is_in_outline ? outline_count++ : SIZE_MAX;
    if (change.tree_stamp != kCatalogTree.stamp || !tables) {
      DecodedChange decoded = decode_change(change, transaction);
      if (tables && tables->trees.contains(index)) decoded.tree_change = &tables->trees.at(index);
      sink.add_change(decoded);
    } else if (tables->definitions.contains(index)) {
      sink.add_definition_change(tables->definitions.at(index));
    }
  });
  return outcome.map([&] { sink.end_transaction(); });
}

Result<> ChangeDecoder::flush_transactions(TransactionSink& sink) try {
  const std::deque<BufferedTransaction> transactions = std::exchange(transactions_, {});
  buffered_size_ = 0;
  for (const BufferedTransaction& transaction : transactions) {
    const sql::ValueReader add_reference = [&](const ValueReference& reference) {
      if (!is_after_cut(reference, transaction.header.epoch)) values_.add_reference(reference);
      return std::nullopt;
    };
    const Result<> outcome = transaction.changes.visit_changes([&](const RowChange& change) {
      DecodedChange discarded{change};
      decode_rows(*transaction.decoder, add_reference, add_reference, discarded);
    });
    if (!outcome) return outcome;
  }
  for (const BufferedTransaction& transaction : transactions) {
    if (Result<> outcome = pass_transaction(transaction, sink); !outcome) return outcome;
  }
  return {};
} catch (const TreeError& error) {
  return make_error(error.get_code(), "cannot read the values of a transaction: {}", error.what());
}

}  // namespace redoguard
