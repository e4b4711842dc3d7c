#include "cluster/apply/page_writer.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

constexpr size_t kMinPendingWriteCount = 4;
constexpr size_t kMaxPendingWriteCount = 8;
constexpr int kTicksPerTimerInterval = 5;

// A pending write holds a copy of its pages here and another in the storage process. The copies of all
// workers take about an eighth of the cache, but at least two of storage's batches, which keep its disk busy.
size_t compute_max_write_count(const ApplierSettings& settings, size_t target_page_count) {
  const uint64_t max_size = std::max(settings.cache_size / 8, 16 * kMebibyte) / settings.worker_count;
  // A write exceeds its target by up to one group.
  const uint64_t write_size = (target_page_count + kGroupPageCount) * kPageSize;
  return std::clamp(max_size / write_size, kMinPendingWriteCount, kMaxPendingWriteCount);
}

}  // namespace

PageWriter::PageWriter(EventLoop& loop, const ShardContext& context, PageCache& cache,
                       VersionArchiver& archiver, ReplacedPageHandler on_replaced_page,
                       std::function<void()> on_progress)
    : context_(context),
      cache_(cache),
      archiver_(archiver),
      on_replaced_page_(std::move(on_replaced_page)),
      max_write_count_(compute_max_write_count(context.settings, get_target_page_count())),
      on_progress_(std::move(on_progress)),
      storage_(loop, context.get_page_storage_address()),
      skip_reporter_(loop, context,
                     [this] {
                       send_covered_writes();
                       report_if_drained();
                     }),
      timer_(loop.create_timer([this] { handle_timer(); })),
      page_scn_limit_(context.recovery_end_scn) {}

void PageWriter::add_dirty_page(CachedPage& page, DirtyState state, Scn scn, double clock) {
  if (!page.is_being_written) ++unwritten_count_;
  DirtyList& list = state == DirtyState::kFormatted ? formatted_ : changed_;
  page.dirty_state = list.state;
  page.first_dirty_scn = scn;
  page.first_dirty_clock = clock;
  list.pages.emplace_hint(list.pages.end(), std::pair(scn, page.page_id), &page);
}

void PageWriter::add_due_group(PageId group_start) {
  if (due_groups_.size() >= cache_.get_capacity()) due_groups_.erase(due_groups_.begin());
  due_groups_.insert(group_start);
}

void PageWriter::add_due_page(PageId page_id) {
  if (due_page_ids_.size() >= cache_.get_capacity()) due_page_ids_.pop_front();
  due_page_ids_.push_back(page_id);
}

void PageWriter::advance_redo_clock(double merged_period_count, uint64_t logged_size) {
  const ApplierSettings& settings = context_.settings;
  const double redo_step = merged_period_count - std::exchange(merged_period_count_, merged_period_count);
  const auto log_size = static_cast<double>(logged_size - std::exchange(logged_size_, logged_size));
  idle_duration_ = {};
  advance_clock(std::max(redo_step, log_size * settings.worker_count / settings.handoff_log_size));
}

void PageWriter::advance_clock(double step) {
  clock_ += step;
  for (DirtyList* list : {&formatted_, &changed_}) {
    const auto page_count = static_cast<double>(list->pages.size());
    list->credit = std::min(list->credit + page_count * step / list->period, page_count);
  }
}

void PageWriter::handle_timer() {
  const ApplierSettings& settings = context_.settings;
  const double redo_step = clock_ - clock_at_timer_start_;
  const Duration timer_interval = kTicksPerTimerInterval * settings.tick_interval;
  idle_duration_ += timer_interval;
  // A short gap between records is not idleness, or a light load would shorten the period.
  const Duration idle_period = settings.idle_checkpoint_interval / 2;
  const std::chrono::duration<double> period =
      idle_duration_ > idle_period ? idle_period : settings.checkpoint_interval;
  advance_clock(std::max(timer_interval / period - redo_step, 0.0));
  send_covered_writes();
  on_progress_();
}

bool PageWriter::is_write_due(const DirtyList& list) const {
  if (list.pages.empty()) return false;
  return list.credit >= context_.settings.io_page_count ||
         clock_ - list.get_oldest_page().first_dirty_clock >= list.period;
}

bool PageWriter::needs_space() const {
  return formatted_.pages.size() + changed_.pages.size() >= cache_.get_capacity() * 11 / 16 ||
         !can_add_dirty_page();
}

void PageWriter::write_due_pages() {
  if (is_draining_ || unwritten_count_ == 0) return;
  while (writes_.size() < max_write_count_) {
    const size_t dirty_count = formatted_.pages.size() + changed_.pages.size();
    const bool prefers_formatted = formatted_.pages.size() * 8 > dirty_count;
    // When both lists are due, the one that holds back the checkpoint goes first.
    const bool is_formatted_older =
        changed_.pages.empty() ||
        (!formatted_.pages.empty() &&
         formatted_.get_oldest_page().first_dirty_scn < changed_.get_oldest_page().first_dirty_scn);
    DirtyList& older = is_formatted_older ? formatted_ : changed_;
    DirtyList& newer = is_formatted_older ? changed_ : formatted_;
    if (is_write_due(older) && copy_oldest_pages(older)) continue;
    if (copy_due_groups() || copy_due_pages()) continue;
    if (is_write_due(newer) && copy_oldest_pages(newer)) continue;
    if (!needs_space()) break;
    if (!(prefers_formatted && copy_oldest_pages(formatted_)) && !copy_oldest_pages(changed_) &&
        !copy_oldest_pages(formatted_)) {
      break;
    }
  }
  start_timer();
}

