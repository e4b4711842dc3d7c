#include "commands/bench/wire_format.h"

#include <arpa/inet.h>

#include <cstring>

namespace redoguard::bench {
namespace {

using namespace std::string_view_literals;

constexpr size_t kLengthSize = sizeof(uint32_t);
// Above any reply to the workload, whose messages have at most 1 MiB.
constexpr uint32_t kMaxMessageLength = 16 << 20;

void append_uint32(std::string& output, size_t value) {
  const uint32_t encoded = htonl(static_cast<uint32_t>(value));
  output.append(reinterpret_cast<const char*>(&encoded), sizeof(encoded));
}

uint32_t read_uint32(std::string_view input) {
  uint32_t encoded = 0;
  std::memcpy(&encoded, input.data(), sizeof(encoded));
  return ntohl(encoded);
}

void append_header(std::string& output, char type, size_t body_size) {
  output.push_back(type);
  append_uint32(output, kLengthSize + body_size);
}

}  // namespace

void append_preparation(std::string& output, std::string_view statement_name, std::string_view text) {
  append_header(output, 'P', statement_name.size() + text.size() + 4);
  output.append(statement_name).append("\0"sv).append(text).append("\0\0\0"sv);
}

void append_execution(std::string& output, std::string_view statement_name,
                      std::span<const std::string> parameters) {
  // The end of the statement name, no parameter formats, and the high byte of the parameter count.
  constexpr std::string_view kParameterPrefix = "\0\0\0\0"sv;
  constexpr std::string_view kTextResultFormat = "\0\1\0\0"sv;
  constexpr std::string_view kDescribeAndExecute = "D\0\0\0\6P\0E\0\0\0\x09\0\0\0\0\0"sv;
  size_t body_size = 1 + statement_name.size() + kParameterPrefix.size() + 1 + kTextResultFormat.size();
  for (const std::string& parameter : parameters) body_size += kLengthSize + parameter.size();
  append_header(output, 'B', body_size);
  output.append("\0"sv).append(statement_name).append(kParameterPrefix);
  output.push_back(static_cast<char>(parameters.size()));
  for (const std::string& parameter : parameters) {
    append_uint32(output, parameter.size());
    output.append(parameter);
  }
  output.append(kTextResultFormat).append(kDescribeAndExecute);
}

void append_sync(std::string& output) { append_header(output, 'S', 0); }

void append_simple_query(std::string& output, std::string_view text) {
  append_header(output, 'Q', text.size() + 1);
  output.append(text).push_back('\0');
}

std::optional<ServerMessage> take_server_message(std::string_view& input) {
  if (input.size() < 1 + kLengthSize) return std::nullopt;
  const uint32_t length = read_uint32(input.substr(1));
  if (length < kLengthSize || length > kMaxMessageLength) {
    input = {};
    return ServerMessage{ServerMessageType::kMalformed, {}};
  }
  if (input.size() < 1 + length) return std::nullopt;
  const ServerMessage message{static_cast<ServerMessageType>(input[0]),
                              input.substr(1 + kLengthSize, length - kLengthSize)};
  input.remove_prefix(1 + length);
  return message;
}

QueryError parse_error_response(std::string_view body) {
  QueryError error;
  for (size_t end = body.find('\0'); end != std::string_view::npos && end > 0; end = body.find('\0')) {
    if (body[0] == PG_DIAG_SQLSTATE) error.sqlstate = body.substr(1, end - 1);
    if (body[0] == PG_DIAG_MESSAGE_PRIMARY) error.message = body.substr(1, end - 1);
    body.remove_prefix(end + 1);
  }
  return error;
}

std::string_view get_column_value(std::string_view row_body, size_t column_index) {
  row_body.remove_prefix(std::min(row_body.size(), sizeof(uint16_t)));
  for (size_t index = 0; row_body.size() >= kLengthSize; ++index) {
    // NULL has the length -1.
    const auto length = static_cast<int32_t>(read_uint32(row_body));
    const std::string_view value = row_body.substr(kLengthSize, std::max(length, 0));
    if (index == column_index) return value;
    row_body.remove_prefix(kLengthSize + value.size());
  }
  return {};
}

}  // namespace redoguard::bench
