#include "commands/tools/transaction_formatter.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "commands/tools/definition_changes.h"
#include "commands/tools/json_descriptions.h"
#include "common/redo/record_parts.h"
#include "query/collector/reference_scan.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kMaxBufferedSize = 8 * kMebibyte;  // Of records, and of values.

const char* get_operation_name(RowOperation operation) {
  switch (operation) {
    case RowOperation::kInsert:
      return "insert";
    case RowOperation::kUpdate:
      return "update";
    case RowOperation::kDelete:
      return "delete";
    case RowOperation::kCreateTree:
      return "create";
    case RowOperation::kDropTree:
      return "drop";
  }
  return "unknown";
}

// RecordAssembler removes the marker unless the first part has been recycled.
bool lacks_parts(ByteSpan record) { return find_part_marker(take_record(record)).has_value(); }

struct DecodedChange {
  sql::DecodedRow row;
  std::optional<sql::DecodedRow> old_row;  // Has only the key if the table has one.
};

Result<DecodedChange> decode_change(const sql::RowDecoder& decoder, const RowChange& change,
                                    const sql::ValueReader& read_value,
                                    const sql::ValueReader& read_old_value) {
  Result<sql::DecodedRow> row = decoder.decode_row(change, read_value);
  if (!row) return tl::unexpected(row.error());
  if (!change.old_value) return DecodedChange{std::move(*row)};
  const RowChange old_version{change.operation, change.tree_stamp, change.key, change.old_value};
  return decoder.decode_row(old_version, read_old_value, !row->key.empty()).map([&](sql::DecodedRow old_row) {
    return DecodedChange{std::move(*row), std::move(old_row)};
  });
}

}  // namespace

void TransactionFormatter::add_table(ByteSpan catalog_value, bool is_void, bool is_fallback) {
  for (std::shared_ptr<sql::RowDecoder>* decoder : {&void_decoder_, &decoder_}) {
    if (decoder->use_count() > 1) *decoder = std::make_shared<sql::RowDecoder>(**decoder);
    const Result<> result = (*decoder)->add_catalog_row(catalog_value, is_fallback);
    if (!result) spdlog::warn("skipping a table definition: {}", result.error().message);
    if (!result || is_void) return;
  }
}

void TransactionFormatter::add_definitions(const std::vector<Bytes>& definitions) {
  for (const Bytes& definition : definitions) add_table(definition, false);
}

Result<> TransactionFormatter::add_missing_definitions(const std::vector<RowChange>& changes, bool is_void) {
  const auto is_unknown = [&](const RowChange& change) {
    return change.operation < RowOperation::kCreateTree && change.tree_stamp != kCatalogTree.stamp &&
           !(is_void ? void_decoder_ : decoder_)->find_table_name(change.tree_stamp);
  };
  if (!find_definitions_ || std::ranges::none_of(changes, is_unknown)) return {};
  return std::exchange(find_definitions_, {})().map([this](const std::vector<Bytes>& definitions) {
    std::for_each(definitions.rbegin(), definitions.rend(),
                  [this](const Bytes& definition) { add_table(definition, false, true); });
  });
}

Result<std::vector<RowChange>> TransactionFormatter::decode_changes(ByteSpan record, Epoch epoch,
                                                                    bool is_void,
                                                                    std::optional<uint64_t> tree_stamp) {
  if (std::exchange(epoch_, epoch) != epoch) void_decoder_ = decoder_;
  if (lacks_parts(record)) return std::vector<RowChange>();
  Result<std::vector<RowChange>> changes = decode_row_changes(take_record(record), tree_stamp);
  if (!changes) return changes;
  for (const RowChange& change : *changes) {
    if (change.tree_stamp != kCatalogTree.stamp) continue;
    if (change.old_value) add_table(*change.old_value, is_void);
    if (change.value) add_table(*change.value, is_void);
  }
  return changes;
}

Result<> TransactionFormatter::skip_transaction(const MergedRecord& record, bool is_void) {
  return decode_changes(record.bytes, record.frame->epoch, is_void, kCatalogTree.stamp)
      .map([](const std::vector<RowChange>&) {});
}

