#include "query/tree/tree_store.h"

#include <absl/container/inlined_vector.h>

#include "query/tree/annotation.h"
#include "query/tree/bucket_editor.h"
#include "query/tree/bucket_hints.h"
#include "query/tree/bucket_reader.h"
#include "query/tree/descent.h"
#include "query/tree/leaf_cache.h"
#include "query/tree/page_allocator.h"
#include "query/tree/restructuring.h"
#include "query/tree/stored_value.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

constexpr size_t kCatalogVersionIdOffset = 16;
constexpr size_t kMaxAppendedRowCount = 64;

void check_row_size(ByteSpan key, ByteSpan value) {
  if (key.size() <= kMaxKeySize && value.size() <= kMaxValueSize) return;
  throw TreeError(ErrorCode::kLimitExceeded,
                  fmt::format("row is too large: key_size={} max_key_size={} value_size={} max_value_size={}",
                              key.size(), kMaxKeySize, value.size(), kMaxValueSize));
}

// Returns false, and changes nothing, unless `value` has the size of the old one.
bool overwrite_value(const RunContext& run, const TreeId& tree, NodeEditor& leaf, ByteSpan stored_value,
                     ByteSpan value) {
  if (!is_inline_value(stored_value)) return overwrite_overflow_value(run, tree, stored_value, value);
  if (stored_value.size() != 1 + value.size()) return false;
  leaf.write_differences(stored_value.data() + 1, value);
  return true;
}

// `value` is empty for a delete.
void annotate_catalog_write(TreeStore& store, ByteSpan key, std::optional<ByteSpan> value) {
  annotate_catalog_row_change(
      store.get_run(),
      {Bytes(key), std::optional<Bytes>(store.find_value(kCatalogTree, key)), std::optional<Bytes>(value)});
}

}  // namespace

void TreeStore::attach_run(const RunContext& run) {
  run_ = &run;
  leaf_hint_ = {};
  invalidate_pointers();
  if (value_buffer_.capacity() > kMebibyte) Bytes().swap(value_buffer_);
}

std::optional<ByteSpan> TreeStore::find_value(const TreeId& tree, ByteSpan key) {
  const std::optional<RowPosition> position = locate_row(tree, key, true);
  if (!position || !position->is_found) return std::nullopt;
  return load_value(*run_, tree, Node(*leaf_.page).get_entry(position->index).value, value_buffer_);
}

bool TreeStore::insert_row(const TreeId& tree, ByteSpan key, ByteSpan value) {
  return insert_row(tree, key, [value] { return value; });
}

bool TreeStore::insert_row(const TreeId& tree, ByteSpan key, absl::FunctionRef<ByteSpan()> make_value) {
  const std::optional<RowPosition> position = locate_row(tree, key);
  if (!position) return true;
  if (!position->is_found) write_row(tree, key, make_value(), *position);
  return !position->is_found;
}

size_t TreeStore::append_rows(const TreeId& tree, std::span<const Entry> rows,
                              absl::FunctionRef<bool(ByteSpan)> is_allowed) {
  if (!leaf_.is_writable || leaf_.tree != tree || run_->row_observer != nullptr) return 0;
  NodeEditor leaf(run_->pages, leaf_.page_id, *leaf_.page);
  const size_t first_index = leaf.get_entry_count();
  if (first_index == 0 || leaf_.row_index != first_index - 1 || leaf.is_bucket_head() || leaf.is_row_page())
    return 0;
  absl::InlinedVector<Entry, kMaxAppendedRowCount> entries;
  char stored_values[kPageBodySize];
  char* next_value = stored_values;
  size_t used_size = 0;
  ByteSpan last_key = leaf.get_entry(leaf_.row_index).key;
  for (const auto& [key, value] : rows.first(std::min(rows.size(), kMaxAppendedRowCount))) {
    if (key.size() > kMaxKeySize || value.size() > kMaxInlineValueSize) break;
    const Entry entry{key, {next_value, 1 + value.size()}};
    if (used_size + get_required_free_size(leaf, entry) > leaf.get_free_size() ||
        !leaf.can_append_key(last_key, key) || !is_allowed(value)) {
      break;
    }
    next_value = encode_inline_value(value, next_value);
    used_size += entry.get_total_size();
    last_key = key;
    entries.push_back(entry);
  }
  if (entries.empty()) return 0;
  ++version_;
  leaf.append_entries(entries);
  leaf_.row_index += entries.size();
  const bool is_new_page = run_->changes.is_new_page(leaf_.page_id);
  for (size_t index = first_index; index <= leaf_.row_index; ++index)
    annotate_inserted_entry(*run_, tree, leaf, index, is_new_page);
  run_->control.count_work(entries.size() / 2);
  return entries.size();
}

