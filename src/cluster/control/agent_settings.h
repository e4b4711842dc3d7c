#pragma once

#include "common/protocol/failure_timing.h"

namespace redoguard {

struct AgentSettings {
  // Membership of the site's storage service.
  Duration membership_renewal_interval = failure_timing::kMembershipRenewalInterval;
  Duration storage_timeout =
      failure_timing::kStorageRequestTimeout;  // Of one request to the own site's storage.
  // A primary instance gives up its write lease when storage has not renewed its membership for this long.
  Duration storage_failure_timeout = failure_timing::kStorageFailureTimeout;
  Duration instance_link_timeout = failure_timing::kInstanceLinkTimeout;
  Duration retry_interval = 20ms;

  // The write lease. All sites must use the same duration.
  Duration write_lease_duration = failure_timing::kWriteLeaseDuration;
  Duration write_lease_renewal_interval = failure_timing::kWriteLeaseRenewalInterval;
  // The coordinator waits this long for the renewals of the other instances.
  Duration renewal_batch_delay = failure_timing::kRenewalBatchDelay;
  // An instance sends its renewal to the store itself when the coordinator has not answered for this long.
  Duration combined_renewal_timeout = failure_timing::kCombinedRenewalTimeout;
  Duration store_poll_interval =
      failure_timing::kStorePollInterval;  // While a change is expected; otherwise polls are less frequent.
  Duration store_timeout = failure_timing::kStoreRequestTimeout;
  // A store that has not answered for this long has no majority. Elections are shorter.
  Duration store_outage_timeout = failure_timing::kStoreOutageTimeout;

  Duration peer_poll_interval = failure_timing::kSitePollInterval;
  Duration peer_timeout = failure_timing::kSiteRequestTimeout;  // Of one request to another site.

  // The primary stores it in the record; see ClusterRecord::isolation_timeout.
  Duration isolation_timeout{};
  // The synchronous standby takes over after this long without a request for a grant.
  Duration failover_timeout = failure_timing::kWriteLeaseDuration;
  bool is_automatic_failover_enabled = true;
  // Maximum availability stops waiting for a synchronous standby that has protected nothing for this long.
  Duration downgrade_timeout = failure_timing::kDowngradeTimeout;
  // An old primary becomes the synchronous standby again after it has been current for this long.
  Duration standby_stability_duration = 5s;
  // The primary cancels a switchover or promotion that has made no progress for this long.
  Duration switchover_timeout = 5000ms;
  // The record keeps this many epochs. With 8 streams they nearly fill a site record.
  size_t max_epoch_count = 700;
  // An instance drains and rejoins when only its own redo writes take longer than this.
  Duration slow_append_threshold = failure_timing::kSlowAppendThreshold;
  Duration drain_timeout = 2000ms;
};

}  // namespace redoguard
