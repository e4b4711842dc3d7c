#pragma once

#include "cluster/storage/redo/segment_store.h"
#include "common/protocol/kept_frames.h"
#include "common/redo/frame.h"

namespace redoguard::storage {

// What all streams of a site share.
struct RedoContext {
  const StorageSettings& settings;
  EventLoop& loop;
  EventLoop& checksum_loop;
  DiskClient& disk;
  SegmentStore& segments;
  const SiteView& view;
  std::function<void()> on_acceptance;                   // A stream has frames to write.
  std::function<void(bool has_records)> on_tail_change;  // A stream has more durable frames.
  std::function<StreamPosition(StreamIndex)> get_tail;
  const Checkpoint& checkpoint;        // Durable.
  bool are_appends_suspended = false;  // The role or epoch is changing.

  [[nodiscard]] bool is_asynchronous_standby() const {
    return view.record.role == SiteRole::kStandby &&
           view.record.configuration.synchronous_site != settings.site;
  }

  // Whether the frame is of a history that a cut has dropped. A closed or empty site may hold such frames,
  // because it gets the cuts before it is truncated.
  [[nodiscard]] bool is_frame_dropped(const FrameHeader& header, Scn max_scn = kMaxScn) const {
    const IntactFrames frame{{header.stream, header.offset, header.get_end_position().offset}, header.epoch};
    const ClusterConfiguration& configuration = view.record.configuration;
    return view.record.role >= SiteRole::kStandby &&
           (!is_kept_by_cuts(frame, configuration.cuts) ||
            EpochScnRange(configuration, max_scn).excludes_frame(header, configuration.cuts));
  }

  // Evaluates `function`, which verifies `size` bytes. A large range would delay appends and lease renewals,
  // so it is verified on checksum_loop.
  template <typename Function>
  auto run_checksum_function(size_t size, Function function) const {
    if (size > kMebibyte) return call_on_loop(loop, checksum_loop, function);
    Future<decltype(function())> future;
    future.set_value(function());
    return future;
  }
};

}  // namespace redoguard::storage
