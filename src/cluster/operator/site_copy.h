#pragma once

#include "cluster/operator/checkpoint_reader.h"

namespace redoguard {

struct ExportRequest {
  std::optional<EpochCut> limit;  // Selects the site's transactions outside it. Empty selects all.
  Epoch new_epoch;
  // Of the site record. Once it changes, a concurrent rejoin may truncate the redo, so the export must fail
  // with kUnavailable.
  uint64_t record_revision = 0;
  bool is_limit_adopted =
      false;                  // The site's redo after the ends of `limit` is of later epochs, and is omitted.
  bool is_repeated = false;   // An earlier command made this export, possibly to another file.
  uint64_t new_epoch_id = 0;  // Forks can have the same new_epoch.
};

struct ExportReport {
  std::string summary;
  std::string file;  // Empty if nothing was written.
};

// Makes the transactions durable outside the site's redo. In a dry run it only checks that it could. It may
// block the loop.
using TransactionExporter = std::function<Result<ExportReport>(const ExportRequest&)>;

struct CopyOptions {
  // A seed may replace a database that holds transactions which the primary lacks.
  bool discards_data = false;
  TransactionExporter export_transactions;  // Without it nothing is exported.
  std::function<void(uint64_t copied_size, uint64_t total_size)> on_progress;
  // Replaces `export_transactions` when the site has exported by itself: copies SiteControlState::export_file
  // from its storage host and returns a summary.
  std::function<Result<std::string>(const std::string& stored_file)> download_export;
  // The rejoin runs on the site's storage host without the operator's consent. It only makes an export for
  // which is_automatic_export_due holds, and leaves the rest to the site's coordinator.
  bool is_automatic = false;
  TableChecks table_checks;
  bool has_export_file = false;  // The operator named a file, so the summary must say if it was not written.
  // Describes a change up to `limit` that the target holds and a page of `primary_site` lacks, or returns an
  // empty string. It may block the loop. Without it, only the target's applier finds such a change.
  std::function<Result<std::string>(const std::string& primary_site, const std::optional<EpochCut>& limit)>
      find_lost_commit;
};

// The state of one seed or rejoin across its attempts. The functions below are the steps that both use.
struct SiteCopy {
  OperatorContext& context;
  std::string site;
  CopyOptions options;
  ClusterRecord record;
  SiteStatus source;
  SiteStatus target;
  std::string summary;
  bool has_begun_seed = false;  // The target was empty during this command.
  bool has_exported = false;
  uint64_t exported_epoch_id =
      0;  // Of this command's last export, which a seed records as it erases the target.
  uint64_t compared_start_id = 0;  // Of the source's storage process that `lost_commit` describes.
  std::string lost_commit;
  std::unique_ptr<CheckpointReader> reader;  // Of the primary.
  bool is_source_redo_verified = false;
  bool has_checked_space = false;
};

[[nodiscard]] bool is_redo_retained(const SiteStatus& source, const Checkpoint& checkpoint);
[[nodiscard]] Result<> make_retryable(Result<> outcome);
// Replaces `reader` with one that has verified and holds nothing.
void open_source(SiteCopy& copy);
// Sets `record`, `source`, `reader` and `target`. Refuses the primary, and a site with another database.
Task<Result<>> fetch_sites(SiteCopy& copy);
Task<Result<>> update_target(SiteCopy& copy, SiteRole role, const ClusterConfiguration& configuration,
                             const SiteControlState& control);
// Makes the target empty, and lets its redo start at `checkpoint`, with one request.
Task<Result<>> reset_target(SiteCopy& copy, const SiteControlState& control, const Checkpoint& checkpoint);
// Makes the target empty, and replaces `page_id` with the source's page, with one request.
Task<Result<>> copy_first_page(SiteCopy& copy, const SiteControlState& control, PageId page_id);
// Whether the target may still append redo.
[[nodiscard]] bool is_target_open(const SiteCopy& copy);
// Makes the redo of a target outside the current epoch final, which an export requires.
Task<Result<>> close_target(SiteCopy& copy);
// Adds to a failed check of the source what the operator can do.
[[nodiscard]] Result<> explain_source_corruption(const SiteCopy& copy, Result<> outcome);
Task<Result<>> copy_pages(const SiteCopy& copy, const std::vector<PageId>& page_ids);
// Returns the source's status. Fails unless it is the primary and can deliver the selected checkpoint.
Task<Result<SiteStatus>> fetch_valid_source(const SiteCopy& copy);
Task<Result<>> complete_page_copy(SiteCopy& copy, CopyProgress progress);
// Ends the copy. While a promotion is pending or not adopted, the site stays closed for its coordinator.
Task<Result<>> open_standby(SiteCopy& copy);

}  // namespace redoguard
