#include "cluster/operator/page_transfer.h"

#include "cluster/operator/pending_writes.h"

namespace redoguard {
namespace {

// A read that overlaps a write of the same page can return a mix of both versions.
constexpr int kPageReadAttemptCount = 20;

Result<> validate_images(const PageImages& images, DatabaseId database_id) {
  Result<> validity;
  for (size_t index = 0; validity && index < images.page_ids.size(); ++index) {
    validity = validate_page(images.pages.get_span().substr(index * kPageSize, kPageSize), database_id,
                             images.page_ids[index]);
  }
  return validity;
}

PageImages skip_damaged_pages(const PageImages& images, const PageTransfer& transfer) {
  PageImages result{.unchanged_pages = images.unchanged_pages, .unchanged_scns = images.unchanged_scns};
  Bytes pages;
  for (size_t index = 0; index < images.page_ids.size(); ++index) {
    const PageId page_id = images.page_ids[index];
    const ByteSpan page = images.pages.get_span().substr(index * kPageSize, kPageSize);
    const bool is_skipped =
        !validate_page(page, transfer.database_id, page_id) && transfer.may_skip_page(page_id);
    if (is_skipped && transfer.skips_unused_pages) continue;
    result.page_ids.push_back(page_id);
    if (!is_skipped) pages.append(page);
    pages.resize(result.page_ids.size() * kPageSize);
  }
  result.pages = SharedBytes(std::move(pages));
  return result;
}

}  // namespace

WritePages make_page_write(PageImages images, FencingToken token, bool is_rewind) {
  // A torn page of the target is copied again, because the progress is stored later.
  return {.token = token,
          .may_tear = true,
          .page_ids = std::move(images.page_ids),
          .pages = std::move(images.pages),
          .is_urgent = true,
          .is_rewind = is_rewind};
}

PageSink make_site_page_sink(OperatorContext& context, std::string site, FencingToken token, bool is_rewind) {
  return [&context, site = std::move(site), token, is_rewind](PageImages images) {
    return context.clients.send_request(site, {}, Service::kPageStorage,
                                        make_page_write(std::move(images), token, is_rewind),
                                        context.settings.request_timeout);
  };
}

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
                              const std::vector<PageId>& page_ids, const PageSink& sink) {
  const OperatorSettings& settings = context.settings;
  const auto start_read = [&](std::span<const PageId> batch) {
    const ReadPages request{.page_ids = {batch.begin(), batch.end()},
                            .omits_unused_pages = transfer.skips_unused_pages,
                            .unchanged_scn = transfer.unchanged_scn};
    return context.clients.send_request(transfer.source_site, {}, Service::kPageStorage, request,
                                        settings.request_timeout);
  };
  struct Read {
    std::span<const PageId> page_ids;
    Future<Result<PageImages>> response;
    int attempt_count = 1;
  };
  std::deque<Read> reads;
  PendingWrites writes;
  for (auto next = page_ids.begin(); next != page_ids.end() || !reads.empty() || !writes.empty();) {
    while (next != page_ids.end() && reads.size() < settings.copy_batch_count) {
      const auto end = next + std::min<ptrdiff_t>(settings.copy_batch_page_count, page_ids.end() - next);
      const std::span batch(std::exchange(next, end), end);
      reads.push_back({batch, start_read(batch)});
    }
    if (reads.empty() || writes.size() >= settings.copy_batch_count) {
      const Result<> outcome = co_await wait_for_oldest_write(context, writes);
      if (!outcome) co_return outcome;
      continue;
    }

    const Read read = std::move(reads.front());
    reads.pop_front();
    Result<PageImages> images = co_await read.response;
    if (!images) co_return tl::unexpected(images.error());
    if (read.attempt_count == kPageReadAttemptCount && transfer.may_skip_page)
      *images = skip_damaged_pages(*images, transfer);
    if (Result<> validity = validate_images(*images, transfer.database_id); !validity) {
      if (read.attempt_count == kPageReadAttemptCount) co_return validity;
      reads.push_front({read.page_ids, start_read(read.page_ids), read.attempt_count + 1});
    } else if (!images->page_ids.empty() || !images->unchanged_pages.empty()) {
      writes.push_back(sink(std::move(*images)));
    }
  }
  co_return Result<>();
}

Task<Result<>> check_transferred_pages(OperatorContext& context, const std::string& site,
                                       DatabaseId database_id, const std::vector<PageId>& page_ids) {
  for (auto next = page_ids.begin(); next != page_ids.end();) {
    const auto end =
        next + std::min<ptrdiff_t>(context.settings.copy_batch_page_count, page_ids.end() - next);
    const ReadPages request{{std::exchange(next, end), end}};
    const Result<PageImages> images =
        co_await context.clients.send_storage_request(site, request, context.settings.request_timeout);
    if (!images) co_return tl::unexpected(images.error());
    if (const Result<> validity = validate_images(*images, database_id); !validity) {
      co_return make_error(ErrorCode::kUnavailable, "site {} has not stored a copied page: {}", site,
                           validity.error().message);
    }
    context.restart_timeout();
  }
  co_return Result<>();
}

}  // namespace redoguard
