#pragma once

#include "query/sql/table/table.h"
#include "query/sql/types/column_codec.h"

namespace redoguard::sql {

// Reads, stores and releases the values that rows hold by reference, as one run sees them. Its methods keep
// the pointers of a TreeStore valid.
class LargeValueStore final : public ValueLoader {
 public:
  // The rows that it reads are from `tree`. Without `run`, it can load only inline values. See
  // ExecutionContext for `temporary_values`.
  void attach_run(const RunContext* run, const TreeId& tree, WorkMeter* work_meter = nullptr,
                  Bytes* temporary_values = nullptr);
  // For a statement on several tables: the next values are from `tree`.
  void set_tree(const TreeId& tree) { tree_ = tree; }
  void release_buffers() { release_large_buffers(loaded_bytes_, row_value_); }

  std::optional<ByteSpan> load_stored_bytes(const LargeValue& value) override;
  // The number of references that load_stored_bytes has followed.
  [[nodiscard]] uint64_t get_load_count() const { return load_count_; }

  // Adds `value` to the next prefetch_values if it is a reference.
  void add_prefetched_value(Value value);
  [[nodiscard]] size_t get_prefetch_size() const;
  // The limit grows with each prefetch, because the statement may stop at any row.
  [[nodiscard]] bool is_prefetch_full() const;
  void prefetch_values();

  // Every change of a row's value passes through here first. `old_value` is empty for an insert, and
  // `new_value` for a delete. Moves the large values of `new_value` out of the row, releases those that only
  // `old_value` has, and returns the value to store, which is valid until the next call.
  ByteSpan replace_values(const Table& table, ByteSpan old_value, ByteSpan new_value, bool keeps_key = true) {
    return table.can_have_large_values ? replace_listed_values(table, old_value, new_value, keeps_key)
                                       : new_value;
  }
  // False if replace_values would do nothing for an insert of `value`.
  [[nodiscard]] bool has_large_values(const Table& table, ByteSpan value);

 private:
  [[nodiscard]] ValueReference get_stream_reference(const LargeValue& value) const;
  ByteSpan replace_listed_values(const Table& table, ByteSpan old_value, ByteSpan new_value, bool keeps_key);
  // These append to `row_value_`.
  void add_stream_value(const TreeId& tree, const LargeValue& value);
  void add_overflow_value(const TreeId& tree, LargeValue value);
  void add_temporary_value(const LargeValue& value);

  const RunContext* run_ = nullptr;
  TreeId tree_;
  WorkMeter* work_meter_ = nullptr;
  Bytes* temporary_values_ = nullptr;
  uint64_t load_count_ = 0;
  Bytes loaded_bytes_;

  std::vector<ValueReference> prefetched_references_;
  std::vector<PageId> prefetched_pages_;
  size_t prefetched_size_ = 0;
  size_t max_prefetched_size_ = 0;

  std::vector<LargeValue> old_values_;
  std::vector<LargeValue> new_values_;
  Bytes row_value_;
};

}  // namespace redoguard::sql
