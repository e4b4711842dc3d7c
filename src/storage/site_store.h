#pragma once

#include "storage/membership.h"
#include "storage/page_service.h"
#include "storage/redo_thread.h"
#include "storage/tail_recorder.h"

namespace redoguard::storage {

// A truncation or reset. It is in the control record while its files are erased, so recovery can repeat it.
struct Erasure {
  // Per thread, where it ends. Its files are erased from there, or entirely if that is also its start.
  std::vector<std::optional<ThreadPosition>> ends;
  bool discards_pages = false;
};

struct ControlRecord {
  uint64_t segment_size = 0;
  uint64_t data_file_size = 0;
  SiteRecord site;
  Checkpoint checkpoint;
  std::vector<std::vector<ThreadPosition>> boundaries;  // RedoThread::get_boundaries of all 8 threads.
  std::optional<Erasure> erasure;

  [[nodiscard]] std::optional<ThreadPosition> find_erasure_end(ThreadIndex thread) const {
    return erasure && thread < erasure->ends.size() ? erasure->ends[thread] : std::nullopt;
  }
};

// The durable state of a site, and the operations that change its control record.
class SiteStore {
 public:
  SiteStore(DiskClient& disk, EventLoop& checksum_loop, PageService& pages, Membership& membership,
            const StorageSettings& settings);

  // Calls of the methods that return a task must not overlap.
  Task<> recover_site();
  Task<Result<StorageStatus>> execute_request(UpdateSiteRecord request);
  Task<Result<EmptyResponse>> execute_request(TruncateThreads request);
  Task<Result<EmptyResponse>> execute_request(ResetThreads request);
  Task<Result<EmptyResponse>> execute_request(WriteCheckpoint request);
  Task<Result<Checkpoint>> execute_request(ReadCheckpoint request);
  // Measures the free space and recycles redo.
  Task<> reclaim_space();

  Result<EmptyResponse> release_redo(const std::vector<RedoOffset>& offsets);
  // Passes the current token to the page loop.
  void update_page_writer();
  [[nodiscard]] Result<RedoThread*> find_thread(ThreadIndex thread);
  [[nodiscard]] StorageStatus get_status() const;
  [[nodiscard]] TailRecorder& get_tail_recorder() { return tail_recorder_; }

 private:
  [[nodiscard]] ThreadIndex get_thread_count() const;
  [[nodiscard]] Checkpoint get_checkpoint() const;
  [[nodiscard]] std::optional<FencingToken> get_page_token() const;
  [[nodiscard]] Result<> check_page_token(FencingToken token) const;
  [[nodiscard]] Result<> check_record_update(const SiteRecord& record) const;
  [[nodiscard]] Result<> check_positions(const std::vector<ThreadPosition>& positions) const;
  [[nodiscard]] Result<> check_revision(uint64_t revision, bool allows_closed_role) const;
  Task<Result<>> check_truncation(ThreadIndex thread, ThreadPosition end);
  Task<> load_control_record();
  Task<> store_control_record(ControlRecord record);
  Task<> wait_for_appends();
  Task<> run_erasure(ControlRecord record);
  Task<> finish_erasure();
  // Returns whether the start of any thread moved.
  bool advance_starts();

  const StorageSettings& settings_;
  DiskClient& disk_;
  PageService& pages_;
  Membership& membership_;
  RecordFile control_file_;
  ControlRecord control_;  // Durable.
  SegmentStore segments_;
  RedoContext redo_context_;
  std::deque<RedoThread> threads_;
  TailRecorder tail_recorder_;
  std::array<RedoOffset, kMaxThreadCount> released_offsets_{};
  uint64_t free_disk_size_ = 0;
};

}  // namespace redoguard::storage
