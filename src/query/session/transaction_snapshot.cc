#include "query/session/transaction_snapshot.h"

#include "query/session/errors.h"

namespace redoguard {
namespace {

// How often wait_for_scn notices a closed connection or a role change.
constexpr Duration kCommitPointWaitTimeout = 250ms;

[[noreturn]] void throw_read_error(const Error& error, const char* damage_message = "a page is damaged") {
  switch (error.code) {
    case ErrorCode::kSnapshotTooOld:
      throw sql::SqlError(sqlstate::kSnapshotTooOld, "snapshot too old", error.message);
    case ErrorCode::kCorruption:
      throw sql::SqlError(sqlstate::kDataCorrupted, damage_message, error.message);
    default:
      sql::throw_error(sqlstate::kCannotConnectNow, "cannot read now: {}", error.message);
  }
}

}  // namespace

const RunContext& TransactionSnapshot::get_run() {
  if (!pages_) pages_ = make_unchanged_pages();
  return pages_->get_context();
}

std::unique_ptr<SnapshotPageAccess> TransactionSnapshot::make_unchanged_pages() {
  return std::make_unique<SnapshotPageAccess>(
      [this](std::span<const PageId> page_ids) { return fetch_pages(page_ids); },
      context_.identity.access.stream_count, context_.environment.random(),
      [this](std::span<const ValueReference> references) { return fetch_values(references); });
}

Scn TransactionSnapshot::pin_snapshot() {
  const Scn scn = open_snapshot().scn;
  is_pinned_ = true;
  return scn;
}

const CommitPoint& TransactionSnapshot::open_snapshot() {
  if (commit_point_) return *commit_point_;
  Result<OpenedSnapshot> opened = context_.environment.snapshot_opener.open_snapshot(
      [this] { return context_.check_for_cancellation(); });
  if (!opened) throw_read_error(opened.error());
  check_standby_lag(opened->commit_point);
  has_unconfirmed_reads_ = true;
  prefetched_pages_ = std::move(opened->prefetched_pages);
  return commit_point_.emplace(opened->commit_point);
}

void TransactionSnapshot::check_standby_lag(const CommitPoint& commit_point) const {
  const Duration max_lag = context_.variables.get_values().max_standby_lag;
  if (max_lag == 0s || !context_.is_on_standby) return;
  const Duration lag = get_wall_time() - commit_point.time;
  if (lag <= max_lag) return;
  sql::throw_error(sqlstate::kObjectNotInPrerequisiteState,
                   "standby lag of {} ms exceeds max_standby_lag={} ms", lag / 1ms, max_lag / 1ms);
}

SnapshotPagePointer TransactionSnapshot::find_local_page(PageId page_id) {
  if (prefetched_pages_) {
    context_.environment.snapshot_opener.record_page_read(page_id);
    if (const SnapshotPage* page = prefetched_pages_->find_page(page_id)) return {prefetched_pages_, page};
  }
  return context_.environment.engine.get_snapshot_source().find_cached_page(page_id, *commit_point_);
}

std::vector<SnapshotPagePointer> TransactionSnapshot::fetch_pages(std::span<const PageId> page_ids) {
  const CommitPoint snapshot = open_snapshot();
  context_.yield_to_other_sessions();
  SnapshotSource& source = context_.environment.engine.get_snapshot_source();
  std::vector<SnapshotPagePointer> pages;
  pages.reserve(page_ids.size());
  std::vector<PageId> uncached_page_ids;
  for (const PageId page_id : page_ids) {
    if (!pages.emplace_back(find_local_page(page_id))) uncached_page_ids.push_back(page_id);
  }
  if (!uncached_page_ids.empty()) {
    auto fetched = context_.await_cancellable<Result<std::vector<SnapshotPagePointer>>>([&](auto callback) {
      source.fetch_pages(std::move(uncached_page_ids), snapshot, std::move(callback));
    });
    if (!fetched) throw_read_error(fetched.error());
    auto next_fetched = fetched->begin();
    for (SnapshotPagePointer& page : pages) {
      if (!page) page = std::move(*next_fetched++);
    }
  }
  for (const SnapshotPagePointer& page : pages) dependencies_.merge_from(page->dependencies);
  has_unconfirmed_reads_ = true;
  return pages;
}

std::vector<SharedBytes> TransactionSnapshot::fetch_values(std::span<const ValueReference> references) {
  const CommitPoint snapshot = open_snapshot();
  context_.yield_to_other_sessions();
  SnapshotSource& source = context_.environment.engine.get_snapshot_source();
  auto fetched = context_.await_cancellable<Result<std::vector<SharedBytes>>>([&](auto callback) {
    source.fetch_values({references.begin(), references.end()}, snapshot, std::move(callback));
  });
  if (!fetched) throw_read_error(fetched.error(), "a value is damaged");
  return std::move(*fetched);
}

Scn TransactionSnapshot::wait_for_scn(Scn scn) {
  if (is_pinned_) {
    if (commit_point_->scn >= scn) return commit_point_->scn;
    sql::throw_error(sqlstate::kActiveTransaction,
                     "wait_for_scn({}) must precede the first read of a transaction: its snapshot has SCN {}",
                     scn, commit_point_->scn);
  }
  while (true) {
    const auto reached = context_.await_cancellable<Result<CommitPoint>>([&](auto callback) {
      context_.environment.engine.get_snapshot_source().wait_for_commit_point(scn, kCommitPointWaitTimeout,
                                                                              std::move(callback));
    });
    context_.check_access();
    if (reached) return reached->scn;
    if (reached.error().code != ErrorCode::kTimeout) throw_read_error(reached.error());
    if (context_.client.is_disconnected()) throw ConnectionClosed{};
    context_.yield_to_other_sessions();
  }
}

void TransactionSnapshot::confirm_reads() {
  if (!has_unconfirmed_reads_) return;
  const auto confirmed = context_.await_cancellable<Result<>>([this](auto callback) {
    context_.environment.engine.confirm_read(*commit_point_, dependencies_, std::move(callback));
  });
  context_.check_access();
  if (!confirmed) throw_read_error(confirmed.error());
  has_unconfirmed_reads_ = false;
}

void TransactionSnapshot::release_unpinned_snapshot() {
  if (!is_pinned_) release_snapshot();
}

void TransactionSnapshot::release_snapshot() {
  commit_point_.reset();
  prefetched_pages_.reset();
  pages_.reset();
  dependencies_ = {};
  is_pinned_ = false;
  has_unconfirmed_reads_ = false;
}

}  // namespace redoguard
