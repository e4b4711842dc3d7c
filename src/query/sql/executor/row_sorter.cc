#include "query/sql/executor/row_sorter.h"

#include <algorithm>

#include "query/sql/types/arena.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxMergedRunCount = 128;
// Of the blocks that one merge holds.
constexpr size_t kMaxMergeMemorySize = 32 * kMebibyte;
// A sort with a limit drops no rows below this size.
constexpr size_t kMinCompactedSortSize = 32 * kKibibyte;
constexpr size_t kSortedRowPrefetchDistance = 8;

}  // namespace

// A tree of losers. Of equal keys, that of the earlier run wins.
class RowSorter::RunMerger {
 public:
  RunMerger(WorkMeter& meter, std::string_view operation, std::span<const SpilledRun> runs)
      : meter_(meter), memory_(operation), losers_(runs.size()) {
    for (const SpilledRun& run : runs) {
      memory_.add_external_size(run.get_max_block_size());
      sources_.push_back({SpilledRunReader(run)});
    }
    memory_.enforce_limits();
    for (Source& source : sources_) source.advance_row();
    winner_ = build_subtree(1);
  }

  std::optional<KeyedRow> read_next_row() {
    if (std::exchange(is_started_, true) && sources_[winner_].row) {
      sources_[winner_].advance_row();
      for (size_t node = (sources_.size() + winner_) / 2; node > 0; node /= 2) {
        if (is_earlier(losers_[node], winner_)) std::swap(losers_[node], winner_);
      }
    }
    meter_.add_cost(WorkMeter::kRowCost);
    return sources_[winner_].row;
  }

 private:
  struct Source {
    void advance_row() {
      row = reader.read_next_row();
      prefix = row ? __uint128_t{load_key_prefix(row->key, 0)} << 64 | load_key_prefix(row->key, 8)
                   : ~__uint128_t{0};
    }

    SpilledRunReader reader;
    std::optional<KeyedRow> row;
    __uint128_t prefix = 0;
  };

  [[nodiscard]] bool is_earlier(size_t left_index, size_t right_index) const {
    const Source& left = sources_[left_index];
    const Source& right = sources_[right_index];
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    if (!left.row || !right.row) return left.row.has_value();
    const int order = left.row->key.compare(right.row->key);
    return order != 0 ? order < 0 : left_index < right_index;
  }

  // Returns the winner. The leaves are the nodes from the number of sources on.
  size_t build_subtree(size_t node) {
    if (node >= sources_.size()) return node - sources_.size();
    size_t winner = build_subtree(2 * node);
    losers_[node] = build_subtree(2 * node + 1);
    if (is_earlier(losers_[node], winner)) std::swap(losers_[node], winner);
    return winner;
  }

  WorkMeter& meter_;
  WorkMemory memory_;
  std::vector<Source> sources_;
  std::vector<size_t> losers_;
  size_t winner_ = 0;
  bool is_started_ = false;
};

RowSorter::RowSorter(WorkMeter& meter, std::string_view operation, uint64_t retained_count)
    : meter_(meter),
      operation_(operation),
      retained_count_(retained_count),
      storage_(std::make_unique<Storage>(operation)) {}

RowSorter::~RowSorter() = default;

void RowSorter::Storage::add_record(ByteSpan record, size_t key_size) {
  entries.push_back({memory.copy_bytes(record).data(), static_cast<uint32_t>(key_size),
                     static_cast<uint32_t>(record.size() - key_size)});
}

void RowSorter::add_row(ByteSpan key, absl::FunctionRef<void(Bytes&)> append_row) {
  if (retained_count_ == 0 || (cutoff_key_ && key >= *cutoff_key_)) return;
  append_row(record_.assign(key));
  storage_->add_record(record_, key.size());
  release_large_buffers(record_);  // No limit counts it, and a statement can have many sorters.
  if (storage_->entries.size() / 2 >= retained_count_ && storage_->memory.get_size() > kMinCompactedSortSize)
    compact_storage();
  if (storage_->memory.should_spill()) spill_storage();
  storage_->memory.enforce_limits();
}

void RowSorter::sort_storage() {
  std::pmr::vector<SortEntry>& entries = storage_->entries;
  sort_entries(entries, storage_->memory, meter_);
  if (entries.empty() || entries.size() < retained_count_) return;
  entries.resize(retained_count_);
  cutoff_key_ = entries.back().get_key();
}

KeyedRow RowSorter::load_stored_row(size_t index) {
  const std::pmr::vector<SortEntry>& entries = storage_->entries;
  if (index + kSortedRowPrefetchDistance < entries.size()) {
    const SortEntry& next = entries[index + kSortedRowPrefetchDistance];
    __builtin_prefetch(next.key_data);
    __builtin_prefetch(next.key_data + next.key_size + next.payload);
  }
  const SortEntry& entry = entries[index];
  meter_.add_cost(2 * WorkMeter::kOperandCost + (entry.key_size + entry.payload) / 4);
  return {entry.get_key(), {entry.key_data + entry.key_size, entry.payload}};
}

void RowSorter::compact_storage() {
  sort_storage();
  auto storage = std::make_unique<Storage>(operation_);
  for (const SortEntry& entry : storage_->entries) {
    storage->add_record({entry.key_data, entry.key_size + entry.payload}, entry.key_size);
    storage->memory.enforce_limits();
  }
  storage_ = std::move(storage);
}

void RowSorter::spill_storage() {
  if (file_ == nullptr) file_ = std::make_shared<TemporaryFile>();
  sort_storage();
  SpilledRun& run = runs_.emplace_back(file_);
  for (size_t index = 0; index < storage_->entries.size(); ++index) run.append_row(load_stored_row(index));
  run.finish_run();
  storage_ = std::make_unique<Storage>(operation_);
}

// Each pass merges adjacent runs into a new file, which keeps the sort stable and frees the old file.
void RowSorter::reduce_run_count() {
  while (true) {
    size_t block_size = 1;
    for (const SpilledRun& run : runs_) block_size = std::max(block_size, run.get_max_block_size());
    const size_t merged_count = std::clamp<size_t>(kMaxMergeMemorySize / block_size, 2, kMaxMergedRunCount);
    if (runs_.size() <= merged_count) return;
    file_ = std::make_shared<TemporaryFile>();
    const std::vector<SpilledRun> inputs = std::exchange(runs_, {});
    for (size_t begin = 0; begin < inputs.size(); begin += merged_count) {
      RunMerger merger(meter_, operation_,
                       std::span(inputs).subspan(begin, std::min(merged_count, inputs.size() - begin)));
      SpilledRun& output = runs_.emplace_back(file_);
      while (const std::optional<KeyedRow> row = merger.read_next_row()) output.append_row(*row);
      output.finish_run();
    }
  }
}

void RowSorter::sort_rows() {
  if (runs_.empty()) return sort_storage();
  if (!storage_->entries.empty()) spill_storage();
  reduce_run_count();
  merger_ = std::make_unique<RunMerger>(meter_, operation_, runs_);
}

std::optional<KeyedRow> RowSorter::read_next_row() {
  if (read_count_ == (merger_ != nullptr ? retained_count_ : storage_->entries.size())) return std::nullopt;
  const uint64_t index = read_count_++;
  return merger_ != nullptr ? merger_->read_next_row() : load_stored_row(index);
}

}  // namespace redoguard::sql
