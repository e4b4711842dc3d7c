#include "query/pgwire/client_connection.h"

#include <spdlog/spdlog.h>

#include "query/pgwire/query_protocol.h"
#include "query/pgwire/session_report.h"
#include "query/session/session_log.h"

namespace redoguard {
namespace {

// For the FATAL response, which a client that does not read must not delay.
constexpr Duration kFinalResponseTimeout = 1s;
// Further clients wait in the listen queue for the slot of an excess connection.
constexpr Duration kExcessStartupTimeout = 1s;

class ClientConnection final : InputSource, SessionClient, RegisteredSession {
 public:
  ClientConnection(ServerState& server, OwnedDescriptor descriptor, const ClientAddress& address,
                   bool is_excess)
      : server_(server),
        address_(address),
        is_excess_(is_excess),
        socket_(std::move(descriptor)),
        reader_(*this, server.input_budget, server.transaction_budget) {}
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  ~ClientConnection() override {
    if (!session_) return;
    server_.session_registry.remove_session(session_->get_context().process_id);
    record_transaction_end(session_->get_context(), session_->get_coordinator().transaction);
    if (session_->get_coordinator().transaction.state.block != TransactionBlock::kIdle)
      session_->get_context().sequences.abandon_transaction();
  }

  void serve_client(SessionEnvironment& environment) {
    std::optional<sql::SqlError> fatal_error;
    try {
      const auto read_role = [&](const SessionIdentity& identity) {
        return fetch_role_login(environment, *this, identity, startup_deadline_);
      };
      std::optional<AdmittedClient> client =
          admit_client(server_, socket_, reader_, address_, startup_deadline_, is_excess_, read_role);
      if (client) run_session(environment, *client);
    } catch (sql::SqlError& error) {
      fatal_error = std::move(error);
    } catch (SessionTerminated& termination) {
      fatal_error = std::move(termination.error);
    }
    if (!fatal_error) return;
    Bytes output;
    if (session_) {
      session_->get_coordinator().discard_unconfirmed_output();
      output = std::move(session_->get_context().output);
    }
    append_report(Severity::kFatal, *fatal_error, output);
    socket_.send_bytes(output, kFinalResponseTimeout);
  }

 private:
  void run_session(SessionEnvironment& environment, const AdmittedClient& client) {
    SessionContext& context =
        session_.emplace(environment, static_cast<SessionClient&>(*this), client.identity).get_context();
    context.variables.set_login_schema(client.user_schema);
    for (const sql::RoleSetting& setting : client.role_settings) {
      // A value such as a time zone may be unknown on this machine, which must not prevent the login.
      if (const auto error = capture_statement_error(
              [&] { context.variables.set_variable(setting.name, setting.value, false); }))
        context.append_warning(error->code, error->what());
    }
    for (const auto& [name, value] : client.variables) context.variables.set_variable(name, value, false);
    context.variables.finish_startup();
    const SessionRegistry::Key key =
        server_.session_registry.add_session(*this, {client.identity.role_id, client.identity.user_name});
    context.process_id = key.process_id;
    log_session_event(
        context, "login",
        fmt::format("host={} port={} tls={}", address_.host, address_.port, socket_.is_encrypted()));
    const size_t length_offset = begin_message(BackendMessage::kBackendKeyData, context.output);
    append_int32(key.process_id, context.output);
    append_int32(key.secret, context.output);
    end_message(length_offset, context.output);
    session_->send_ready_for_query();
    protocol_.emplace(reader_, *session_).serve_requests();
  }

  size_t receive_bytes(char* buffer, size_t capacity, bool is_inside_message) override {
    Fiber& fiber = Fiber::get_current();
    TimePoint deadline = session_ ? kNoDeadline : startup_deadline_;
    for (bool has_waited = false;; has_waited = true) {
      if (server_.is_draining && !is_inside_message && protocol_ && protocol_->is_idle()) {
        terminate_session(sqlstate::kAdminShutdown,
                          "terminating connection because the instance is shutting down");
      }
      if (const size_t size = socket_.receive_bytes(buffer, capacity); size > 0) {
        // A client that always has more input must not keep the thread.
        if (!has_waited) fiber.yield_after_time_slice();
        return size;
      }
      if (session_) session_->get_context().check_access();
      if (is_inside_message && deadline == kNoDeadline) {
        deadline = TimePoint::clock::now() + server_.settings.transfer_timeout;
      }
      if (deadline != kNoDeadline && TimePoint::clock::now() >= deadline) {
        if (is_excess_) throw_too_many_connections(server_.settings);
        terminate_session(
            sqlstate::kProtocolViolation, "the client sent no complete message within {} ms",
            (session_ ? server_.settings.transfer_timeout : server_.settings.startup_timeout) / 1ms);
      }
      fiber.wait_for_wake(deadline);
      socket_.prefetch_tls_state();
      if (protocol_) protocol_->prefetch_request_state();
    }
  }

  size_t receive_available_bytes(char* buffer, size_t capacity) override {
    try {
      return socket_.receive_bytes(buffer, capacity);
    } catch (const ConnectionClosed&) {
      return 0;  // The requests that have arrived are served first.
    }
  }

  void send_bytes(ByteSpan bytes) override { socket_.send_bytes(bytes, server_.settings.transfer_timeout); }
  std::optional<ByteSpan> read_copy_data() override { return protocol_->read_copy_data(); }
  [[nodiscard]] bool is_disconnected() const override { return socket_.is_closed_by_peer(); }
  [[nodiscard]] bool has_cancel_request() const override { return is_cancel_requested_; }
  void clear_cancel_request() override { is_cancel_requested_.store(false, std::memory_order_relaxed); }
  bool has_pipelined_request(bool is_expected) override {
    return protocol_->has_pipelined_request(is_expected);
  }
  bool has_pipelined_commit() override { return protocol_->has_pipelined_commit(); }
  void prefetch_response_state() const override {
    if (session_) session_->prefetch_response_state();
    socket_.prefetch_tls_state();
  }

  void receive_signal(sql::SessionSignal signal) override {
    if (signal == sql::SessionSignal::kTerminate) {
      session_->get_context().is_terminated = true;
      socket_.refuse_waits();
    }
    is_cancel_requested_ = true;
    fiber_.wake_fiber();
  }
  sql::SessionDescription describe_session() override {
    return make_session_description(*session_, address_, login_time_);
  }

  ServerState& server_;
  const ClientAddress& address_;
  Fiber& fiber_ = Fiber::get_current();
  const WallTime login_time_ = get_wall_time();
  const bool is_excess_;
  const TimePoint startup_deadline_ =
      TimePoint::clock::now() + (is_excess_ ? kExcessStartupTimeout : server_.settings.startup_timeout);
  ClientSocket socket_;
  MessageReader reader_;
  std::atomic<bool> is_cancel_requested_ = false;
  std::optional<Session> session_;
  std::optional<QueryProtocol> protocol_;
};

}  // namespace

void serve_connection(ServerState& server, SessionEnvironment& environment, OwnedDescriptor descriptor,
                      const ClientAddress& address, bool is_excess) {
  try {
    ClientConnection(server, std::move(descriptor), address, is_excess).serve_client(environment);
  } catch (const ConnectionClosed&) {
    return;
  } catch (const std::exception& error) {
    // An ErrorResponse would tell the client that its transaction is not committed, which is not known here.
    spdlog::error("closing the connection from host={} after an internal error: {}", address.host,
                  error.what());
  }
}

}  // namespace redoguard
