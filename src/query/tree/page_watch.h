#pragma once

// Finds rows in rounds, each of which examines only the pages that have changed since the previous one. All
// rounds but the last take no locks, and only save work for the last; README.md has the argument.

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/protocol/unlocked_pages.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {

// The pages of the current round.
class RoundReader {
 public:
  RoundReader(const RunContext& run, UnlockedPages& unlocked_pages)
      : run_(run), unlocked_pages_(unlocked_pages) {}

  [[nodiscard]] const RunContext& get_run() const { return run_; }
  [[nodiscard]] UnlockedPages& get_unlocked_pages() const { return unlocked_pages_; }
  [[nodiscard]] bool is_locking() const { return is_locking_; }
  void start_locking_round() { is_locking_ = true; }

  // May call `read` several times. Returns false if the rounds must be abandoned.
  [[nodiscard]] bool read_pages(UnlockedPages::Reader read) const;
  // Whether `page`, which read_pages has provided, has the committed content with `scn`.
  [[nodiscard]] bool has_version(PageId page_id, const Page& page, Scn scn) const {
    return page.header.scn == scn && !(is_locking_ && unlocked_pages_.has_own_change(page_id));
  }

  size_t examined_page_count = 0;  // New and changed ones.

 private:
  const RunContext& run_;
  UnlockedPages& unlocked_pages_;
  bool is_locking_ = false;
};

// Ascending and disjoint.
class KeyRanges {
 public:
  // Returns false, and does nothing, unless `range` follows the earlier ones.
  [[nodiscard]] bool append_range(KeyRange range);
  [[nodiscard]] size_t get_count() const { return ranges_.size(); }
  // The lowest of their keys from `key` on. It borrows from them or from `key`.
  [[nodiscard]] std::optional<ByteSpan> find_next_key(ByteSpan key) const;
  [[nodiscard]] bool contains_key(ByteSpan key) const { return find_next_key(key) == key; }
  [[nodiscard]] bool overlaps_bounds(const KeyBounds& bounds) const;

 private:
  std::vector<KeyRange> ranges_;
};

// After a locking round, every present entry in the ranges has been visited.
class RangeWatch {
 public:
  // The value of an entry is in its stored form. Returns false to abandon the rounds.
  using Visitor = absl::FunctionRef<bool(const Entry& entry)>;

  RangeWatch(RoundReader& reader, const TreeId& tree, const KeyRanges& ranges)
      : reader_(reader), tree_(tree), ranges_(ranges) {}

  // Visits the entries of the new and changed pages, in any order. Returns false like
  // RoundReader::read_pages.
  [[nodiscard]] bool run_round(Visitor visit_entry);

 private:
  // Appends the pages with rows of the next leaves from `start_key` on, and returns the key after those.
  std::optional<Bytes> list_pages(const RunContext& run, ByteSpan start_key,
                                  std::vector<PageId>& page_ids) const;
  void list_row_pages(const RunContext& run, PageId directory_id, const KeyBounds& bounds,
                      std::vector<PageId>& page_ids) const;
  bool visit_changed_pages(std::span<const PageId> page_ids, Visitor visit_entry);

  RoundReader& reader_;
  TreeId tree_;
  const KeyRanges& ranges_;
  absl::flat_hash_map<PageId, Scn> visited_scns_;
  std::vector<std::pair<PageId, Page>> changed_pages_;
};

// Tracks the rows of single keys, and erases the selected ones. After a locking round, the last value that
// the visitor has accepted for a key is its present one, unless that round has visited the key.
class KeyWatch {
 public:
  using KeyIndex = uint32_t;
  // `stored_value` is empty if the key is absent. Returns false to get the key again in the next round.
  using Visitor = absl::FunctionRef<bool(KeyIndex index, std::optional<ByteSpan> stored_value)>;

  KeyWatch(RoundReader& reader, const TreeId& tree) : reader_(reader), tree_(tree) {}

  // Borrows `key`. The indexes ascend from 0.
  KeyIndex add_key(ByteSpan key);
  [[nodiscard]] ByteSpan get_key(KeyIndex index) const { return keys_[index].key; }
  void set_selected(KeyIndex index, bool is_selected);

  // Visits the new keys and those whose page has changed. Returns false like RoundReader::read_pages.
  [[nodiscard]] bool run_round(Visitor visit_row);
  // Of the absent keys, and of those that the visitor has not accepted.
  [[nodiscard]] size_t get_unlocated_count() const { return unlocated_indexes_.size(); }
  [[nodiscard]] bool are_selected_rows_located() const;

  // These two require a locking round and are_selected_rows_located. They return nothing or false if a page
  // is missing. The result is valid like that of TreeStore::find_value.
  [[nodiscard]] std::optional<Entry> read_entry(KeyIndex index) const;
  // Logs no row change, and invalidates the page pointers of each TreeStore.
  bool erase_selected_rows(absl::FunctionRef<void(KeyIndex index, const Entry& entry)> before_erasure);

 private:
  struct WatchedPage {
    PageId page_id;
    Scn scn;
    std::vector<KeyIndex> key_indexes;             // Empty if the page is no longer watched.
    bool is_prepared = false;                      // The next two are up to date.
    std::vector<uint16_t> selected_entry_indexes;  // Ascending.
    std::vector<KeyIndex> selected_key_indexes;    // In the same order.
  };
  struct WatchedKey {
    ByteSpan key;
    WatchedPage* page = nullptr;  // nullptr while it is unlocated.
    uint16_t entry_index = 0;
    bool is_selected = false;
  };

  bool release_changed_pages();
  void release_keys(WatchedPage& page);
  bool locate_keys(std::span<const KeyIndex> indexes, Visitor visit_row);
  void prepare_erasure(WatchedPage& page);
  // Empty if a page is missing.
  [[nodiscard]] std::vector<NodeEditor> open_nodes(std::span<WatchedPage* const> pages) const;

  RoundReader& reader_;
  TreeId tree_;
  std::deque<WatchedKey> keys_;
  std::vector<KeyIndex> unlocated_indexes_;
  std::deque<WatchedPage> pages_;
  absl::flat_hash_map<PageId, WatchedPage*> page_index_;
  Bytes stored_values_;
};

}  // namespace redoguard
