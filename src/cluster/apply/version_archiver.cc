#include "cluster/apply/version_archiver.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cluster/apply/snapshot_registry.h"

namespace redoguard {
namespace {

constexpr size_t kStepPageCount = 32;
// Steps are a tick apart. They follow each other at once when a page write waits, or the queue has outlasted
// this fraction of the history.
constexpr uint64_t kUrgentHistoryDivisor = 8;
constexpr size_t kUrgentStepPageCount = 256;
constexpr uint64_t kMaxAwaitedPageCount = 4 * kUrgentStepPageCount;

}  // namespace

VersionArchiver::VersionArchiver(EventLoop& loop, const ShardContext& context, const PageCache& cache,
                                 VersionHistory& history, VersionStore& store, QueryHandler submit_query,
                                 std::function<void()> on_progress)
    : loop_(loop),
      context_(context),
      cache_(cache),
      history_(history),
      store_(store),
      submit_query_(std::move(submit_query)),
      on_progress_(std::move(on_progress)),
      marks_{{history.get_end_position(), {}, loop.get_time()}},
      timer_(loop.create_timer([this] { run_step(); })),
      inheritance_timer_(loop.create_timer([this] {
        has_unneeded_versions_ = true;
        schedule_step();
      })) {
  inheritance_timer_->start_after(SnapshotRegistry::kGracePeriod);
}

void VersionArchiver::set_snapshots(const std::vector<Scn>& snapshot_scns) {
  absl::erase_if(snapshots_,
                 [&](const auto& entry) { return !std::ranges::binary_search(snapshot_scns, entry.first); });
  for (const Scn scn : snapshot_scns) {
    // A snapshot of an earlier applier may already be older than `long_snapshot_age`.
    const bool is_inherited = !has_commit_point_ || scn < context_.recovery_end_scn;
    snapshots_.try_emplace(scn, loop_.get_time() + (is_inherited ? 0s : context_.settings.long_snapshot_age));
  }
  schedule_step();
}

void VersionArchiver::record_first_commit_point() {
  has_commit_point_ = true;
  update_pinned_position();
}

void VersionArchiver::record_logged_format(PageId page_id, Scn scn, bool is_applied) {
  if (archived_scns_.empty()) return;
  if (!is_applied) record_uncached_format(page_id, scn);
  if (end_sequence_ > (logged_formats_.empty() ? copied_sequence_ : logged_formats_.back().first))
    logged_formats_.emplace_back(end_sequence_, scn);
}

Scn VersionArchiver::get_first_uncopied_format_scn() const {
  // With a long queue the log would fall far behind, which delays a successor.
  return !logged_formats_.empty() && should_await_copy(logged_formats_.back().first)
             ? logged_formats_.front().second
             : kMaxScn;
}

bool VersionArchiver::should_await_copy(uint64_t sequence) const {
  return sequence > copied_sequence_ && sequence <= copied_sequence_ + kMaxAwaitedPageCount &&
         !has_write_failed_;
}

bool VersionArchiver::request_copy(uint64_t sequence) {
  if (!should_await_copy(sequence)) return false;
  requested_sequence_ = std::max(requested_sequence_, sequence);
  timer_->start_after(0s);
  return true;
}

void VersionArchiver::add_mark() {
  marks_.push_back({history_.get_end_position(), newest_scn_, loop_.get_time()});
  is_check_due_ = true;
  while (marks_.size() > kMarkCount && !history_.is_retained(marks_[1].position)) marks_.pop_front();
  update_pinned_position();
  if (!snapshots_.empty()) schedule_step();
}

void VersionArchiver::enqueue_if_needed(PageId page_id, Scn previous_scn, Scn scn) {
  const Scn snapshot_scn = *std::ranges::lower_bound(archived_scns_, previous_scn);
  if (snapshot_scn < scn)
    enqueue_version({page_id, snapshot_scn},
                    marks_[marks_.size() - std::min<size_t>(marks_.size(), 2)].position);
}

bool VersionArchiver::is_awaiting_archiving(Scn snapshot_scn) const {
  return snapshot_scn >= first_kept_scn_ && !std::ranges::binary_search(archived_scns_, snapshot_scn);
}

HistoryPosition VersionArchiver::find_position(Scn scn) const {
  const auto next_mark = std::ranges::upper_bound(marks_, scn, {}, &Mark::scn);
  return next_mark == marks_.begin() ? HistoryPosition{} : std::prev(next_mark)->position;
}

std::optional<HistoryPosition> VersionArchiver::find_needed_position() const {
  if (has_write_failed_) return std::nullopt;
  std::optional<HistoryPosition> position;
  if (!needed_positions_.empty()) position = needed_positions_.front().second;
  for (const auto& [scn, due_time] : snapshots_) {
    if (is_awaiting_archiving(scn))
      return std::min(find_position(scn), position.value_or(history_.get_end_position()));
  }
  return position;
}

std::deque<VersionArchiver::Mark>::const_iterator VersionArchiver::find_young_mark() const {
  return std::ranges::upper_bound(marks_, loop_.get_time() - context_.settings.min_history_age, {},
                                  &Mark::time);
}

HistoryPosition VersionArchiver::find_unlisted_position() const {
  if (!has_commit_point_) return marks_.back().position;
  // Without readers, this is the commit point, at which the first one starts.
  if (const Scn scn = context_.min_snapshot_scn->load(); scn != Scn{}) return find_position(scn);
  return std::prev(std::max(find_young_mark(), std::next(marks_.begin())))->position;
}

// A page load applies all buffered changes at once, so it cannot wait for is_history_full.
void VersionArchiver::update_pinned_position() {
  const HistoryPosition position = find_unlisted_position();
  history_.set_pinned_position(std::min(position, find_needed_position().value_or(position)));
}

bool VersionArchiver::check_history() {
  // The rest is for the buffered changes of the pages that are loaded meanwhile.
  const uint64_t max_size = history_.get_size() * 5 / 8;
  const auto is_expiring = [&](HistoryPosition position) {
    return history_.get_size_after(position) >= max_size;
  };
  if (const std::optional<HistoryPosition> position = find_needed_position();
      position && is_expiring(*position)) {
    timer_->start_after(0s);
    return true;
  }
  const auto young_mark = find_young_mark();
  return has_commit_point_ && has_readers_ && young_mark != marks_.end() && is_expiring(young_mark->position);
}

void VersionArchiver::enqueue_version(const PageAsOf& key, HistoryPosition position) {
  // A longer queue could not fit into the store.
  if (queue_.size() < context_.settings.version_store_size / kPageSize) {
    queue_.push_back(key);
    while (!needed_positions_.empty() && needed_positions_.back().second >= position)
      needed_positions_.pop_back();
    needed_positions_.emplace_back(++end_sequence_, position);
  }
  schedule_step();
}

void VersionArchiver::schedule_step() {
  if (!timer_->is_scheduled()) timer_->start_after(context_.settings.tick_interval);
}

void VersionArchiver::run_step() {
  if (is_copying_) return;
  if (!store_.is_open()) return schedule_step();
  update_archived_snapshots();
  if (!queue_.empty() && store_.get_free_slot_count() == 0) abandon_oldest_snapshot();
  if (archived_scns_.empty()) queue_ = {};
  const bool is_urgent =
      requested_sequence_ > copied_sequence_ ||
      (!needed_positions_.empty() && history_.get_size_after(needed_positions_.front().second) >=
                                         history_.get_size() / kUrgentHistoryDivisor);
  const size_t max_count =
      std::min(is_urgent ? kUrgentStepPageCount : kStepPageCount, store_.get_free_slot_count());
  const auto query = std::make_shared<PageQuery>();
  for (; !queue_.empty() && query->requests.size() < max_count; queue_.pop_front()) {
    if (!store_.has_version(queue_.front())) query->requests.push_back(queue_.front());
  }
  if (!queue_.empty()) schedule_step();
  if (query->requests.empty()) return finish_write({}, {});
  is_copying_ = true;
  query->kind = QueryKind::kArchivedPages;
  query->allocate_results();
  query->unfinished_worker_count = 1;
  query->on_finished = [this, is_urgent](const PageQuery& finished) {
    store_.write_versions(finished, [this, is_urgent, keys = finished.requests](const Result<>& result) {
      finish_write(keys, result);
      if (result && is_urgent) timer_->start_after(0s);
    });
  };
  std::vector<uint32_t> indexes(query->requests.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  submit_query_(query, std::move(indexes));
}

void VersionArchiver::finish_write(const std::vector<PageAsOf>& keys, const Result<>& result) {
  is_copying_ = false;
  has_write_failed_ = !result;
  if (!keys.empty()) schedule_step();
  if (!result) {
    queue_.insert(queue_.begin(), keys.begin(), keys.end());
    if (result.error().code == ErrorCode::kDiskFull) abandon_oldest_snapshot();
  }
  const bool is_awaited = requested_sequence_ > copied_sequence_;
  copied_sequence_ = end_sequence_ - queue_.size();
  while (!needed_positions_.empty() && needed_positions_.front().first <= copied_sequence_)
    needed_positions_.pop_front();
  while (!logged_formats_.empty() && logged_formats_.front().first <= copied_sequence_)
    logged_formats_.pop_front();
  update_pinned_position();
  if (is_awaited) on_progress_();
}

void VersionArchiver::update_archived_snapshots() {
  if (std::erase_if(archived_scns_, [this](Scn scn) { return !snapshots_.contains(scn); }) != 0)
    has_unneeded_versions_ = true;
  if (has_unneeded_versions_) release_versions();
  for (const auto& [scn, due_time] : snapshots_) {
    if (!is_awaiting_archiving(scn)) continue;
    const HistoryPosition position = find_position(scn);
    // One per step, because it visits every cached page.
    if (is_archiving_due(scn, position)) start_archiving(scn, position);
    return schedule_step();
  }
}

bool VersionArchiver::is_archiving_due(Scn snapshot_scn, HistoryPosition position) const {
  return history_.get_size_after(position) >= history_.get_size() / 2 ||
         loop_.get_time() >= snapshots_.at(snapshot_scn);
}

// Inherited versions may belong to a snapshot that is not archived yet.
void VersionArchiver::release_versions() {
  has_unneeded_versions_ = false;
  std::vector<Scn> kept_scns;
  for (const auto& [scn, due_time] : snapshots_) {
    if (scn >= first_kept_scn_) kept_scns.push_back(scn);
  }
  store_.retain_versions(kept_scns);
}

void VersionArchiver::start_archiving(Scn snapshot_scn, HistoryPosition position) {
  archived_scns_.insert(std::ranges::upper_bound(archived_scns_, snapshot_scn), snapshot_scn);
  std::vector<PageId> page_ids = cache_.list_pages_after(snapshot_scn);
  history_.list_stored_chains(position, page_ids);
  std::ranges::sort(page_ids);
  page_ids.erase(std::unique(page_ids.begin(), page_ids.end()), page_ids.end());
  for (const PageId page_id : page_ids) {
    if (!store_.has_version({page_id, snapshot_scn})) enqueue_version({page_id, snapshot_scn}, position);
  }
}

void VersionArchiver::abandon_oldest_snapshot() {
  if (archived_scns_.empty()) return;
  spdlog::warn("no space for the page versions of a snapshot: scn={} snapshot_retention={}",
               archived_scns_.front(), context_.settings.version_store_size);
  first_kept_scn_ = {archived_scns_.front().value + 1};
  archived_scns_.erase(archived_scns_.begin());
  release_versions();
}

}  // namespace redoguard
