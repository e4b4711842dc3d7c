#pragma once

#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// Replaces corrupt pages with those of other sites, on the main loop. The README has the rules.
class PageRepairer {
 public:
  // `control_queue` runs the tasks of `store`.
  PageRepairer(SiteStore& store, PageService& pages, Membership& membership, SerialQueue& control_queue);

  // From now on, a read of a corrupt page waits for its exact version from another site.
  void start_repairs();
  // Starts a repair of the pages that reads could not restore, if one is due. Call it periodically.
  void continue_repairs();

 private:
  static constexpr size_t kMaxRetriedPageCount = 1024;

  struct VersionSearch {
    std::vector<PageVersion> versions;  // Ascending.
    PageBatch pages;
    size_t pending_site_count = 0;
    std::function<void(PageBatch)> callback;  // Empty once it has run.
  };

  struct Repair {
    uint64_t record_revision = 0;
    Scn scn;                // That of `pages.current_pages`.
    Scn page_deletion_scn;  // Of the sites that have supplied deleted pages.
    ReplacementPages pages;
  };

  template <typename Request>
  Future<Result<typename Request::Response>> send_request(const Address& address, const Request& request);
  // Empty unless `site` answers, and both sites are open in one history.
  Task<std::optional<StorageStatus>> fetch_source_status(const std::string& site);
  void start_version_search(std::vector<PageVersion> versions, std::function<void(PageBatch)> callback);
  Task<> fetch_stored_versions(std::string site, std::shared_ptr<VersionSearch> search);
  // The page_deletion_scn of `site`, or 0 if the recovery or a snapshot of this site may need what it
  // deleted.
  Task<Scn> fetch_usable_deletion_scn(const std::string& site);
  // Moves to `repair` those of `pages` that the applier of `site` has as of `repair.scn`.
  Task<> fetch_pages_as_of(const std::string& site, std::vector<CorruptPage>& pages, Repair& repair);
  Task<> run_repair();
  Task<> replace_pages(Repair repair);

  SiteStore& store_;
  const RedoContext& context_;
  PageService& pages_;
  Membership& membership_;
  SerialQueue& control_queue_;
  std::map<Address, RpcClient> clients_;
  bool is_repairing_ = false;
  size_t retried_page_count_ = kMaxRetriedPageCount;  // The most that one repair covers.
  TimePoint next_repair_time_;
  TimePoint next_replacement_time_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
