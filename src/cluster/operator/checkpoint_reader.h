#pragma once

#include <absl/container/btree_set.h>

#include "cluster/operator/page_transfer.h"
#include "cluster/operator/table_checks.h"
#include "cluster/operator/value_reader.h"
#include "common/protocol/hold_client.h"

namespace redoguard {

// Reads the verified pages and values of a checkpoint from one site, for a seed, rewind or backup. The site's
// storage refuses each read once it is no intact source for this reader; see SourceRead. Calls must not
// overlap.
class CheckpointReader {
 public:
  // `status` is that of `site`, and identifies the storage process and the history to read.
  CheckpointReader(OperatorContext& context, std::string site, const StorageStatus& status,
                   TableChecks checks);

  // Whether `status` is from the same storage process and epoch.
  [[nodiscard]] bool is_open_on(const StorageStatus& status) const;
  // See HoldClient. A backup does not call it, because the hold of its directory outlives the command.
  Future<Result<StorageStatus>> acquire_hold(HoldScope scope);

  // The site reads the bytes for these three, and sends only the outcome. They fail with kCorruption if it
  // cannot deliver something that is in use. The first two end the selection of a checkpoint.
  Task<Result<>> verify_pages(const std::vector<PageId>& ascending_page_ids);
  // Covers the pages before `page_limit` and the referenced values. A passed step is not repeated, because
  // its progress would restart the timeout in each attempt of a copy.
  Task<Result<>> verify_database(PageId page_limit);
  // Also repairs. Stops at `ends` or the site's tails, and fails like ReadFrames.
  Task<Result<>> verify_frames(const std::vector<StreamPosition>& starts,
                               const std::vector<StreamPosition>& ends);
  [[nodiscard]] bool is_database_verified() const { return are_pages_verified_ && are_values_verified_; }
  [[nodiscard]] uint64_t get_verified_page_count() const { return verified_page_count_; }

  // Precedes the calls below. kCorruption if the redo of `checkpoint` needs a page that was found corrupt.
  Task<Result<>> select_checkpoint(Checkpoint checkpoint);
  // Returns the site's status if it still has all pages and redo of the checkpoint; see ConfirmSource.
  Future<Result<StorageStatus>> confirm_source();

  // Returns the next pages before `limit` that are not holes, at most copy_progress_page_count, and advances
  // `next_page_id` past them.
  Task<Result<std::vector<PageId>>> list_pages(PageId& next_page_id, PageId limit);
  // Passes the pages to `sink` in order. A corrupt page counts as a hole if neither a tree nor the redo of
  // the checkpoint uses it, and fails the call with kCorruption otherwise.
  Task<Result<>> read_pages(const std::vector<PageId>& ascending_page_ids, PageReadOptions options,
                            const PageSink& sink);

  // What the site stores from `start` up to the checkpoint's redo, in ascending ranges that each fit one
  // request. They include unreferenced bytes: a commit after the checkpoint may reference a value before it.
  Task<Result<std::vector<StreamRange>>> list_value_ranges(ValuePosition start);
  // Fails if a row references bytes that `stored_ranges`, the result of list_value_ranges from the start,
  // omits. A site that has lost writes of its slot tables takes segments for deleted.
  Task<Result<>> verify_absent_values(const std::vector<StreamRange>& stored_ranges);
  // Begins the batches of read_values. `ranges` are parts of those from list_value_ranges.
  void select_values(const std::vector<StreamRange>& ranges, ValueReadOptions options);
  Task<Result<ValueBatch>> read_values() { return value_reader_->read_batch(); }

  // What has been read is consistent only from this SCN on, because older rows may use corrupt bytes.
  [[nodiscard]] Scn get_consistent_scn() const { return consistent_scn_; }
  [[nodiscard]] bool has_skipped_pages() const { return !skipped_page_ids_.empty(); }

 private:
  using PageSet = absl::btree_set<PageId>;

  // Returns the corrupt ones. Fails with kCorruption if a tree uses one.
  Task<Result<PageSet>> find_unused_corrupt_pages(const std::vector<PageId>& page_ids);
  // Also fails if the redo of `checkpoint_` changes one.
  Task<Result<PageSet>> find_skippable_pages(const std::vector<PageId>& page_ids);
  [[nodiscard]] Result<Scn> verify_values(const std::vector<StreamRange>& ranges);
  [[nodiscard]] Result<> verify_values_during_read(const std::vector<StreamRange>& ranges);

  SourceClient source_;
  ClusterConfiguration configuration_;
  TableChecks checks_;
  std::optional<HoldClient> hold_;
  Checkpoint checkpoint_;  // Selected only while the handle has its SCN.
  PageSet skipped_page_ids_;
  Scn consistent_scn_;
  uint64_t verified_page_count_ = 0;  // By verify_database.
  bool are_pages_verified_ = false;
  bool are_values_verified_ = false;
  std::optional<ValueReader> value_reader_;
};

}  // namespace redoguard