void TreeStore::prepare_bulk_insert(const TreeId& tree, ByteSpan key, ByteSpan second_key) {
  if (!run_->control.is_sliced() || key.size() > kMaxKeySize || run_->changes.is_new_page(tree.root)) return;
  invalidate_pointers();
  run_->control.commit_separately([&](const RunContext& current) {
    try {
      isolate_key_gap(current, tree, key);
      if (second_key <= key || second_key.size() > kMaxKeySize || current.control.is_incomplete()) return;
      const NodeLocation leaf = find_node(current, tree, {key});
      if (leaf.page == nullptr || !Node(*leaf.page).is_bucket_head()) return;
      TreeStore store(current);
      if (!TreeCursor(store, tree, {Bytes(key), Bytes(second_key)}).advance_row() &&
          !current.control.is_incomplete())
        isolate_bucket_gap(current, tree, Node(*leaf.page), key);
    } catch (const TreeError&) {
      return;  // The insert itself reports the damage.
    }
  });
}

void TreeStore::put_row(const TreeId& tree, ByteSpan key, ByteSpan value) {
  if (const std::optional<RowPosition> position = locate_row(tree, key, true))
    write_row(tree, key, value, *position);
}

void TreeStore::reencode_row(const TreeId& tree, ByteSpan key, ByteSpan value) {
  if (tree == kCatalogTree) annotate_catalog_write(*this, key, value);
  if (const std::optional<RowPosition> position = locate_row(tree, key))
    write_row(tree, key, value, *position, false);
}

bool TreeStore::insert_derived_row(const TreeId& tree, ByteSpan key, ByteSpan value) {
  const std::optional<RowPosition> position = locate_row(tree, key);
  if (!position || position->is_found) return !position;
  if (tree == kCatalogTree) annotate_catalog_row_change(*run_, {Bytes(key), std::nullopt, Bytes(value)});
  write_row(tree, key, value, *position, false);
  return true;
}

bool TreeStore::insert_new_derived_row(const TreeId& tree, ByteSpan key, ByteSpan value) {
  const std::optional<RowPosition> position = locate_row_in_leaf(tree, key);
  if (position && !position->is_found) write_row(tree, key, value, *position, false);
  return !position || !position->is_found;
}

bool TreeStore::remove_row(const TreeId& tree, ByteSpan key, bool is_annotated) {
  if (!is_annotated && tree == kCatalogTree) annotate_catalog_write(*this, key, std::nullopt);
  const std::optional<RowPosition> position = locate_row(tree, key, true);
  if (!position || !position->is_found || !open_leaf_for_write()) return false;
  row_buffer_.assign(key);
  NodeEditor leaf(run_->pages, leaf_.page_id, *leaf_.page);
  if (is_annotated) annotate_row_change(*run_, RowOperation::kDelete, tree, row_buffer_);
  free_value(*run_, tree, leaf.get_entry(position->index).value);
  leaf.erase_entry(position->index);
  if (leaf.get_entry_count() != 0 || leaf.is_bucket_head()) return true;
  invalidate_pointers();
  if (leaf.is_row_page()) {
    remove_empty_row_page(*run_, tree, leaf.get_page_id(), row_buffer_);
  } else {
    remove_empty_leaf(*run_, tree, row_buffer_);
  }
  return true;
}

