#pragma once

#include "cluster/storage/membership.h"
#include "cluster/storage/page_service.h"
#include "cluster/storage/redo_retention.h"
#include "cluster/storage/tail_recorder.h"

namespace redoguard::storage {

// The durable state of a site, and the operations that change its control record.
class SiteStore {
 public:
  SiteStore(DiskClient& disk, EventLoop& checksum_loop, PageService& pages, Membership& membership,
            const StorageSettings& settings);

  // Calls of the methods that return a task must not overlap.
  Task<> recover_site();
  Task<Result<StorageStatus>> execute_request(UpdateSiteRecord request);
  Task<Result<EmptyResponse>> execute_request(TruncateStreams request);
  Task<Result<EmptyResponse>> execute_request(ResetStreams request);
  Task<Result<EmptyResponse>> execute_request(WriteCheckpoint request);
  Task<Result<Checkpoint>> execute_request(ReadCheckpoint request);
  // Measures the free space and recycles redo.
  Task<> reclaim_space();

  Result<EmptyResponse> release_redo(const std::vector<RedoOffset>& offsets);
  // Passes the current token to the page loop.
  void update_page_writer();
  [[nodiscard]] Result<RedoStream*> find_stream(StreamIndex stream);
  [[nodiscard]] StorageStatus get_status() const;
  [[nodiscard]] TailRecorder& get_tail_recorder() { return tail_recorder_; }

 private:
  [[nodiscard]] std::optional<FencingToken> get_page_token() const;
  [[nodiscard]] Result<> check_page_token(FencingToken token) const;
  Task<Result<>> check_truncation(StreamIndex stream, StreamPosition end);
  Task<> store_control_record(ControlRecord record);
  Task<> wait_for_appends();
  Task<> run_erasure(ControlRecord record);
  Task<> finish_erasure();

  const StorageSettings& settings_;
  DiskClient& disk_;
  PageService& pages_;
  Membership& membership_;
  ControlFile control_file_;
  ControlRecord control_;  // Durable.
  SegmentStore segments_;
  RedoContext redo_context_;
  std::deque<RedoStream> streams_;
  RedoRetention retention_;
  TailRecorder tail_recorder_;
  uint64_t free_disk_size_ = 0;
};

}  // namespace redoguard::storage