Json TransactionFormatter::describe_change(const RowChange& change, const BufferedTransaction& transaction) {
  const sql::RowDecoder& decoder = *transaction.decoder;
  const std::optional<std::string> table_name = decoder.find_table_name(change.tree_stamp);
  Json object = {{"operation", get_operation_name(change.operation)},
                 {"table", table_name ? Json(*table_name) : Json()}};
  if (!table_name) object["tree"] = fmt::format("{:016x}", change.tree_stamp);
  if (const std::optional<std::string> index_name = decoder.find_index_name(change.tree_stamp)) {
    object["operation"] = fmt::format("{}_index", get_operation_name(change.operation));
    object["index"] = *index_name;
  }
  if (change.operation >= RowOperation::kCreateTree) return object;
  const auto find_value = [&](const ValueReference& reference) {
    return transaction.is_after_cut(reference) ? std::nullopt : take_value(reference);
  };
  const auto read_value = [&](const ValueReference& reference) {
    std::optional<Bytes> value = find_value(reference);
    if (!value && !transaction.is_void) ++lost_value_count_;
    return value;
  };
  if (const auto decoded = decode_change(decoder, change, read_value, find_value)) {
    const auto& [row, old_row] = *decoded;
    object["key"] = describe_columns(old_row ? old_row->key : row.key);
    if (row.key.empty()) object["row_id"] = absl::BytesToHexString(change.key);
    if (row.key.empty() && old_row) object["old_values"] = describe_columns(old_row->values);
    if (change.value) object["values"] = describe_columns(row.values);
    if (!row.omitted_columns.empty()) object["omitted_columns"] = row.omitted_columns;
  } else {
    if (!transaction.is_void) ++undecoded_row_count_;
    object["key_hex"] = absl::BytesToHexString(change.key);
    if (change.value) object["value_hex"] = absl::BytesToHexString(*change.value);
  }
  return object;
}

std::optional<Bytes> TransactionFormatter::take_value(const ValueReference& reference) {
  // A row with a malformed value leaves its later references behind.
  while (true) {
    if (references_.empty()) references_.push_back(reference);
    if (values_.empty()) {
      std::vector<ValueReference> batch;
      for (uint64_t size = 0; size < kMaxBufferedSize && batch.size() < references_.size();
           size += batch.back().size)
        batch.push_back(references_[batch.size()]);
      std::ranges::move(read_each_value(batch, request_values_), std::back_inserter(values_));
    }
    const bool is_match = references_.front() == reference;
    const Result<SharedBytes> value = std::move(values_.front());
    references_.pop_front();
    values_.pop_front();
    if (is_match) return value ? std::optional<Bytes>(value->get_span()) : std::nullopt;
  }
}

Result<> TransactionFormatter::write_transaction(const MergedRecord& record, bool is_void) {
  const absl::Time time = absl::FromUnixMicros(record.frame->time.time_since_epoch().count());
  BufferedTransaction& transaction = transactions_.emplace_back();
  transaction.header = fmt::format(R"({{"scn":{},"epoch":{},"thread":{},"time":"{}","void":{},{}"changes":[)",
                                   record.scn, record.frame->epoch, record.stream + 1,
                                   absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone()),
                                   is_void, lacks_parts(record.bytes) ? R"("changes_recycled":true,)" : "");
  transaction.record = record.bytes;
  transaction.is_void = is_void;
  transaction.cut = configuration_.find_cut(record.frame->epoch);
  Result<std::vector<RowChange>> changes = decode_changes(transaction.record, record.frame->epoch, is_void);
  if (Result<> outcome =
          changes.and_then([&](const auto& decoded) { return add_missing_definitions(decoded, is_void); });
      !outcome) {
    transactions_.pop_back();
    return outcome;
  }
  transaction.changes = std::move(*changes);
  transaction.decoder = is_void ? void_decoder_ : decoder_;
  buffered_size_ += transaction.record.size();
  return buffered_size_ < kMaxBufferedSize ? Result<>() : flush_transactions();
}

Result<> TransactionFormatter::flush_transactions() try {
  const std::deque<BufferedTransaction> transactions = std::exchange(transactions_, {});
  buffered_size_ = 0;
  for (const BufferedTransaction& transaction : transactions) {
    const sql::ValueReader add_reference = [&](const ValueReference& reference) {
      if (!transaction.is_after_cut(reference)) references_.push_back(reference);
      return std::nullopt;
    };
    for (const RowChange& change : transaction.changes)
      std::ignore = decode_change(*transaction.decoder, change, add_reference, add_reference);
  }
  for (const BufferedTransaction& transaction : transactions) {
    output_ << transaction.header;
    const std::map<size_t, std::string> definition_changes = describe_definition_changes(transaction.changes);
    const char* separator = "";
    for (size_t index = 0; index < transaction.changes.size(); ++index) {
      if (const RowChange& change = transaction.changes[index]; change.tree_stamp != kCatalogTree.stamp) {
        output_ << std::exchange(separator, ",") << format_json(describe_change(change, transaction));
      } else if (definition_changes.contains(index)) {
        output_ << std::exchange(separator, ",") << definition_changes.at(index);
      }
    }
    output_ << "]}\n";
  }
  return {};
} catch (const TreeError& error) {
  return make_error(error.get_code(), "cannot read the values of a transaction: {}", error.what());
}

}  // namespace redoguard
