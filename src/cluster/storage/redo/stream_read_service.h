#pragma once

#include "cluster/storage/integrity/stream_repairer.h"
#include "cluster/storage/request_router.h"

namespace redoguard::storage {

// Serves the reads of frames, values and segments, and has the corruption that they find repaired.
class StreamReadService {
 public:
  // `page_disk` belongs to the page loop, and `control_queue` runs the tasks of `store`.
  StreamReadService(SiteStore& store, DiskClient& page_disk, SerialQueue& control_queue);

  // Reads the frames that earlier processes found corrupt. Call it once, before route_requests.
  Task<> check_known_corruption();
  void route_requests(RequestRouter& router);
  // Adds the repair counts.
  void add_status(StorageStatus& status) const;

 private:
  // The reads in progress on one loop.
  struct ReadScope {
    size_t read_count = 0;
    TaskScope tasks;
  };

  template <typename Request>
  void route_request(RequestRouter& router, EventLoop& loop, ReadScope& scope);
  Task<Result<FrameRange>> execute_request(ReadFrames request);
  Task<Result<VerifiedFrames>> execute_request(VerifyFrames request);
  Task<Result<StoredRanges>> execute_request(ListSegments request);
  Task<Result<StreamBytes>> execute_request(ReadSegment request);
  Task<Result<VerifiedSegments>> execute_request(VerifySegments request);
  // Runs on the page loop. Only values that it does not find intact involve the main loop.
  Task<Result<StreamBytes>> execute_request(ReadValues request);
  Task<Result<>> complete_failed_reads(std::vector<VerifiedRead> reads, bool requires_rewrite);
  [[nodiscard]] Result<> check_stored(const StreamRange& range) const;
  Task<> retry_repair();
  Task<> repair_lost_segments();

  SiteStore& store_;
  const RedoContext& context_;
  const SegmentMap& map_;
  DiskClient& page_disk_;
  StreamRepairer repairer_;
  CorruptionRegistry& registry_;
  bool is_retrying_repair_ = false;
  uint64_t value_read_size_ = 0;  // In progress on the page loop.
  Condition value_read_finished_;
  ReadScope main_scope_;
  ReadScope page_scope_;
};

}  // namespace redoguard::storage