TreeId TreeStore::create_tree() {
  const std::optional<TreeId> tree = allocate_tree(*run_);
  if (!tree || format_tree_page(run_->pages, tree->root, PageType::kNode, *tree) == nullptr)
    return kMissingTree;
  annotate_row_change(*run_, RowOperation::kCreateTree, *tree);
  return *tree;
}

void TreeStore::drop_tree(const TreeId& tree) {
  if (tree == kMissingTree) return;
  if (tree == kCatalogTree)
    throw TreeError(ErrorCode::kInvalidArgument, "the catalog tree cannot be dropped");
  invalidate_pointers();
  cancel_restructuring(*run_, tree);
  free_tree(*run_, tree);
  annotate_row_change(*run_, RowOperation::kDropTree, tree);
}

std::optional<uint64_t> read_catalog_version_id(const RunContext& run) {
  const Page* guard = run.pages.read_page(get_guard_page(run.stream));
  if (guard == nullptr) return std::nullopt;
  return load_field<uint64_t>(*guard, kCatalogVersionIdOffset);
}

void TreeStore::bump_catalog_version_id() {
  const uint64_t stamp = run_->control.generate_random() | 1;
  for (StreamIndex stream = 0; stream < run_->stream_count; ++stream) {
    if (run_->pages.open_page_for_write(get_guard_page(stream)) == nullptr) continue;
    write_field(run_->pages, get_guard_page(stream), kCatalogVersionIdOffset, stamp);
  }
}

std::optional<TreeStore::RowPosition> TreeStore::locate_row(const TreeId& tree, ByteSpan key,
                                                            bool expects_row) {
  std::optional<RowPosition> position = locate_row_in_leaf(tree, key, expects_row);
  if (!position || position->is_found || !Node(*leaf_.page).is_bucket_head()) return position;
  const BucketRow row = find_bucket_row(*run_, tree, Node(*leaf_.page).get_directory_id(), key);
  if (row.outcome == BucketRow::Outcome::kAbsent) return position;
  if (row.outcome == BucketRow::Outcome::kPageMissing) {
    position.reset();
  } else {
    leaf_ = {tree, row.page_id, row.page, false, row.index};
    position = {row.index, true};
  }
  return position;
}

std::optional<TreeStore::RowPosition> TreeStore::locate_row_in_leaf(const TreeId& tree, ByteSpan key,
                                                                    bool expects_row) {
  if (run_->row_observer != nullptr) run_->row_observer->record_row_access(tree.stamp, key);
  start_row_operation();
  std::optional<RowPosition> position = search_hinted_leaf(tree, key, std::exchange(leaf_hint_, {}));
  if (!position) position = search_tree(tree, key, expects_row);
  return position;
}

std::optional<TreeStore::RowPosition> TreeStore::search_tree(const TreeId& tree, ByteSpan key,
                                                             bool expects_row) {
  if (expects_row && run_->control.is_sliced()) {
    const BucketRow row = find_bucket_row_by_hints(*run_, tree, key);
    leaf_ = {tree, row.page_id, row.page, false, row.index};
    if (row.outcome == BucketRow::Outcome::kFound) return RowPosition{row.index, true};
    if (row.outcome == BucketRow::Outcome::kPageMissing) return std::nullopt;
  }
  if (leaf_cache_ == nullptr) return descend_to_leaf(tree, key);
  if (const PageId page_id = leaf_cache_->find_leaf(tree, key); page_id != PageId{}) {
    if (const std::optional<RowPosition> position = search_hinted_leaf(tree, key, {page_id})) return position;
    leaf_cache_->remove_leaf(tree, page_id);
  }
  const std::optional<RowPosition> position = descend_to_leaf(tree, key);
  if (position) leaf_cache_->add_leaf(tree, leaf_.page_id, Node(*leaf_.page));
  return position;
}

inline std::optional<TreeStore::RowPosition> TreeStore::search_hinted_leaf(const TreeId& tree, ByteSpan key,
                                                                           const LeafHint& hint) {
  if (hint.page_id != PageId{} && hint.page_id != leaf_.page_id) {
    const Page* page = run_->pages.read_page(hint.page_id);
    if (page != nullptr && is_page_of_tree(*page, hint.page_id, PageType::kNode, tree) &&
        Node(*page).get_level() == 0)
      leaf_ = {tree, hint.page_id, page, false, hint.row_index};
  }
  return leaf_.page != nullptr && leaf_.tree == tree ? search_cached_leaf(key) : std::nullopt;
}

