#include "query/pgwire/startup.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/pgwire/field_reader.h"
#include "query/program/backend_messages.h"
#include "query/session/errors.h"
#include "query/session/session_log.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/name.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr uint32_t kCancelRequestCode = 80877102;
constexpr uint32_t kSslRequestCode = 80877103;
constexpr uint32_t kGssEncryptionRequestCode = 80877104;
constexpr Duration kLeasePollInterval = 10ms;

enum class AuthenticationStep : uint32_t { kOk = 0, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };

// Splits the value of "options" at spaces; a backslash escapes the next character.
std::vector<std::string> split_options(std::string_view options) {
  std::vector<std::string> words(1);
  for (size_t index = 0; index < options.size(); ++index) {
    if (options[index] == ' ') {
      words.emplace_back();
      continue;
    }
    if (options[index] == '\\' && index + 1 < options.size()) ++index;
    words.back().push_back(options[index]);
  }
  std::erase(words, "");
  return words;
}

// Accepts "-c NAME=VALUE", "-cNAME=VALUE" and "--NAME=VALUE".
void parse_options(std::string_view options, AdmittedClient& client) {
  const std::vector<std::string> words = split_options(options);
  for (size_t index = 0; index < words.size(); ++index) {
    std::string word = words[index];
    if (word == "-c" && index + 1 < words.size()) word += words[++index];
    const size_t separator = word.find('=');
    if (!(word.starts_with("-c") || word.starts_with("--")) || separator == std::string::npos) {
      sql::throw_unsupported(fmt::format(R"(startup option "{}")", word));
    }
    std::string name = word.substr(2, separator - 2);
    std::ranges::replace(name, '-', '_');
    client.variables.emplace_back(std::move(name), word.substr(separator + 1));
  }
}

class StartupExchange {
 public:
  StartupExchange(ServerState& server, ClientSocket& socket, MessageReader& reader,
                  const ClientAddress& address, TimePoint deadline, RoleLoginReader read_role)
      : server_(server),
        socket_(socket),
        reader_(reader),
        address_(address),
        deadline_(deadline),
        read_role_(read_role) {}

  std::optional<AdmittedClient> run_exchange(bool is_excess) {
    bool has_requested_tls = false;
    bool has_requested_gss = false;
    while (true) {
      FieldReader fields(reader_.read_startup_packet());
      const uint32_t code = fields.read_uint32();
      if (code == kCancelRequestCode) {
        cancel_statement({.process_id = fields.read_uint32(), .secret = fields.read_uint32()});
        return std::nullopt;
      }
      if (code == kSslRequestCode && !std::exchange(has_requested_tls, true)) {
        negotiate_encryption(server_.get_tls_context().get());
      } else if (code == kGssEncryptionRequestCode && !std::exchange(has_requested_gss, true)) {
        negotiate_encryption(nullptr);
      } else {
        read_parameters(code, fields);
        break;
      }
    }
    check_admission(is_excess);
    authenticate_user();
    if (client_.identity.database_name != server_.settings.database_name) {
      throw sql::SqlError(sqlstate::kInvalidCatalogName,
                          fmt::format(R"(database "{}" does not exist)", client_.identity.database_name),
                          fmt::format(R"(The only database is "{}".)", server_.settings.database_name));
    }
    return std::move(client_);
  }

 private:
  void send_output() { socket_.send_bytes(std::exchange(output_, {}), server_.settings.startup_timeout); }

  // A load balancer may send a CancelRequest to any instance. Waiting for the answer bounds the forwarded
  // requests by the number of connections.
  void cancel_statement(const SignalRequest& request) {
    SiteSessions* site_sessions = server_.settings.session.site_sessions;
    if (server_.session_registry.deliver_signal(request) != SignalOutcome::kNotFound ||
        site_sessions == nullptr)
      return;
    std::ignore = await_callback<Result<SignalOutcome>>(
        [&](auto callback) { site_sessions->send_signal(request, std::move(callback)); },
        [] { return kNoDeadline; });
  }

  void negotiate_encryption(SSL_CTX* tls_context) {
    // These bytes would later be taken for decrypted ones.
    if (tls_context != nullptr && reader_.has_buffered_input()) {
      terminate_session(sqlstate::kProtocolViolation, "received unencrypted data after SSL request");
    }
    output_ = tls_context != nullptr ? "S" : "N";
    send_output();
    if (tls_context != nullptr)
      socket_.start_tls(*tls_context, server_.settings.tls_records_per_key, deadline_);
  }

