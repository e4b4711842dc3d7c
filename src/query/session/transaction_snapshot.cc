#include "query/session/transaction_snapshot.h"

#include <mutex>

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

// A fetch that may finish, on any thread, before or after its session begins to wait. A failure gives no
// elements.
template <typename Element>
class PendingFetch {
 public:
  using Elements = std::vector<Element>;

  void set_result(Result<Elements> result) {
    const std::lock_guard lock(mutex_);
    elements_ = std::move(result).value_or(Elements());
    if (callback_) callback_(std::move(*elements_));
  }

  Elements wait_for_result(SessionContext& context) {
    context.yield_to_other_sessions();
    return context.await_cancellable<Elements>([this](auto callback) {
      const std::lock_guard lock(mutex_);
      if (elements_) return callback(std::move(*elements_));
      callback_ = std::move(callback);
    });
  }

 private:
  std::mutex mutex_;
  std::optional<Elements> elements_;
  std::function<void(Elements)> callback_;
};

}  // namespace

const RunContext& TransactionSnapshot::get_run() {
  if (!pages_) pages_ = make_unchanged_pages();
  return pages_->get_context();
}

std::unique_ptr<SnapshotPageAccess> TransactionSnapshot::make_unchanged_pages() {
  auto pages = std::make_unique<SnapshotPageAccess>(
      [this](std::span<const PageId> page_ids) { return fetch_pages(page_ids); },
      context_.identity.access.stream_count, context_.environment.random(),
      [this](std::span<const ValueReference> references) { return fetch_values(references); });
  pages->enable_read_ahead(
      [this](std::span<const PageId> page_ids) { return start_page_fetch(page_ids); },
      [this](std::span<const ValueReference> references) { return start_value_fetch(references); });
  return pages;
}

Scn TransactionSnapshot::pin_snapshot() {
  const Scn scn = open_snapshot().scn;
  is_pinned_ = true;
  return scn;
}

const CommitPoint& TransactionSnapshot::open_snapshot() {
  if (commit_point_) return *commit_point_;
  Engine& engine = context_.environment.engine;
  const auto opened = context_.await_cancellable<Result<CommitPoint>>(
      [&](auto callback) { engine.open_snapshot(std::move(callback)); });
  if (!opened) throw_read_error(opened.error());
  check_standby_lag(*opened);
  has_unconfirmed_reads_ = true;
  registration_ = engine.get_snapshot_source().register_snapshot(*opened);
  return commit_point_.emplace(*opened);
}

void TransactionSnapshot::check_standby_lag(const CommitPoint& commit_point) const {
  const Duration max_lag = context_.variables.get_values().max_standby_lag;
  if (max_lag == 0s || !context_.is_on_standby) return;
  const Duration lag = get_wall_time() - commit_point.time;
  if (lag <= max_lag) return;
  sql::throw_error(sqlstate::kObjectNotInPrerequisiteState,
                   "standby lag of {} ms exceeds max_standby_lag={} ms", lag / 1ms, max_lag / 1ms);
}

PageReadAhead::Waiter TransactionSnapshot::start_page_fetch(std::span<const PageId> page_ids) {
  const CommitPoint snapshot = open_snapshot();
  SnapshotSource& source = context_.environment.engine.get_snapshot_source();
  if (std::ranges::all_of(
          page_ids, [&](PageId page_id) { return source.find_cached_page(page_id, snapshot) != nullptr; }))
    return {};
  const auto fetch = std::make_shared<PendingFetch<SnapshotPagePointer>>();
  source.fetch_pages({page_ids.begin(), page_ids.end()}, snapshot,
                     [fetch](auto pages) { fetch->set_result(std::move(pages)); });
  return [this, fetch] {
    std::vector<SnapshotPagePointer> pages = fetch->wait_for_result(context_);
    record_reads(pages);
    return pages;
  };
}

ValueReadAhead::Waiter TransactionSnapshot::start_value_fetch(std::span<const ValueReference> references) {
  const auto fetch = std::make_shared<PendingFetch<SharedBytes>>();
  context_.environment.engine.get_snapshot_source().fetch_values(
      {references.begin(), references.end()}, open_snapshot(),
      [fetch](auto values) { fetch->set_result(std::move(values)); });
  return [this, fetch] { return fetch->wait_for_result(context_); };
}

void TransactionSnapshot::record_reads(const std::vector<SnapshotPagePointer>& pages) {
  for (const SnapshotPagePointer& page : pages) dependencies_.merge_from(page->dependencies);
  has_unconfirmed_reads_ = true;
}

std::vector<SnapshotPagePointer> TransactionSnapshot::fetch_pages(std::span<const PageId> page_ids) {
  const CommitPoint snapshot = open_snapshot();
  context_.yield_to_other_sessions();
  SnapshotSource& source = context_.environment.engine.get_snapshot_source();
  std::vector<SnapshotPagePointer> pages;
  pages.reserve(page_ids.size());
  std::vector<PageId> uncached_page_ids;
  for (const PageId page_id : page_ids) {
    if (!pages.emplace_back(source.find_cached_page(page_id, snapshot))) uncached_page_ids.push_back(page_id);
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
  record_reads(pages);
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
  registration_.reset();
  pages_.reset();
  dependencies_ = {};
  is_pinned_ = false;
  has_unconfirmed_reads_ = false;
}

}  // namespace redoguard
