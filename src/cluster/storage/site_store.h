#pragma once

#include <set>

#include "cluster/storage/membership/membership.h"
#include "cluster/storage/pages/page_service.h"
#include "cluster/storage/redo/flush_scheduler.h"
#include "cluster/storage/redo/frame_reader.h"
#include "cluster/storage/redo/tail_recorder.h"
#include "cluster/storage/retention/redo_retention.h"
#include "cluster/storage/retention/retention_holds.h"
#include "cluster/storage/retention/value_retention.h"
#include "common/protocol/early_shipping_messages.h"

namespace redoguard::storage {

// The durable state of a site, and the operations that change its control record.
class SiteStore {
 public:
  // `on_tail_change` runs whenever a stream has more durable frames.
  SiteStore(DiskClient& disk, EventLoop& checksum_loop, PageService& pages, Membership& membership,
            CorruptionRegistry& corruption_registry, const StorageSettings& settings,
            std::function<void(bool has_records)> on_tail_change);

  // Calls of the methods that return a task must not overlap.
  Task<> recover_site();
  Task<Result<StorageStatus>> execute_request(UpdateSiteRecord request);
  Task<Result<EmptyResponse>> execute_request(TruncateStreams request);
  Task<Result<StreamPosition>> execute_request(ExtendStream request);
  Task<Result<EmptyResponse>> execute_request(ResetStreams request);
  Task<Result<StorageStatus>> execute_request(BeginCopy request);
  Task<Result<EmptyResponse>> execute_request(WriteCheckpoint request);
  Task<Result<Checkpoint>> execute_request(ReadCheckpoint request);
  Task<Result<EmptyResponse>> execute_request(ReleaseValues request);
  Task<Result<EmptyResponse>> execute_request(WriteSegment request);
  Task<Result<EmptyResponse>> execute_request(RecordPageMismatch request);
  // Replaces corrupt bytes. kConflict unless the stream still has `truncation_count`, because the position
  // may then belong to another history.
  Task<Result<>> rewrite_bytes(uint64_t truncation_count, ValuePosition position, ByteSpan bytes);
  // For CorruptionKind::kLostSegments: gives the segment at `start` a slot, whose bytes the caller rewrites.
  Task<Result<>> replace_lost_segment(ValuePosition start);
  // Ends that corruption.
  Task<Result<>> finish_segment_repair();
  // Raises page_deletion_scn, which must precede the deletion of a page that was in use below `scn`.
  Task<> permit_page_deletion(Scn scn);
  // Measures the free space and deletes the segments that nobody needs.
  Task<> reclaim_space();

  // Whether the segment at `start` precedes the tail, and is absent or has a slot without its bytes.
  [[nodiscard]] bool is_segment_lost(const ValuePosition& start) const;
  void record_restored_segment(const ValuePosition& start) { replaced_segments_.erase(start); }
  [[nodiscard]] RetentionHolds& get_holds() { return holds_; }
  // Passes the current token to the page loop.
  void update_page_writer();
  [[nodiscard]] Result<RedoStream*> find_stream(StreamIndex stream);
  // These require `stream` < kMaxStreamCount.
  [[nodiscard]] RedoStream& get_stream(StreamIndex stream) { return streams_[stream]; }
  [[nodiscard]] FrameReader& get_reader(StreamIndex stream) { return readers_[stream]; }
  [[nodiscard]] const RedoContext& get_redo_context() const { return redo_context_; }
  [[nodiscard]] DurableVector get_durable_vector() const;
  // Without the fields of StreamReadService.
  [[nodiscard]] StorageStatus get_status() const;
  [[nodiscard]] TailRecorder& get_tail_recorder() { return tail_recorder_; }
  [[nodiscard]] CorruptionRegistry& get_corruption_registry() { return corruption_registry_; }
  [[nodiscard]] const SourceGuard& get_source_guard() const { return source_guard_; }

 private:
  [[nodiscard]] std::optional<FencingToken> get_page_token() const;
  [[nodiscard]] Result<> check_page_token(FencingToken token) const;
  Task<Result<>> check_truncation(StreamIndex stream, StreamPosition end);
  Task<> store_control_record(ControlRecord record);
  void remove_obsolete_corruptions();
  Task<> wait_for_appends();
  Task<> run_erasure(ControlRecord record);
  Task<> finish_erasure();
  Task<> replace_missing_segments(StreamIndex stream);
  Task<> record_lost_segments();
  // `missing_size` is the disk space that the site must regain.
  Task<> delete_unneeded_segments(uint64_t missing_size);
  // False if the last select_deletion would have selected every lost segment.
  [[nodiscard]] bool has_lost_needed_segment() const;

  const StorageSettings& settings_;
  DiskClient& disk_;
  PageService& pages_;
  Membership& membership_;
  CorruptionRegistry& corruption_registry_;
  ControlFile control_file_;
  std::optional<uint64_t> truncation_revision_;  // Of the last TruncateStreams.
  ControlRecord control_;                        // Durable.
  SourceGuard source_guard_{settings_, membership_.get_view(), control_, corruption_registry_};
  SegmentStore segments_;
  RedoContext redo_context_;
  std::deque<RedoStream> streams_;
  std::deque<FrameReader> readers_;
  FlushScheduler flush_scheduler_;
  RetentionHolds holds_;
  RedoRetention retention_;
  ValueRetention value_retention_;
  // Per stream, the segments before this offset are deleted or may hold values.
  std::array<RedoOffset, kMaxStreamCount> recycled_ends_{};
  std::set<ValuePosition> replaced_segments_;  // The starts of absent segments that have got an empty slot.
  // Per stream, recovery has replaced the absent segments from this offset on.
  std::array<RedoOffset, kMaxStreamCount> recovered_starts_{};
  Scn examined_release_scn_;  // Of the last call of has_lost_needed_segment.
  TailRecorder tail_recorder_;
  uint64_t free_disk_size_ = 0;
};

}  // namespace redoguard::storage
