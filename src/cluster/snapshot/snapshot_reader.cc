#include "cluster/snapshot/snapshot_reader.h"

#include <spdlog/spdlog.h>

#include "cluster/snapshot/commit_point_register.h"
#include "cluster/snapshot/open_snapshots.h"
#include "cluster/snapshot/page_fetcher.h"
#include "cluster/snapshot/value_fetcher.h"
#include "common/base/checksum.h"
#include "common/protocol/storage_messages.h"

namespace redoguard {
namespace {

// Deadlines of fetches and the idle timeout are checked this many times per timeout.
constexpr int kChecksPerTimeout = 8;
// The applier learns of the end of a snapshot after at most this time.
constexpr Duration kRegistrationInterval = 20ms;
// Values get this fraction of `cache_size`, and pages the rest.
constexpr uint64_t kValueCacheDivisor = 8;
// While a value fetch is in flight, further ones are collected for this time. Otherwise each lookup would
// wake this loop and the one thread of storage that serves all instances.
constexpr Duration kValueBatchDelay = 250us;

std::optional<Assignment> find_membership(const SiteView& view, InstanceId instance) {
  const auto member = std::ranges::find(view.members, instance, &Assignment::instance);
  return member == view.members.end() ? std::nullopt : std::optional(*member);
}

}  // namespace

class SnapshotReader::Implementation {
 public:
  Implementation(Runtime& runtime, InstanceIdentity identity, const SnapshotSettings& settings)
      : identity_(std::move(identity)),
        settings_(settings),
        loop_(runtime.create_loop("snapshot")),
        cache_(settings.cache_size - settings.cache_size / kValueCacheDivisor),
        value_cache_(settings.cache_size / kValueCacheDivisor),
        fetcher_(loop_, settings_, cache_),
        value_fetcher_(loop_, identity_.site, settings_, value_cache_),
        value_timer_(loop_.create_timer([this] { start_value_fetches(); })),
        subscribe_timer_(loop_.create_timer([this] { open_subscription(); })),
        waiter_timer_(loop_.create_timer([this] { check_waiters(); })),
        registration_timer_(loop_.create_timer([this] { check_registrations(); })),
        activity_timer_(loop_.create_timer([this] { check_activity(); })) {}

  void post_state(const InstanceState& state) {
    loop_.post_task([this, state] {
      if (std::exchange(abandoned_fork_count_, state.abandoned_fork_count) != state.abandoned_fork_count &&
          point_) {
        reset_history(Epoch{point_->epoch.value + 1});
      }
      if (is_point_unprotected_ && !can_keep_unprotected_point(state)) reset_history(first_valid_epoch_);
      update_view(state.view);
    });
  }

  [[nodiscard]] std::optional<CommitPoint> get_commit_point() const { return register_.get_commit_point(); }
  [[nodiscard]] uint64_t get_reset_count() const { return reset_count_; }

  bool probe_loop() {
    const TimePoint now = loop_.get_time();
    if (TimePoint expected = TimePoint::max(); probe_time_.compare_exchange_strong(expected, now))
      loop_.post_task([this] { probe_time_ = TimePoint::max(); });
    return probe_time_.load() > now - settings_.fetch_timeout;
  }

  bool probe_health() {
    return probe_loop() && first_failure_time_.load() > loop_.get_time() - settings_.fetch_timeout;
  }

  void wait_for_commit_point(Scn minimum_scn, Duration timeout, CommitPointRegister::Callback callback) {
    if (const auto point = get_commit_point(); point && point->scn >= minimum_scn) return callback(*point);
    if (!has_recent_wait_ && !has_recent_wait_.exchange(true)) {
      loop_.post_task([this] {
        start_listing();
        report_waiters(true);
      });
    }
    const TimePoint now = loop_.get_time();
    if (register_.add_waiter(minimum_scn, now + std::min(timeout, TimePoint::max() - now),
                             std::move(callback))) {
      loop_.post_task([this] { check_waiters(); });
    }
  }

