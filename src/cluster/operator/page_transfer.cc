#include "cluster/operator/page_transfer.h"

namespace redoguard {
namespace {

// A read that overlaps a write of the same page can return a mix of both versions.
constexpr int kPageReadAttemptCount = 20;

}  // namespace

Task<Result<std::vector<PageId>>> list_stored_pages(OperatorContext& context, const std::string& site,
                                                    PageId& next_page_id, PageId limit) {
  const ListStoredPages request{
      {next_page_id, std::min(limit, PageId{next_page_id.value + kMaxListedPageCount})}};
  const Result<PageRanges> stored =
      co_await context.clients.send_storage_request(site, request, context.settings.request_timeout);
  if (!stored) co_return tl::unexpected(stored.error());
  context.restart_timeout();
  std::vector<PageId> page_ids;
  for (const PageRange& range : stored->ranges) {
    for (next_page_id = range.start; next_page_id < range.end; ++next_page_id.value) {
      if (page_ids.size() == context.settings.copy_progress_page_count) co_return page_ids;
      page_ids.push_back(next_page_id);
    }
  }
  next_page_id = request.range.end;
  co_return page_ids;
}

Task<Result<>> transfer_pages(OperatorContext& context, const PageTransfer& transfer,
                              const std::vector<PageId>& page_ids) {
  const OperatorSettings& settings = context.settings;
  const auto start_read = [&](std::vector<PageId> batch) {
    const ReadPages request{.page_ids = std::move(batch), .omits_unused_pages = transfer.skips_unused_pages};
    return context.clients.send_request(transfer.source_site, {}, Service::kPageStorage, request,
                                        settings.request_timeout);
  };
  struct Read {
    Future<Result<PageImages>> response;
    int attempt_count = 1;
  };
  std::deque<Read> reads;
  std::deque<Future<Result<EmptyResponse>>> writes;
  for (auto next = page_ids.begin(); next != page_ids.end() || !reads.empty() || !writes.empty();) {
    while (next != page_ids.end() && reads.size() < settings.copy_batch_count) {
      const auto end = next + std::min<ptrdiff_t>(settings.copy_batch_page_count, page_ids.end() - next);
      reads.push_back({start_read({std::exchange(next, end), end})});
    }
    if (reads.empty() || writes.size() >= settings.copy_batch_count) {
      const auto write = writes.front();
      writes.pop_front();
      const Result<EmptyResponse> response = co_await write;
      if (!response) co_return get_outcome(response);
      context.restart_timeout();
      continue;
    }

    const Read read = std::move(reads.front());
    reads.pop_front();
    const Result<PageImages> images = co_await read.response;
    if (!images) co_return tl::unexpected(images.error());
    // A torn page of the target is copied again, because the progress is stored later.
    WritePages request{.token = transfer.target_token, .may_tear = true, .is_urgent = true};
    std::vector<PageId> invalid_page_ids;
    Bytes pages;
    pages.reserve(images->pages.size());
    for (size_t index = 0; index < images->page_ids.size(); ++index) {
      const PageId page_id = images->page_ids[index];
      const ByteSpan page = images->pages.get_span().substr(index * kPageSize, kPageSize);
      const Result<> validity = validate_page(page, transfer.database_id, page_id);
      if (!validity && read.attempt_count == kPageReadAttemptCount) co_return validity;
      if (!validity) {
        invalid_page_ids.push_back(page_id);
      } else {
        request.page_ids.push_back(page_id);
        pages.append(page);
      }
    }
    if (!invalid_page_ids.empty()) reads.push_back({start_read(invalid_page_ids), read.attempt_count + 1});
    if (request.page_ids.empty()) continue;
    request.pages = SharedBytes(std::move(pages));
    writes.push_back(context.clients.send_request(transfer.target_site, {}, Service::kPageStorage, request,
                                                  settings.request_timeout));
  }
  co_return Result<>();
}

Task<Result<>> check_transferred_pages(OperatorContext& context, const PageTransfer& transfer,
                                       const std::vector<PageId>& page_ids) {
  for (auto next = page_ids.begin(); next != page_ids.end();) {
    const auto end =
        next + std::min<ptrdiff_t>(context.settings.copy_batch_page_count, page_ids.end() - next);
    const ReadPages request{{std::exchange(next, end), end}};
    const Result<PageImages> images = co_await context.clients.send_storage_request(
        transfer.target_site, request, context.settings.request_timeout);
    if (!images) co_return tl::unexpected(images.error());
    for (size_t index = 0; index < request.page_ids.size(); ++index) {
      const ByteSpan page = images->pages.get_span().substr(index * kPageSize, kPageSize);
      if (validate_page(page, transfer.database_id, request.page_ids[index])) continue;
      co_return make_error(ErrorCode::kUnavailable, "site {} has not stored a copied page: page_id={}",
                           transfer.target_site, request.page_ids[index]);
    }
    context.restart_timeout();
  }
  co_return Result<>();
}

}  // namespace redoguard
