#pragma once

#include "common/protocol/storage_messages.h"
#include "common/runtime/task.h"

namespace redoguard {

inline constexpr Duration kReaderHoldLifetime = 60s;
// The backup credentials can replace the holds with kBackupReaderName, so no other command uses it.
inline constexpr std::string_view kBackupReaderName = "verify";
inline constexpr std::string_view kVerificationReaderName = "verification";
inline constexpr std::string_view kRewindReaderName = "rewind";

// A reader's RetentionHold on one site. The client renews it, and stores it again after a lost connection.
// Destroying the client releases it. Used on one loop.
class HoldClient {
 public:
  HoldClient(EventLoop& loop, const std::string& site);

  // Returns the status of the instant at which the hold began, so everything that `scope` selects in it is
  // retained. A further call replaces the hold. `reader_name` appears in the owner. Calls must not overlap.
  Future<Result<StorageStatus>> acquire_hold(std::string_view reader_name, HoldScope scope, Duration timeout);
  // Fails with kSnapshotTooOld if `status`, which is newer than the hold, lacks any of the held data.
  [[nodiscard]] Result<> check_hold(const StorageStatus& status) const;

 private:
  void renew_hold();

  const std::string site_;
  const uint64_t id_;
  RpcClient client_;
  std::unique_ptr<Timer> renewal_timer_;
  std::string owner_;
  std::optional<StoreHold> renewal_;  // Empty until the hold is acquired.
  bool is_acquiring_ = false;
};

}  // namespace redoguard
