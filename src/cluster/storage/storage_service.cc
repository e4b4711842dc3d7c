#include "cluster/storage/storage_service.h"

#include <spdlog/spdlog.h>

#include "cluster/storage/integrity/page_repairer.h"
#include "cluster/storage/membership/write_grantor.h"
#include "cluster/storage/redo/durability_reporter.h"
#include "cluster/storage/redo/early_shipping_gate.h"
#include "cluster/storage/redo/stream_read_service.h"
#include "cluster/storage/retention/erasure_guard.h"
#include "cluster/storage/retention/hold_service.h"
#include "common/protocol/durability_messages.h"
#include "common/protocol/loop_monitor.h"

namespace redoguard {

using namespace storage;

// Dispatches requests and runs the periodic checks, on the main loop.
class StorageServer {
 public:
  StorageServer(Runtime& runtime, Disk& disk, const StorageSettings& settings)
      : settings_(settings),
        loop_(runtime.create_loop("storage")),
        page_loop_(runtime.create_monitored_loop("storage-pages")),
        disk_(runtime, loop_, disk, last_write_time_),
        page_disk_(runtime, page_loop_, disk, last_write_time_),
        pages_(loop_, page_disk_, corruption_registry_, settings_),
        membership_(
            loop_, settings_,
            [this](PeerId peer, const ViewChanged& view) { server_->send_notification(peer, view); },
            [this] {
              store_.update_page_writer();
              early_shipping_.handle_view_change();
            }),
        store_(disk_, page_loop_, pages_, membership_, corruption_registry_, settings_,
               [this](bool has_records) {
                 if (reporter_) reporter_->schedule_durable_vector(has_records);
               }),
        stream_reads_(store_, page_disk_, control_queue_),
        loop_monitor_(loop_, runtime.get_monitored_loops(), [] {}),
        timer_(loop_.create_timer([this] { run_periodic_checks(); })) {
    loop_.post_task([this] { control_queue_.enqueue_task(start_serving()); });
  }

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  void set_sites(std::vector<std::string> sites) {
    loop_.post_task([this, sites = std::move(sites)] { settings_.sites = sites; });
  }
  // A busy disk keeps completing writes, however long the probe waits in its queue.
  [[nodiscard]] Duration get_stall_time() {
    const std::optional<TimePoint> probe_time = store_.get_tail_recorder().get_pending_write_time();
    const Duration disk_time =
        probe_time ? loop_.get_time() - std::max(*probe_time, last_write_time_.load()) : 0s;
    // To its clients, a stalled page loop is a disk that answers no request.
    return std::max(loop_monitor_.get_stall_time(""),
                    disk_time >= settings_.disk_hang_timeout ? disk_time : 0s);
  }

 private:
  static constexpr size_t kMaxQueuedRequestCount = 1024;

  Task<> start_serving() {
    co_await store_.recover_site();
    co_await pages_.check_known_corruption();
    co_await stream_reads_.check_known_corruption();
    page_repairer_.start_repairs();
    server_.emplace(loop_, Service::kStorage);
    router_.emplace(loop_, page_loop_, *server_, store_.get_source_guard(), disk_.get_read_throttle());
    pages_.route_requests(*router_);
    stream_reads_.route_requests(*router_);
    register_membership_handlers();
    register_grant_handlers();
    register_redo_handlers();
    register_control_handler<UpdateSiteRecord>(erasure_guard_);
    register_control_handler<TruncateStreams>(erasure_guard_);
    register_control_handler<ExtendStream>();
    register_control_handler<ResetStreams>(erasure_guard_);
    register_control_handler<BeginCopy>(erasure_guard_);
    register_control_handler<ReadCheckpoint>();
    register_control_handler<WriteCheckpoint>();
    register_control_handler<ReleaseValues>();
    register_control_handler<WriteSegment>();
    register_control_handler<RecordPageMismatch>();
    hold_service_.emplace(store_.get_holds(), *server_, control_queue_, [this] { return get_status(); });
    server_->handle_request<GetStorageStatus>(
        [this](GetStorageStatus, auto responder) { server_->send_response(responder, get_status()); });
    server_->handle_request<ConfirmSource>([this](const ConfirmSource& request, auto responder) {
      StorageStatus status = store_.get_status();
      complete_response(status);
      const Result<> verdict = store_.get_source_guard().confirm_source(request, status.streams);
      server_->send_response(responder, verdict.map([&] { return status; }));
    });
    router_->start_page_server();
    last_maintenance_time_ = loop_.get_time();
    run_periodic_checks();
    spdlog::info("storage recovered: epoch={} checkpoint_scn={}",
                 membership_.get_view().record.configuration.epoch, store_.get_status().checkpoint.scn);
  }