  SnapshotPagePointer find_cached_page(PageId page_id, const CommitPoint& snapshot) {
    record_activity();
    SnapshotPagePointer version = cache_.find_version(page_id, snapshot.scn);
    // Checked last: a version of a new history is cached only after the reset.
    return snapshot.epoch >= first_valid_epoch_.load() ? version : nullptr;
  }

  void fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                   PageFetcher::Callback callback) {
    record_activity();
    loop_.post_task(
        [this, page_ids = std::move(page_ids), snapshot, callback = std::move(callback)]() mutable {
          if (snapshot.epoch < first_valid_epoch_.load()) return callback(tl::unexpected(make_reset_error()));
          fetcher_.fetch_pages(page_ids, snapshot.scn, std::move(callback));
          start_listing();
        });
  }

  void fetch_values(std::vector<ValueReference> references, const CommitPoint& snapshot,
                    ValueFetcher::Callback callback) {
    std::vector<SharedBytes> values;
    for (const ValueReference& reference : references) {
      std::optional<SharedBytes> value = value_cache_.find_value(reference);
      if (!value) break;
      values.push_back(std::move(*value));
    }
    // Checked last, as in find_cached_page.
    if (values.size() == references.size() && snapshot.epoch >= first_valid_epoch_.load())
      return callback(std::move(values));
    {
      const std::lock_guard lock(value_fetch_mutex_);
      value_fetches_.push_back({std::move(references), snapshot, std::move(callback)});
      if (value_fetches_.size() > 1) return;
    }
    loop_.post_task(
        [this] { value_timer_->start_after(value_fetcher_.awaits_response() ? kValueBatchDelay : 0s); });
  }

  void open_snapshot(Scn minimum_scn, Duration timeout, CommitPointRegister::Callback callback) {
    wait_for_commit_point(
        minimum_scn, timeout,
        [this, deadline = loop_.get_time() + timeout,
         callback = std::move(callback)](Result<CommitPoint> point) mutable {
          if (point) point->registration = open_snapshots_.share_registration(point->scn, loop_.get_time());
          if (!point || point->registration) return callback(std::move(point));
          loop_.post_task(
              [this, request = SnapshotRequest{point->scn, deadline, std::move(callback)}]() mutable {
                request_registration(std::move(request));
              });
        });
  }

  std::shared_ptr<const void> register_snapshot(const CommitPoint& snapshot) {
    auto [handle, is_first] = open_snapshots_.register_snapshot(snapshot.scn, std::nullopt);
    if (is_first) loop_.post_task([this] { registration_timer_->start_after(kRegistrationInterval); });
    return handle;
  }

 private:
  struct Subscription {
    Assignment applier;
    Epoch epoch;

    friend bool operator==(const Subscription&, const Subscription&) = default;
  };
  struct ValueFetch {
    std::vector<ValueReference> references;
    CommitPoint snapshot;
    ValueFetcher::Callback callback;
  };
  struct SnapshotRequest {
    Scn minimum_scn;
    TimePoint deadline;
    CommitPointRegister::Callback callback;
  };

  static Error make_reset_error() {
    return {ErrorCode::kSnapshotTooOld, "the snapshot belongs to a history that the site has abandoned"};
  }

  static Error make_interruption_error() {
    return {ErrorCode::kUnavailable,
            "the site abandoned its history while the snapshot was being registered"};
  }

  void start_value_fetches() {
    std::unique_lock lock(value_fetch_mutex_);
    std::vector<ValueFetch> fetches = std::exchange(value_fetches_, {});
    lock.unlock();
    for (auto& [references, snapshot, callback] : fetches) {
      if (snapshot.epoch < first_valid_epoch_.load()) {
        callback(tl::unexpected(make_reset_error()));
      } else {
        value_fetcher_.fetch_values(std::move(references), snapshot.scn, std::move(callback));
      }
    }
  }

  void record_activity() {
    if (!has_activity_ && !has_activity_.exchange(true)) loop_.post_task([this] { start_listing(); });
  }

  void start_listing() {
    if (std::exchange(lists_pages_, true)) return;
    idle_check_count_ = 0;
    activity_timer_->start_after(get_check_interval());
    send_subscription();
  }

