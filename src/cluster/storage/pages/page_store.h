#pragma once

#include <absl/container/btree_set.h>

#include "cluster/storage/integrity/invalid_pages.h"
#include "cluster/storage/pages/page_handoff_log.h"
#include "cluster/storage/pages/page_scn_index.h"
#include "cluster/storage/pages/recent_pages.h"
#include "common/protocol/probe_messages.h"
#include "common/protocol/storage_messages.h"

namespace redoguard::storage {

inline constexpr size_t kMaxStoredPagesPerRequest = 8192;
inline constexpr PageId kMaxPageId{uint64_t{1} << 40};

struct PageStatus {
  PageId page_limit;
  // An applier's writes are then discarded, so the checkpoint must not advance.
  bool has_incomplete_index = false;
  uint64_t repaired_page_count = 0;

  friend bool operator==(const PageStatus&, const PageStatus&) = default;
};

// A page that reads could not repair.
struct CorruptPage {
  PageId page_id;
  Scn minimum_scn;
  Scn stored_scn;         // Of the version that the data file should hold; 0 if that is not certain.
  bool can_wait = false;  // A read repairs it without a new applier, once another site stores that version.
};

struct ReplacementPages {
  PageBatch current_pages;    // They have every change up to the checkpoint.
  PageBatch stored_versions;  // Each has the stored_scn of its CorruptPage.
};

// Serves page reads and writes. It runs on its own loop, so its copies and checksums do not delay redo.
class PageStore {
 public:
  // Returns those of the versions that another site stores.
  using VersionFetcher = std::function<Future<PageBatch>(std::vector<PageVersion>)>;

  // `on_status` runs when the status changes.
  PageStore(DiskClient& disk, const StorageSettings& settings, std::function<void(PageStatus)> on_status,
            CorruptionReporter reporter);

  Task<> recover_pages(uint64_t data_file_size, DatabaseId database_id, PageScnLogPosition log_position);
  // Reads the pages that earlier processes found invalid. Call it once, after set_checkpoint_scn.
  Task<> check_known_corruption();
  // Writes need `token`; none is accepted if it is empty.
  void set_writer(std::optional<FencingToken> token, DatabaseId database_id, bool is_applier);
  // See PageScnIndex and InvalidPages.
  void set_checkpoint_scn(Scn scn);
  // Makes the SCNs of the finished writes durable, so that their loss is detected also after a restart,
  // and likewise the skipped changes and the set of invalid pages.
  // The result belongs in the next control record.
  Task<PageScnLogPosition> flush_page_scns();
  // Returns when the writes that were accepted before the call have ended.
  Task<> wait_for_writes();
  // Requires that set_writer has cleared the token.
  Task<> discard_pages();
  // Makes holes of those of `page_ids` whose newest version has at most `max_scn`, unless the writer changes
  // first.
  Task<> delete_pages(std::vector<PageId> page_ids, Scn max_scn);
  // Lets each read replace its corrupt pages with the versions that were written last. See PageRepairer.
  void enable_repair(VersionFetcher fetch_versions) { fetch_versions_ = std::move(fetch_versions); }
  // Reads the next `max_count` corrupt pages again, and returns those that stay corrupt.
  Task<std::vector<CorruptPage>> retry_repairs(size_t max_count);
  // Writes those of `pages` that are still invalid. Requires that no applier has started since set_writer.
  Task<> replace_corrupt_pages(ReplacementPages replacement);
  // Changes with the token.
  [[nodiscard]] uint64_t get_writer_sequence() const { return writer_sequence_; }
  [[nodiscard]] const PageFiles& get_files() const { return files_; }
  [[nodiscard]] InvalidPages& get_invalid_pages() { return invalid_pages_; }

  void serve_request(ListStoredPages request, ResultCallback<PageRanges> callback);
  void serve_request(ProbeDataFiles request, ResultCallback<EmptyResponse> callback);
  void serve_request(ReadPages request, ResultCallback<PageImages> callback);
  void serve_request(WritePages request, ResultCallback<EmptyResponse> callback);
  void serve_request(WritePageLines request, ResultCallback<EmptyResponse> callback);
  void serve_request(RecordSkippedChanges request, ResultCallback<EmptyResponse> callback);
  void serve_request(const OpenHandoffLog& request,
                     const ResultCallback<std::vector<HandoffSegment>>& callback);
  void serve_request(const ReadHandoffChanges& request, const ResultCallback<HandoffChanges>& callback);
  void append_handoff_segment(const AppendHandoffSegment& message);
  void invalidate_handoff_log(const InvalidateHandoffLog& message);

