#include "cluster/apply/applier.h"

#include <spdlog/spdlog.h>

#include "cluster/apply/apply_session.h"
#include "cluster/apply/commit_point_publisher.h"
#include "cluster/apply/registration_writer.h"
#include "common/protocol/snapshot_hold_messages.h"

namespace redoguard {
namespace {

// Bounds the memory of unanswered page requests, together with kMaxRequestPageCount.
constexpr size_t kMaxPendingPageCount = 2 * kMaxRequestPageCount;

std::optional<Error> find_first_error(const PageQuery& query) {
  for (const VersionDescription& description : query.descriptions) {
    if (description.error) return description.error;
  }
  return std::nullopt;
}

}  // namespace

// The coordinator: follows the role, and serves the RPC interface on top of an ApplySession.
class Applier::Implementation {
 public:
  Implementation(Runtime& runtime, InstanceIdentity identity, const ApplierSettings& settings)
      : identity_(std::move(identity)),
        settings_(settings),
        loop_(runtime.create_monitored_loop("apply")),
        workers_(runtime, settings.worker_count),
        server_(loop_, Service::kApplier),
        publisher_(server_),
        prober_(loop_, identity_.site, std::bind_front(&Implementation::record_probe, this)),
        tick_timer_(loop_.create_timer([this] { handle_tick(); })) {
    server_.handle_notification<OfferFrames>(std::bind_front(&Implementation::handle_offer, this));
    server_.handle_notification<OfferLeasedTime>([this](const OfferLeasedTime& offer, PeerId /*peer*/) {
      if (is_addressee(offer) && is_serving_) session_->offer_leased_time(offer);
    });
    register_handler<SubscribeCommitPoints>();
    register_handler<HoldSnapshot>();
    register_handler<ReleaseSnapshot>();
    register_handler<GetCurrentPages>();
    register_handler<GetPagesAsOf>();
    register_handler<GetPageDigests>();
    register_handler<GetApplierStatus>();
    server_.handle_close([this](PeerId peer) { handle_close(peer); });
  }

  void post_view(const std::optional<SiteView>& view) {
    loop_.post_task([this, view] { update_view(view); });
  }

 private:
  struct PendingQuery {
    PeerId peer;
    std::shared_ptr<PageQuery> query;
    std::function<void(const Error&)> fail;
  };

  template <typename Request>
  void register_handler() {
    server_.handle_request<Request>([this](Request request, Responder<Request> responder) {
      handle_request(std::move(request), responder);
    });
  }

  void update_view(std::optional<SiteView> view) {
    if (view && (view->applier.instance != identity_.instance || view->record.role == SiteRole::kEmpty))
      view.reset();
    if (view_ && (!view || view->applier != view_->applier)) {
      spdlog::info("applier role ended");
      end_service();
      snapshots_.record_role_end(loop_.get_time());
      prober_.probe_instances({});
      destroy_session();
      recovery_reader_.reset();
      early_protected_scn_ = {};
      view_.reset();
    }
    if (!view) return;
    if (view_ && (view->record.role != view_->record.role ||
                  view->record.configuration.epoch != view_->record.configuration.epoch)) {
      end_service();
      // A checkpoint that was read before a truncation may start beyond the end of a stream.
      recovery_reader_.reset();
      early_protected_scn_ = {};
    }
    view_ = std::move(view);
    if (!tick_timer_->is_scheduled()) tick_timer_->start_after(settings_.tick_interval);
    if (!session_) return read_recovery_start();
    if (is_draining_) return;
    const bool was_serving = is_serving_;
    if (!session_->update_record(view_->record)) return restart_session();
    is_serving_ = session_->is_open();
    if (!was_serving && session_->has_commit_point()) publish_commit_point({});
  }

  // Writes of the old session must not overtake those of the new one, and storage cannot fence them, since
  // the token stays the same.
  void restart_session() {
    spdlog::info(
        "apply restarts from the checkpoint, because a cut voids redo that it may have applied: epoch={}",
        view_->record.configuration.epoch);
    end_service();
    is_draining_ = true;
    session_->drain_writes([this] {
      destroy_session();
      read_recovery_start();
    });
  }

  void destroy_session() {
    if (session_) workers_.destroy_shards();
    session_.reset();
    registration_writer_.reset();
    is_draining_ = false;
  }

  void read_recovery_start() {
    if (recovery_reader_ || view_->record.role == SiteRole::kClosed) return;
    recovery_reader_ = std::make_unique<RecoveryReader>(loop_, settings_, identity_.site, *view_,
                                                        [this](const std::optional<RecoveryStart>& start) {
                                                          recovery_reader_.reset();
                                                          if (start) start_session(*start);
                                                        });
  }