  [[nodiscard]] Duration get_check_interval() const {
    return std::min(settings_.idle_timeout, settings_.fetch_timeout) / kChecksPerTimeout;
  }

  void check_activity() {
    fetcher_.fail_expired_requests();
    fail_snapshot_requests(loop_.get_time(),
                           {ErrorCode::kUnavailable, "no applier registered the snapshot in time"});
    report_waiters(has_recent_wait_.exchange(false) || register_.has_waiters());
    const bool is_active = has_activity_.exchange(false) || fetcher_.has_requests() || has_waiters_ ||
                           !snapshot_requests_.empty();
    idle_check_count_ = is_active ? 0 : idle_check_count_ + 1;
    if (idle_check_count_ * get_check_interval() < settings_.idle_timeout) {
      return activity_timer_->start_after(get_check_interval());
    }
    lists_pages_ = false;
    cache_.remove_all_versions();
    value_cache_.remove_all_values();
    send_subscription();
  }

  void report_waiters(bool has_waiters) {
    if (std::exchange(has_waiters_, has_waiters) != has_waiters) send_subscription();
  }

  // Returns whether snapshot_scns_ has changed.
  bool update_snapshot_scns() {
    const std::optional<std::vector<Scn>> open_scns =
        open_snapshots_.list_snapshots(loop_.get_time(), settings_.max_snapshot_age);
    if (open_scns) registration_timer_->start_after(kRegistrationInterval);
    const std::vector<Scn> scns = open_scns.value_or(std::vector<Scn>());
    return std::exchange(snapshot_scns_, scns) != scns;
  }

  void check_registrations() {
    if (update_snapshot_scns()) send_subscription();
  }

  [[nodiscard]] bool needs_registration() const { return !snapshot_requests_.empty() && get_commit_point(); }

  void request_registration(SnapshotRequest request) {
    snapshot_requests_.push_back(std::move(request));
    has_activity_ = true;
    start_listing();
    if (!is_subscription_in_flight_) send_subscription();
  }

  // The commit point differs from `registered_scn` if the applier has skipped it for a full send queue.
  void answer_snapshot_requests(Scn registered_scn) {
    if (snapshot_scns_.empty() || snapshot_scns_.back() != registered_scn)
      snapshot_scns_.push_back(registered_scn);
    registration_timer_->start_after(kRegistrationInterval);
    std::optional<CommitPoint> point = get_commit_point();
    if (!point || point->scn != registered_scn) return;
    point->registration = open_snapshots_.register_snapshot(registered_scn, loop_.get_time()).handle;
    for (SnapshotRequest& request : std::exchange(snapshot_requests_, {})) {
      if (request.minimum_scn <= registered_scn) {
        request.callback(*point);
      } else {
        request.callback(tl::unexpected(make_interruption_error()));
      }
    }
  }

  void fail_snapshot_requests(TimePoint max_deadline, const Error& error) {
    for (SnapshotRequest& request : std::exchange(snapshot_requests_, {})) {
      if (request.deadline <= max_deadline) {
        request.callback(tl::unexpected(error));
      } else {
        snapshot_requests_.push_back(std::move(request));
      }
    }
  }

  void check_waiters() {
    const TimePoint now = loop_.get_time();
    if (const auto deadline = register_.fail_expired_waiters(now)) {
      waiter_timer_->start_after(std::min(*deadline - now, settings_.fetch_timeout));
    }
  }

  // Between two memberships, storage may restart with an old disk that lacks the unprotected end of a
  // primary's redo, or the site may change its role. The read gate is closed until the next view shows
  // either.
  [[nodiscard]] bool can_keep_unprotected_point(const InstanceState& state) const {
    if (!state.view) return state.is_rejoining;
    const SiteView& view = *state.view;
    return find_membership(view, identity_.instance) == membership_ ||
           (view.storage_start_id == storage_start_id_ && view.record.role == SiteRole::kPrimary &&
            view.record.configuration.epoch == point_->epoch);
  }

