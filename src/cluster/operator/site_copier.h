#pragma once

#include "cluster/operator/operator_context.h"

namespace redoguard {

struct CopyOptions {
  // A seed may replace a database that holds transactions which the primary lacks.
  bool discards_data = false;
  // Makes the site's transactions outside `limit`, or all without one, durable elsewhere and returns a
  // summary. In a dry run it only checks that it could. It may block the loop. Without it nothing is
  // exported.
  std::function<Result<std::string>(const std::optional<EpochCut>& limit, Epoch new_epoch)>
      export_transactions;
  std::function<void(uint64_t copied_size, uint64_t total_size)> on_progress;
};

// Turns a site into a standby of the current primary: by copying all pages and segments, or only the pages
// that it must drop.
//
// Pages are copied while the primary changes them. Each is at least as new as the primary's checkpoint before
// the copy and at most as new as its page_scn_limit after it, which is the state of a site after a crash, so
// the applier's ordinary recovery makes the copy consistent.
class SiteCopier {
 public:
  explicit SiteCopier(OperatorContext& context) : context_(context) {}

  Task<Result<std::string>> seed_site(std::string site, CopyOptions options);
  Task<Result<std::string>> rejoin_site(std::string site, CopyOptions options);

 private:
  struct Copy {
    std::string site;
    CopyOptions options;
    ClusterRecord record;
    SiteStatus source;
    SiteStatus target;
    std::string summary;
    bool has_begun_seed = false;  // The target was empty during this command.
  };
  using Attempt = Task<Result<>> (SiteCopier::*)(Copy&);

  Task<Result<std::string>> repeat_attempt(std::string site, CopyOptions options, Attempt attempt);
  Task<Result<>> fetch_sites(Copy& copy);
  Task<Result<>> attempt_seed(Copy& copy);
  Task<Result<bool>> check_replacement(Copy& copy);
  Result<> export_before_seed(Copy& copy);
  Result<> export_transactions(Copy& copy, const std::optional<EpochCut>& limit);
  Task<Result<>> begin_seed(Copy& copy);
  Task<Result<>> describe_seed(Copy& copy, CopyProgress progress);
  Task<Result<>> copy_database(Copy& copy);
  Task<Result<>> attempt_rejoin(Copy& copy);
  Task<Result<>> rewind_pages(Copy& copy, EpochCut limit);
  Task<Result<>> copy_pages(const Copy& copy, const std::vector<PageId>& page_ids);
  Task<Result<>> complete_page_copy(Copy& copy, CopyProgress progress);
  Task<Result<>> open_standby(Copy& copy);
  Task<Result<>> update_target(Copy& copy, SiteRole role, const ClusterConfiguration& configuration,
                               const SiteControlState& control);

  OperatorContext& context_;
};

}  // namespace redoguard
