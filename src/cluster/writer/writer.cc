#include "cluster/writer/writer.h"

#include "cluster/writer/active_writer.h"

namespace redoguard {

Writer::Writer(Runtime& runtime, InstanceIdentity identity, WriterSettings settings,
               ShippingSettings shipping_settings, ProgramExecutor& executor)
    : loop_(runtime.create_monitored_loop("writer")),
      identity_(std::move(identity)),
      settings_(settings),
      shipping_settings_(shipping_settings),
      executor_(executor),
      server_(loop_, Service::kWriter),
      read_gate_(loop_, settings_, clock_) {
  handle_peer_messages<PeerState, RequestPage, TransferPage, GrantPage, ReleasePage, AnnounceContention,
                       ReplaceHint, ForwardProgram, ForwardedResult, RelayFrames, RelayedAcknowledgement>();
  server_.handle_request<GetWriterStatus>([this](GetWriterStatus, auto responder) {
    if (active_) return server_.send_response(responder, active_->get_status());
    server_.send_response(responder, make_error(ErrorCode::kUnavailable, "{}", get_refusal().output));
  });
}

Writer::~Writer() = default;

template <typename... Messages>
void Writer::handle_peer_messages() {
  (server_.handle_notification<Messages>([this](Messages message, PeerId) {
    if (active_) active_->process_message(std::move(message));
  }),
   ...);
}

void Writer::update_state(const InstanceState& state) {
  loop_.post_task([this, state] { apply_state(state); });
}

void Writer::apply_state(const InstanceState& state) {
  state_ = state;
  const std::optional<SiteView>& view = state_.view;
  const StreamIndex stream = get_own_stream(identity_.instance);
  const bool holds_stream = view && view->record.role == SiteRole::kPrimary &&
                            stream < view->stream_writers.size() &&
                            view->stream_writers[stream].instance == identity_.instance;
  if (active_ && (!holds_stream || active_->get_token() != view->stream_writers[stream].token)) {
    const CommitResult refusal = get_refusal();
    active_->stop_writer(refusal.outcome, refusal.output);
    active_.reset();
    clock_.set_scn({});
  }
  const bool is_standby =
      view && view->record.role == SiteRole::kStandby && view->verification.protection_term != 0;
  if (is_standby) is_standby_ = true;
  if (view) read_gate_.update_configuration(view->record.configuration);
  if (active_) {
    active_->update_state(state_);
  } else if (holds_stream) {
    active_ = std::make_unique<ActiveWriter>(
        ActiveWriter::Dependencies{loop_, identity_, settings_, shipping_settings_, executor_, clock_,
                                   read_gate_, statistics_},
        state_);
  } else {
    // A standby applies only what may be revealed.
    read_gate_.update_limits(ScnVector::make_uniform(kMaxScn, kMaxStreamCount),
                             {{}, is_standby ? state_.membership_deadline : TimePoint{}});
  }
  is_standby_ = is_standby;
}

CommitResult Writer::get_refusal() const {
  if (state_.view && state_.view->record.role != SiteRole::kPrimary) {
    return {CommitOutcome::kNotPrimary, {}, fmt::format("site {} is not the primary", identity_.site)};
  }
  return {CommitOutcome::kUnavailable,
          {},
          fmt::format("instance {} of site {} is starting or has lost its storage", identity_.instance,
                      identity_.site)};
}

void Writer::submit_commit(SharedBytes program, const ProgramPlacement& placement, CommitCallback callback) {
  std::unique_lock lock(submission_mutex_);
  submissions_.push_back({std::move(program), placement, std::move(callback)});
  if (submissions_.size() > 1) return;
  lock.unlock();
  loop_.post_task([this] { take_submissions(); });
}

void Writer::take_submissions() {
  {
    const std::lock_guard lock(submission_mutex_);
    submissions_.swap(taken_submissions_);
  }
  for (Submission& submission : taken_submissions_) {
    if (!active_) {
      submission.callback(get_refusal());
    } else if (state_.is_draining) {
      submission.callback({CommitOutcome::kUnavailable, {}, "this instance is shutting down"});
    } else {
      active_->submit_program(std::move(submission.program), submission.placement,
                              std::move(submission.callback));
    }
  }
  taken_submissions_.clear();
}

}  // namespace redoguard
