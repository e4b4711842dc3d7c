#pragma once

#include <map>

#include "common/protocol/grant_messages.h"
#include "common/protocol/site_view.h"

namespace redoguard::storage {

// Grants write leases to the primary's instances while this site is their synchronous standby.
class WriteGrantor {
 public:
  WriteGrantor(const SiteView& view, std::string site, TimePoint start_time)
      : view_(view), site_(std::move(site)), forgotten_grant_time_(start_time + kMaxExtensionWaitTime) {}

  [[nodiscard]] Result<> grant_lease(const RequestWriteGrant& request, TimePoint now);
  [[nodiscard]] Result<> accept_confirmation(const ConfirmWriteGrantor& confirmation);
  void release_lease(const ReleaseWriteGrant& release);
  // See WriteGrantAge.
  [[nodiscard]] Duration get_grant_age(TimePoint now) const;

 private:
  struct Grant {
    uint64_t request_number = 0;
    TimePoint time;
  };

  const SiteView& view_;
  std::string site_;
  std::optional<ConfirmWriteGrantor> confirmation_;
  std::map<uint64_t, Grant> grants_;  // The last one of each recent holder, unless it is released.
  TimePoint forgotten_grant_time_;    // No unreleased grant that `grants_` lacks is newer.
};

}  // namespace redoguard::storage
