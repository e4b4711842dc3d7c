#include "cluster/storage/pages/page_service.h"

namespace redoguard::storage {
namespace {

CorruptionReporter make_corruption_reporter(EventLoop& main_loop, CorruptionRegistry& registry) {
  return {[&main_loop, &registry](const Corruption& corruption) {
            main_loop.post_task([&registry, corruption] { registry.record_corruption(corruption); });
          },
          [&main_loop, &registry](const Corruption& corruption) {
            main_loop.post_task([&registry, corruption] { registry.remove_corruption(corruption); });
          }};
}

}  // namespace

PageService::PageService(EventLoop& main_loop, DiskClient& disk, CorruptionRegistry& registry,
                         const StorageSettings& settings)
    : main_loop_(main_loop),
      page_loop_(disk.get_loop()),
      store_(
          disk, settings,
          [this](PageStatus status) { main_loop_.post_task([this, status = status] { status_ = status; }); },
          make_corruption_reporter(main_loop, registry)),
      deleter_(page_loop_, store_, settings,
               [this](Scn scn) { main_loop_.post_task([this, scn] { requested_deletion_scn_ = scn; }); }),
      version_files_(disk, settings) {}

Task<> PageService::report_completion(Task<> task, Future<bool> completion) {
  co_await task;
  main_loop_.post_task([completion] { completion.set_value(true); });
}

Future<bool> PageService::run_on_page_loop(std::function<Task<>()> create_task) {
  Future<bool> completion;
  page_loop_.post_task([this, completion, create_task = std::move(create_task)] {
    tasks_.start_task(report_completion(create_task(), completion));
  });
  return completion;
}

Future<bool> PageService::recover_pages(uint64_t data_file_size, DatabaseId database_id,
                                        PageScnLogPosition log_position) {
  return run_on_page_loop(
      [=, this] { return store_.recover_pages(data_file_size, database_id, log_position); });
}

void PageService::enable_format_search(Scn recovery_end_scn,
                                       std::function<Task<PageBatch>(std::vector<PageId>)> search_formats) {
  search_formats_ = std::move(search_formats);
  const auto start_search = [this](const std::vector<PageId>& page_ids) {
    Future<PageBatch> result;
    main_loop_.post_task([=, this] { main_loop_tasks_.start_task(run_format_search(page_ids, result)); });
    return result;
  };
  page_loop_.post_task(
      [=, this] { store_.get_invalid_pages().enable_format_search(recovery_end_scn, start_search); });
}

Task<> PageService::run_format_search(std::vector<PageId> page_ids, Future<PageBatch> result) {
  Task<PageBatch> search = search_formats_(std::move(page_ids));
  PageBatch pages = co_await search;
  page_loop_.post_task([result, pages = std::move(pages)] { result.set_value(pages); });
}

Future<bool> PageService::check_known_corruption() {
  return run_on_page_loop([this] { return store_.check_known_corruption(); });
}

Future<Result<EmptyResponse>> PageService::write_pages(const WritePages& request) {
  Future<Result<EmptyResponse>> completion;
  page_loop_.post_task([=, this] {
    store_.serve_request(request, [this, completion](const Result<EmptyResponse>& response) {
      main_loop_.post_task([=] { completion.set_value(response); });
    });
  });
  return completion;
}

Future<bool> PageService::wait_for_writes() {
  return run_on_page_loop([this] { return store_.wait_for_writes(); });
}

template <typename T>
Task<> PageService::report_result(Task<T> task, Future<T> result) {
  T value = co_await task;
  main_loop_.post_task([result, value = std::move(value)] { result.set_value(value); });
}

void PageService::enable_repair(
    std::function<void(std::vector<PageVersion>, std::function<void(PageBatch)>)> fetch_versions) {
  const auto start_fetch = [this, fetch_versions =
                                      std::move(fetch_versions)](const std::vector<PageVersion>& versions) {
    Future<PageBatch> result;
    const auto report_pages = [this, result](PageBatch pages) {
      page_loop_.post_task([result, pages = std::move(pages)] { result.set_value(pages); });
    };
    main_loop_.post_task([=] { fetch_versions(versions, report_pages); });
    return result;
  };
  page_loop_.post_task([=, this] { store_.enable_repair(start_fetch); });
}

Future<std::vector<CorruptPage>> PageService::retry_repairs(size_t max_count) {
  Future<std::vector<CorruptPage>> result;
  page_loop_.post_task(
      [=, this] { tasks_.start_task(report_result(store_.retry_repairs(max_count), result)); });
  return result;
}

Future<bool> PageService::replace_corrupt_pages(ReplacementPages pages) {
  return run_on_page_loop([this, pages = std::move(pages)] { return store_.replace_corrupt_pages(pages); });
}

Future<PageScnLogPosition> PageService::flush_page_scns() {
  Future<PageScnLogPosition> result;
  page_loop_.post_task(
      [this, result] { tasks_.start_task(report_result(store_.flush_page_scns(), result)); });
  return result;
}

void PageService::set_checkpoint_scn(Scn scn) {
  page_loop_.post_task([=, this] { store_.set_checkpoint_scn(scn); });
}

void PageService::delete_pages(PageDeletion deletion) {
  page_loop_.post_task(
      [this, deletion = std::move(deletion)]() mutable { deleter_.add_deletion(std::move(deletion)); });
}

void PageService::set_page_deletion_scn(Scn scn) {
  page_loop_.post_task([=, this] { deleter_.set_permitted_scn(scn); });
}

Future<bool> PageService::discard_pages() {
  return run_on_page_loop([this] { return store_.discard_pages(); });
}

void PageService::set_writer(std::optional<FencingToken> token, DatabaseId database_id, bool is_applier) {
  page_loop_.post_task([=, this] {
    store_.set_writer(token, database_id, is_applier);
    version_files_.set_token(token, !is_applier);
  });
}

template <typename Request, typename Handler>
void PageService::route_request(RequestRouter& router, Handler& handler) {
  router.route_request<Request>(page_loop_, [&handler](Request request, auto respond) {
    handler.serve_request(std::move(request), std::move(respond));
  });
}

void PageService::route_requests(RequestRouter& router) {
  route_request<ReadPages>(router, store_);
  route_request<WritePages>(router, store_);
  route_request<WritePageLines>(router, store_);
  route_request<RecordSkippedChanges>(router, store_);
  route_request<ListStoredPages>(router, store_);
  route_request<ProbeDataFiles>(router, store_);
  route_request<OpenHandoffLog>(router, store_);
  route_request<ReadHandoffChanges>(router, store_);
  route_request<OpenVersions>(router, version_files_);
  route_request<WriteVersions>(router, version_files_);
  route_request<ReadVersions>(router, version_files_);
  route_request<RemoveVersions>(router, version_files_);
  route_request<WriteRegistrations>(router, version_files_);
  route_request<ReadRegistrations>(router, version_files_);
  router.configure_page_server([this](RpcServer& server) {
    server.handle_notification<AppendHandoffSegment>(
        [this](const AppendHandoffSegment& message, PeerId /*peer*/) {
          store_.append_handoff_segment(message);
        });
    server.handle_notification<InvalidateHandoffLog>(
        [this](const InvalidateHandoffLog& message, PeerId /*peer*/) {
          store_.invalidate_handoff_log(message);
        });
  });
}

}  // namespace redoguard::storage
