#pragma once

// Messages of Service::kApplier. `applier_token` is SiteView::applier.token as the sender knows it. An
// instance that is not that applier, or not in `epoch`, ignores notifications and answers requests with
// kUnavailable.

#include "protocol/cluster.h"
#include "runtime/rpc.h"

namespace redoguard {

// From a primary's writers or a standby's receiver: frames that are durable on this site. Offers save the
// applier a read; it fetches whatever it misses from storage.
struct OfferFrames {
  static constexpr uint16_t kType = 200;
  FencingToken applier_token;
  Epoch epoch;
  ThreadIndex thread = 0;
  // The synchronous standby holds all redo up to this SCN, or none is required. A primary writes no newer
  // page to a data file; a standby applies no newer record. The applier keeps the maximum within an epoch.
  Scn protected_scn;
  SharedBytes frames;  // May be empty.
};

// Sent about every 10 ms, while it changes, on each connection that offered frames.
struct ApplyProgress {
  static constexpr uint16_t kType = 201;
  FencingToken applier_token;
  Scn published_scn;
  WallTime published_time{};
  uint64_t backlog_size = 0;         // Durable redo bytes that are not applied.
  uint64_t checkpoint_age_size = 0;  // Durable redo bytes after the checkpoint.
};

struct PageVersions {
  // Per page, the vector of the record that made the version, or the page's SCN in every thread where the
  // applier no longer knows that.
  std::vector<ScnVector> dependencies;
  SharedBytes pages;
};

// From a writer that owns the pages: their newest versions, once `minimum_scn` is published.
struct GetCurrentPages {
  static constexpr uint16_t kType = 202;
  using Response = PageVersions;
  FencingToken applier_token;
  Epoch epoch;
  Scn minimum_scn;
  std::vector<PageId> page_ids;
};

struct ApplierStatus {
  ApplyProgress progress;
  Scn watermark_scn;
  Scn checkpoint_scn;
  uint64_t applied_size = 0;          // Since the role was assigned.
  uint64_t applied_record_count = 0;  // Since the role was assigned.
  std::string failure;                // Why apply has stopped; empty if it runs.
};

struct GetApplierStatus {
  static constexpr uint16_t kType = 203;
  using Response = ApplierStatus;
};

}  // namespace redoguard