std::optional<TreeStore::RowPosition> TreeStore::descend_to_leaf(const TreeId& tree, ByteSpan key) {
  const NodeLocation location = find_node(*run_, tree, {key});
  leaf_ = {tree, location.page_id, location.page, false, location.position.index};
  if (location.page == nullptr) return std::nullopt;
  return RowPosition{location.position.index, location.position.is_found};
}

std::optional<TreeStore::RowPosition> TreeStore::search_cached_leaf(ByteSpan key) {
  const Node leaf(*leaf_.page);
  // An update writes the row that it has just read.
  if (leaf_.row_index < leaf.get_entry_count() && compare_keys(leaf.get_entry(leaf_.row_index).key, key) == 0)
    return RowPosition{leaf_.row_index, true};
  const SearchResult position = leaf.search_key({key});
  if (!position.is_within_fences || (!position.is_found && leaf.is_row_page())) return std::nullopt;
  leaf_.row_index = position.index;
  return RowPosition{position.index, position.is_found};
}

bool TreeStore::open_leaf_for_write() {
  ++version_;
  if (!leaf_.is_writable) leaf_.page = run_->pages.open_page_for_write(leaf_.page_id);
  leaf_.is_writable = leaf_.page != nullptr;
  return leaf_.is_writable;
}

void TreeStore::write_row(const TreeId& tree, ByteSpan key, ByteSpan value, RowPosition position,
                          bool is_annotated) {
  check_row_size(key, value);
  if (!open_leaf_for_write()) return;
  NodeEditor leaf(run_->pages, leaf_.page_id, *leaf_.page);
  const bool is_in_row_page = leaf.is_row_page();
  const auto [old_key, old_value] = position.is_found ? leaf.get_entry(position.index) : Entry{};
  if (position.is_found && overwrite_value(*run_, tree, leaf, old_value, value)) {
    if (is_annotated) annotate_row_change(*run_, RowOperation::kUpdate, tree, old_key, old_value);
    return;
  }
  // The arguments may point into pages that are about to change.
  row_buffer_.clear();
  row_buffer_.append(key);
  if (!store_value(*run_, tree, value, row_buffer_)) return;
  const Entry entry{ByteSpan(row_buffer_).substr(0, key.size()), ByteSpan(row_buffer_).substr(key.size())};
  if (position.is_found) {
    if (is_annotated) annotate_row_change(*run_, RowOperation::kUpdate, tree, entry.key, entry.value);
    free_value(*run_, tree, old_value);
    if (leaf.replace_value(position.index, entry.value)) return;
    leaf.erase_entry(position.index);
    if (is_in_row_page && leaf.get_entry_count() == 0)
      remove_empty_row_page(*run_, tree, leaf.get_page_id(), entry.key);
  }
  // A row that outgrows a row page moves to the head of its bucket.
  const bool needs_room = is_in_row_page || get_required_free_size(leaf, entry) > leaf.get_free_size();
  if (!needs_room) leaf.insert_entry(position.index, entry);
  if (!position.is_found && is_annotated) {
    const bool is_new_page = run_->changes.is_new_page(leaf_.page_id);
    if (needs_room) {
      annotate_row_change(*run_, RowOperation::kInsert, tree, entry.key,
                          is_new_page ? ByteSpan() : entry.value);
    } else {
      annotate_inserted_entry(*run_, tree, leaf, position.index, is_new_page);
    }
  }
  if (!needs_room) return;
  invalidate_pointers();
  insert_with_splits(*run_, tree, entry, /*forms_buckets=*/true);
}

void TreeStore::release_memory() {
  if (run_->control.release_memory()) invalidate_pointers();
}

void TreeStore::start_row_operation() {
  run_->control.count_work(1);
  release_memory();
}

void TreeStore::invalidate_pointers() {
  leaf_ = {};
  ++version_;
}

}  // namespace redoguard
