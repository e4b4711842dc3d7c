#include "query/sql/executor/prepared_delete.h"

#include "query/sql/table/index_entry.h"
#include "query/sql/table/row_codec.h"
#include "query/tree/annotation.h"
#include "query/tree/page_watch.h"
#include "query/tree/stored_value.h"

namespace redoguard::sql {
namespace {

// Each takes about 200 bytes, and 70 more for each index.
constexpr size_t kMaxCandidateCount = size_t{1} << 20;
// The locking round evaluates these rows one by one, without reading their values ahead.
constexpr size_t kMaxPostponedRowCount = 1024;
constexpr size_t kMaxUnlockedRoundCount = 8;
// After a round that has examined at most this many pages, another would save nothing.
constexpr size_t kMinRepeatedPageCount = 32;

using KeyIndex = KeyWatch::KeyIndex;

bool is_repeatable(const Expression& expression) {
  return !expression.is_volatile && expression.kind != ExpressionKind::kExternal &&
         std::ranges::all_of(expression.arguments, is_repeatable);
}

// Whether the set of deleted rows follows from each row alone, and nothing can observe their order.
bool can_prepare(const Execution& execution, const ModifyPlan& modify) {
  const RowSource& source = modify.source;
  const auto are_repeatable = [](const std::vector<Expression>& values) {
    return std::ranges::all_of(values, is_repeatable);
  };
  return execution.query == nullptr && execution.context.temporary_values == nullptr &&
         !execution.plan.uses_session_functions && modify.target.triggers.empty() &&
         !modify.target.returns_rows && !source.is_single_key && !source.is_reverse &&
         !source.skip_locked_strength && std::ranges::none_of(source.table->indexes, &Index::is_pending) &&
         (!source.filter || is_repeatable(*source.filter)) &&
         std::ranges::all_of(source.key_values, are_repeatable) &&
         std::ranges::all_of(source.bounds, is_repeatable, &KeyBound::value);
}

// The SCN of a row's page does not cover bytes outside that page, so only the locking round may read those.
struct LockRequired {};

class InlineValueLoader final : public ValueLoader {
 public:
  std::optional<ByteSpan> load_stored_bytes(const LargeValue& value) override {
    if (value.is_reference()) throw LockRequired{};
    return value.payload;
  }
};

// A *candidate* is a row that the scan has met in any round. It is selected while it satisfies all
// conditions.
class PreparedDelete {
 public:
  PreparedDelete(Execution& execution, const RowSource& source, UnlockedPages& unlocked_pages)
      : execution_(execution),
        source_(source),
        table_(*source.table),
        run_(execution.buffers.store.get_run()),
        row_(execution.buffers.row.data() + source.first_register),
        reader_(run_, unlocked_pages),
        scan_(reader_, source.index != nullptr ? source.index->tree : table_.tree, ranges_),
        rows_(reader_, table_.tree) {
    for (const Index& index : table_.indexes) indexes_.push_back({KeyWatch(reader_, index.tree)});
  }

  // Changes nothing. After true, the selected rows are exact and their pages are locked.
  bool select_rows() try {
    const auto add_range = [this](const KeyRange& range) {
      return ranges_.append_range(range) && ranges_.get_count() <= kMaxCandidateCount;
    };
    if (source_.filter && !satisfies_invariant_conjuncts(execution_, *source_.filter)) return false;
    if (!visit_key_ranges(execution_, source_, add_range)) return false;
    for (size_t count = 0, previous_page_count = SIZE_MAX; count < kMaxUnlockedRoundCount; ++count) {
      if (!run_round() || postponed_row_count_ > kMaxPostponedRowCount) return false;
      const size_t page_count = reader_.examined_page_count;
      if (page_count <= kMinRepeatedPageCount || page_count >= std::exchange(previous_page_count, page_count))
        break;
    }
    reader_.start_locking_round();
    return run_round() && !execution_.is_incomplete() &&
           std::ranges::all_of(indexes_, &KeyWatch::are_selected_rows_located, &WatchedIndex::entries);
  } catch (const SqlError&) {
    // The row may be gone by now. Otherwise the ordinary scan reports the first such error in its order.
    return false;
  }

