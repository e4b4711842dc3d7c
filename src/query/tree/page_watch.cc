#include "query/tree/page_watch.h"

#include "common/base/prefetch.h"
#include "query/tree/bucket_editor.h"
#include "query/tree/descent.h"
#include "query/tree/restructuring.h"
#include "query/tree/stored_value.h"

namespace redoguard {
namespace {

// One call of RoundReader::read_pages is about as long as a slice, and loads its missing pages together.
constexpr size_t kBatchSize = 128;
// Others wait during the erasure, whose time goes to cache misses. Those of this many pages overlap.
constexpr size_t kErasureBatchSize = 16;
constexpr size_t kPrefetchedPageSize = 512;  // The header and the first slots.
// Their contents stay in memory.
constexpr size_t kMaxScannedPageCount = 65536;

// Calls `visit_batch` until that returns false.
template <typename T>
bool visit_batches(const std::vector<T>& elements, const auto& visit_batch, size_t batch_size = kBatchSize) {
  for (size_t start = 0; start < elements.size(); start += batch_size) {
    if (!visit_batch(std::span(elements).subspan(start, std::min(batch_size, elements.size() - start))))
      return false;
  }
  return true;
}

// The part of `bounds` that a link of `pages` covers.
KeyBounds get_link_bounds(const PageList& pages, size_t index, KeyBounds bounds) {
  bounds.lower = std::max(bounds.lower, pages.get_lower_bound(index));
  if (index + 1 < pages.get_count() && (!bounds.upper || pages.get_lower_bound(index + 1) < *bounds.upper))
    bounds.upper = pages.get_lower_bound(index + 1);
  return bounds;
}

// Tries the page of `previous_row` first.
BucketRow find_row(const RunContext& run, const TreeId& tree, ByteSpan key, BucketRow previous_row) {
  if (previous_row.outcome == BucketRow::Outcome::kFound) {
    const SearchResult position = Node(*previous_row.page).search_key({key});
    previous_row.index = position.index;
    if (position.is_found) return previous_row;
  }
  const NodeLocation leaf = find_node(run, tree, {key});
  if (leaf.page == nullptr) return {BucketRow::Outcome::kPageMissing};
  if (leaf.position.is_found)
    return {BucketRow::Outcome::kFound, leaf.page_id, leaf.page, leaf.position.index};
  const Node node(*leaf.page);
  return node.is_bucket_head() ? find_bucket_row(run, tree, node.get_directory_id(), key) : BucketRow();
}

}  // namespace

bool RoundReader::read_pages(UnlockedPages::Reader read) const {
  if (is_locking_) {
    read(run_);
    return !run_.control.is_incomplete();
  }
  bool is_tree_valid = true;
  const auto read_valid_tree = [&](const RunContext& committed_run) {
    try {
      read(committed_run);
    } catch (const TreeError&) {
      is_tree_valid = false;  // As for a tree that this transaction has created.
    }
  };
  return unlocked_pages_.read_committed_pages(read_valid_tree) && is_tree_valid;
}

bool KeyRanges::append_range(KeyRange range) {
  if (!ranges_.empty() && (!ranges_.back().upper || range.lower < *ranges_.back().upper)) return false;
  ranges_.push_back(std::move(range));
  return true;
}

std::optional<ByteSpan> KeyRanges::find_next_key(ByteSpan key) const {
  const auto next = std::ranges::partition_point(
      ranges_, [key](const KeyRange& range) { return range.upper && compare_keys(*range.upper, key) <= 0; });
  if (next == ranges_.end()) return std::nullopt;
  return compare_keys(next->lower, key) > 0 ? ByteSpan(next->lower) : key;
}

bool KeyRanges::overlaps_bounds(const KeyBounds& bounds) const {
  const std::optional<ByteSpan> key = find_next_key(bounds.lower);
  return key && (!bounds.upper || *key < *bounds.upper);
}

bool RangeWatch::run_round(Visitor visit_entry) {
  std::vector<PageId> page_ids;
  for (std::optional<Bytes> start_key = Bytes(); start_key;) {
    std::optional<Bytes> end_key;
    const auto list_next_pages = [&](const RunContext& run) {
      page_ids.clear();
      end_key = list_pages(run, *start_key, page_ids);
    };
    const auto visit_batch = [&](std::span<const PageId> batch) {
      return visit_changed_pages(batch, visit_entry);
    };
    if (!reader_.read_pages(list_next_pages) || !visit_batches(page_ids, visit_batch) ||
        visited_scns_.size() > kMaxScannedPageCount)
      return false;
    start_key = std::move(end_key);
  }
  return true;
}

std::optional<Bytes> RangeWatch::list_pages(const RunContext& run, ByteSpan start_key,
                                            std::vector<PageId>& page_ids) const {
  std::optional<ByteSpan> key = ranges_.find_next_key(start_key);
  while (key && page_ids.size() < kBatchSize) {
    const NodeLocation location = find_node(run, tree_, {*key});
    page_ids.push_back(location.page_id);
    std::optional<ByteSpan> upper_fence;
    if (location.page != nullptr) {
      const Node leaf(*location.page);
      upper_fence = leaf.get_upper_fence();
      if (leaf.is_bucket_head())
        list_row_pages(run, leaf.get_directory_id(), {leaf.get_lower_fence(), upper_fence}, page_ids);
    } else if (location.parent != nullptr) {
      // The run is incomplete, and only collects further missing pages.
      const Node parent(*location.parent);
      const size_t next_index = location.child_index + 1;
      if (next_index < parent.get_entry_count()) upper_fence = parent.get_entry(next_index).key;
    }
    key = upper_fence ? ranges_.find_next_key(*upper_fence) : std::nullopt;
  }
  return std::optional<Bytes>(key);
}

void RangeWatch::list_row_pages(const RunContext& run, PageId directory_id, const KeyBounds& bounds,
                                std::vector<PageId>& page_ids) const {
  const std::optional<DirectoryPage> directory = read_directory(run, tree_, directory_id);
  if (!directory) return;
  for (size_t run_index = 0; run_index < directory->get_run_count(); ++run_index) {
    const PageList pages = directory->get_row_pages(run_index);
    for (size_t index = 0; index < pages.get_count(); ++index) {
      if (ranges_.overlaps_bounds(get_link_bounds(pages, index, bounds)))
        page_ids.push_back(pages.get_page_id(index));
    }
  }
  const PageList sections = directory->get_sections();
  for (size_t index = 0; index < sections.get_count(); ++index) {
    const KeyBounds section_bounds = get_link_bounds(sections, index, bounds);
    if (ranges_.overlaps_bounds(section_bounds))
      list_row_pages(run, sections.get_page_id(index), section_bounds, page_ids);
  }
}

bool RangeWatch::visit_changed_pages(std::span<const PageId> page_ids, Visitor visit_entry) {
  const auto copy_changed_pages = [&](const RunContext& run) {
    changed_pages_.clear();
    run.pages.prefetch_pages(page_ids);
    for (const PageId page_id : page_ids) {
      const Page* page = run.pages.read_page(page_id);
      if (page == nullptr) continue;
      const auto visited = visited_scns_.find(page_id);
      if (visited != visited_scns_.end() && reader_.has_version(page_id, *page, visited->second)) continue;
      if (is_page_with_rows(*page) && load_field<uint64_t>(*page, kTreeStampOffset) == tree_.stamp) {
        changed_pages_.emplace_back(page_id, *page);
      } else if (reader_.is_locking()) {
        // Without locks, the page may have been freed since it was listed.
        report_unexpected_page(run, *page, page_id, tree_);
      }
    }
  };
  if (!reader_.read_pages(copy_changed_pages)) return false;
  for (const auto& [page_id, page] : changed_pages_) {
    const Node node(page);
    for (size_t index = 0; index < node.get_entry_count(); ++index) {
      const Entry entry = node.get_entry(index);
      if (ranges_.contains_key(entry.key) && !visit_entry(entry)) return false;
    }
    visited_scns_[page_id] = page.header.scn;
    ++reader_.examined_page_count;
    reader_.get_run().control.count_work(1 + node.get_entry_count() / 8);
  }
  return true;
}

KeyWatch::KeyIndex KeyWatch::add_key(ByteSpan key) {
  const auto index = static_cast<KeyIndex>(keys_.size());
  keys_.push_back({key});
  unlocated_indexes_.push_back(index);
  return index;
}

void KeyWatch::set_selected(KeyIndex index, bool is_selected) {
  WatchedKey& key = keys_[index];
  if (std::exchange(key.is_selected, is_selected) != is_selected && key.page != nullptr)
    key.page->is_prepared = false;
}

bool KeyWatch::are_selected_rows_located() const {
  return std::ranges::none_of(unlocated_indexes_,
                              [this](KeyIndex index) { return keys_[index].is_selected; });
}

bool KeyWatch::run_round(Visitor visit_row) {
  const auto locate_batch = [&](std::span<const KeyIndex> batch) { return locate_keys(batch, visit_row); };
  if (!release_changed_pages() || !visit_batches(std::exchange(unlocated_indexes_, {}), locate_batch))
    return false;
  for (WatchedPage& page : pages_) {
    if (!page.is_prepared) prepare_erasure(page);
  }
  return true;
}

bool KeyWatch::release_changed_pages() {
  std::vector<WatchedPage*> watched_pages;
  std::vector<PageId> page_ids;
  for (WatchedPage& page : pages_) {
    if (page.key_indexes.empty()) continue;
    watched_pages.push_back(&page);
    page_ids.push_back(page.page_id);
  }
  // Otherwise it would wait, with locks, for one after another of the pages that other instances have taken.
  if (reader_.is_locking()) reader_.get_run().pages.prefetch_pages(page_ids);
  return visit_batches(watched_pages, [this](std::span<WatchedPage* const> batch) {
    return reader_.read_pages([&](const RunContext& run) {
      std::array<const Page*, kBatchSize> pages{};
      for (size_t index = 0; index < batch.size(); ++index) {
        pages[index] = run.pages.read_page(batch[index]->page_id);
        prefetch_address(pages[index]);
      }
      for (size_t index = 0; index < batch.size(); ++index) {
        WatchedPage& watched = *batch[index];
        if (pages[index] != nullptr && !reader_.has_version(watched.page_id, *pages[index], watched.scn))
          release_keys(watched);
      }
    });
  });
}

void KeyWatch::release_keys(WatchedPage& page) {
  for (const KeyIndex index : page.key_indexes) {
    keys_[index].page = nullptr;
    unlocated_indexes_.push_back(index);
  }
  page.key_indexes.clear();
  page.is_prepared = false;
}

bool KeyWatch::locate_keys(std::span<const KeyIndex> indexes, Visitor visit_row) {
  struct Location {
    PageId page_id;
    Scn scn;
    uint16_t entry_index = 0;
    size_t value_size = 0;  // In stored_values_; 0 if the key is absent.
  };
  std::array<Location, kBatchSize> locations;
  const auto find_rows = [&](const RunContext& run) {
    stored_values_.clear();
    BucketRow row;
    for (size_t position = 0; position < indexes.size(); ++position) {
      locations[position] = {};
      row = find_row(run, tree_, keys_[indexes[position]].key, row);
      if (row.outcome != BucketRow::Outcome::kFound) continue;
      const ByteSpan value = Node(*row.page).get_entry(row.index).value;
      locations[position] = {row.page_id, row.page->header.scn, static_cast<uint16_t>(row.index),
                             value.size()};
      stored_values_.append(value);
    }
  };
  if (!reader_.read_pages(find_rows)) return false;
  ByteSpan values = stored_values_;
  for (size_t position = 0; position < indexes.size(); ++position) {
    const KeyIndex index = indexes[position];
    const auto [page_id, scn, entry_index, value_size] = locations[position];
    const ByteSpan value = values.substr(0, value_size);
    values.remove_prefix(value_size);
    reader_.get_run().control.count_work(1);
    if (!visit_row(index, value.empty() ? std::nullopt : std::optional(value)) || value.empty()) {
      unlocated_indexes_.push_back(index);
      continue;
    }
    WatchedPage*& page = page_index_[page_id];
    if (page == nullptr) page = &pages_.emplace_back(WatchedPage{page_id});
    if (std::exchange(page->scn, scn) != scn) release_keys(*page);
    if (page->key_indexes.empty()) ++reader_.examined_page_count;
    page->key_indexes.push_back(index);
    page->is_prepared = false;
    keys_[index].page = page;
    keys_[index].entry_index = entry_index;
  }
  return true;
}

void KeyWatch::prepare_erasure(WatchedPage& page) {
  std::ranges::sort(page.key_indexes, {}, [this](KeyIndex index) { return keys_[index].entry_index; });
  page.selected_entry_indexes.clear();
  page.selected_key_indexes.clear();
  for (const KeyIndex index : page.key_indexes) {
    const WatchedKey& key = keys_[index];
    // A key may have been added twice.
    if (!key.is_selected ||
        (!page.selected_entry_indexes.empty() && page.selected_entry_indexes.back() == key.entry_index))
      continue;
    page.selected_entry_indexes.push_back(key.entry_index);
    page.selected_key_indexes.push_back(index);
  }
  page.is_prepared = true;
  if (!reader_.is_locking() && !page.selected_key_indexes.empty())
    reader_.get_unlocked_pages().prepare_copy(page.page_id);
  reader_.get_run().control.count_work(1 + page.key_indexes.size() / 8);
}

std::optional<Entry> KeyWatch::read_entry(KeyIndex index) const {
  const Page* page = reader_.get_run().pages.read_page(keys_[index].page->page_id);
  return page != nullptr ? std::optional(Node(*page).get_entry(keys_[index].entry_index)) : std::nullopt;
}

std::vector<NodeEditor> KeyWatch::open_nodes(std::span<WatchedPage* const> pages) const {
  PageAccess& access = reader_.get_run().pages;
  std::vector<NodeEditor> nodes;
  nodes.reserve(pages.size());
  for (const WatchedPage* watched : pages) {
    const Page* page = access.open_page_for_write(watched->page_id);
    if (page == nullptr) return {};
    prefetch_bytes({page->body, kPrefetchedPageSize});
    prefetch_address(watched->selected_entry_indexes.data());
    prefetch_address(watched->selected_key_indexes.data());
    nodes.emplace_back(access, watched->page_id, *page);
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeEditor& node = nodes[index];
    for (const uint16_t entry_index : pages[index]->selected_entry_indexes)
      prefetch_address(node.get_page().body + node.get_entry_offset(entry_index));
  }
  return nodes;
}

bool KeyWatch::erase_selected_rows(absl::FunctionRef<void(KeyIndex, const Entry&)> before_erasure) {
  const RunContext& run = reader_.get_run();
  std::vector<WatchedPage*> changed_pages;
  for (WatchedPage& watched : pages_) {
    if (!watched.is_prepared) prepare_erasure(watched);
    if (!watched.selected_key_indexes.empty()) changed_pages.push_back(&watched);
  }
  std::vector<std::pair<const WatchedPage*, bool>> empty_pages;  // With whether it is a row page.
  const auto erase_batch = [&](std::span<WatchedPage* const> batch) {
    std::vector<NodeEditor> nodes = open_nodes(batch);
    for (size_t index = 0; index < nodes.size(); ++index) {
      const WatchedPage& watched = *batch[index];
      NodeEditor& node = nodes[index];
      for (size_t position = 0; position < watched.selected_key_indexes.size(); ++position) {
        const Entry entry = node.get_entry(watched.selected_entry_indexes[position]);
        if (run.row_observer != nullptr) run.row_observer->record_row_access(tree_.stamp, entry.key);
        before_erasure(watched.selected_key_indexes[position], entry);
        free_value(run, tree_, entry.value);
      }
      node.erase_entries(watched.selected_entry_indexes);
      if (node.get_entry_count() == 0 && !node.is_bucket_head())
        empty_pages.emplace_back(&watched, node.is_row_page());
      run.control.count_work(2 + watched.selected_key_indexes.size() / 4);
    }
    return !nodes.empty();
  };
  if (!visit_batches(changed_pages, erase_batch, kErasureBatchSize)) return false;
  // Only now, because a merge moves entries.
  for (const auto& [watched, is_row_page] : empty_pages) {
    const ByteSpan key = keys_[watched->selected_key_indexes.front()].key;
    if (is_row_page) {
      remove_empty_row_page(run, tree_, watched->page_id, key);
    } else {
      remove_empty_leaf(run, tree_, key);
    }
    run.control.count_work(is_row_page ? 32 : 1);
  }
  return !run.control.is_incomplete();
}

}  // namespace redoguard
