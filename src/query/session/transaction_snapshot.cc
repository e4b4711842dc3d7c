#include "query/session/transaction_snapshot.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <mutex>

#include "common/base/thread_setup.h"
#include "common/base/wall_time.h"
#include "query/session/errors.h"

namespace redoguard {
namespace {

// How often wait_for_scn notices a closed connection or a role change.
constexpr Duration kCommitPointWaitTimeout = 250ms;
// How often a session that waits for a snapshot checks max_standby_lag.
constexpr Duration kLagCheckInterval = 1s;
// How often a waiting session probes the loop of the snapshot source.
constexpr Duration kLoopProbeInterval = 1s;
// A single failure could also result from a pause of the whole process.
constexpr int kMaxFailedProbeCount = 2;
// Decompression takes about twice as long as everything else that a scan does with a value.
constexpr size_t kDecompressionThreadCount = 2;
// Only a scan that has already read many values fetches this much at once.
constexpr uint64_t kMinDecompressionBatchSize = 256 * kKibibyte;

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

// The `check_interrupt` of a wait for the snapshot source, whose own timeouts need its loop.
class SourceWaitCheck {
 public:
  explicit SourceWaitCheck(SessionContext& context) : context_(context) {}

  TimePoint operator()() {
    const TimePoint deadline = context_.check_for_cancellation();
    const TimePoint now = TimePoint::clock::now();
    if (now >= probe_time_) {
      if (probe_time_ != TimePoint::min()) probe_source();
      probe_time_ = now + kLoopProbeInterval;
    }
    return std::min(deadline, probe_time_);
  }

 private:
  void probe_source() {
    const bool is_running = context_.environment.engine.get_snapshot_source().probe_loop();
    failed_probe_count_ = is_running ? 0 : failed_probe_count_ + 1;
    if (failed_probe_count_ == kMaxFailedProbeCount)
      throw_read_error({ErrorCode::kUnavailable, "the snapshot thread of this instance is stalled"});
  }

