#pragma once

#include <absl/functional/function_ref.h>

#include "query/sql/executor/radix_sort.h"
#include "query/sql/executor/spilled_run.h"
#include "query/sql/executor/work_memory.h"

namespace redoguard::sql {

// A stable external sort, on which all operators that spill are built. No key may be a proper prefix of
// another. Methods throw SqlError.
class RowSorter {
 public:
  // It returns only the first `retained_count` rows.
  RowSorter(WorkMeter& meter, std::string_view operation, uint64_t retained_count = UINT64_MAX);
  ~RowSorter();

  // Calls `append_row` only if the row may be retained.
  void add_row(ByteSpan key, absl::FunctionRef<void(Bytes&)> append_row);
  void add_row(ByteSpan key, ByteSpan row) {
    add_row(key, [row](Bytes& output) { output.append(row); });
  }
  // Follows the last add_row.
  void sort_rows();
  // The result is valid until the next call.
  [[nodiscard]] std::optional<KeyedRow> read_next_row();

 private:
  // The rows in memory. Each follows its key, and its size is the payload of its entry.
  struct Storage {
    explicit Storage(std::string_view operation) : memory(operation) {}

    void add_record(ByteSpan record, size_t key_size);

    WorkMemory memory;
    std::pmr::vector<SortEntry> entries{&memory};
  };
  class RunMerger;

  // Also drops the rows after `retained_count_`.
  void sort_storage();
  [[nodiscard]] KeyedRow load_stored_row(size_t index);
  void compact_storage();
  void spill_storage();
  void reduce_run_count();

  WorkMeter& meter_;
  std::string_view operation_;
  uint64_t retained_count_;
  std::optional<Bytes> cutoff_key_;  // `retained_count_` rows have this key or a smaller one.
  std::unique_ptr<Storage> storage_;
  Bytes record_;
  std::shared_ptr<TemporaryFile> file_;
  std::vector<SpilledRun> runs_;  // In the order of their creation.
  std::unique_ptr<RunMerger> merger_;
  uint64_t read_count_ = 0;
};

}  // namespace redoguard::sql
