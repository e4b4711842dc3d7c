#pragma once

#include "common/protocol/snapshot_hold_messages.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

// Keeps the page versions of one SCN on some appliers. A client has at most one at a time.
class SnapshotHold {
 public:
  // Does not wait: later requests of `client` follow on the same connections, and fail if these do.
  SnapshotHold(BlockingClient& client, std::vector<Address> appliers, Scn scn, Duration timeout)
      : client_(client), appliers_(std::move(appliers)), timeout_(timeout) {
    for (const Address& applier : appliers_)
      std::ignore = client_.start_request(applier, HoldSnapshot{scn}, timeout_);
  }
  ~SnapshotHold() {
    for (const Address& applier : appliers_)
      std::ignore = client_.start_request(applier, ReleaseSnapshot{}, timeout_);
  }
  SnapshotHold(const SnapshotHold&) = delete;
  SnapshotHold& operator=(const SnapshotHold&) = delete;

 private:
  BlockingClient& client_;
  const std::vector<Address> appliers_;
  const Duration timeout_;
};

}  // namespace redoguard