  void update_view(const std::optional<SiteView>& view) {
    const bool is_verified = view && view->verification.protection_term != 0;
    if (view) {
      membership_ = find_membership(*view, identity_.instance);
      storage_start_id_ = view->storage_start_id;
    }
    if (view && view->record.role != SiteRole::kEmpty) adopt_configuration(view->record.configuration);

    is_primary_ = view && view->record.role == SiteRole::kPrimary;
    std::optional<Subscription> subscription;
    if (view && (is_primary_ || view->record.role == SiteRole::kStandby) &&
        view->applier.instance != InstanceId{}) {
      subscription = {view->applier, view->record.configuration.epoch};
    }
    if (std::exchange(subscription_, subscription) != subscription) open_subscription();
    if (view && std::exchange(cache_discard_count_, view->cache_discard_count) != view->cache_discard_count)
      cache_.remove_all_versions();
    // Without a view the instance is cut off, and keeps its commit point, whose age grows.
    if (view)
      minimum_scn_ = is_verified && view->record.role != SiteRole::kEmpty ? view->verification.scn : kMaxScn;
    expose_commit_point();
  }

  void adopt_configuration(const ClusterConfiguration& configuration) {
    const DatabaseId previous_database_id = std::exchange(database_id_, configuration.database_id);
    const std::vector<EpochCut> previous_cuts = std::exchange(cuts_, configuration.cuts);
    value_fetcher_.set_epoch(configuration.epoch);
    if (!point_) return;
    if (database_id_ != previous_database_id) return reset_history(Epoch{});
    const Epoch first_epoch = configuration.has_dropped_cuts() ? cuts_.front().epoch : Epoch{};
    if (configuration.has_dropped_cuts() && point_->epoch <= first_epoch)
      return reset_history(configuration.epoch);
    // A forced promotion can replace earlier cuts, so that equal SCNs name other records.
    for (const EpochCut& previous : previous_cuts) {
      if (previous.epoch < first_epoch) continue;
      const EpochCut* cut = configuration.find_cut(previous.epoch);
      if (previous.epoch < point_->epoch && (cut == nullptr || cut->kept != previous.kept)) {
        return reset_history(configuration.epoch);
      }
    }
    for (const EpochCut& cut : configuration.cuts) {
      if (cut.epoch >= point_->epoch && point_->scn > cut.kept.get_minimum(configuration.stream_count)) {
        return reset_history(Epoch{cut.epoch.value + 1});
      }
    }
  }

  void reset_history(Epoch first_valid_epoch) {
    spdlog::info("snapshot reader discards its commit point: scn={} epoch={}", point_->scn, point_->epoch);
    close_subscription();
    subscription_.reset();
    point_.reset();
    is_point_unprotected_ = false;
    storage_client_.reset();
    start_watermark_.reset();
    has_passed_start_watermark_ = false;
    expose_commit_point();
    first_valid_epoch_ = first_valid_epoch;
    ++reset_count_;
    open_snapshots_.remove_all_snapshots();
    fail_snapshot_requests(TimePoint::max(), make_interruption_error());
    cache_.remove_all_versions();
    cache_.set_listed_scn({});
    fetcher_.fail_all_requests(make_reset_error());
    value_cache_.remove_all_values();
    value_fetcher_.fail_all_requests(make_reset_error());
  }

  void close_subscription() {
    subscribe_timer_->cancel_schedule();
    fetcher_.set_route(std::nullopt);
    open_snapshots_.clear_acknowledgements();
    client_.reset();
    is_subscription_in_flight_ = false;
  }

  void open_subscription() {
    close_subscription();
    if (!subscription_) return;
    client_ = std::make_unique<RpcClient>(
        loop_, Address{identity_.site, subscription_->applier.instance, Service::kApplier});
    client_->handle_notification<CommitPointPublished>(
        [this](const CommitPointPublished& published) { handle_commit_point(published); });
    client_->handle_close([this] { retry_subscription(); });
    fetcher_.set_route(PageFetcher::Route{client_.get(), subscription_->applier.token, subscription_->epoch});
    send_subscription();
  }

  void retry_subscription() {
    first_failure_time_ = std::min(first_failure_time_.load(), loop_.get_time());
    close_subscription();
    subscribe_timer_->start_after(settings_.retry_interval);
  }

