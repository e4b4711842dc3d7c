#include "cluster/log/log.h"

#include "cluster/log/primary_log.h"

namespace redoguard {

Log::Log(Runtime& runtime, InstanceIdentity identity, LogSettings settings,
         ShippingSettings shipping_settings, WriterEndpoint& writer)
    : loop_(runtime.create_monitored_loop("log")),
      planner_loop_(runtime.create_loop("placement")),
      identity_(std::move(identity)),
      settings_(settings),
      shipping_settings_(shipping_settings),
      writer_(writer),
      server_(loop_, Service::kLog),
      link_preparer_(loop_, identity_, Service::kLog, server_, [this] { return find_links(); }),
      site_connections_(create_site_connections(runtime, loop_, identity_)),
      signal_(loop_, [this] { process_signal(); }),
      read_gate_(loop_, settings_, [this] { primary_->schedule_batch(); }),
      read_validator_(runtime.create_loop("validator"), identity_.site) {
  handle_peer_messages<PeerState, ReportSamples, AnnounceRoutes, ForwardedPrograms, ForwardedResults,
                       CancelProgram>();
  handle_link_messages(server_, [this] { return find_links(); });
  server_.handle_request<GetUnfinishedPrograms>([this](GetUnfinishedPrograms request, auto responder) {
    server_.send_response(responder, primary_ ? primary_->find_unfinished_programs(std::move(request.ids))
                                              : UnfinishedPrograms{});
  });
  server_.handle_request<GetWriterStatus>([this](GetWriterStatus, auto responder) {
    if (primary_) return server_.send_response(responder, primary_->get_status());
    server_.send_response(responder, make_error(ErrorCode::kUnavailable, "{}", get_refusal().output));
  });
}

Log::~Log() = default;

template <typename... Messages>
void Log::handle_peer_messages() {
  (server_.handle_notification<Messages>([this](Messages message, PeerId) {
    if (!primary_) return;
    primary_->process_message(std::move(message));
    primary_->schedule_batch();
  }),
   ...);
}

MemberLinks* Log::find_links() { return primary_ ? &primary_->get_links() : nullptr; }

void Log::prepare_redo_connections() {
  loop_.post_task([this] {
    link_preparer_.prepare_connection({identity_.site, {}, Service::kStorage});
    for (auto& [site, connections] : site_connections_) connections.open_spare_connections(loop_.get_time());
  });
}

void Log::update_state(const InstanceState& state) {
  loop_.post_task([this, state] { apply_state(state); });
  // Storage evicts an instance with a stalled loop unless it is the last one.
  const Duration timeout = state.view ? settings_.outage_timeout : Duration::zero();
  if (state.log_stall_time > timeout && !has_abandoned_requests_.exchange(true)) abandon_requests();
}

void Log::abandon_requests() {
  const std::string reason =
      fmt::format("the log thread of instance {} of site {} has stalled", identity_.instance, identity_.site);
  const CommitResult refusal{CommitOutcome::kUnavailable, {}, reason};
  const Result<> read_failure = make_error(ErrorCode::kUnavailable, "{}", reason);
  read_validator_.set_suspended(true);
  read_gate_.get_callbacks().close_registry(read_failure, read_failure);
  point_lookup_callbacks_.close_registry(refusal, refusal);
  submissions_.refuse_requests(refusal);
  point_lookups_.refuse_requests(refusal);
  commit_callbacks_.close_registry({CommitOutcome::kUnknown, {}, reason}, refusal);
  // An abandoned program must not run after the next one of its session, so the role ends first.
  loop_.post_task([this] {
    if (!primary_) return accept_requests();
    is_role_abandoned_ = true;
    primary_->leave_site("its log thread has stalled");
  });
}

void Log::accept_requests() {
  read_validator_.set_suspended(false);
  read_gate_.get_callbacks().open_registry();
  point_lookup_callbacks_.open_registry();
  commit_callbacks_.open_registry();
  has_abandoned_requests_ = false;
}

void Log::apply_state(const InstanceState& state) {
  state_ = state;
  const std::optional<SiteView>& view = state_.view;
  const StreamIndex stream = get_own_stream(identity_.instance);
  const bool holds_stream = view && view->record.role == SiteRole::kPrimary &&
                            stream < view->stream_writers.size() &&
                            view->stream_writers[stream].instance == identity_.instance;
  if (primary_ && (!holds_stream || primary_->get_token() != view->stream_writers[stream].token))
    end_primary_role();
  const bool is_standby =
      view && view->record.role == SiteRole::kStandby && view->verification.protection_term != 0;
  if (is_standby) is_standby_ = true;
  if (is_standby && view->record.configuration.synchronous_site == identity_.site) {
    for (auto& [site, connections] : site_connections_) connections.open_spare_connections(loop_.get_time());
  }
  if (view) read_gate_.update_configuration(view->record.configuration);
  if (primary_) {
    primary_->update_state(state_);
  } else if (holds_stream) {
    start_primary_role();
  } else {
    // A standby applies only what may be revealed.
    read_gate_.update_limits(ScnVector::make_uniform(kMaxScn, kMaxStreamCount),
                             {{}, is_standby ? state_.membership_deadline : TimePoint{}});
    process_signal();
  }
  is_standby_ = is_standby;
}

void Log::start_primary_role() {
  // The SCNs of another history may be higher.
  read_validator_.get_changed_pages().clear_changes();
  const auto channel = std::make_shared<WriterChannel>(get_own_stream(identity_.instance),
                                                       state_.view->record.configuration.get_start_scn(),
                                                       signal_, writer_.get_signal());
  primary_ = std::make_unique<PrimaryLog>(
      PrimaryLog::Dependencies{loop_, planner_loop_, identity_, settings_, shipping_settings_,
                               site_connections_, submissions_, point_lookups_, signal_, read_gate_,
                               read_validator_, statistics_, channel},
      state_);
  read_gate_.set_clock({channel, &channel->get_clock()});
  writer_.attach_channel(channel);
}

void Log::end_primary_role() {
  const CommitResult refusal = get_refusal();
  primary_->end_requests(refusal.outcome, refusal.output);
  primary_.reset();
  read_gate_.set_clock(nullptr);
  writer_.attach_channel(nullptr);
  if (std::exchange(is_role_abandoned_, false)) accept_requests();
}

CommitResult Log::get_refusal() const {
  if (state_.view && state_.view->record.role != SiteRole::kPrimary) {
    return {CommitOutcome::kNotPrimary, {}, fmt::format("site {} is not the primary", identity_.site)};
  }
  return {CommitOutcome::kUnavailable,
          {},
          fmt::format("instance {} of site {} is starting or has lost its storage", identity_.instance,
                      identity_.site)};
}

void Log::submit_commit(CommitRequest request, CommitCallback callback) {
  callback = (request.placement.is_point_lookup ? point_lookup_callbacks_ : commit_callbacks_)
                 .register_callback(std::move(callback));
  if (!callback) return;
  if (request.placement.is_point_lookup || request.placement.needs_coordinator) {
    point_lookups_.add_request(std::move(request), std::move(callback));
    return signal_.notify_loop_urgently();
  }
  submissions_.add_request(std::move(request), std::move(callback));
  signal_.notify_loop();
}

void Log::process_signal() {
  if (primary_) return primary_->schedule_batch();
  signal_.enable_notifications();
  for (SubmissionQueue* queue : {&submissions_, &point_lookups_}) {
    queue->take_requests(
        [this](const CommitRequest&, const CommitCallback& callback) { callback(get_refusal()); });
  }
}

}  // namespace redoguard
