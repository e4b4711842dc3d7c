#pragma once

#include "common/base/time.h"

namespace redoguard {

struct AgentSettings {
  // Membership of the site's storage service.
  Duration membership_renewal_interval = 50ms;
  Duration storage_timeout = 2000ms;  // Of one request to the own site's storage.
  // A primary instance gives up its write lease when storage has not renewed its membership for this long.
  Duration storage_failure_timeout = 650ms;
  Duration retry_interval = 20ms;

  // The write lease. All sites must use the same duration.
  Duration write_lease_duration = 1000ms;
  Duration write_lease_renewal_interval = 150ms;
  // The coordinator waits this long for the renewals of the other instances.
  Duration renewal_batch_delay = 40ms;
  // An instance sends its renewal to the store itself when the coordinator has not answered for this long.
  Duration combined_renewal_timeout = 250ms;
  Duration store_poll_interval = 50ms;  // While a change is expected; otherwise polls are less frequent.
  Duration store_timeout = 600ms;

  Duration peer_poll_interval = 100ms;
  Duration peer_timeout = 1000ms;  // Of one request to another site.

  bool is_automatic_failover_enabled = true;
  // Maximum availability stops waiting for a synchronous standby that has protected nothing for this long.
  Duration downgrade_timeout = 1000ms;
  // The primary cancels a switchover or promotion that has made no progress for this long.
  Duration switchover_timeout = 5000ms;
  // The record keeps this many epochs. With 8 streams they nearly fill a site record.
  size_t max_epoch_count = 700;
  // An instance drains and rejoins when only its own redo writes take longer than this.
  Duration slow_append_threshold = 200ms;
  Duration drain_timeout = 2000ms;
};

}  // namespace redoguard