  // One request is in flight, because a second one would lack the snapshot that the first registers.
  void send_subscription() {
    is_subscription_outdated_ = is_subscription_in_flight_;
    if (!client_ || std::exchange(is_subscription_in_flight_, true)) return;
    update_snapshot_scns();
    client_->send_request(
        SubscribeCommitPoints{subscription_->applier.token, subscription_->epoch, lists_pages_, has_waiters_,
                              snapshot_scns_, identity_.instance, point_ ? point_->scn : Scn{},
                              needs_registration()},
        settings_.fetch_timeout,
        [this, is_registering = needs_registration()](const Result<SubscriptionState>& state) {
          if (!state) return retry_subscription();
          first_failure_time_ = TimePoint::max();
          is_subscription_in_flight_ = false;
          if (state->registered_scn) answer_snapshot_requests(*state->registered_scn);
          // An applier without a commit point refuses. Its first one repeats the request.
          const bool is_refused = is_registering && !state->registered_scn;
          if (is_subscription_outdated_ || (needs_registration() && !is_refused)) send_subscription();
        });
  }

  void handle_commit_point(const CommitPointPublished& published) {
    fetcher_.set_route_scn(published.scn);
    // A successor of the applier starts behind its predecessor.
    if (point_ && published.scn < point_->scn) return;
    ByteSpan changes = published.changes.get_span();
    const bool is_list_valid = changes.empty() || (published.stream_count <= kMaxStreamCount &&
                                                   published.checksum == compute_crc32c(changes));
    if (published.listed_after_scn > cache_.get_listed_scn() || !is_list_valid) {
      cache_.record_gap();
      fetcher_.record_gap();
    }
    while (is_list_valid && !changes.empty()) {
      const PublishedChange change = take_published_change(changes, published.stream_count);
      cache_.record_change(change);
      fetcher_.record_change(change.change.header.page_id, change.scn);
    }
    cache_.set_listed_scn(published.scn);
    // Seeding over a separately promoted copy can lower the epoch.
    first_valid_epoch_ = std::min(first_valid_epoch_.load(), published.epoch);
    point_ = {published.scn, published.time, published.epoch};
    is_point_unprotected_ = is_primary_;
    if (!has_passed_start_watermark_) read_start_watermark();
    expose_commit_point();
  }

  // Before a restart or a reset, this instance may have served any SCN up to the site's watermark, and a new
  // applier publishes from its checkpoint. A primary needs this too: a read that began before the promotion
  // waits without a minimum SCN.
  void read_start_watermark() {
    if (storage_client_ || (start_watermark_ && start_watermark_->epoch == point_->epoch)) return;
    storage_client_ = std::make_unique<RpcClient>(loop_, Address{identity_.site});
    storage_client_->send_request(GetStorageStatus{}, settings_.fetch_timeout,
                                  [this, epoch = point_->epoch](const Result<StorageStatus>& status) {
                                    storage_client_.reset();
                                    if (!status || status->streams.empty()) return retry_subscription();
                                    start_watermark_ = {.scn = kMaxScn, .epoch = epoch};
                                    for (const StreamExtent& stream : status->streams) {
                                      start_watermark_->scn =
                                          std::min(start_watermark_->scn, stream.tail.scn);
                                    }
                                    expose_commit_point();
                                  });
  }

  void expose_commit_point() {
    if (point_ && start_watermark_ && point_->epoch == start_watermark_->epoch &&
        point_->scn >= start_watermark_->scn) {
      has_passed_start_watermark_ = true;
    }
    const bool may_serve = has_passed_start_watermark_ && point_ && point_->scn >= minimum_scn_;
    register_.set_commit_point(may_serve ? point_ : std::nullopt);
    if (needs_registration() && !is_subscription_in_flight_) send_subscription();
  }

  const InstanceIdentity identity_;
  const SnapshotSettings settings_;
  EventLoop& loop_;