  void start_session(const RecoveryStart& start) {
    spdlog::info("apply starts: checkpoint_scn={} redo_scn={} page_scn_limit={} epoch={}",
                 start.checkpoint.scn, start.get_redo_scn(), start.checkpoint.page_scn_limit,
                 view_->record.configuration.epoch);
    session_ = std::make_unique<ApplySession>(
        loop_, workers_, settings_, identity_.site, *view_, start,
        ApplySession::Callbacks{std::bind_front(&Implementation::publish_commit_point, this),
                                [this](const std::string& failure) { fail_waiting_queries(failure); },
                                [this] { return !waiting_queries_.empty() || has_waiting_readers(); }});
    snapshots_.inherit_registrations(start.registrations, loop_.get_time());
    registration_writer_ =
        std::make_unique<RegistrationWriter>(loop_, identity_.site, view_->applier.token,
                                             settings_.storage_timeout, snapshots_, start.registrations);
    update_reader_demand();
    is_serving_ = true;
    session_->offer_frames({.protected_scn = early_protected_scn_});
  }

  // A read on a primary waits for the newest commit; one on a standby takes the commit point that it finds.
  [[nodiscard]] bool has_waiting_readers() const { return is_primary() && publisher_.has_waiters(); }

  // Ends everything that belongs to the current token and epoch.
  void end_service() {
    is_serving_ = false;
    waiting_queries_.clear();
    pending_page_count_ = 0;
    for (const auto& [query_id, pending] : std::exchange(queries_, {})) pending.fail(make_role_error());
    publisher_.close_subscriptions();
    snapshots_.record_disconnection(std::nullopt);
    // The end of a primary's epoch ends the transactions of an instance that misses it.
    if (is_primary()) snapshots_.start_grace_period(loop_.get_time());
  }

  [[nodiscard]] bool is_primary() const { return view_ && view_->record.role == SiteRole::kPrimary; }

  void record_probe(InstanceId instance, ReaderProber::Outcome outcome) {
    snapshots_.record_probe(instance, outcome, is_primary(), loop_.get_time());
  }

  void handle_tick() {
    if (!view_) return;
    tick_timer_->start_after(settings_.tick_interval);
    prober_.probe_instances(snapshots_.list_instances_to_probe(is_primary()));
    if (!session_) return read_recovery_start();
    update_reader_demand();
    session_->handle_tick();
    publisher_.update_subscribers();
    report_progress();
  }

  void update_reader_demand() {
    const std::vector<Scn> scns = snapshots_.list_snapshots(loop_.get_time());
    session_->set_reader_demand({scns, !scns.empty() || publisher_.is_listing_pages()});
  }

  void report_progress() {
    ApplyProgress progress = session_->get_status().progress;
    progress.may_delay_offers = !has_waiting_readers();
    const auto open_parts = is_primary() ? session_->list_open_parts() : std::vector<OpenParts>();
    for (auto& [peer, sent_progress] : offering_peers_) {
      if (sent_progress == progress || server_.get_queued_size(peer) > kMebibyte) continue;
      sent_progress = progress;
      server_.send_notification(peer, progress);
      for (const OpenParts& parts : open_parts) server_.send_notification(peer, parts);
    }
  }

  void handle_close(PeerId peer) {
    offering_peers_.erase(peer);
    publisher_.remove_subscriber(peer);
    snapshots_.record_disconnection(peer);
    for (const auto& [scn, query_id] : std::exchange(waiting_queries_, {})) {
      if (queries_.at(query_id).peer == peer) {
        remove_query(query_id);
      } else {
        waiting_queries_.emplace(scn, query_id);
      }
    }
  }

  [[nodiscard]] bool has_open_role() const { return view_ && view_->record.role != SiteRole::kClosed; }

  template <typename Message>
  [[nodiscard]] bool is_addressee(const Message& message) const {
    return has_open_role() && message.applier_token == view_->applier.token &&
           message.epoch == view_->record.configuration.epoch;
  }

  [[nodiscard]] Error make_role_error() const {
    return {ErrorCode::kUnavailable,
            fmt::format("not the applier of an open site in the requested epoch: site={} instance={}",
                        identity_.site, identity_.instance)};
  }

  void handle_offer(const OfferFrames& offer, PeerId peer) {
    if (!is_addressee(offer)) return;
    offering_peers_.try_emplace(peer);
    forward_offer(offer);
  }

