#pragma once

// The durations of leases and of failure detection, and the relations that they must keep. Settings take
// their defaults from here.

#include "common/base/time.h"

namespace redoguard::failure_timing {

// chrony slews a clock by at most 1/12 (8.3%) by default, and CLOCK_BOOTTIME follows the slew.
inline constexpr int kClockSlewDivisor = 12;

// How long the grantor or an observer of a lease waits for its end. The holder counts `lease_duration` on a
// clock that may be slow by the maximum slew, while the waiter's clock may be fast by as much.
[[nodiscard]] constexpr Duration add_clock_margin(Duration lease_duration) {
  return lease_duration * (kClockSlewDivisor + 1) / (kClockSlewDivisor - 1) + 1ms;
}

// The longest commit gaps after the loss of the primary site, and after a fault inside a site.
inline constexpr Duration kMaxTakeoverTime = 2s;
inline constexpr Duration kMaxRecoveryTime = 1500ms;
// The part of either that is reserved for the work after detection.
inline constexpr Duration kReconfigurationTime = 200ms;

// Membership of a site.
inline constexpr Duration kMembershipRenewalInterval = 50ms;
// The commit gap after a crash of an instance is the wait for this lease.
inline constexpr Duration kMembershipLeaseDuration = 200ms;
inline constexpr Duration kMembershipCheckInterval = 50ms;
inline constexpr Duration kEvictionTimeout = 700ms;
// A late renewal delays replies; only one that is later by this much turns new clients away.
inline constexpr Duration kMembershipGracePeriod = 600ms;
// A member stops renewing without answers, and an ingest stops acknowledging without renewals, after this
// long.
inline constexpr Duration kRenewalSilenceLimit = 300ms;
inline constexpr Duration kDiskHangTimeout = 700ms;
inline constexpr Duration kStorageFailureTimeout = 650ms;
inline constexpr Duration kStorageRequestTimeout = 2s;

// The write lease.
inline constexpr Duration kWriteLeaseDuration = 1s;
inline constexpr Duration kWriteLeaseRenewalInterval = 150ms;
inline constexpr Duration kRenewalBatchDelay = 40ms;
inline constexpr Duration kCombinedRenewalTimeout = 250ms;
inline constexpr Duration kStorePollInterval = 50ms;
inline constexpr Duration kStoreRequestTimeout = 600ms;
inline constexpr Duration kStoreOutageTimeout = 3s;
// A coordinator with such an outage is evicted once another member has had none for this long.
inline constexpr Duration kCoordinatorOutageTimeout = 2s;
inline constexpr Duration kSitePollInterval = 100ms;
inline constexpr Duration kSiteRequestTimeout = 1s;

// Loops of an instance, and links between the instances of a site.
inline constexpr Duration kLoopCheckInterval = 100ms;
inline constexpr Duration kLoopStallTimeout = 600ms;
// Added to that timeout for a task that has announced work on a large buffer.
inline constexpr Duration kBulkWorkTimePerMebibyte = 4ms;
// One uninterruptible wait in the kernel counts as blocking only after this long.
inline constexpr Duration kMemoryWaitTimeout = 5s;
// When this many appliers in sequence have stalled, each within kApplierStallWindow of the previous one, the
// cause follows the role. The next one is evicted only after a further kRepeatedStallTimeout.
inline constexpr int kMaxApplierEvictionCount = 3;
inline constexpr Duration kApplierStallWindow = 10s;
inline constexpr Duration kRepeatedStallTimeout = 5s;
inline constexpr Duration kInstanceProbeInterval = 100ms;
inline constexpr Duration kInstanceLinkTimeout = 450ms;
inline constexpr Duration kInstanceReconnectTimeout = 2s;
// Storage judges links only by reports that are at most this old.
inline constexpr Duration kHealthReportLifetime = 150ms;
// Storage collects the reports of all members for this long before it chooses whom to evict.
inline constexpr Duration kLinkReportDelay = 200ms;
// An instance that was evicted for a loop or a link joins again after this long without the fault.
inline constexpr Duration kRejoinDelay = 1s;
// Members that cannot commit are evicted for an instance that has been able to for this long. After an outage
// of the standby or the store, one instance may reconnect kInstanceReconnectTimeout later than another.
inline constexpr Duration kMemberReplacementDelay = kInstanceReconnectTimeout + 500ms;
inline constexpr Duration kWriterGossipInterval = 50ms;
inline constexpr Duration kWriterSilenceLimit = 300ms;
inline constexpr Duration kBrokenConnectionTimeout = 1s;
inline constexpr Duration kSlowAppendThreshold = 200ms;

// Links to a standby.
inline constexpr Duration kShippingKeepaliveInterval = 20ms;
inline constexpr Duration kStandbyProbeInterval = 50ms;
inline constexpr Duration kStandbySilenceLimit = 100ms;
inline constexpr Duration kReceiverLinkTimeout = 600ms;
// One probe or acknowledgement shows that its link or loop works for this long.
inline constexpr Duration kReceiverEvidenceLifetime = 200ms;
inline constexpr Duration kStandbyReconnectTimeout = 3s;
inline constexpr Duration kDowngradeTimeout = 1s;

// Waiting commits fail after this long without the standby or a lease.
inline constexpr Duration kOutageTimeout = 1500ms;

// From the report that makes storage evict a member until commits resume.
inline constexpr Duration kEvictionTime = kMembershipRenewalInterval + kMembershipCheckInterval +
                                          add_clock_margin(kMembershipLeaseDuration) + kReconfigurationTime;

// One late or lost message ends no lease and raises no alarm.
static_assert(4 * kMembershipRenewalInterval <= kMembershipLeaseDuration);
static_assert(kMembershipLeaseDuration <= kRenewalSilenceLimit);
static_assert(2 * kWriteLeaseRenewalInterval + kStoreRequestTimeout < kWriteLeaseDuration);
static_assert(kRenewalBatchDelay < kCombinedRenewalTimeout && kCombinedRenewalTimeout < kStoreRequestTimeout);
static_assert(4 * kInstanceProbeInterval <= kInstanceLinkTimeout);
static_assert(4 * kWriterGossipInterval <= kWriterSilenceLimit);
static_assert(4 * kShippingKeepaliveInterval <= kStandbySilenceLimit);
static_assert(3 * kMembershipRenewalInterval <= kHealthReportLifetime);
static_assert(4 * kStandbyProbeInterval <= kReceiverEvidenceLifetime);
static_assert(3 * kReceiverEvidenceLifetime <= kReceiverLinkTimeout);

// The lease of a silent member has ended when it is evicted, so nobody waits for it.
static_assert(add_clock_margin(kMembershipLeaseDuration) <= kEvictionTimeout);
// An instance has stopped replying when it gives up the write lease.
static_assert(kMembershipLeaseDuration < kStorageFailureTimeout);
static_assert(kStorageFailureTimeout < kStorageRequestTimeout);
// Both ends of every failed link have reported it when storage chooses.
static_assert(kInstanceProbeInterval + kMembershipRenewalInterval < kLinkReportDelay);
// One end of a failed link is evicted before both would leave.
static_assert(kInstanceLinkTimeout + kInstanceProbeInterval + kMembershipRenewalInterval + kLinkReportDelay +
                  kMembershipCheckInterval <
              kBrokenConnectionTimeout);
// The receiver role moves before maximum availability gives up the standby.
static_assert(kReceiverLinkTimeout + 2 * kStandbyProbeInterval + kMembershipRenewalInterval +
                  kMembershipCheckInterval <
              kDowngradeTimeout);
static_assert(kLoopStallTimeout + 2 * kLoopCheckInterval + kMembershipRenewalInterval +
                  kMembershipCheckInterval <
              kDowngradeTimeout);

// Recovery meets its limits, and waiting commits outlast it.
static_assert(kEvictionTimeout + kMembershipCheckInterval + kReconfigurationTime <= kMaxRecoveryTime);
static_assert(kLoopStallTimeout + 2 * kLoopCheckInterval + kEvictionTime <= kMaxRecoveryTime);
static_assert(kInstanceLinkTimeout + kInstanceProbeInterval + kLinkReportDelay + kEvictionTime <=
              kMaxRecoveryTime);
static_assert(kDowngradeTimeout + kSitePollInterval + kReconfigurationTime <= kMaxRecoveryTime);
static_assert(kMaxRecoveryTime <= kOutageTimeout);
static_assert(add_clock_margin(kWriteLeaseDuration) + 4 * kStorePollInterval + kReconfigurationTime <
              kMaxTakeoverTime);
static_assert(kDiskHangTimeout + kStorageFailureTimeout + kReconfigurationTime < kMaxTakeoverTime);

}  // namespace redoguard::failure_timing
