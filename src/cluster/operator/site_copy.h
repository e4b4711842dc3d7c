#pragma once

#include "cluster/operator/source_check.h"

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
};

// What has been verified on one storage process of the source.
struct SourceCheck {
  uint64_t storage_start_id = 0;
  bool are_pages_checked = false;
  bool are_values_checked = false;
  bool is_redo_checked = false;
  SkippedPages skipped_pages;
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
  SourceCheck source_check;
};

[[nodiscard]] bool is_redo_retained(const SiteStatus& source, const Checkpoint& checkpoint);
[[nodiscard]] Result<> make_retryable(Result<> outcome);
// Sets `record`, `source` and `target`. Refuses the primary, and a site with another database.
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
// Whether a target outside the current epoch has transactions that this command has yet to export. The file
// of an earlier command may be gone, so its export counts only once the site may be removing them.
[[nodiscard]] bool is_export_due(const SiteCopy& copy);
// Fails with kUnavailable until the target's storage has exported what its own forced promotions voided.
Task<Result<>> check_void_export(const SiteCopy& copy);
// Adds to a failed check of the source what the operator can do.
[[nodiscard]] Result<> explain_source_damage(const SiteCopy& copy, Result<> outcome);
[[nodiscard]] Result<ExportReport> export_from_target(SiteCopy& copy, const std::optional<EpochCut>& limit);
[[nodiscard]] Result<> download_from_target(SiteCopy& copy);
Task<Result<>> copy_pages(const SiteCopy& copy, const std::vector<PageId>& page_ids);
// Returns the source's status. Fails if it has restarted, or no longer holds what the copy needs.
Task<Result<SiteStatus>> fetch_valid_source(const SiteCopy& copy, const CopyProgress& progress);
Task<Result<>> complete_page_copy(SiteCopy& copy, CopyProgress progress);
Task<Result<>> open_standby(SiteCopy& copy);
// kCorruption if the applier of the source has met an outdated page, which its storage serves as valid.
[[nodiscard]] Result<> check_source_mismatch(const SiteCopy& copy);

}  // namespace redoguard