  void read_parameters(uint32_t version, FieldReader& fields) {
    if (version >> 16 != kProtocolVersion >> 16) {
      sql::throw_error(sqlstate::kFeatureNotSupported,
                       "unsupported frontend protocol {}.{}: server supports 3.0", version >> 16,
                       version & 0xffff);
    }
    SessionIdentity& identity = client_.identity;
    std::vector<std::string_view> unknown_extensions;
    for (std::string_view name = fields.read_c_string(); !name.empty(); name = fields.read_c_string()) {
      const std::string_view value = fields.read_c_string();
      sql::validate_utf8(name);
      sql::validate_utf8(value);
      if (name == "user") {
        identity.user_name = value;
      } else if (name == "database") {
        identity.database_name = value;
      } else if (name == "options") {
        parse_options(value, client_);
      } else if (name.starts_with("_pq_.")) {
        unknown_extensions.push_back(name);
      } else if (name != "replication" || parse_boolean_setting(name, value)) {
        client_.variables.emplace_back(name, value);
      }
    }
    fields.check_end();
    if (identity.user_name.empty()) {
      sql::throw_error(sqlstate::kInvalidAuthorization, "no user name specified in startup packet");
    }
    if (identity.database_name.empty()) identity.database_name = identity.user_name;
    if (version == kProtocolVersion && unknown_extensions.empty()) return;
    const size_t length_offset = begin_message(BackendMessage::kNegotiateProtocolVersion, output_);
    append_int32(kProtocolVersion, output_);
    append_int32(unknown_extensions.size(), output_);
    for (const std::string_view name : unknown_extensions) append_c_string(name, output_);
    end_message(length_offset, output_);
  }

  [[nodiscard]] Engine::Access wait_for_lease_renewal() const {
    while (true) {
      const Engine::Access access = server_.engine.get_access();
      const TimePoint now = TimePoint::clock::now();
      if (!access.expects_lease_renewal || server_.is_draining || now >= deadline_) return access;
      Fiber::get_current().wait_for_wake(now + kLeasePollInterval);
    }
  }

  void check_admission(bool is_excess) {
    const Engine::Access access = wait_for_lease_renewal();
    // 57P03 is the only error on which libpq tries the next host.
    if (server_.is_draining) sql::throw_error(sqlstate::kCannotConnectNow, "the instance is shutting down");
    if (access.mode == AccessMode::kUnavailable) {
      sql::throw_error(sqlstate::kCannotConnectNow, "the instance is starting, fenced or not yet up to date");
    }
    client_.identity.access = access;
    if (is_excess) throw_too_many_connections(server_.settings);
    if (!address_.is_loopback && !socket_.is_encrypted()) {
      sql::throw_error(sqlstate::kInvalidAuthorization, "TLS is required for a connection from host {}",
                       address_.host);
    }
  }

  void append_authentication_step(AuthenticationStep step, ByteSpan data) {
    const size_t length_offset = begin_message(BackendMessage::kAuthentication, output_);
    append_int32(static_cast<uint32_t>(step), output_);
    output_.append(data);
    end_message(length_offset, output_);
  }

  ByteSpan exchange_sasl_messages(AuthenticationStep step, ByteSpan data) {
    append_authentication_step(step, data);
    send_output();
    const FrontendMessage response = reader_.read_authentication_message();
    if (response.type != 'p') {
      sql::throw_error(sqlstate::kProtocolViolation, "expected a SASL response, got message type {}",
                       int{response.type});
    }
    return response.body;
  }

  [[nodiscard]] std::optional<UserRegistry::Login> find_login() const {
    auto login = server_.user_registry.find_login(client_.identity.user_name);
    if (!login) {
      spdlog::error("cannot authenticate clients: {}", login.error().message);
      sql::throw_error(sqlstate::kCannotConnectNow, "the instance cannot read its users file");
    }
    return std::move(*login);
  }