  void register_membership_handlers() {
    server_->handle_request<JoinSite>([this](JoinSite request, auto responder) {
      answer_unless_disk_hangs(responder.peer, [=, this] {
        server_->send_response(responder,
                               membership_.join_site(request.instance, responder.peer, request.health));
      });
    });
    server_->handle_request<RenewMembership>([this](RenewMembership request, auto responder) {
      answer_unless_disk_hangs(responder.peer, [=, this] {
        server_->send_response(responder, membership_.renew_lease(request.incarnation, request.health));
      });
    });
    server_->handle_request<LeaveSite>([this](LeaveSite request, auto responder) {
      membership_.leave_site(request.incarnation);
      server_->send_response(responder, EmptyResponse{});
    });
    server_->handle_request<SetSiteVerification>([this](SetSiteVerification request, auto responder) {
      server_->send_response(responder,
                             membership_.set_verification(request.token, request.verification).map([] {
                               return EmptyResponse{};
                             }));
    });
    server_->handle_request<DiscardCachedPages>([this](DiscardCachedPages, auto responder) {
      membership_.discard_cached_pages();
      server_->send_response(responder, EmptyResponse{});
    });
    server_->handle_close([this](PeerId peer) {
      std::erase_if(withheld_responses_, [&](const auto& answer) { return answer.first == peer; });
      reporter_->remove_peer(peer);
      store_.get_holds().release_reader_holds(peer);
      membership_.evict_peer(peer);
    });
  }

  void register_grant_handlers() {
    grantor_.emplace(membership_.get_view(), settings_.site, loop_.get_time());
    server_->handle_request<RequestWriteGrant>([this](const RequestWriteGrant& request, auto responder) {
      server_->send_response(
          responder, grantor_->grant_lease(request, loop_.get_time()).map([] { return EmptyResponse{}; }));
    });
    server_->handle_request<ConfirmWriteGrantor>([this](ConfirmWriteGrantor request, auto responder) {
      server_->send_response(responder,
                             grantor_->accept_confirmation(request).map([] { return EmptyResponse{}; }));
    });
    server_->handle_notification<ReleaseWriteGrant>(
        [this](ReleaseWriteGrant release, PeerId) { grantor_->release_lease(release); });
    server_->handle_request<GetWriteGrantAge>([this](GetWriteGrantAge, auto responder) {
      server_->send_response(responder, WriteGrantAge{grantor_->get_grant_age(loop_.get_time())});
    });
  }

  void register_redo_handlers() {
    reporter_.emplace(loop_, *server_, [this] { return store_.get_durable_vector(); });
    register_stream_handler<OpenStream>([this](RedoStream& stream, OpenStream request, auto responder) {
      if (request.reports_durable_vector) reporter_->subscribe_peer(responder.peer);
      stream.open_stream(request.token, responder.peer,
                         [this, responder](const Result<StreamPosition>& tail) {
                           server_->send_response(responder, tail);
                           if (tail) reporter_->schedule_durable_vector(true);
                         });
    });
    register_stream_handler<AppendFrames>([this](RedoStream& stream, AppendFrames request, auto responder) {
      const PeerId peer = responder.peer;
      AppendCallbacks callbacks{{}, [this, responder](const Result<StreamPosition>& end) {
                                  reporter_->report_completion(responder, end);
                                }};
      if (request.reports_acceptance) {
        callbacks.on_acceptance = [this, peer, index = request.stream](const StreamPosition& end) {
          reporter_->report_acceptance(peer, {index, end, early_shipping_.release_frames(index, end.offset)});
        };
      }
      if (request.reports_progress)
        callbacks.on_progress = [this, peer] { server_->send_notification(peer, AppendProgress{}); };
      stream.append_frames(std::move(request), peer, std::move(callbacks));
    });
    server_->handle_notification<SetDurabilityReportDelay>(
        [this](SetDurabilityReportDelay request, PeerId peer) {
          reporter_->set_max_delay(peer, request.max_delay);
        });
    server_->handle_request<DrainEarlyShipping>([this](DrainEarlyShipping request, auto responder) {
      early_shipping_.start_drain(request, [this, responder](const Result<EmptyResponse>& response) {
        server_->send_response(responder, response);
      });
    });
  }

