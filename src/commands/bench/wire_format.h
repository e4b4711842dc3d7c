#pragma once

// The part of the PostgreSQL protocol that the measured load uses. Requests equal libpq's byte for byte;
// libpq itself spends a quarter of a load thread's time on per-connection buffers and result objects.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "commands/bench/connection.h"

namespace redoguard::bench {

// Parse, with parameter types left to the server.
void append_preparation(std::string& output, std::string_view statement_name, std::string_view text);
// Bind, Describe and Execute on the unnamed portal; parameters and results are in text format.
void append_execution(std::string& output, std::string_view statement_name,
                      std::span<const std::string> parameters);
void append_sync(std::string& output);
void append_simple_query(std::string& output, std::string_view text);

enum class ServerMessageType : char {
  kCommandComplete = 'C',
  kDataRow = 'D',
  kErrorResponse = 'E',
  kReadyForQuery = 'Z',
  kMalformed = 0,  // The length field is invalid, so the rest of the stream has no meaning.
};

struct ServerMessage {
  ServerMessageType type;
  std::string_view body;
};

// Removes the first message from `input`; nullopt if it is incomplete.
[[nodiscard]] std::optional<ServerMessage> take_server_message(std::string_view& input);
[[nodiscard]] QueryError parse_error_response(std::string_view body);
// Empty if the row has no such column or its value is NULL.
[[nodiscard]] std::string_view get_column_value(std::string_view row_body, size_t column_index);

}  // namespace redoguard::bench
