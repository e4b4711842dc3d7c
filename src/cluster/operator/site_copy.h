#pragma once

#include "cluster/operator/operator_context.h"

namespace redoguard {

struct ExportRequest {
  std::optional<EpochCut> limit;  // Selects the site's transactions outside it. Empty selects all.
  Epoch new_epoch;
  // Of the site record. Once it changes, a concurrent rejoin may truncate the redo, so the export must fail
  // with kUnavailable.
  uint64_t record_revision = 0;
  bool is_limit_adopted =
      false;  // The site's redo after the ends of `limit` is of later epochs, and is omitted.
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
};

[[nodiscard]] bool is_redo_retained(const SiteStatus& source, const Checkpoint& checkpoint);
[[nodiscard]] Result<> make_retryable(Result<> outcome);
// Sets `record`, `source` and `target`. Refuses the primary, and a site with another database.
Task<Result<>> fetch_sites(SiteCopy& copy);
Task<Result<>> update_target(SiteCopy& copy, SiteRole role, const ClusterConfiguration& configuration,
                             const SiteControlState& control);
[[nodiscard]] Result<ExportReport> export_from_target(SiteCopy& copy, const std::optional<EpochCut>& limit);
[[nodiscard]] Result<> download_from_target(SiteCopy& copy);
Task<Result<>> copy_pages(const SiteCopy& copy, const std::vector<PageId>& page_ids);
// Returns the source's status. Fails if it has restarted, or no longer holds what the copy needs.
Task<Result<SiteStatus>> fetch_valid_source(const SiteCopy& copy, const CopyProgress& progress);
Task<Result<>> complete_page_copy(SiteCopy& copy, CopyProgress progress);
Task<Result<>> open_standby(SiteCopy& copy);

}  // namespace redoguard