 private:
  struct PendingWrite {
    WritePages request;
    ResultCallback<EmptyResponse> callback;
    size_t batched_count = 0;
    std::vector<SkippedChange> skipped_changes;  // Not yet recorded. If there are any, `request` is empty.
  };
  struct PendingRead {
    std::vector<PageId> page_ids;
    // Pages that were written during the read, which replace what the disk returns.
    absl::btree_map<size_t, SharedBytes> replacements;
    bool overlaps_discard = false;
    bool is_remote = false;  // From another site, so its duration says nothing about the disk.
    TimePoint start_time;
  };
  struct StoredPages {
    Bytes pages;
    std::vector<ScnRange> expected_scns;
    bool overlaps_discard = false;
  };

  [[nodiscard]] Result<> check_token(FencingToken token) const;
  [[nodiscard]] bool should_discard_write(FencingToken token) const;
  [[nodiscard]] Result<> check_writable(FencingToken token) const;
  [[nodiscard]] Result<> validate_write(const WritePages& request) const;
  Task<StoredPages> read_stored_pages(const std::vector<PageId>& page_ids);
  Task<> run_probe(ResultCallback<EmptyResponse> callback);
  [[nodiscard]] Result<> check_read_capacity() const;
  Task<> run_listing(PageRange range, ResultCallback<PageRanges> callback);
  void enqueue_write(WritePages request, ResultCallback<EmptyResponse> callback);
  // With `outdated_page_ids` the read is an applier's, and sets PageImages::outdated_page_ids there.
  Task<Bytes> read_checked_pages(const std::vector<PageId>& page_ids, std::vector<PageId>* outdated_page_ids,
                                 bool may_repair = false);
  // Returns false, without suspending, if a second read of the invalid `pages` would give the same result.
  Task<bool> attempt_repair(const std::map<PageId, ScnRange>& pages, bool may_fetch);
  Task<> restore_versions(std::vector<PageVersion> versions);
  void enqueue_repair(const PageBatch& pages);
  Task<> remove_unneeded_copies();
  Task<> rebuild_scn_index();
  Task<> run_overflow_scan();
  Task<> run_read(ReadPages request, ResultCallback<PageImages> callback);
  Task<> run_writes();
  // These return false if the disk is full.
  Task<bool> record_skipped_changes(std::vector<SkippedChange>& changes);
  Task<bool> record_stored_scns(PageRange range);
  Task<bool> start_batch();
  Task<bool> relax_expected_scns(const PageBatch& batch);
  [[nodiscard]] Duration get_batch_duration() const;
  Task<bool> write_batch();
  Task<bool> finish_batch();
  void finish_write(const Result<EmptyResponse>& result);
  void add_replacements(PendingRead& read) const;
  void invalidate_outdated_pages(const std::vector<PageId>& page_ids,
                                 const std::vector<ScnRange>& expected_scns, Bytes& pages);
  void report_status();

  EventLoop& loop_;
  const StorageSettings& settings_;
  std::function<void(PageStatus)> on_status_;
  CorruptionReporter reporter_;
  ReserveFile reserve_;
  PageFiles files_;
  PageScnIndex scn_index_;
  PageHandoffLog handoff_log_;
  RecentPages recent_pages_;
  std::optional<FencingToken> token_;
  bool is_writer_applier_ = false;
  uint64_t writer_sequence_ = 0;
  DatabaseId database_id_;

  std::deque<PendingWrite> writes_;
  uint64_t queued_size_ = 0;
  uint64_t finished_write_count_ = 0;
  bool is_writing_ = false;
  bool is_discarding_ = false;
  // The pages that are being written in place, or that a full disk may have left torn.
  PageBatch unfinished_batch_;
  absl::btree_set<PageId> rewound_page_ids_;  // Of that batch.
  // That batch is from the double-write file, which is outdated if the disk lost its last write.
  bool is_batch_restored_ = true;
  // The pages in the double-write file. It always holds their newest versions, so recovery can replay it.
  absl::btree_set<PageId> copied_page_ids_;
  std::list<PendingRead> reads_;  // Oldest first.
  TimePoint batch_start_time_;
  uint64_t probe_count_ = 0;

  PageStatus reported_status_;
  InvalidPages invalid_pages_;
  std::vector<PageId> recovered_invalid_page_ids_;
  bool is_scanning_overflow_ = false;
  VersionFetcher fetch_versions_;
  absl::btree_set<PageId> repairing_page_ids_;  // Their writes are queued.
  PageId next_retried_page_id_;
  uint64_t repaired_page_count_ = 0;
  Condition write_finished_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