  // Without `verifier`, the exchange looks the same and fails. Returns the server-final-message.
  std::string verify_password(std::optional<ScramVerifier> verifier, bool is_known_user) {
    const std::string& user_name = client_.identity.user_name;
    const bool has_verifier = verifier.has_value();
    ScramExchange exchange(
        has_verifier ? std::move(*verifier)
                     : ScramVerifier::make_mock_verifier(user_name, server_.settings.mock_salt_secret),
        absl::Base64Escape(generate_random_bytes(18)));
    FieldReader fields(
        exchange_sasl_messages(AuthenticationStep::kSasl, Bytes(kScramMechanism).append(2, '\0')));
    if (fields.read_c_string() != kScramMechanism) {
      sql::throw_error(sqlstate::kProtocolViolation, "the only SASL mechanism is {}", kScramMechanism);
    }
    const std::string challenge = exchange.process_first_message(fields.read_bytes(fields.read_uint32()));
    std::optional<std::string> signature =
        exchange.process_final_message(exchange_sasl_messages(AuthenticationStep::kSaslContinue, challenge));
    if (has_verifier && signature) return std::move(*signature);
    ++server_.authentication_failure_count;
    // An unknown name may be a mistyped password.
    write_session_log(spdlog::level::warn,
                      fmt::format("password authentication failed: user={} host={}",
                                  is_known_user ? user_name : "(unknown)", address_.host));
    sql::throw_error(sqlstate::kInvalidPassword, R"(password authentication failed for user "{}")",
                     user_name);
  }

  std::string authenticate_file_user(const UserRegistry::Login& login) {
    std::string signature = verify_password(ScramVerifier::parse_verifier(login.user.verifier), true);
    client_.identity.is_read_only_user = login.user.role == UserRole::kReadOnly;
    client_.identity.is_administrator = login.user.role == UserRole::kReadWrite;
    client_.identity.is_revoked = [&registry = server_.user_registry, flag = login.is_revoked] {
      registry.reload_if_due();
      return flag->load();
    };
    return signature;
  }

  std::string authenticate_role() {
    const bool is_valid_name = client_.identity.user_name.size() <= sql::kMaxNameSize;
    std::optional<RoleLogin> login = is_valid_name ? read_role_(client_.identity) : std::nullopt;
    const bool is_current =
        login && login->role.valid_until.value_or(INT64_MAX) >= sql::convert_wall_time(get_wall_time());
    std::string signature = verify_password(
        is_current ? ScramVerifier::parse_verifier(login->role.verifier) : std::nullopt, login.has_value());
    if (!login || !login->role.can_log_in) {
      sql::throw_error(sqlstate::kInvalidAuthorization, R"(role "{}" is not permitted to log in)",
                       client_.identity.user_name);
    }
    if (!login->can_connect) {
      sql::throw_error(sqlstate::kInsufficientPrivilege, R"(permission denied for database "{}")",
                       client_.identity.database_name);
    }
    client_.identity.is_read_only_user = false;
    client_.identity.is_administrator = login->role.is_superuser;
    client_.identity.role_id = login->role.id;
    client_.user_schema = std::move(login->user_schema);
    client_.role_settings = std::move(login->role.settings);
    return signature;
  }

  // The users file has precedence, so that its users can log in whatever the database contains.
  void authenticate_user() {
    const std::optional<UserRegistry::Login> login = find_login();
    const std::string signature = login ? authenticate_file_user(*login) : authenticate_role();
    append_authentication_step(AuthenticationStep::kSaslFinal, signature);
    append_authentication_step(AuthenticationStep::kOk, {});
    send_output();
  }

  ServerState& server_;
  ClientSocket& socket_;
  MessageReader& reader_;
  const ClientAddress& address_;
  const TimePoint deadline_;
  RoleLoginReader read_role_;
  AdmittedClient client_;
  Bytes output_;
};

}  // namespace

std::optional<AdmittedClient> admit_client(ServerState& server, ClientSocket& socket, MessageReader& reader,
                                           const ClientAddress& address, TimePoint deadline, bool is_excess,
                                           RoleLoginReader read_role) {
  return StartupExchange(server, socket, reader, address, deadline, read_role).run_exchange(is_excess);
}

void throw_too_many_connections(const PgwireSettings& settings) {
  sql::throw_error(sqlstate::kTooManyConnections, "too many connections: max_connections={}",
                   settings.max_connection_count);
}

}  // namespace redoguard
