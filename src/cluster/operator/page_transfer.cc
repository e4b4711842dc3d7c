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

PageImages skip_corrupt_pages(const PageImages& images, const PageTransfer& transfer) {
  PageImages result{.unchanged_pages = images.unchanged_pages, .unchanged_scns = images.unchanged_scns};
  Bytes pages;
  for (size_t index = 0; index < images.page_ids.size(); ++index) {
    const PageId page_id = images.page_ids[index];
    const ByteSpan page = images.pages.get_span().substr(index * kPageSize, kPageSize);
    const bool is_skipped =
        !validate_page(page, transfer.source.database_id, page_id) && transfer.may_skip_page(page_id);
    if (is_skipped && transfer.options.omits_holes) continue;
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

Task<Result<>> transfer_pages(const PageTransfer& transfer, const std::vector<PageId>& page_ids,
                              const PageSink& sink, std::vector<PageId>& unread_page_ids) {
  OperatorContext& context = transfer.source.context;
  const OperatorSettings& settings = context.settings;
  const auto start_read = [&](std::span<const PageId> batch) {
    return transfer.source.send_read(ReadPages{.page_ids = {batch.begin(), batch.end()},
                                               .omits_unused_pages = transfer.options.omits_holes,
                                               .unchanged_scn = transfer.options.unchanged_scn,
                                               .trusts_page_scns = transfer.options.trusts_page_scns});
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
    if (!images) co_return get_outcome(images);
    const bool is_last_attempt = read.attempt_count == kPageReadAttemptCount;
    if (is_last_attempt) *images = skip_corrupt_pages(*images, transfer);
    const Result<> validity = validate_images(*images, transfer.source.database_id);
    if (validity) {
      if (!images->page_ids.empty() || !images->unchanged_pages.empty())
        writes.push_back(sink(std::move(*images)));
    } else if (!is_last_attempt) {
      reads.push_front({read.page_ids, start_read(read.page_ids), read.attempt_count + 1});
    } else {
      while (!writes.empty()) {
        const Result<> outcome = co_await wait_for_oldest_write(context, writes);
        if (!outcome) co_return outcome;
      }
      unread_page_ids.assign(read.page_ids.data(), std::to_address(page_ids.end()));
      co_return validity;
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
