#include "cluster/storage/page_service.h"

namespace redoguard::storage {
namespace {

PageImages omit_unchanged_pages(const PageImages& images, DatabaseId database_id, Scn unchanged_scn) {
  PageImages result;
  Bytes pages;
  for (size_t index = 0; index < images.page_ids.size(); ++index) {
    const PageId page_id = images.page_ids[index];
    const ByteSpan page = images.pages.get_span().substr(index * kPageSize, kPageSize);
    if (load_unaligned<PageHeader>(page.data()).scn <= unchanged_scn &&
        validate_page(page, database_id, page_id)) {
      append_page_range(result.unchanged_pages, {page_id, {page_id.value + 1}});
      result.unchanged_scns.push_back(load_unaligned<PageHeader>(page.data()).scn);
    } else {
      result.page_ids.push_back(page_id);
      pages.append(page);
    }
  }
  result.pages = SharedBytes(std::move(pages));
  return result;
}

}  // namespace

PageService::PageService(EventLoop& main_loop, DiskClient& disk, const StorageSettings& settings)
    : main_loop_(main_loop),
      page_loop_(disk.get_loop()),
      store_(disk, settings,
             [this](PageStatus status) {
               main_loop_.post_task([this, status = std::move(status)] { status_ = status; });
             }),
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

Future<bool> PageService::check_known_damage() {
  return run_on_page_loop([this] { return store_.check_known_damage(); });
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

Task<> PageService::run_page_scn_flush(Future<PageScnLogPosition> result) {
  const PageScnLogPosition position = co_await store_.flush_page_scns();
  main_loop_.post_task([result, position] { result.set_value(position); });
}

Future<PageScnLogPosition> PageService::flush_page_scns() {
  Future<PageScnLogPosition> result;
  page_loop_.post_task([this, result] { tasks_.start_task(run_page_scn_flush(result)); });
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
    database_id_ = database_id;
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
  router.route_request<ReadPages>(page_loop_, [this](ReadPages request, ResultCallback<PageImages> respond) {
    const Scn scn = request.unchanged_scn;
    store_.serve_request(std::move(request),
                         [this, scn, respond = std::move(respond)](Result<PageImages> images) {
                           if (images && scn != Scn{})
                             images = omit_unchanged_pages(*images, database_id_, scn);
                           respond(std::move(images));
                         });
  });
  route_request<WritePages>(router, store_);
  route_request<RecordSkippedChanges>(router, store_);
  route_request<ListStoredPages>(router, store_);
  route_request<ProbeDataFiles>(router, store_);
  route_request<OpenHandoffLog>(router, store_);
  route_request<ReadHandoffChanges>(router, store_);
  route_request<OpenVersions>(router, version_files_);
  route_request<WriteVersions>(router, version_files_);
  route_request<ReadVersions>(router, version_files_);
  route_request<RemoveVersions>(router, version_files_);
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