  void erase_rows(DeletedRowRecorder& recorder) {
    if (!table_.referenced_columns.empty()) record_referenced_rows(recorder);
    // Only the keys of unique indexes have locks.
    const bool needs_entries = std::ranges::any_of(table_.indexes, &Index::is_unique);
    rows_.erase_selected_rows([&](KeyIndex index, const Entry& entry) {
      const std::optional<ByteSpan> value = read_value(table_.tree, entry.value);
      if (!value) return;
      recorder.record_erased_row(entry.key, *value, needs_entries ? candidates_[index].entries : ByteSpan());
      annotate_row_change(run_, RowOperation::kDelete, table_.tree, entry.key);
    });
    for (WatchedIndex& index : indexes_) index.entries.erase_selected_rows([](KeyIndex, const Entry&) {});
    execution_.buffers.store.attach_run(run_);
  }

 private:
  struct Candidate {
    bool is_selected = false;
    ByteSpan entries;  // Of all indexes, while it is selected.
  };
  struct WatchedIndex {
    KeyWatch entries;
    std::vector<KeyIndex> row_indexes;    // For each key of `entries`.
    std::vector<KeyIndex> entry_indexes;  // For each candidate; kNoEntry unless it has a selected entry.
  };
  static constexpr KeyIndex kNoEntry = UINT32_MAX;

  bool run_round() {
    reader_.examined_page_count = postponed_row_count_ = 0;
    if (!scan_.run_round(std::bind_front(&PreparedDelete::visit_scanned_entry, this)) ||
        !rows_.run_round(std::bind_front(&PreparedDelete::visit_candidate, this)))
      return false;
    return std::ranges::all_of(indexes_, [this](WatchedIndex& index) {
      const TreeId& tree = table_.indexes[&index - indexes_.data()].tree;
      return index.entries.run_round([&](KeyIndex entry_index, std::optional<ByteSpan> stored_value) {
        if (!stored_value || (!is_inline_value(*stored_value) && !reader_.is_locking())) return false;
        const std::optional<ByteSpan> value = read_value(tree, *stored_value);
        return value && get_indexed_row_key(index.entries.get_key(entry_index), *value) ==
                            rows_.get_key(index.row_indexes[entry_index]);
      });
    });
  }

  // Empty if a page is missing.
  std::optional<ByteSpan> read_value(const TreeId& tree, ByteSpan stored_value) {
    if (is_inline_value(stored_value)) return stored_value.substr(1);
    if (!reader_.is_locking()) throw LockRequired{};
    const std::optional<ByteSpan> value = load_value(run_, tree, stored_value, loaded_value_);
    return value ? std::optional<ByteSpan>(value_copy_.assign(*value)) : std::nullopt;
  }

  bool load_row(ByteSpan key, ByteSpan stored_value, size_t value_column_count) {
    execution_.start_row();
    const std::optional<ByteSpan> value = read_value(table_.tree, stored_value);
    if (!value) return false;
    decode_row_key(table_, key, *execution_.row_arena, row_);
    ValueLoader& loader = reader_.is_locking() ? execution_.get_loader(source_.table_index) : inline_loader_;
    decode_row_value(table_, *value, *execution_.row_arena, loader, row_, value_column_count);
    return true;
  }

  bool visit_scanned_entry(const Entry& entry) {
    ByteSpan key = entry.key;
    if (source_.index != nullptr) {
      if (!is_inline_value(entry.value)) return false;
      key = get_indexed_row_key(entry.key, entry.value.substr(1));
    } else if (source_.filter && !may_satisfy_filter(entry)) {
      return true;
    }
    execution_.add_cost(WorkMeter::kRowCost);
    candidate_keys_.lazy_emplace(key, [&](const auto& construct) {
      construct(rows_.get_key(rows_.add_key(arena_.copy_bytes(key).get_bytes())));
      candidates_.emplace_back();
      for (WatchedIndex& index : indexes_) index.entry_indexes.push_back(kNoEntry);
    });
    return candidates_.size() <= kMaxCandidateCount && postponed_row_count_ <= kMaxPostponedRowCount;
  }

  bool may_satisfy_filter(const Entry& entry) try {
    return !load_row(entry.key, entry.value, source_.value_column_count) ||
           execution_.satisfies_condition(source_.filter);
  } catch (const LockRequired&) {
    ++postponed_row_count_;
    return true;
  }

