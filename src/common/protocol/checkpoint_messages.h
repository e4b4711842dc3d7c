#pragma once

// The requests of a CheckpointReader. Storage answers them only while it is an intact source for that reader.

#include "common/protocol/value_messages.h"

namespace redoguard {

// The state of a site that a reader relies on.
struct SourceHandle {
  // Both are from the StorageStatus with which the reader was opened.
  uint64_t storage_start_id = 0;
  uint64_t record_revision = 0;
  // The reader applies the redo after this SCN to the pages. Empty while it only verifies them.
  std::optional<Scn> checkpoint_scn;
};

template <typename Request>
concept SourceRequest = std::same_as<Request, ListStoredPages> || std::same_as<Request, ReadPages> ||
    std::same_as<Request, ListSegments> || std::same_as<Request, ReadSegment> ||
    std::same_as<Request, VerifyFrames>;

inline constexpr uint16_t kSourceReadTypeOffset = 2000;

// Executes `request`, and checks `handle` before and after it.
// - kUnavailable if the site has restarted, been empty (in a seed or rewind) or changed its epoch since the
//   reader was opened. For pages, also if they do not suffice for the redo after `checkpoint_scn`.
// - kCorruption for ReadPages while the site knows that a page may be outdated although it is valid.
template <SourceRequest Request>
struct SourceRead {
  static constexpr uint16_t kType = kSourceReadTypeOffset + Request::kType;
  using Response = typename Request::Response;
  static constexpr bool kIsBulk = requires { requires Request::kIsBulk; };
  SourceHandle handle;
  Request request;
};

// Executes `request` with a lower priority than redo, as a SourceRead is, but without its checks.
template <SourceRequest Request>
struct BackgroundRead {
  static constexpr uint16_t kType = 2 * kSourceReadTypeOffset + Request::kType;
  using Response = typename Request::Response;
  static constexpr bool kIsBulk = requires { requires Request::kIsBulk; };
  Request request;
};

// Fails like SourceRead<ReadPages>, and with kNotFound if the redo from `starts` on is not retained.
struct ConfirmSource {
  static constexpr uint16_t kType = kSourceReadTypeOffset;
  using Response = StorageStatus;
  SourceHandle handle;
  std::vector<StreamPosition> starts;
};

}  // namespace redoguard
