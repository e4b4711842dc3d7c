#pragma once

#include "cluster/control/export_rules.h"
#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// Passes the requests that erase redo or pages to the store. Refuses them with kConflict while the site holds
// commits whose export is pending.
class ErasureGuard {
 public:
  ErasureGuard(SiteStore& store, std::string site, std::function<StorageStatus()> get_status)
      : store_(store), site_(std::move(site)), get_status_(std::move(get_status)) {}

  template <typename Request>
  Task<Result<typename Request::Response>> execute_request(Request request) {
    if (const Result<> validity = check_request(request); !validity)
      co_return tl::unexpected(validity.error());
    auto task = store_.execute_request(std::move(request));
    co_return co_await task;
  }

 private:
  [[nodiscard]] Result<> check_request(const TruncateStreams& request) const;
  [[nodiscard]] Result<> check_request(const ResetStreams& request) const;
  [[nodiscard]] Result<> check_request(const UpdateSiteRecord& request) const;
  [[nodiscard]] Result<> check_request(const BeginCopy& request) const;
  // `new_record` is stored by the same request. It can bring a newer epoch, and record the export.
  [[nodiscard]] Result<> check_erasure(ErasureScope scope, const SiteRecord& new_record = {}) const;

  SiteStore& store_;
  const std::string site_;
  std::function<StorageStatus()> get_status_;
};

}  // namespace redoguard::storage
