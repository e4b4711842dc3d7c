#include "query/pgwire/testing/wire_client.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <postgresql/libpq-fe.h>
#include <sys/socket.h>

#include <array>

#include "common/base/check.h"
#include "query/pgwire/field_reader.h"
#include "query/program/backend_messages.h"

namespace redoguard {
namespace {

// Ends a test that would otherwise hang.
constexpr timeval kReceiveTimeout{.tv_sec = 120};

std::string format_response(char type, ByteSpan body) {
  FieldReader fields(body);
  std::vector<std::string> details;
  if (type == 'C') details.emplace_back(fields.read_c_string());
  if (type == 'Z' || type == 'd') details.emplace_back(body);
  if (type == 'S') details = {std::string(fields.read_c_string()), std::string(fields.read_c_string())};
  if (type == 'E' || type == 'N') {
    while (fields.read_byte() != 'C') fields.read_c_string();
    details.emplace_back(fields.read_c_string());
  }
  for (size_t count = std::string_view("DTt").find(type) == ByteSpan::npos ? 0 : fields.read_uint16();
       count > 0; --count) {
    if (type == 'T') {
      details.emplace_back(fields.read_c_string());
      fields.read_bytes(18);
    } else if (const uint32_t number = fields.read_uint32(); type == 't') {
      details.push_back(std::to_string(number));
    } else {
      details.emplace_back(number == 0xffffffff ? "NULL" : fields.read_bytes(number));
    }
  }
  return details.empty() ? std::string(1, type) : fmt::format("{}({})", type, fmt::join(details, ","));
}

}  // namespace

Bytes make_message(char type, ByteSpan body) {
  Bytes message;
  append_message(static_cast<BackendMessage>(type), body, message);
  return message;
}

Bytes make_startup_packet() { return make_message('x', Bytes("\0\3\0\0user\0writer\0\0", 17)).substr(1); }

Bytes make_query(std::string_view query) { return make_message('Q', Bytes(query) + '\0'); }

Bytes make_parse(std::string_view query, std::string_view statement_name) {
  Bytes body;
  append_c_string(statement_name, body);
  append_c_string(query, body);
  append_int16(0, body);
  return make_message('P', body);
}

Bytes make_bind(const std::vector<std::string>& parameters, std::string_view statement_name,
                std::string_view portal_name) {
  Bytes body;
  append_c_string(portal_name, body);
  append_c_string(statement_name, body);
  append_int16(0, body);
  append_int16(parameters.size(), body);
  for (const std::string& parameter : parameters) {
    append_int32(parameter.size(), body);
    body.append(parameter);
  }
  append_int16(0, body);
  return make_message('B', body);
}

Bytes make_describe(char kind, std::string_view name) { return make_message('D', kind + Bytes(name) + '\0'); }

Bytes make_execute(std::string_view portal_name, uint32_t row_limit) {
  Bytes body;
  append_c_string(portal_name, body);
  append_int32(row_limit, body);
  return make_message('E', body);
}

Bytes make_statement(std::string_view query, const std::vector<std::string>& parameters) {
  return make_parse(query) + make_bind(parameters) + make_execute();
}

Bytes make_sync() { return make_message('S'); }

WireClient::WireClient(uint16_t port) : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  REDOGUARD_CHECK(
      connect(socket_.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  setsockopt(socket_.get_number(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout, sizeof(kReceiveTimeout));
}

WireClient::WireClient(const std::string& connection_string)
    : connection_(PQconnectdb(connection_string.c_str()), PQfinish) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) return;
  socket_ = OwnedDescriptor(dup(PQsocket(connection_.get())));
  fcntl(socket_.get_number(), F_SETFL, 0);
  setsockopt(socket_.get_number(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout, sizeof(kReceiveTimeout));
}

std::string WireClient::get_login_error() const {
  return socket_.is_open() ? "" : PQerrorMessage(connection_.get());
}

void WireClient::send_bytes(ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent_size = send(socket_.get_number(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent_size <= 0) return;
    bytes.remove_prefix(sent_size);
  }
}

bool WireClient::read_bytes(size_t size, Bytes& bytes) const {
  bytes.resize(size);
  for (size_t offset = 0; offset < size;) {
    // A stopped process gets EINTR from a socket with a timeout.
    const ssize_t received_size =
        TEMP_FAILURE_RETRY(recv(socket_.get_number(), &bytes[offset], size - offset, MSG_WAITALL));
    REDOGUARD_CHECK(received_size >= 0 || errno != EAGAIN, "no response within {} s", kReceiveTimeout.tv_sec);
    if (received_size <= 0) return false;
    offset += received_size;
  }
  return true;
}

std::string WireClient::read_responses(std::string_view last_types) {
  std::string responses;
  Bytes header;
  Bytes body;
  while (read_bytes(5, header) && read_bytes(get_message_size(header) - header.size(), body)) {
    responses += format_response(header.front(), body);
    if (last_types.find(header.front()) != std::string_view::npos) return responses;
    responses += ' ';
  }
  return responses + "EOF";
}

std::string WireClient::exchange_messages(ByteSpan bytes, std::string_view last_types) {
  send_bytes(bytes);
  return read_responses(last_types);
}

void WireClient::cancel_statement() const {
  const std::unique_ptr<PGcancel, void (*)(PGcancel*)> request(PQgetCancel(connection_.get()), PQfreeCancel);
  std::array<char, 256> error{};
  REDOGUARD_CHECK(PQcancel(request.get(), error.data(), error.size()) == 1, "{}", error.data());
}

}  // namespace redoguard