  void forward_offer(const OfferFrames& offer) {
    if (is_serving_) return session_->offer_frames(offer);
    early_protected_scn_ = std::max(early_protected_scn_, offer.protected_scn);
  }

  void publish_commit_point(const std::vector<std::shared_ptr<ApplyBatch>>& batches) {
    if (!is_serving_) return;
    const Scn scn = session_->get_published_scn();
    publisher_.publish_commit_point(
        {view_->applier.token, view_->record.configuration.epoch, scn, session_->get_published_time(), scn,
         view_->record.configuration.stream_count},
        batches);
    while (!waiting_queries_.empty() && waiting_queries_.begin()->first <= scn) {
      session_->submit_query(queries_.at(waiting_queries_.begin()->second).query);
      waiting_queries_.erase(waiting_queries_.begin());
    }
  }

  void handle_request(const SubscribeCommitPoints& request, Responder<SubscribeCommitPoints> responder) {
    if (!is_addressee(request)) return server_.send_response(responder, tl::unexpected(make_role_error()));
    publisher_.add_subscriber(responder.peer, request);
    SubscriptionState state;
    // Recovery may be unable to restore the versions at `received_scn`.
    if (request.registers_commit_point && is_serving_ && session_->has_commit_point())
      state.registered_scn = std::max(publisher_.get_published_scn(), request.received_scn);
    snapshots_.set_snapshots(request.instance, responder.peer, request.snapshot_scns, state.registered_scn,
                             loop_.get_time());
    server_.send_response(responder, state);
    if (view_->record.role == SiteRole::kStandby) forward_offer({.protected_scn = request.received_scn});
    if (!is_serving_) return;
    update_reader_demand();
    session_->schedule_merge();
    report_progress();
  }

  void handle_request(HoldSnapshot request, Responder<HoldSnapshot> responder) {
    if (!has_open_role()) return server_.send_response(responder, tl::unexpected(make_role_error()));
    snapshots_.set_command_snapshot(responder.peer, request.scn, loop_.get_time());
    if (is_serving_) update_reader_demand();
    server_.send_response(responder, EmptyResponse{});
  }

  void handle_request(ReleaseSnapshot /*request*/, Responder<ReleaseSnapshot> responder) {
    snapshots_.set_command_snapshot(responder.peer, std::nullopt, loop_.get_time());
    server_.send_response(responder, EmptyResponse{});
  }

  void handle_request(GetApplierStatus /*request*/, Responder<GetApplierStatus> responder) {
    if (!view_) return server_.send_response(responder, tl::unexpected(make_role_error()));
    ApplierStatus status = session_ ? session_->get_status() : ApplierStatus{{view_->applier.token}};
    if (const std::vector<Scn> scns = snapshots_.list_snapshots(loop_.get_time()); !scns.empty())
      status.oldest_snapshot_scn = scns.front();
    server_.send_response(responder, status);
  }

  void handle_request(const GetCurrentPages& request, Responder<GetCurrentPages> responder) {
    if (!is_addressee(request)) return server_.send_response(responder, tl::unexpected(make_role_error()));
    std::vector<PageAsOf> pages;
    pages.reserve(request.page_ids.size());
    for (const PageId page_id : request.page_ids) pages.push_back({page_id, kMaxScn});
    start_query(responder, QueryKind::kCurrentPages, std::move(pages), request.minimum_scn,
                [](const PageQuery& query) -> Result<PageVersions> {
                  if (const auto error = find_first_error(query)) return tl::unexpected(*error);
                  PageVersions versions{.pages = share_pages(query.pages, query.requests.size())};
                  versions.dependencies.reserve(query.requests.size());
                  for (const auto& description : query.descriptions)
                    versions.dependencies.push_back(description.dependencies);
                  return versions;
                });
  }

  void handle_request(GetPagesAsOf request, Responder<GetPagesAsOf> responder) {
    if (!is_addressee(request)) return server_.send_response(responder, tl::unexpected(make_role_error()));
    const Scn scn = request.pages.empty() ? Scn{} : std::ranges::max(request.pages, {}, &PageAsOf::scn).scn;
    start_query(responder, QueryKind::kOldPages, std::move(request.pages), scn, [](const PageQuery& query) {
      return DescribedVersions{query.descriptions, share_pages(query.pages, query.requests.size())};
    });
  }

