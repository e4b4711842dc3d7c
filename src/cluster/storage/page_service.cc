#include "cluster/storage/page_service.h"

namespace redoguard::storage {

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

Future<bool> PageService::recover_pages(uint64_t data_file_size, DatabaseId database_id) {
  return run_on_page_loop([=, this] { return store_.recover_pages(data_file_size, database_id); });
}

Future<bool> PageService::wait_for_writes() {
  return run_on_page_loop([this] { return store_.wait_for_writes(); });
}

Future<bool> PageService::flush_page_scns() {
  return run_on_page_loop([this] { return store_.flush_page_scns(); });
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

void PageService::set_writer(std::optional<FencingToken> token, DatabaseId database_id) {
  page_loop_.post_task([=, this] {
    store_.set_writer(token, database_id);
    version_files_.set_token(token);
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
  route_request<ListStoredPages>(router, store_);
  route_request<ProbeDataFiles>(router, store_);
  route_request<OpenHandoffLog>(router, store_);
  route_request<ReadHandoffChanges>(router, store_);
  route_request<WriteVersions>(router, version_files_);
  route_request<ReadVersions>(router, version_files_);
  route_request<RemoveVersions>(router, version_files_);
  router.configure_page_server([this](RpcServer& server) {
    server.handle_notification<AppendHandoffSegment>(
        [this](const AppendHandoffSegment& message, PeerId /*peer*/) {
          store_.append_handoff_segment(message);
        });
  });
}

}  // namespace redoguard::storage
