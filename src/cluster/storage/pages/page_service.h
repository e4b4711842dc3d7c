#pragma once

#include "cluster/storage/integrity/corruption_registry.h"
#include "cluster/storage/pages/page_deleter.h"
#include "cluster/storage/pages/version_files.h"
#include "cluster/storage/request_router.h"

namespace redoguard::storage {

// The main loop's handle to the PageStore. Calls reach the page loop in order.
class PageService {
 public:
  // `disk` belongs to the page loop.
  PageService(EventLoop& main_loop, DiskClient& disk, CorruptionRegistry& registry,
              const StorageSettings& settings);

  Future<bool> recover_pages(uint64_t data_file_size, DatabaseId database_id,
                             PageScnLogPosition log_position);
  // See InvalidPages. `search_formats` runs on the main loop.
  void enable_format_search(Scn recovery_end_scn,
                            std::function<Task<PageBatch>(std::vector<PageId>)> search_formats);
  Future<bool> check_known_corruption();
  // See PageStore for these three. `fetch_versions` and its callback run on the main loop.
  void enable_repair(
      std::function<void(std::vector<PageVersion>, std::function<void(PageBatch)>)> fetch_versions);
  Future<std::vector<CorruptPage>> retry_repairs(size_t max_count);
  Future<bool> replace_corrupt_pages(ReplacementPages pages);
  void route_requests(RequestRouter& router);
  void set_writer(std::optional<FencingToken> token, DatabaseId database_id, bool is_applier);
  void set_checkpoint_scn(Scn scn);
  Future<PageScnLogPosition> flush_page_scns();
  Future<Result<EmptyResponse>> write_pages(const WritePages& request);
  Future<bool> wait_for_writes();
  Future<bool> discard_pages();
  void delete_pages(PageDeletion deletion);
  // A deletion waits until set_page_deletion_scn has passed this SCN. 0 if none has asked since the last
  // call.
  [[nodiscard]] Scn take_requested_deletion_scn() { return std::exchange(requested_deletion_scn_, {}); }
  void set_page_deletion_scn(Scn scn);
  [[nodiscard]] const PageStatus& get_status() const { return status_; }

 private:
  template <typename Request, typename Handler>
  void route_request(RequestRouter& router, Handler& handler);
  Future<bool> run_on_page_loop(std::function<Task<>()> create_task);
  Task<> report_completion(Task<> task, Future<bool> completion);
  template <typename T>
  Task<> report_result(Task<T> task, Future<T> result);
  Task<> run_format_search(std::vector<PageId> page_ids, Future<PageBatch> result);

  EventLoop& main_loop_;
  EventLoop& page_loop_;
  PageStatus status_;
  Scn requested_deletion_scn_;
  std::function<Task<PageBatch>(std::vector<PageId>)> search_formats_;
  TaskScope main_loop_tasks_;

  // Used on the page loop.
  PageStore store_;
  PageDeleter deleter_;
  VersionFiles version_files_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