  SessionContext& context_;
  TimePoint probe_time_ = TimePoint::min();  // The first call only sets it.
  int failed_probe_count_ = 0;
};

template <typename T, typename StartOperation>
T await_source(SessionContext& context, StartOperation&& start_operation) {
  return await_callback<T>(start_operation, SourceWaitCheck(context));
}

std::shared_ptr<sql::DecompressionBatch> start_decompression(std::span<const SharedBytes> stored_values) {
  static asio::thread_pool pool(kDecompressionThreadCount);
  auto batch = std::make_shared<sql::DecompressionBatch>(stored_values);
  asio::post(pool, [queued_batch = std::weak_ptr(batch)] {
    set_up_thread("decompression");
    leave_dedicated_core();
    if (const auto started_batch = queued_batch.lock()) started_batch->decompress_values();
  });
  return batch;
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
    return await_source<Elements>(context, [this](auto callback) {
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
  return overlay_ ? overlay_->wrap_run(pages_->get_context()) : pages_->get_context();
}

// RELEASE leaves the levels alone, because its round may be rewound.
void TransactionSnapshot::prepare_undo(const Savepoint* savepoint) {
  for (const Savepoint* owner = savepoint; !level_numbers_.empty(); level_numbers_.pop_back()) {
    // The level of a released savepoint belongs to the innermost remaining savepoint that is older.
    while (owner != nullptr && owner->number > level_numbers_.back()) owner = owner->parent.get();
    if (owner != nullptr && (level_numbers_.size() == 1 || level_numbers_.end()[-2] < owner->number)) break;
    overlay_->release_level();
  }
  if (savepoint == nullptr || (!level_numbers_.empty() && level_numbers_.back() >= savepoint->number)) return;
  if (!overlay_) overlay_ = std::make_unique<SavepointPages>(get_run());
  overlay_->push_level();
  level_numbers_.push_back(savepoint->number);
}

void TransactionSnapshot::undo_changes(const Savepoint& savepoint) {
  for (; !level_numbers_.empty() && level_numbers_.back() >= savepoint.number; level_numbers_.pop_back())
    overlay_->roll_back_level();
}

void TransactionSnapshot::discard_changes() {
  overlay_.reset();
  level_numbers_ = std::vector<uint64_t>();
  pages_.reset();
  decompression_.reset();
}

std::unique_ptr<SnapshotPageAccess> TransactionSnapshot::make_unchanged_pages() {
  auto pages = std::make_unique<SnapshotPageAccess>(
      [this](std::span<const PageId> page_ids) { return fetch_pages(page_ids); },
      context_.identity.access.stream_count, context_.environment.random(),
      [this](std::span<const ValueReference> references) {
        return fetch_stored_values(context_, references, open_snapshot());
      });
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

Scn TransactionSnapshot::reveal_scn() {
  const Scn scn = pin_snapshot();
  is_scn_revealed_ = true;
  return scn;
}

void TransactionSnapshot::advance_to_scn(Scn scn) {
  if (commit_point_->scn >= scn) return;
  const SavedSnapshot previous = take_snapshot();
  wait_for_scn(scn);
  CommitPoint commit_point = *previous.commit_point;
  commit_point.scn = scn;
  restore_snapshot(
      {commit_point, context_.environment.engine.get_snapshot_source().register_snapshot(commit_point)});
}

const CommitPoint& TransactionSnapshot::open_snapshot() {
  if (commit_point_) return *commit_point_;
  Engine& engine = context_.environment.engine;
  TimePoint lag_check_time = TimePoint::clock::now() + kLagCheckInterval;
  SourceWaitCheck check_source(context_);
  const auto check_wait = [&] {
    const TimePoint deadline = check_source();
    if (!context_.is_on_standby) return deadline;
    if (const TimePoint now = TimePoint::clock::now(); now >= lag_check_time) {
      if (const auto point = engine.get_snapshot_source().get_commit_point())
        check_standby_lag(context_, *point);
      lag_check_time = now + kLagCheckInterval;
    }
    return std::min(deadline, lag_check_time);
  };
  const auto opened = await_callback<Result<CommitPoint>>(
      [&](auto callback) { engine.open_snapshot(std::move(callback)); }, check_wait);
  if (!opened) throw_read_error(opened.error());
  check_standby_lag(context_, *opened);
  registration_ = engine.get_snapshot_source().register_snapshot(*opened);
  opening_flush_count_ = context_.flush_count;
  return commit_point_.emplace(*opened);
}

void check_standby_lag(const SessionContext& context, const CommitPoint& commit_point) {
  const Duration max_lag = context.variables.get_values().max_standby_lag;
  if (max_lag == 0s || !context.is_on_standby) return;
  const std::optional<Duration> lag = get_age(commit_point.time, get_wall_time());
  if (!lag) {
    sql::throw_error(sqlstate::kObjectNotInPrerequisiteState,
                     "standby lag is unknown and may exceed max_standby_lag={} ms: the time of the last redo "
                     "is ahead of this instance's clock, or no redo has arrived since the applier started",
                     max_lag / 1ms);
  }
  if (*lag <= max_lag) return;
  sql::throw_error(sqlstate::kObjectNotInPrerequisiteState,
                   "standby lag of {} ms exceeds max_standby_lag={} ms", *lag / 1ms, max_lag / 1ms);
}

PageReadAhead::Waiter TransactionSnapshot::start_page_fetch(std::span<const PageId> page_ids) {
  const CommitPoint& snapshot = open_snapshot();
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
  struct ValueFetch : PendingFetch<SharedBytes> {
    std::shared_ptr<sql::DecompressionBatch> batch;  // Set before the result.
  };
  const auto fetch = std::make_shared<ValueFetch>();
  uint64_t size = 0;
  for (const ValueReference& reference : references) size += reference.size;
  context_.environment.engine.get_snapshot_source().fetch_values(
      {references.begin(), references.end()}, open_snapshot(), [fetch, size](auto values) {
        if (values && size >= kMinDecompressionBatchSize) fetch->batch = start_decompression(*values);
        fetch->set_result(std::move(values));
      });
  return [this, fetch] {
    std::vector<SharedBytes> values = fetch->wait_for_result(context_);
    if (fetch->batch) decompression_.emplace(std::move(fetch->batch));
    return values;
  };
}

void TransactionSnapshot::record_reads(const std::vector<SnapshotPagePointer>& pages) {
  for (const SnapshotPagePointer& page : pages) dependencies_.merge_from(page->dependencies);
}

std::vector<SnapshotPagePointer> TransactionSnapshot::fetch_pages(std::span<const PageId> page_ids) {
  const CommitPoint& snapshot = open_snapshot();
  context_.yield_to_other_sessions();
  SnapshotSource& source = context_.environment.engine.get_snapshot_source();
  std::vector<SnapshotPagePointer> pages;
  pages.reserve(page_ids.size());
  std::vector<PageId> uncached_page_ids;
  for (const PageId page_id : page_ids) {
    if (!pages.emplace_back(source.find_cached_page(page_id, snapshot))) uncached_page_ids.push_back(page_id);
  }
  if (!uncached_page_ids.empty()) {
    auto fetched = await_source<Result<std::vector<SnapshotPagePointer>>>(context_, [&](auto callback) {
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

std::vector<SharedBytes> fetch_stored_values(SessionContext& context,
                                             std::span<const ValueReference> references,
                                             const CommitPoint& snapshot) {
  context.yield_to_other_sessions();
  SnapshotSource& source = context.environment.engine.get_snapshot_source();
  auto fetched = await_source<Result<std::vector<SharedBytes>>>(context, [&](auto callback) {
    source.fetch_values({references.begin(), references.end()}, snapshot, std::move(callback));
  });
  if (!fetched) throw_read_error(fetched.error(), "a value is damaged");
  return std::move(*fetched);
}

Scn TransactionSnapshot::wait_for_scn(Scn scn) {
  if (is_pinned_) {
    if (commit_point_->scn >= scn) return reveal_scn();
    sql::throw_error(sqlstate::kActiveTransaction,
                     "wait_for_scn({}) must precede the first read of a transaction: its snapshot has SCN {}",
                     scn, commit_point_->scn);
  }
  while (true) {
    const auto reached = await_source<Result<CommitPoint>>(context_, [&](auto callback) {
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
  if (commit_point_) confirm_lease();
}

void TransactionSnapshot::confirm_lease() {
  Engine& engine = context_.environment.engine;
  const CommitPoint commit_point =
      commit_point_ ? *commit_point_
                    : engine.get_snapshot_source().get_commit_point().value_or(CommitPoint{});
  confirm_read(context_, commit_point, dependencies_);
}

void confirm_read(SessionContext& context, const CommitPoint& commit_point, const ScnVector& dependencies) {
  const auto confirmed = context.await_cancellable<Result<>>([&](auto callback) {
    context.environment.engine.confirm_read(commit_point, dependencies, std::move(callback));
  });
  context.check_access();
  if (!confirmed) throw_read_error(confirmed.error());
}

void TransactionSnapshot::release_unpinned_snapshot() {
  if (!is_pinned_) release_snapshot();
}

TransactionSnapshot::SavedSnapshot TransactionSnapshot::take_snapshot() {
  SavedSnapshot saved_snapshot = save_snapshot();
  release_snapshot();
  return saved_snapshot;
}

void TransactionSnapshot::restore_snapshot(SavedSnapshot saved_snapshot) {
  release_snapshot();
  commit_point_ = saved_snapshot.commit_point;
  registration_ = std::move(saved_snapshot.registration);
  is_pinned_ = commit_point_.has_value();
}

void TransactionSnapshot::release_snapshot() {
  commit_point_.reset();
  opening_flush_count_.reset();
  registration_.reset();
  discard_changes();
  dependencies_ = {};
  is_pinned_ = false;
  is_scn_revealed_ = false;
}

}  // namespace redoguard