  void handle_request(const GetPageDigests& request, Responder<GetPageDigests> responder) {
    if (!has_open_role()) return server_.send_response(responder, tl::unexpected(make_role_error()));
    std::vector<PageAsOf> pages;
    for (const PageRange& range : request.ranges) {
      for (PageId page_id = range.start; page_id < range.end && pages.size() <= kMaxRequestPageCount;
           ++page_id.value)
        pages.push_back({page_id, request.scn});
    }
    start_query(responder, QueryKind::kDigests, std::move(pages), request.scn,
                [this](const PageQuery& query) -> Result<PageDigests> {
                  if (const auto error = find_first_error(query)) return tl::unexpected(*error);
                  return PageDigests{query.digests, session_->get_page_limit()};
                });
  }

  // Returns false after answering with an error.
  template <typename Request>
  bool check_page_count(Responder<Request> responder, size_t page_count) {
    if (page_count > kMaxRequestPageCount) {
      server_.send_response(responder,
                            make_error(ErrorCode::kLimitExceeded, "page_count={} exceeds the limit of {}",
                                       page_count, kMaxRequestPageCount));
      return false;
    }
    if (pending_page_count_ + page_count >= kMaxPendingPageCount) {
      server_.send_response(
          responder, make_error(ErrorCode::kUnavailable, "applier is overloaded: pending_page_count={}",
                                pending_page_count_));
      return false;
    }
    return true;
  }

  template <typename Request, typename MakeResponse>
  void start_query(Responder<Request> responder, QueryKind kind, std::vector<PageAsOf> pages, Scn minimum_scn,
                   MakeResponse make_response) {
    if (!check_page_count(responder, pages.size())) return;
    const uint64_t query_id = ++last_query_id_;
    auto query = std::make_shared<PageQuery>();
    query->kind = kind;
    query->requests = std::move(pages);
    query->on_finished = [this, query_id, responder, make_response](const PageQuery& finished) {
      if (remove_query(query_id)) server_.send_response(responder, make_response(finished));
    };
    pending_page_count_ += query->requests.size() + 1;
    queries_.emplace(query_id, PendingQuery{responder.peer, query, [this, responder](const Error& error) {
                                              server_.send_response(responder, tl::unexpected(error));
                                            }});
    if (is_serving_ && session_->has_commit_point() && session_->get_published_scn() >= minimum_scn) {
      return session_->submit_query(query);
    }
    waiting_queries_.emplace(minimum_scn, query_id);
    if (!is_serving_) return;
    session_->schedule_merge();
    if (!session_->get_permanent_failure().empty()) fail_waiting_queries(session_->get_permanent_failure());
  }

  std::optional<PendingQuery> remove_query(uint64_t query_id) {
    auto pending = queries_.extract(query_id);
    if (!pending) return std::nullopt;
    pending_page_count_ -= pending.mapped().query->requests.size() + 1;
    return std::move(pending.mapped());
  }

  void fail_waiting_queries(const std::string& failure) {
    for (const auto& [scn, query_id] : std::exchange(waiting_queries_, {})) {
      remove_query(query_id)->fail({ErrorCode::kCorruption, "apply has stopped: " + failure});
    }
  }

  const InstanceIdentity identity_;
  const ApplierSettings settings_;
  EventLoop& loop_;
  WorkerPool workers_;
  RpcServer server_;
  CommitPointPublisher publisher_;
  SnapshotRegistry snapshots_;
  ReaderProber prober_;
  std::unique_ptr<Timer> tick_timer_;

  std::optional<SiteView> view_;                     // Only while this instance has the role.
  std::unique_ptr<RecoveryReader> recovery_reader_;  // Only while it reads.
  std::unique_ptr<ApplySession> session_;
  std::unique_ptr<RegistrationWriter> registration_writer_;  // Only with `session_`.
  bool is_draining_ = false;
  bool is_serving_ = false;  // The session is open in the epoch of the view.
  Scn early_protected_scn_;  // Offered in this epoch before the session started.
  absl::btree_map<PeerId, ApplyProgress> offering_peers_;  // With the last report to each.
  absl::btree_map<uint64_t, PendingQuery> queries_;
  absl::btree_multimap<Scn, uint64_t> waiting_queries_;  // By the SCN that has to be published first.
  uint64_t last_query_id_ = 0;
  size_t pending_page_count_ = 0;  // Each query counts as one more page.
};

Applier::Applier(Runtime& runtime, InstanceIdentity identity, ApplierSettings settings)
    : implementation_(std::make_unique<Implementation>(runtime, std::move(identity), settings)) {}

Applier::~Applier() = default;

void Applier::update_state(const InstanceState& state) { implementation_->post_view(state.view); }

}  // namespace redoguard