void PageWriter::start_timer() {
  if (is_draining_ || timer_->is_scheduled()) return;
  clock_at_timer_start_ = clock_;
  timer_->start_after(kTicksPerTimerInterval * context_.settings.tick_interval);
}

size_t PageWriter::get_target_page_count() const {
  return std::min<size_t>(context_.settings.io_page_count, cache_.get_capacity() / 16);
}

void PageWriter::select_page(const DirtyList& list, PageId page_id, std::vector<CachedPage*>& pages) {
  CachedPage* page = cache_.find_page(page_id);
  if (page == nullptr || page->dirty_state != list.state || page->is_being_written ||
      is_write_deferred(*page))
    return;
  page->is_being_written = true;
  pages.push_back(page);
}

void PageWriter::select_group(const DirtyList& list, PageId group_start, std::vector<CachedPage*>& pages) {
  for (uint64_t index = 0; index < kGroupPageCount; ++index)
    select_page(list, {group_start.value + index}, pages);
}

// Takes the oldest pages with their dirty neighbours, which makes the writes of a dense table sequential.
bool PageWriter::copy_oldest_pages(DirtyList& list) {
  std::vector<CachedPage*> pages;
  for (const auto& [key, oldest] : list.pages) {
    if (pages.size() >= get_target_page_count() || is_write_deferred(*oldest)) break;
    if (!oldest->is_being_written) select_group(list, get_group_start(oldest->page_id), pages);
  }
  return copy_pages(list, std::move(pages));
}

bool PageWriter::copy_due_groups() {
  std::vector<CachedPage*> pages;
  while (!due_groups_.empty() && pages.size() < get_target_page_count())
    select_group(changed_, due_groups_.extract(due_groups_.begin()).value(), pages);
  return copy_pages(changed_, std::move(pages));
}

bool PageWriter::copy_due_pages() {
  if (due_page_ids_.size() < get_target_page_count()) return false;
  std::vector<CachedPage*> pages;
  for (; !due_page_ids_.empty() && pages.size() < get_target_page_count(); due_page_ids_.pop_front())
    select_page(changed_, due_page_ids_.front(), pages);
  return copy_pages(changed_, std::move(pages));
}

bool PageWriter::copy_pages(DirtyList& list, std::vector<CachedPage*> pages) {
  if (pages.empty()) return false;
  std::ranges::sort(pages, {}, &CachedPage::page_id);
  PendingWrite write{.request = {.is_urgent = needs_space()}, .pages = std::move(pages)};
  const auto copies = allocate_pages(write.pages.size());
  Page* copy = copies.get();
  for (CachedPage* page : write.pages) {
    *copy = *page->page;
    seal_page(*copy++, context_.database_id, page->page_id);
    write.request.page_ids.push_back(page->page_id);
    write.first_dirty_scn = std::min(write.first_dirty_scn, page->first_dirty_scn);
    write.newest_scn = std::max(write.newest_scn, page->page->header.scn);
    page->dirty_state = DirtyState::kClean;
    const LineMask changed_lines = std::exchange(page->changed_lines, {});
    const std::optional<Scn> read_scn = std::exchange(page->read_scn, std::nullopt);
    if (list.state == DirtyState::kChanged) {
      write.request.changed_lines.push_back(changed_lines);
      write.read_scns.push_back(read_scn);
    }
    list.pages.erase({page->first_dirty_scn, page->page_id});
  }
  write.request.token = context_.token;
  // The checkpoint stays below first_dirty_scn until this write is durable, so recovery repeats the format.
  write.request.may_tear = list.state == DirtyState::kFormatted;
  write.request.pages = share_pages(copies, write.pages.size());
  list.credit = list.pages.empty() ? 0 : list.credit - static_cast<double>(write.pages.size());
  list.credit = std::max(list.credit, -static_cast<double>(kGroupPageCount));
  if (write.newest_scn > page_scn_limit_) {
    context_.on_page_scn_limit_needed(write.newest_scn,
                                      write.request.is_urgent || writes_.size() >= max_write_count_ / 2);
  }
  writes_.push_back(std::move(write));
  read_replaced_pages(writes_.back());
  if (!has_write_failed_) send_covered_writes();
  return true;
}

bool PageWriter::is_predecessor_needed(const CachedPage& page) const {
  return page.uncached_format != HistoryPosition{} &&
         page.first_dirty_scn > context_.min_snapshot_scn->load();
}