  // Shared with the sessions' threads.
  VersionCache cache_;
  ValueCache value_cache_;
  std::mutex value_fetch_mutex_;
  std::vector<ValueFetch> value_fetches_;
  CommitPointRegister register_;
  std::atomic<bool> has_activity_ = false;     // Since the last check_activity.
  std::atomic<bool> has_recent_wait_ = false;  // The same.
  OpenSnapshots open_snapshots_;
  std::atomic<Epoch> first_valid_epoch_;
  std::atomic<uint64_t> reset_count_ = 0;
  std::atomic<TimePoint> probe_time_ = TimePoint::max();  // Of the probe that the loop has not run yet.
  std::atomic<TimePoint> first_failure_time_ = TimePoint::max();  // Since the last accepted subscription.

  PageFetcher fetcher_;
  ValueFetcher value_fetcher_;
  uint64_t cache_discard_count_ = 0;
  std::optional<Assignment> membership_;  // In the last view.
  uint64_t storage_start_id_ = 0;         // The same.
  DatabaseId database_id_;
  std::vector<EpochCut> cuts_;
  bool is_primary_ = false;
  std::optional<Subscription> subscription_;
  std::unique_ptr<RpcClient> client_;
  std::optional<CommitPoint> point_;  // The highest received, even if it is withheld.
  bool is_point_unprotected_ = false;
  Scn minimum_scn_ = kMaxScn;  // Lower commit points are withheld.
  std::unique_ptr<RpcClient> storage_client_;
  std::optional<CommitPoint> start_watermark_;
  bool has_passed_start_watermark_ = false;
  uint64_t abandoned_fork_count_ = 0;
  bool lists_pages_ = false;
  bool has_waiters_ = false;
  std::vector<Scn> snapshot_scns_;
  std::vector<SnapshotRequest> snapshot_requests_;  // These wait for a registration.
  bool is_subscription_in_flight_ = false;
  bool is_subscription_outdated_ = false;
  int idle_check_count_ = 0;
  std::unique_ptr<Timer> value_timer_;
  std::unique_ptr<Timer> subscribe_timer_;
  std::unique_ptr<Timer> waiter_timer_;
  std::unique_ptr<Timer> registration_timer_;
  std::unique_ptr<Timer> activity_timer_;
};

SnapshotReader::SnapshotReader(Runtime& runtime, InstanceIdentity identity, SnapshotSettings settings)
    : implementation_(std::make_unique<Implementation>(runtime, std::move(identity), settings)) {}

SnapshotReader::~SnapshotReader() = default;

void SnapshotReader::update_state(const InstanceState& state) { implementation_->post_state(state); }

std::optional<CommitPoint> SnapshotReader::get_commit_point() const {
  return implementation_->get_commit_point();
}

void SnapshotReader::wait_for_commit_point(Scn minimum_scn, Duration timeout,
                                           std::function<void(Result<CommitPoint>)> callback) {
  implementation_->wait_for_commit_point(minimum_scn, timeout, std::move(callback));
}

SnapshotPagePointer SnapshotReader::find_cached_page(PageId page_id, const CommitPoint& snapshot) {
  return implementation_->find_cached_page(page_id, snapshot);
}

void SnapshotReader::fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                                 std::function<void(Result<std::vector<SnapshotPagePointer>>)> callback) {
  implementation_->fetch_pages(std::move(page_ids), snapshot, std::move(callback));
}

void SnapshotReader::fetch_values(std::vector<ValueReference> references, const CommitPoint& snapshot,
                                  std::function<void(Result<std::vector<SharedBytes>>)> callback) {
  implementation_->fetch_values(std::move(references), snapshot, std::move(callback));
}

std::shared_ptr<const void> SnapshotReader::register_snapshot(const CommitPoint& snapshot) {
  return implementation_->register_snapshot(snapshot);
}

void SnapshotReader::open_snapshot(Scn minimum_scn, Duration timeout,
                                   std::function<void(Result<CommitPoint>)> callback) {
  implementation_->open_snapshot(minimum_scn, timeout, std::move(callback));
}

bool SnapshotReader::probe_loop() { return implementation_->probe_loop(); }

bool SnapshotReader::probe_health() { return implementation_->probe_health(); }

uint64_t SnapshotReader::get_reset_count() const { return implementation_->get_reset_count(); }

}  // namespace redoguard
