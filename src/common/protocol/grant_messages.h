#pragma once

// Requests to Service::kStorage of the synchronous standby, which grants write leases without the
// configuration store. Nothing about a grant is written to disk.

#include "common/protocol/cluster.h"
#include "common/protocol/failure_timing.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Counts from the time at which the request was sent.
inline constexpr Duration kWriteGrantDuration = failure_timing::kMembershipLeaseDuration;
// Neither a grant without an extension nor a membership lease outlasts this time on another clock.
inline constexpr Duration kWriteGrantWaitTime = failure_timing::add_clock_margin(kWriteGrantDuration);
// So an extended grant delays a failover no longer than a lease in the store.
inline constexpr Duration kMaxWriteGrantExtension = failure_timing::kWriteLeaseDuration - kWriteGrantDuration;
// What any extension adds to kWriteGrantWaitTime.
inline constexpr Duration kMaxExtensionWaitTime = failure_timing::add_clock_margin(kMaxWriteGrantExtension);

// kConflict unless storage is the named process or its confirmed successor, and is open as the standby of
// `primary_site` in that term.
struct RequestWriteGrant {
  static constexpr uint16_t kType = 190;
  using Response = EmptyResponse;
  uint64_t grantor_start_id = 0;  // 0 only tests the link.
  std::string primary_site;
  uint64_t protection_term = 0;
  uint64_t holder_id = 0;        // Random for each process.
  uint64_t request_number = 0;   // Increases for one holder.
  Since<7, Duration> extension;  // Of kWriteGrantDuration, for a long round trip.
};

// Makes a restarted process grant in place of the one that the record names, in that term. From cluster
// version 7 on. kConflict unless storage is the process `storage_start_id`.
struct ConfirmWriteGrantor {
  static constexpr uint16_t kType = 193;
  using Response = EmptyResponse;
  uint64_t storage_start_id = 0;
  uint64_t grantor_start_id = 0;  // Of the record.
  uint64_t protection_term = 0;
};

// The holder has stopped replying to clients, and ignores the grants up to `request_number`.
struct ReleaseWriteGrant {
  static constexpr uint16_t kType = 191;
  uint64_t holder_id = 0;
  uint64_t request_number = 0;
};

struct WriteGrantAge {
  // Of the newest grant that is not released. The start of the process counts as one, because its predecessor
  // may have granted until then. An extension dates a grant later, so the age can be negative.
  Duration age{};
};

struct GetWriteGrantAge {
  static constexpr uint16_t kType = 192;
  using Response = WriteGrantAge;
};

}  // namespace redoguard
