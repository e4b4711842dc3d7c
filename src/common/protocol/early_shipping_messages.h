#pragma once

// Requests to a storage process that exist because the synchronous standby gets frames before they are
// durable on the primary.

#include "common/protocol/storage_messages.h"

namespace redoguard {

// Per stream, a frame is shipped early only if it ends at most this far past the primary's durable tail. That
// bounds the copy of a restart, and a standby that is further ahead proves an old disk.
inline constexpr uint64_t kMaxEarlyShippingSize = 8 * kMebibyte;

// Ends early shipping until the site adopts a configuration after `version`. The response means that all
// frames which were released early are durable. kUnavailable if storage has restarted or is in another epoch.
struct DrainEarlyShipping {
  static constexpr uint16_t kType = 170;
  using Response = EmptyResponse;
  uint64_t storage_start_id = 0;
  Epoch epoch;
  uint64_t version = 0;
};

// Appends another site's `frames`, which must continue `stream`. Only while the role is kClosed and the
// record has `record_revision`, and not after a TruncateStreams with that revision: a late request would
// otherwise add frames after the cut.
struct ExtendStream {
  static constexpr uint16_t kType = 171;
  using Response = StreamPosition;
  uint64_t storage_start_id = 0;
  uint64_t record_revision = 0;
  StreamIndex stream = 0;
  SharedBytes frames;
};

// To Service::kIngest: the highest durable vector that the primary of the epoch with `epoch_id` has reported
// since this process started. Zero if it has reported none.
struct GetPrimaryVector {
  static constexpr uint16_t kType = 414;
  using Response = ScnVector;
  uint64_t epoch_id = 0;
};

}  // namespace redoguard
