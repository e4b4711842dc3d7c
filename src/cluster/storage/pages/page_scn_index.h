#pragma once

#include "cluster/storage/files/reserve_file.h"
#include "cluster/storage/pages/page_scn_log.h"

namespace redoguard::storage {

// The operator creates it to accept the stored pages without verification.
inline constexpr const char* kDiscardRequestFileName = "discard-page-scns";

// The SCNs that a stored page can have if the disk has lost no write. Empty if the page lacks a skipped
// change, or if its SCN is lost.
struct ScnRange {
  Scn minimum;
  Scn maximum = kMaxScn;
  // Only an applier may get an older version, because it repairs or detects that by the redo.
  Scn copy_minimum;
  Scn recorded_scn;         // 0 if there is no entry, or the range is empty.
  bool is_rewound = false;  // See PageScnIndex::record_rewind.

  [[nodiscard]] bool is_empty() const { return maximum < minimum; }
  [[nodiscard]] bool is_scn_lost() const { return minimum.value == kLostPageScn.value - kSkippedChangeFlag; }
  [[nodiscard]] bool contains_scn(Scn scn) const { return scn >= minimum && scn <= maximum; }
};

// The SCN with which each page was last written. A disk that drops a write returns an older page that is
// valid in itself; only this index shows that it is not the one written. Writes go to the log, and each full
// log file is merged into the table in the background.
class PageScnIndex {
 public:
  PageScnIndex(DiskClient& disk, const StorageSettings& settings, ReserveFile& reserve)
      : disk_(disk),
        reserve_(reserve),
        log_(disk, settings),
        table_(disk, settings),
        task_finished_(disk.get_loop()) {}

  // `required_position` is the control record's.
  Task<> recover_index(PageScnLogPosition required_position);
  // The operator has had the entries discarded. The caller records the stored pages, and calls
  // finish_rebuild.
  [[nodiscard]] bool needs_rebuild() const { return needs_rebuild_; }
  Task<> finish_rebuild(DatabaseId database_id);
  // False if the disk has lost entries of unknown pages. Then no page can be verified, and none may be
  // written before discard_index.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // The position that a control record stores, so that recover_index detects the loss of an earlier entry.
  [[nodiscard]] PageScnLogPosition get_required_position() const;
  // No page may be written meanwhile.
  Task<> discard_index();
  // The stored pages have every change up to `checkpoint_scn`, also after any later crash.
  void set_checkpoint_scn(Scn checkpoint_scn) {
    checkpoint_scn_ = checkpoint_scn;
    lowest_checkpoint_scn_ = std::min(lowest_checkpoint_scn_.value_or(checkpoint_scn), checkpoint_scn);
  }

  // Makes space in the log for `page_count` calls of record_write, so that flush_log never waits for a merge.
  // Returns false if the disk is full. Calls must not overlap.
  Task<bool> reserve_space(size_t page_count, DatabaseId database_id);
  // Call this after the page is durable. With the SCN 0, which matches any page, call it before the page is
  // deleted.
  void record_write(PageVersion version);
  // Counts as a record_write. No stored version matches until the next one.
  void record_skipped_change(PageId page_id, Scn scn) {
    record_write({page_id, {scn.value | kSkippedChangeFlag}});
  }
  // Counts as a record_write. Only this SCN matches, also after a crash. So another record_write must be
  // durable before the next write of the page begins.
  void record_rewind(PageVersion version) {
    has_recorded_rewind_ = true;
    record_write({version.page_id, {version.scn.value | kRewoundPageFlag}});
  }
  [[nodiscard]] bool may_have_rewound_pages() const {
    return has_recorded_rewind_ || log_.has_rewound_pages();
  }
  // Call this with a valid page that an applier has read. A crash drops the entries of the last writes, and
  // recovery does not repeat a write that it finds stored.
  void record_read(PageVersion version);
  // Whether the version `range.recorded_scn` can replace the stored page without a change being lost.
  [[nodiscard]] bool is_version_known(PageId page_id, const ScnRange& range) const {
    return range.recorded_scn != Scn{} && range.copy_minimum == Scn{} && !read_scns_.contains(page_id);
  }
  // Earlier processes recorded no page at or above it.
  [[nodiscard]] PageId get_recovered_page_limit() const { return recovered_page_limit_; }
  // Makes the earlier calls of record_write durable.
  Task<> flush_log(DatabaseId database_id);

  // The result does not apply to a page that is written between the call and the end of the page's read.
  Future<std::vector<ScnRange>> find_expected_scns(const std::vector<PageId>& page_ids);

 private:
  struct Entry {
    Scn scn;
    bool is_exact = false;  // This process wrote the page, so no crash has hidden a later write.
  };
  // There are up to two million entries. `is_exact` is in the key, because in the value it would take 8
  // bytes.
  struct EntryKey {
    uint64_t page_id : 63;
    bool is_exact : 1;

    auto operator<=>(const EntryKey&) const = default;
  };
  static_assert(sizeof(EntryKey) == sizeof(PageId));
  using Entries = absl::btree_map<EntryKey, Scn>;  // At most one per page.

  [[nodiscard]] uint64_t get_previous_generation() const { return log_.get_position().generation - 1; }
  [[nodiscard]] bool is_previous_file_merged() const {
    return table_.get_merged_generation() == get_previous_generation();
  }
  [[nodiscard]] bool has_log_space(size_t unlogged_count) const;
  [[nodiscard]] std::optional<Entry> find_entry(PageId page_id) const;
  [[nodiscard]] ScnRange get_expected_range(const Entry& entry) const;
  Task<> run_lookup(std::vector<PageId> page_ids, Future<std::vector<ScnRange>> result);
  Task<> run_merge();
  // Merges the previous file's entries from `start` on, and advances `start`. Returns false if the disk is
  // full.
  Task<bool> merge_entries(PageId& start);

  DiskClient& disk_;
  ReserveFile& reserve_;
  PageScnLog log_;
  PageScnTable table_;
  std::vector<PageVersion> unlogged_versions_;
  absl::btree_map<PageId, Scn> read_scns_;  // From record_read, until the log has space for them.
  size_t reserved_count_ = 0;               // Of the last reserve_space.
  Entries current_entries_;                 // Of the log's current file, and the unlogged ones.
  Entries previous_entries_;                // Of the log's previous file.
  PageScnLogPosition recovered_position_;
  bool is_complete_ = true;
  bool needs_rebuild_ = false;
  bool has_recorded_rewind_ = false;
  bool is_merging_ = false;
  bool is_flushing_ = false;
  Scn checkpoint_scn_;
  std::optional<Scn> lowest_checkpoint_scn_;  // Of this process.
  Scn recovered_max_scn_;                     // Higher SCNs were written by this process.
  PageId recovered_page_limit_;
  Condition task_finished_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
