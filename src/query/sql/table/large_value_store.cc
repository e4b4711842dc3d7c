#include "query/sql/table/large_value_store.h"

#include "common/base/checksum.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/stored_value.h"
#include "query/tree/value_usage.h"

namespace redoguard::sql {
namespace {

// Three chunk references. Every update of the row logs them in its annotation.
constexpr size_t kMaxOverflowPayloadSize = 36;
constexpr size_t kInitialPrefetchedSize = 32 * kKibibyte;
// A snapshot keeps at least twice as much.
constexpr size_t kMaxPrefetchedSize = kMebibyte;

}  // namespace

void LargeValueStore::attach_run(const RunContext* run, const TreeId& tree, WorkMeter* work_meter,
                                 Bytes* temporary_values) {
  run_ = run;
  tree_ = tree;
  work_meter_ = work_meter;
  temporary_values_ = temporary_values;
  load_count_ = 0;
  prefetched_references_.clear();
  prefetched_pages_.clear();
  prefetched_size_ = 0;
  max_prefetched_size_ = kInitialPrefetchedSize;
}

std::optional<ByteSpan> LargeValueStore::load_stored_bytes(const LargeValue& value) {
  if (work_meter_ != nullptr) work_meter_->add_cost(size_t{value.size} + value.stored_size);
  if (!value.is_reference()) return value.payload;
  if (temporary_values_ != nullptr && value.location == ValueLocation::kRequest) {
    ByteSpan bytes = *temporary_values_;
    std::ignore = take_bytes(bytes, value.get_reference().position.offset.value);
    return take_bytes(bytes, value.stored_size);
  }
  ++load_count_;
  if (value.location != ValueLocation::kOverflow) return run_->values.read_value(get_stream_reference(value));
  return load_value(*run_, tree_, value.get_overflow_value(), loaded_bytes_);
}

ValueReference LargeValueStore::get_stream_reference(const LargeValue& value) const {
  ValueReference reference = value.get_reference();
  if (value.location == ValueLocation::kStream) return reference;
  if (!run_->request_values)
    throw_error(sqlstate::kDataCorrupted, "the request lacks a value: offset={}", reference.position.offset);
  reference.position.stream = run_->request_values->stream;
  reference.position.offset.value += run_->request_values->offset.value;
  return reference;
}

void LargeValueStore::add_prefetched_value(Value value) {
  const LazyBytes* lazy = value.find_lazy_bytes();
  if (lazy == nullptr) return;
  if (lazy->value.location == ValueLocation::kStream) {
    prefetched_references_.push_back(lazy->value.get_reference());
    prefetched_size_ += lazy->value.stored_size;
  } else if (lazy->value.location == ValueLocation::kOverflow) {
    append_first_overflow_pages(lazy->value.get_overflow_value(), prefetched_pages_);
  }
}

size_t LargeValueStore::get_prefetch_size() const {
  return prefetched_size_ + prefetched_pages_.size() * kPageSize;
}

bool LargeValueStore::is_prefetch_full() const { return get_prefetch_size() >= max_prefetched_size_; }

void LargeValueStore::prefetch_values() {
  if (!prefetched_references_.empty()) run_->values.prefetch_values(prefetched_references_);
  if (!prefetched_pages_.empty()) run_->pages.prefetch_pages(prefetched_pages_);
  prefetched_references_.clear();
  prefetched_pages_.clear();
  prefetched_size_ = 0;
  max_prefetched_size_ = std::min(4 * max_prefetched_size_, kMaxPrefetchedSize);
}

bool LargeValueStore::has_large_values(const Table& table, ByteSpan value) {
  new_values_.clear();
  if (table.can_have_large_values) list_large_values(table, value, new_values_);
  return !new_values_.empty();
}

ByteSpan LargeValueStore::replace_listed_values(const Table& table, ByteSpan old_value, ByteSpan new_value,
                                                bool keeps_key) {
  old_values_.clear();
  new_values_.clear();
  if (!old_value.empty()) list_large_values(table, old_value, old_values_);
  if (!new_value.empty()) list_large_values(table, new_value, new_values_);
  row_value_.clear();
  const char* copied_end = new_value.data();
  for (const LargeValue& value : new_values_) {
    const auto kept = value.is_reference()
                          ? std::ranges::find(old_values_, value.encoding, &LargeValue::encoding)
                          : old_values_.end();
    // An overflow value whose column or key changes is copied, because an export reads it from the record.
    if (kept != old_values_.end() && (value.location != ValueLocation::kOverflow ||
                                      (keeps_key && kept->column_index == value.column_index))) {
      *kept = {};
      continue;
    }
    row_value_.append(copied_end, value.encoding.data() - copied_end);
    copied_end = value.encoding.data() + value.encoding.size();
    if (temporary_values_ != nullptr) {
      add_temporary_value(value);
    } else if (value.location == ValueLocation::kRequest || value.location == ValueLocation::kStream) {
      add_stream_value(table.tree, value);
    } else {
      add_overflow_value(table.tree, value);
    }
  }
  if (temporary_values_ != nullptr) old_values_.clear();
  // Only now, because a new value may be a copy of an old one.
  for (const LargeValue& value : old_values_) {
    if (value.location == ValueLocation::kStream)
      count_value_usage(*run_, table.tree, value.get_reference(), -1);
    if (value.location == ValueLocation::kOverflow) free_value(*run_, table.tree, value.get_overflow_value());
  }
  if (row_value_.empty()) return new_value;
  return row_value_.append(new_value.substr(copied_end - new_value.data()));
}

void LargeValueStore::add_stream_value(const TreeId& tree, const LargeValue& value) {
  const ValueReference reference = get_stream_reference(value);
  append_referenced_value(value, ValueLocation::kStream, reference, row_value_);
  count_value_usage(*run_, tree, reference, 1);
}

void LargeValueStore::add_temporary_value(const LargeValue& value) {
  if (value.is_reference()) return append_large_value(value, row_value_);
  append_referenced_value(value, ValueLocation::kRequest,
                          {{0, {temporary_values_->size()}}, value.stored_size}, row_value_);
  temporary_values_->append(value.payload);
}

// Overflow pages have one owner, so a second reference to them becomes a copy.
void LargeValueStore::add_overflow_value(const TreeId& tree, LargeValue value) {
  std::optional<ByteSpan> bytes = load_stored_bytes(value);
  Bytes copy;
  if (bytes && value.is_reference()) bytes = copy.assign(*bytes);
  Bytes payload(get_object_bytes(compute_crc32c(bytes.value_or(""))));
  // The row of an incomplete run is discarded, but must be decodable until then.
  if (!bytes || !store_value(*run_, tree, *bytes, payload, kMaxOverflowPayloadSize))
    return append_byte_string({}, row_value_);
  value.location = ValueLocation::kOverflow;
  value.payload = payload;
  append_large_value(value, row_value_);
}

}  // namespace redoguard::sql
