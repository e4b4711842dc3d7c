#include "commands/changes/value_queue.h"

#include "commands/changes/transaction_assembler.h"
#include "query/collector/reference_scan.h"
#include "query/tree/annotation.h"

namespace redoguard {
namespace {

constexpr uint64_t kMaxBatchSize = 8 * kMebibyte;

}  // namespace

std::optional<Bytes> ValueQueue::take_value(const ValueReference& reference) {
  // A row with a malformed value leaves its later references behind.
  while (true) {
    if (references_.empty()) references_.push_back(reference);
    if (values_.empty()) {
      std::vector<ValueReference> batch;
      for (uint64_t size = 0; size < kMaxBatchSize && batch.size() < references_.size();
           size += batch.back().size)
        batch.push_back(references_[batch.size()]);
      std::ranges::move(read_each_value(batch, source_.read_values), std::back_inserter(values_));
    }
    const bool is_match = references_.front() == reference;
    const Result<SharedBytes> value = std::move(values_.front());
    references_.pop_front();
    values_.pop_front();
    if (is_match) return value ? std::optional<Bytes>(value->get_span()) : read_relocated_value(reference);
  }
}

std::optional<Bytes> ValueQueue::read_relocated_value(const ValueReference& reference) {
  if (!relocations_) relocations_ = read_relocations();
  for (auto [entry, end] = relocations_->equal_range(reference.position); entry != end; ++entry) {
    const ValueReference copy{entry->second, reference.size, reference.checksum};
    if (const Result<SharedBytes> value = read_each_value({&copy, 1}, source_.read_values).front())
      return Bytes(value->get_span());
    if (std::optional<Bytes> value = read_relocated_value(copy)) return value;
  }
  return std::nullopt;
}

ValueQueue::Relocations ValueQueue::read_relocations() const {
  // The site may have deleted the value after `source_.status` was taken.
  const StorageStatus status =
      source_.fetch_status ? get_value_or_throw(source_.fetch_status()) : source_.status;
  Relocations relocations;
  TransactionAssembler assembler(source_);
  const auto add_relocations = [&](MergedRecord transaction) {
    for (const auto& [old_position, new_position] : list_value_relocations(take_record(transaction.bytes)))
      relocations.emplace(old_position, new_position);
    return true;
  };
  const auto visit_record = [&](const MergedRecord& record) -> Result<bool> {
    if (!assembler.add_record(record) || record.is_void) return true;
    return assembler.assemble_record(record).map(add_relocations);
  };
  const Result<> outcome = read_merged_redo(source_, status.streams, visit_record, [](const auto&...) {});
  if (!outcome) throw TreeError(outcome.error().code, outcome.error().message);
  return relocations;
}

}  // namespace redoguard
