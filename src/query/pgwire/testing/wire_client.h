#pragma once

#include <memory>
#include <vector>

#include "common/base/bytes.h"
#include "common/fiber/owned_descriptor.h"

struct pg_conn;

namespace redoguard {

// Frontend messages. Parameters are text.
[[nodiscard]] Bytes make_message(char type, ByteSpan body = {});
[[nodiscard]] Bytes make_startup_packet();  // For the user "writer".
[[nodiscard]] Bytes make_query(std::string_view query);
[[nodiscard]] Bytes make_parse(std::string_view query, std::string_view statement_name = "");
[[nodiscard]] Bytes make_bind(const std::vector<std::string>& parameters = {},
                              std::string_view statement_name = "", std::string_view portal_name = "");
[[nodiscard]] Bytes make_describe(char kind, std::string_view name = "");
[[nodiscard]] Bytes make_execute(std::string_view portal_name = "", uint32_t row_limit = 0);
// Parse, Bind and Execute, all unnamed.
[[nodiscard]] Bytes make_statement(std::string_view query, const std::vector<std::string>& parameters = {});
[[nodiscard]] Bytes make_sync();

// A blocking client that sends raw messages and prints the responses in a short form, such as
// "1 2 T(balance) D(100) C(SELECT 1) E(23505) Z(I)".
class WireClient {
 public:
  explicit WireClient(OwnedDescriptor socket) : socket_(std::move(socket)) {}
  // Opens a connection and sends nothing.
  explicit WireClient(uint16_t port);
  // Logs in through libpq, with the keywords of a connection string.
  explicit WireClient(const std::string& connection_string);

  // libpq's message; empty if the login succeeded.
  [[nodiscard]] std::string get_login_error() const;
  void send_bytes(ByteSpan bytes) const;
  // Reads up to a message whose type is in `last_types`, or to the end of the connection, printed as "EOF".
  std::string read_responses(std::string_view last_types = "Z");
  std::string exchange_messages(ByteSpan bytes, std::string_view last_types = "Z");
  std::string run_query(std::string_view query) { return exchange_messages(make_query(query)); }
  void cancel_statement() const;

 private:
  bool read_bytes(size_t size, Bytes& bytes) const;

  std::shared_ptr<pg_conn> connection_;
  OwnedDescriptor socket_;
};

}  // namespace redoguard
