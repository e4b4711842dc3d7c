#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "query/tree/tree_id.h"

namespace redoguard {

struct Entry;
class LeafCache;

// Every transaction that uses a cached TreeId calls this first. Equal stamps mean equal catalogs. The stamp
// of a new database is 0. Empty if the guard page is missing.
[[nodiscard]] std::optional<uint64_t> read_catalog_version_id(const RunContext& run);

// Ordered maps from byte keys to byte values, as one transaction sees them. Keys compare like memcmp.
//
// Once RunControl::is_incomplete, every result is provisional: a read of a missing page finds nothing and a
// write to it does nothing. Callers continue, so that one execution finds all missing pages.
//
// Methods throw TreeError and whatever the run throws. A returned ByteSpan is valid until the next call on
// the store or one of its cursors, and may be an argument of that call. Construction allocates nothing. Use
// only one store at a time per run.
class TreeStore {
 public:
  TreeStore() = default;
  explicit TreeStore(const RunContext& run) : run_(&run) {}

  // Starts another execution and keeps the buffers. Earlier cursors continue after their current key.
  void attach_run(const RunContext& run);
  [[nodiscard]] const RunContext& get_run() const { return *run_; }

  // The next row operation tries `hint` before it descends.
  void set_leaf_hint(const LeafHint& hint) { leaf_hint_ = hint; }
  // Row operations without a hint try the leaves in `cache`, unless it is nullptr. Not for a sliced run,
  // which would lock an outdated one.
  void set_leaf_cache(LeafCache* cache) { leaf_cache_ = cache; }
  // Allows the run to drop pages and values, as every row operation does.
  void release_memory();

  [[nodiscard]] std::optional<ByteSpan> find_value(const TreeId& tree, ByteSpan key);
  // Returns false, and changes nothing, if `key` exists.
  [[nodiscard]] bool insert_row(const TreeId& tree, ByteSpan key, ByteSpan value);
  // The same, but calls `make_value` only if `key` is absent. That function must not use the store.
  [[nodiscard]] bool insert_row(const TreeId& tree, ByteSpan key, absl::FunctionRef<ByteSpan()> make_value);
  // Inserts the first of `rows` for as long as each follows the last changed row at the end of its leaf, fits
  // there, and satisfies `is_allowed`, and returns their number. `rows` must not borrow from the store.
  [[nodiscard]] size_t append_rows(const TreeId& tree, std::span<const Entry> rows,
                                   absl::FunctionRef<bool(ByteSpan value)> is_allowed);
  // A hint that many rows will be inserted from `key` on. A sliced run then starts in a leaf of its own, so
  // that it does not lock the rows on either side, next to which other transactions may be inserting.
  // It divides a bucket for that only if `second_key`, which may be empty, follows in the same gap.
  void prepare_bulk_insert(const TreeId& tree, ByteSpan key, ByteSpan second_key);
  // Inserts or replaces. A value of unchanged size logs only the bytes that differ.
  void put_row(const TreeId& tree, ByteSpan key, ByteSpan value);
  // Like put_row for another encoding of an existing row. That is no change of data, so it has no RowChange.
  void reencode_row(const TreeId& tree, ByteSpan key, ByteSpan value);
  // Returns whether `key` existed.
  bool erase_row(const TreeId& tree, ByteSpan key) { return remove_row(tree, key, true); }
  // For a row that other rows determine, such as an index entry. These changes have no RowChange. In
  // the catalog tree, they and reencode_row log a CatalogRowChange instead.
  [[nodiscard]] bool insert_derived_row(const TreeId& tree, ByteSpan key, ByteSpan value);
  // The same if the caller knows that `key` is absent, which saves the search of a bucket. It may return true
  // for an existing key, and the tree is then corrupt.
  [[nodiscard]] bool insert_new_derived_row(const TreeId& tree, ByteSpan key, ByteSpan value);
  void erase_derived_row(const TreeId& tree, ByteSpan key) { remove_row(tree, key, false); }

  // If a page is missing, returns an identifier on which every operation does nothing.
  [[nodiscard]] TreeId create_tree();
  // The same transaction must remove every stored reference to `tree` and call bump_catalog_version_id.
  void drop_tree(const TreeId& tree);

  [[nodiscard]] std::optional<uint64_t> get_catalog_version_id() const {
    return read_catalog_version_id(*run_);
  }
  // Every transaction that changes the catalog calls this. It stores a new random stamp for all streams.
  void bump_catalog_version_id();

 private:
  friend class TreeCursor;

  // The leaf or row page of the last operation.
  struct CachedLeaf {
    TreeId tree;
    PageId page_id;
    const Page* page = nullptr;
    bool is_writable = false;
    size_t row_index = SIZE_MAX;  // Of the last located row, if any.
  };
  struct RowPosition {
    size_t index = 0;
    bool is_found = false;
  };

  // Sets `leaf_` to the page of the row, or to the leaf that would take it. Empty if a page is missing.
  // With `expects_row`, a sliced run first tries to lock only a row page; see bucket_hints.h.
  std::optional<RowPosition> locate_row(const TreeId& tree, ByteSpan key, bool expects_row = false);
  // The same, but it may ignore the rows of sorted runs.
  std::optional<RowPosition> locate_row_in_leaf(const TreeId& tree, ByteSpan key, bool expects_row = false);
  // Sets `leaf_` to the hinted page if that is a leaf of `tree`, and searches `leaf_`.
  std::optional<RowPosition> search_hinted_leaf(const TreeId& tree, ByteSpan key, const LeafHint& hint);
  // The steps of locate_row_in_leaf after the hint has failed.
  std::optional<RowPosition> search_tree(const TreeId& tree, ByteSpan key, bool expects_row);
  std::optional<RowPosition> descend_to_leaf(const TreeId& tree, ByteSpan key);
  // Empty if `leaf_` does not cover `key`, or is a row page without it.
  std::optional<RowPosition> search_cached_leaf(ByteSpan key);
  bool open_leaf_for_write();
  void write_row(const TreeId& tree, ByteSpan key, ByteSpan value, RowPosition position,
                 bool is_annotated = true);
  bool remove_row(const TreeId& tree, ByteSpan key, bool is_annotated);
  // May suspend the run and invalidate page pointers.
  void start_row_operation();
  void invalidate_pointers();

  const RunContext* run_ = nullptr;
  CachedLeaf leaf_;
  LeafHint leaf_hint_;
  LeafCache* leaf_cache_ = nullptr;
  uint64_t version_ = 0;  // Changes whenever the page pointer of a cursor may be outdated.
  Bytes value_buffer_;
  Bytes row_buffer_;
};

}  // namespace redoguard
