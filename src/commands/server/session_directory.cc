#include "commands/server/session_directory.h"

namespace redoguard {
namespace {

constexpr Duration kSessionRequestTimeout = 2s;

using SessionDescriptions = std::vector<sql::SessionDescription>;

struct SessionList {
  SharedBytes sessions;  // Encoded SessionDescriptions, which can be too large for a message header.
};

struct ListSessions {
  static constexpr uint16_t kType = 720;
  using Response = SessionList;
};

struct SignalSession {
  static constexpr uint16_t kType = 721;
  using Response = SignalOutcome;
  SignalRequest request;
};

Result<SessionDescriptions> decode_sessions(const SessionList& list) {
  return decode_value<SessionDescriptions>(list.sessions.get_span());
}

}  // namespace

SessionDirectory::SessionDirectory(ProcessDescriber& describer, const SiteConfig& site)
    : loop_(describer.get_loop()), server_(describer.get_server()), site_(site.name) {
  for (uint32_t number = 1; number <= site.instances.size(); ++number)
    clients_.emplace_back(loop_, Address{site_, {number}, Service::kProcess});
}

void SessionDirectory::serve_sessions(PgwireServer& sessions) {
  server_.handle_request<ListSessions>([this, &sessions](ListSessions, Responder<ListSessions> responder) {
    sessions.describe_sessions([this, responder](SessionDescriptions descriptions) {
      loop_.post_task([this, responder, descriptions = std::move(descriptions)] {
        server_.send_response(responder, SessionList{SharedBytes(encode_value(descriptions))});
      });
    });
  });
  server_.handle_request<SignalSession>([this, &sessions](const SignalSession& message, auto responder) {
    server_.send_response(responder, sessions.deliver_signal(message.request));
  });
}

void SessionDirectory::list_sessions(std::function<void(Listing)> callback) {
  loop_.post_task([this, callback = std::move(callback)] {
    waiting_callbacks_.push_back(callback);
    start_listing();
  });
}

void SessionDirectory::start_listing() {
  if (pending_request_count_ != 0 || waiting_callbacks_.empty()) return;
  running_callbacks_ = std::exchange(waiting_callbacks_, {});
  pending_request_count_ = clients_.size();
  for (uint32_t index = 0; index < clients_.size(); ++index) {
    instances_.push_back({format_process_name({site_, {index + 1}})});
    clients_[index].send_request(
        ListSessions{}, kSessionRequestTimeout, [this, index](const Result<SessionList>& list) {
          if (Result<SessionDescriptions> sessions = list.and_then(decode_sessions)) {
            instances_[index].sessions = std::move(*sessions);
          } else {
            instances_[index].failure = sessions.error().message;
          }
          if (--pending_request_count_ == 0) finish_listing();
        });
  }
}

void SessionDirectory::finish_listing() {
  const auto listing = std::make_shared<Listing::element_type>(std::exchange(instances_, {}));
  for (const auto& callback : std::exchange(running_callbacks_, {})) callback(listing);
  loop_.post_task([this] { start_listing(); });
}

void SessionDirectory::send_signal(SignalRequest request,
                                   std::function<void(Result<SignalOutcome>)> callback) {
  const uint32_t number = request.process_id / kProcessIdsPerInstance;
  if (number == 0 || number > clients_.size()) return callback(SignalOutcome::kNotFound);
  const auto handle_response = [this, number,
                                callback = std::move(callback)](const Result<SignalOutcome>& outcome) {
    if (outcome) return callback(outcome);
    callback(make_error(ErrorCode::kUnavailable, "instance {} did not answer: {}",
                        format_process_name({site_, {number}}), outcome.error().message));
  };
  loop_.post_task([this, number, message = SignalSession{std::move(request)}, handle_response] {
    clients_[number - 1].send_request(message, kSessionRequestTimeout, handle_response);
  });
}

}  // namespace redoguard