  bool visit_candidate(KeyIndex index, std::optional<ByteSpan> stored_value) try {
    const ByteSpan key = rows_.get_key(index);
    entries_.clear();
    bool is_selected = stored_value && load_row(key, *stored_value, SIZE_MAX) &&
                       execution_.satisfies_condition(source_.filter);
    if (is_selected) {
      for (const Index& table_index : table_.indexes)
        append_index_entry(table_, table_index, row_, key, entries_);
      // An update may have moved the row out of the scanned ranges of the index.
      const ByteSpan scan_key = get_scan_key(key, entries_);
      is_selected = source_.index == nullptr || (!scan_key.empty() && ranges_.contains_key(scan_key));
    }
    set_selection(index, is_selected, is_selected ? ByteSpan(entries_) : ByteSpan());
    return true;
  } catch (const LockRequired&) {
    ++postponed_row_count_;
    return false;
  }

  // The key of the row in the tree that the statement scans.
  [[nodiscard]] ByteSpan get_scan_key(ByteSpan key, ByteSpan entries) const {
    while (source_.index != nullptr) {
      if (const IndexEntry entry = take_index_entry(entries); entry.tree == source_.index->tree)
        return entry.key;
    }
    return key;
  }

  void set_selection(KeyIndex row_index, bool is_selected, ByteSpan entries) {
    Candidate& candidate = candidates_[row_index];
    if (candidate.is_selected == is_selected && candidate.entries == entries) return;
    candidate = {is_selected, arena_.copy_bytes(entries).get_bytes()};
    rows_.set_selected(row_index, is_selected);
    entries = candidate.entries;
    for (WatchedIndex& index : indexes_) {
      KeyIndex& entry_index = index.entry_indexes[row_index];
      if (entry_index != kNoEntry) index.entries.set_selected(std::exchange(entry_index, kNoEntry), false);
      const ByteSpan key = is_selected ? take_index_entry(entries).key : ByteSpan();
      if (key.empty()) continue;
      check_key_size(key, table_.name);
      entry_index = index.entries.add_key(key);
      index.entries.set_selected(entry_index, true);
      index.row_indexes.push_back(row_index);
    }
  }

  // The order decides which violation the statement reports, and when the triggers of its actions fire.
  void record_referenced_rows(DeletedRowRecorder& recorder) {
    std::vector<std::pair<ByteSpan, KeyIndex>> ordered_rows;
    for (KeyIndex index = 0; index < candidates_.size(); ++index) {
      execution_.add_cost(WorkMeter::kOperandCost);
      if (candidates_[index].is_selected)
        ordered_rows.emplace_back(get_scan_key(rows_.get_key(index), candidates_[index].entries), index);
    }
    const auto is_earlier = [this](const auto& first, const auto& second) {
      execution_.add_cost(WorkMeter::kOperandCost);
      return compare_keys(first.first, second.first) < 0;
    };
    if (!std::ranges::is_sorted(ordered_rows, is_earlier)) std::ranges::sort(ordered_rows, is_earlier);
    for (const auto& [scan_key, index] : ordered_rows) {
      execution_.start_row();
      const std::optional<Entry> entry = rows_.read_entry(index);
      const std::optional<ByteSpan> value = entry ? read_value(table_.tree, entry->value) : std::nullopt;
      if (value) recorder.record_referenced_row(rows_.get_key(index), *value);
    }
  }

  Execution& execution_;
  const RowSource& source_;
  const Table& table_;
  const RunContext& run_;
  Value* row_;
  Arena arena_;  // Has the keys of all watches.
  RoundReader reader_;
  KeyRanges ranges_;
  RangeWatch scan_;
  KeyWatch rows_;
  absl::flat_hash_set<ByteSpan> candidate_keys_;
  std::deque<Candidate> candidates_;  // For each key of `rows_`.
  std::vector<WatchedIndex> indexes_;
  size_t postponed_row_count_ = 0;  // In the current round.
  InlineValueLoader inline_loader_;
  Bytes entries_;
  Bytes loaded_value_;
  Bytes value_copy_;
};

}  // namespace

bool try_prepared_delete(Execution& execution, const ModifyPlan& modify, DeletedRowRecorder& recorder) {
  const RunContext& run = execution.buffers.store.get_run();
  UnlockedPages* unlocked_pages = run.control.is_sliced() ? UnlockedPages::find_in_run(run) : nullptr;
  if (unlocked_pages == nullptr || !can_prepare(execution, modify) || !unlocked_pages->start_preparation())
    return false;
  const auto prepared = std::make_unique<PreparedDelete>(execution, modify.source, *unlocked_pages);
  const bool are_rows_selected = prepared->select_rows();
  if (are_rows_selected) prepared->erase_rows(recorder);
  unlocked_pages->finish_preparation();
  return are_rows_selected;
}

}  // namespace redoguard::sql