// Without readers, waiting for the publication of a format saves the read of its predecessor.
bool PageWriter::is_write_deferred(const CachedPage& page) const {
  return !has_readers_ && is_predecessor_needed(page) && !needs_space();
}

// A failure costs only the reads of old snapshots, so it is not repeated.
void PageWriter::read_replaced_pages(PendingWrite& write) {
  ReadPages request{.token = context_.token, .omits_unused_pages = true};
  for (const CachedPage* page : write.pages) {
    if (is_predecessor_needed(*page)) request.page_ids.push_back(page->page_id);
  }
  if (request.page_ids.empty()) return;
  write.is_reading_replaced_pages = true;
  storage_.send_request(
      request, context_.settings.storage_timeout, [this, &write](const Result<PageImages>& images) {
        for (size_t index = 0; images && index < images->page_ids.size(); ++index) {
          const PageId page_id = images->page_ids[index];
          const ByteSpan image =
              images->pages.get_span().substr(std::min(index * kPageSize, images->pages.size()), kPageSize);
          const CachedPage* page = cache_.find_page(page_id);
          if (page != nullptr && validate_page(image, context_.database_id, page_id))
            on_replaced_page_(*page, load_unaligned<Page>(image.data()));
        }
        write.is_reading_replaced_pages = false;
        if (!has_write_failed_) send_covered_writes();
      });
}

void PageWriter::set_page_scn_limit(Scn limit) {
  page_scn_limit_ = limit;
  send_covered_writes();
}

void PageWriter::send_covered_writes() {
  // A report that arrived after the write of a later format would invalidate the new page.
  if (skip_reporter_.has_unrecorded_changes()) return;
  for (auto write = writes_.begin(); write != writes_.end() && !is_draining_; ++write) {
    if (write->is_in_flight || write->is_reading_replaced_pages) continue;
    if (!write->archive_sequence) write->archive_sequence = archiver_.get_end_sequence();
    if (archiver_.request_copy(*write->archive_sequence) || write->newest_scn > page_scn_limit_) continue;
    send_write(write);
  }
}

// The margin is for workers that read more than their share.
bool PageWriter::was_read_recently(const CachedPage& page) const {
  const ApplierSettings& settings = context_.settings;
  return (cache_.get_insert_count() - page.insert_number) * kPageSize * settings.worker_count <
         settings.recent_pages_size * 3 / 4;
}

void PageWriter::send_write(std::list<PendingWrite>::iterator write) {
  write->is_in_flight = true;
  std::vector<std::optional<Scn>> base_scns = std::exchange(write->read_scns, {});
  for (size_t index = 0; index < base_scns.size(); ++index) {
    if (!was_read_recently(*write->pages[index])) base_scns[index].reset();
  }
  const Duration timeout = context_.settings.storage_timeout;
  if (std::ranges::none_of(base_scns, &std::optional<Scn>::has_value)) {
    return storage_.send_request(write->request, timeout,
                                 std::bind_front(&PageWriter::finish_write, this, write));
  }
  storage_.send_request(omit_unchanged_lines(write->request, std::move(base_scns)), timeout,
                        [this, write](const Result<EmptyResponse>& response) {
                          if (response || response.error().code != ErrorCode::kNotFound)
                            return finish_write(write, response);
                          write->is_in_flight = false;
                          send_covered_writes();
                          report_if_drained();
                        });
}

void PageWriter::finish_write(std::list<PendingWrite>::iterator write,
                              const Result<EmptyResponse>& response) {
  write->is_in_flight = false;
  if (!response && !has_write_failed_)
    spdlog::warn("page write failed, retrying: {}", response.error().message);
  has_write_failed_ = !response;
  if (response) {
    for (CachedPage* page : write->pages) {
      page->is_being_written = false;
      page->uncached_format = {};
      if (page->is_unwritten()) continue;
      --unwritten_count_;
      if (write->request.may_tear) cache_.mark_probationary(*page);
    }
    writes_.erase(write);
    on_progress_();
  }
  report_if_drained();
}

Scn PageWriter::get_first_unwritten_scn(DirtyState state) const {
  const bool is_formatted = state == DirtyState::kFormatted;
  const DirtyList& list = is_formatted ? formatted_ : changed_;
  Scn scn = list.pages.empty() ? kMaxScn : list.get_oldest_page().first_dirty_scn;
  for (const PendingWrite& write : writes_) {
    if (write.request.may_tear == is_formatted) scn = std::min(scn, write.first_dirty_scn);
  }
  return scn;
}

void PageWriter::drain_writes(std::function<void()> on_drained) {
  is_draining_ = true;
  skip_reporter_.stop_requests();
  on_drained_ = std::move(on_drained);
  report_if_drained();
}

void PageWriter::report_if_drained() {
  if (on_drained_ && !skip_reporter_.is_request_in_flight() &&
      std::ranges::none_of(writes_, &PendingWrite::is_in_flight))
    std::exchange(on_drained_, {})();
}

}  // namespace redoguard
