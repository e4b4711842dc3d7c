#include "cluster/apply/page_loader.h"

#include <spdlog/spdlog.h>

#include "common/protocol/storage_messages.h"

namespace redoguard {
namespace {

constexpr size_t kMaxReadCount = 4;
constexpr size_t kMaxLoggedDamageCount = 16;

}  // namespace

PageLoader::PageLoader(EventLoop& loop, const ShardContext& context, PageCache& cache,
                       HandoffReader& handoff_reader,
                       std::function<void(const std::vector<CachedPage*>&)> on_loaded)
    : context_(context),
      cache_(cache),
      handoff_reader_(handoff_reader),
      on_loaded_(std::move(on_loaded)),
      storage_(loop, context.get_page_storage_address()),
      retry_timer_(loop.create_timer([this] {
        for (auto& [pages, is_background] : std::exchange(failed_reads_, {}))
          send_read(std::move(pages), is_background);
      })),
      load_limit_(std::min(cache.get_capacity() / 16, kMaxReadCount * context.settings.io_page_count)) {}

CachedPage& PageLoader::queue_page(PageId page_id) {
  CachedPage& page = cache_.insert_page(page_id);
  page.is_read_queued = true;
  queued_pages_.emplace(page_id, &page);
  return page;
}

void PageLoader::load_page(CachedPage& page) {
  page.is_read_queued = false;
  queued_pages_.erase(page.page_id);
  ++load_count_;
  unsent_pages_.push_back(&page);
  if (unsent_pages_.size() >= context_.settings.io_page_count) send_reads();
}

void PageLoader::send_reads() {
  if (unsent_pages_.empty()) return;
  std::ranges::sort(unsent_pages_, {}, &CachedPage::page_id);
  send_read(std::exchange(unsent_pages_, {}), false);
}

void PageLoader::send_queued_reads() {
  if (is_reading_queued_pages_ || queued_pages_.empty()) return;
  std::vector<CachedPage*> pages;
  auto next = queued_pages_.lower_bound(next_queued_page_id_);
  // The buffered changes of all these pages are applied at once, so their before-images must fit into the
  // history.
  const ApplierSettings& settings = context_.settings;
  const auto max_count = std::clamp<size_t>(
      settings.version_history_size / settings.worker_count / kPageSize / 4, 1, settings.io_page_count);
  while (!queued_pages_.empty() && pages.size() < max_count) {
    if (next == queued_pages_.end()) next = queued_pages_.begin();
    pages.push_back(next->second);
    pages.back()->is_read_queued = false;
    next = queued_pages_.erase(next);
  }
  next_queued_page_id_ = {pages.back()->page_id.value + 1};
  is_reading_queued_pages_ = true;
  send_read(std::move(pages), true);
}

void PageLoader::send_read(std::vector<CachedPage*> pages, bool is_background) {
  ReadPages request{.token = context_.token};
  for (const CachedPage* page : pages) request.page_ids.push_back(page->page_id);
  auto handle_response = [this, pages = std::move(pages), is_background](Result<PageImages> images) {
    if (images && images->pages.size() != pages.size() * kPageSize) {
      images = make_error(ErrorCode::kCorruption, "size={} does not match page_count={}",
                          images->pages.size(), pages.size());
    }
    if (!images && !has_read_failed_) spdlog::warn("page read failed, retrying: {}", images.error().message);
    has_read_failed_ = !images;
    if (!images) {
      failed_reads_.emplace_back(pages, is_background);
      if (!retry_timer_->is_scheduled()) retry_timer_->start_after(context_.settings.tail_poll_interval);
      return;
    }
    for (size_t index = 0; index < pages.size(); ++index) {
      install_page(*pages[index], images->pages.get_span().substr(index * kPageSize, kPageSize));
      pages[index]->is_outdated =
          std::ranges::count(images->outdated_page_ids.value, pages[index]->page_id) != 0;
    }
    if (is_background) {
      is_reading_queued_pages_ = false;
    } else {
      load_count_ -= pages.size();
    }
    on_loaded_(pages);
  };
  handoff_reader_.read_pages(request.page_ids, [this, request, handle_response = std::move(handle_response)] {
    storage_.send_request(request, context_.settings.storage_timeout, handle_response);
  });
}

void PageLoader::install_page(CachedPage& page, ByteSpan image) {
  if (damaged_page_ids_.contains(page.page_id)) return mark_damaged(page);
  if (const auto valid = validate_page(image, context_.database_id, page.page_id); !valid) {
    if (damaged_page_ids_.size() < kMaxLoggedDamageCount) {
      spdlog::error("page is unreadable until redo formats it: {}", valid.error().message);
    }
    return mark_damaged(page);
  }
  std::memcpy(static_cast<void*>(page.page), image.data(), kPageSize);
  page.state = PageState::kValid;
  page.read_scn = page.page->header.scn;
  page.metadata.dependencies = ScnVector::make_uniform(page.page->header.scn, context_.stream_count);
}

void PageLoader::read_stored_page(PageId page_id, std::function<void(const char*)> callback) {
  ++load_count_;
  storage_.send_request(ReadPages{{page_id}, context_.token}, context_.settings.storage_timeout,
                        [this, page_id, callback = std::move(callback)](const Result<PageImages>& images) {
                          --load_count_;
                          const bool is_valid = images && validate_page(images->pages.get_span(),
                                                                        context_.database_id, page_id);
                          callback(is_valid ? images->pages.data() : nullptr);
                          on_loaded_({});
                        });
}

void PageLoader::mark_damaged(CachedPage& page) {
  page.state = PageState::kDamaged;
  page.metadata = {};
  page.images = {};
  page.stored_history.reset();
  damaged_page_ids_.insert(page.page_id);
}

}  // namespace redoguard