  template <typename Request, typename Handler>
  void register_stream_handler(Handler handler) {
    server_->handle_request<Request>([this, handler](Request request, Responder<Request> responder) {
      const Result<RedoStream*> stream = store_.find_stream(request.stream);
      if (!stream) return server_->send_response(responder, tl::unexpected(stream.error()));
      handler(**stream, std::move(request), responder);
    });
  }

  template <typename Request>
  void register_control_handler() {
    register_control_handler<Request>(store_);
  }

  template <typename Request>
  void register_control_handler(auto& handler) {
    using Response = typename Request::Response;
    router_->route_request<Request>(
        loop_, [this, &handler](Request request, const ResultCallback<Response>& respond) {
          if (control_queue_.get_task_count() >= kMaxQueuedRequestCount) {
            return respond(make_error(ErrorCode::kUnavailable, "control queue is full"));
          }
          control_queue_.enqueue_task(forward_result<Response>(handler.execute_request(std::move(request)),
                                                               [this, respond](Result<Response> response) {
                                                                 if (response) complete_response(*response);
                                                                 respond(std::move(response));
                                                               }));
        });
  }

  [[nodiscard]] StorageStatus get_status() const {
    StorageStatus status = store_.get_status();
    complete_response(status);
    return status;
  }

  void complete_response(StorageStatus& status) const {
    stream_reads_.add_status(status);
    status.is_early_shipping_drained = early_shipping_.is_drained();
  }
  void complete_response(auto& /*response*/) const {}

  [[nodiscard]] bool is_disk_hung() { return get_stall_time() > 0s; }

  void answer_unless_disk_hangs(PeerId peer, std::function<void()> answer) {
    if (withheld_responses_.empty() && !is_disk_hung()) return answer();
    if (withheld_responses_.empty()) spdlog::warn("no disk write completes; leases are not renewed");
    if (withheld_responses_.size() < kMaxQueuedRequestCount)
      withheld_responses_.emplace_back(peer, std::move(answer));
  }

  void run_periodic_checks() {
    const bool has_writers = !membership_.get_view().stream_writers.empty();
    timer_->start_after(has_writers ? std::min(settings_.tail_record_interval, settings_.maintenance_interval)
                                    : settings_.maintenance_interval);
    const bool is_hung = is_disk_hung();
    if (!is_hung) {
      for (const auto& [peer, answer] : std::exchange(withheld_responses_, {})) answer();
    }
    store_.get_tail_recorder().refresh_tails(settings_.maintenance_interval);

    const Duration elapsed = loop_.get_time() - last_maintenance_time_;
    if (elapsed < settings_.maintenance_interval) return;
    last_maintenance_time_ += elapsed;
    if (!is_hung) membership_.check_members();
    page_repairer_.continue_repairs();
    if (!std::exchange(is_reclaim_queued_, true)) control_queue_.enqueue_task(reclaim_space());
  }

  Task<> reclaim_space() {
    co_await store_.reclaim_space();
    is_reclaim_queued_ = false;
  }

  StorageSettings settings_;  // Only `sites` changes, which only the main loop uses.
  EventLoop& loop_;
  EventLoop& page_loop_;
  std::atomic<TimePoint> last_write_time_{};
  DiskClient disk_;
  DiskClient page_disk_;
  CorruptionRegistry corruption_registry_{disk_};
  PageService pages_;
  Membership membership_;
  SiteStore store_;
  ErasureGuard erasure_guard_{store_, settings_.site, [this] { return get_status(); }};
  EarlyShippingGate early_shipping_{membership_.get_view(), store_};
  SerialQueue control_queue_;
  StreamReadService stream_reads_;
  PageRepairer page_repairer_{store_, pages_, membership_, control_queue_};
  std::optional<WriteGrantor> grantor_;
  std::optional<RpcServer> server_;
  std::optional<RequestRouter> router_;
  std::optional<HoldService> hold_service_;
  std::optional<DurabilityReporter> reporter_;
  LoopMonitor loop_monitor_;
  std::unique_ptr<Timer> timer_;
  TimePoint last_maintenance_time_;
  std::vector<std::pair<PeerId, std::function<void()>>> withheld_responses_;
  bool is_reclaim_queued_ = false;
};

StorageService::StorageService(Runtime& runtime, Disk& disk, const StorageSettings& settings)
    : server_(std::make_unique<StorageServer>(runtime, disk, settings)) {}

StorageService::~StorageService() = default;

EventLoop& StorageService::get_loop() const { return server_->get_loop(); }

Duration StorageService::get_stall_time() const { return server_->get_stall_time(); }

void StorageService::set_sites(std::vector<std::string> sites) { server_->set_sites(std::move(sites)); }

}  // namespace redoguard
