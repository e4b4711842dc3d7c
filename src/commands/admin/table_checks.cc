#include "commands/admin/table_checks.h"

#include <iostream>

#include "cluster/control/site_status.h"
#include "commands/exports/recovered_pages.h"
#include "commands/tools/unused_pages.h"
#include "commands/tools/value_verifier.h"
#include "query/collector/reference_scan.h"

namespace redoguard {
namespace {

// At the lowest SCN for which the site has all pages and values.
RecoveredSnapshot recover_snapshot(BlockingClient& client, const std::string& site,
                                   std::string_view reader_name) {
  const RedoSource source =
      get_value_or_throw(open_site_redo(client, site, HoldScope::kCheckpoint, reader_name));
  const StorageStatus& storage = source.status;
  const Scn scn = std::max({storage.checkpoint.scn, storage.checkpoint.page_scn_limit, storage.deletion_scn});
  const SiteStatus status = get_value_or_throw(decode_site_status(storage));
  if (status.control.copy || scn > status.get_watermark()) {
    throw TreeError(
        ErrorCode::kUnavailable,
        fmt::format("site {} has no running instance, and lacks the redo up to SCN {}", site, scn));
  }
  return {scn, [recovered = std::make_shared<RecoveredPages>(client, site, source, scn),
                site](std::span<const PageId> page_ids) {
            std::vector<SnapshotPagePointer> pages = recovered->fetch_pages(page_ids);
            if (const auto damaged = std::ranges::find(pages, nullptr, &SnapshotPagePointer::get);
                damaged != pages.end()) {
              throw TreeError(ErrorCode::kCorruption, fmt::format("site {} has a damaged page: page_id={}",
                                                                  site, page_ids[damaged - pages.begin()]));
            }
            return pages;
          }};
}

}  // namespace

TableChecks make_table_checks(const Config& config, Duration timeout) {
  TableChecks checks;
  if (config.credentials.is_backup_only()) checks.reader_name = kBackupReaderName;
  checks.check_values = [&config, timeout, reader_name = checks.reader_name](
                            const std::string& site, const std::vector<StreamRange>& ranges) {
    return BlockingClient::create_client(config).and_then([&](const auto& client) {
      return verify_values(*client,
                           {.sites = {site},
                            .timeout = timeout,
                            .ranges = ranges,
                            .reader_name = reader_name,
                            .recover_snapshot = [&] { return recover_snapshot(*client, site, reader_name); }},
                           std::cerr);
    });
  };
  checks.find_unused_scn = [&config, timeout](const std::string& site, const std::vector<PageId>& page_ids) {
    return BlockingClient::create_client(config).and_then(
        [&](const auto& client) { return find_unused_scn(*client, site, page_ids, timeout); });
  };
  checks.measure_values = [&config, timeout](const std::string& site) {
    return BlockingClient::create_client(config).and_then(
        [&](const auto& client) { return measure_referenced_granules(*client, site, timeout); });
  };
  return checks;
}

}  // namespace redoguard
