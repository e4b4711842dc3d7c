// The first input byte selects a Phase, and the size of the pieces in which a session receives its input.

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "common/base/check.h"
#include "query/pgwire/client_connection.h"
#include "query/pgwire/query_protocol.h"
#include "query/pgwire/testing/memory_engine.h"
#include "query/pgwire/testing/wire_client.h"

namespace redoguard {
namespace {

constexpr size_t kMaxInputSize = 32 * kKibibyte;  // Fits into a socket buffer.

class ScriptedClient final : InputSource, SessionClient {
 public:
  ScriptedClient(ServerState& server, SessionEnvironment& environment, ByteSpan input, size_t piece_size)
      : input_(input),
        piece_size_(piece_size),
        reader_(*this, server.input_budget, server.transaction_budget),
        session_(environment, *this, {"writer", "redoguard", false, true, server.engine.get_access()}) {}

  void run_script() {
    try {
      protocol_.serve_requests();
    } catch (const SessionTerminated& termination) {
      REDOGUARD_CHECK(termination.error.code != sqlstate::kInternalError, "{}", termination.error.what());
      session_.get_coordinator().discard_unconfirmed_output();
      send_bytes(session_.get_context().output);
    } catch (const ConnectionClosed&) {
      return;
    }
  }

 private:
  size_t receive_bytes(char* buffer, size_t capacity, bool /*is_inside_message*/) override {
    if (input_.empty()) throw ConnectionClosed{};
    const size_t size = input_.copy(buffer, std::min(capacity, piece_size_));
    input_.remove_prefix(size);
    return size;
  }
  // The output always consists of whole messages.
  void send_bytes(ByteSpan bytes) override {
    while (!bytes.empty()) {
      REDOGUARD_CHECK(bytes.size() >= 5 && get_message_size(bytes) >= 5 &&
                      get_message_size(bytes) <= bytes.size());
      bytes.remove_prefix(get_message_size(bytes));
    }
  }
  std::optional<ByteSpan> read_copy_data() override { return protocol_.read_copy_data(); }
  [[nodiscard]] bool is_disconnected() const override { return true; }
  [[nodiscard]] bool has_cancel_request() const override { return false; }
  void clear_cancel_request() override {}
  bool has_pipelined_request(bool /*is_expected*/) override { return protocol_.has_pipelined_request(false); }
  bool has_pipelined_commit() override { return protocol_.has_pipelined_commit(); }
  size_t receive_available_bytes(char* /*buffer*/, size_t /*capacity*/) override { return 0; }

  ByteSpan input_;
  size_t piece_size_;
  MessageReader reader_;
  Session session_;
  QueryProtocol protocol_{reader_, session_};
};

void run_new_connection(ServerState& server, SessionEnvironment& environment, ByteSpan input) {
  std::array<int, 2> descriptors{};
  REDOGUARD_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  const OwnedDescriptor client(descriptors[0]);
  REDOGUARD_CHECK(write(client.get_number(), input.data(), input.size()) == std::ssize(input));
  shutdown(client.get_number(), SHUT_WR);
  serve_connection(server, environment, OwnedDescriptor(descriptors[1]), {"127.0.0.1", true});
}

// An empty private file, so that every login runs SCRAM against a mock verifier.
std::filesystem::path create_users_file() {
  static FILE* const file = std::tmpfile();
  return fmt::format("/proc/self/fd/{}", fileno(file));
}

// Expands each byte of `input` into well-formed messages, except that 0xff and a size precede literal bytes.
Bytes expand_messages(ByteSpan input) {
  static const std::vector<Bytes> kMessages = [] {
    std::vector<Bytes> messages{make_sync(), make_message('H'), make_message('d', "5\tz\n"),
                                make_message('c'), make_message('f', Bytes(1, '\0'))};
    for (const char* name : {"", "n"}) {
      messages.insert(messages.end(), {make_bind({}, name), make_bind({"3"}, name), make_bind({}, name, "n"),
                                       make_bind({"1"}, name, "n"), make_describe('S', name),
                                       make_describe('P', name), make_execute(name), make_execute(name, 1),
                                       make_message('C', fmt::format("S{}{}", name, '\0')),
                                       make_message('C', fmt::format("P{}{}", name, '\0'))});
    }
    for (const char* query :
         {"BEGIN", "BEGIN READ ONLY", "COMMIT", "ROLLBACK", "SELECT * FROM t",
          "SELECT current_scn(), 1 / (a - 2) FROM t", "INSERT INTO t VALUES ($1)",
          "UPDATE t SET b = 'y' RETURNING *", "DELETE FROM t; COMMIT; SELECT * FROM t", "COPY t FROM STDIN",
          "COPY t TO STDOUT", "DROP TABLE t", "CREATE TABLE t (a text, b int)", "SET TimeZone = 8",
          "SHOW TimeZone", "DEALLOCATE ALL", "DISCARD ALL", "SELECT wait_for_scn(2)", ""}) {
      messages.insert(messages.end(),
                      {make_query(query), make_parse(query), make_parse(query, "n"), make_statement(query)});
    }
    return messages;
  }();
  Bytes expanded;
  while (!input.empty()) {
    const auto code = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    if (code != 0xff || input.empty()) {
      expanded += kMessages[code % kMessages.size()];
      continue;
    }
    const ByteSpan literal = input.substr(1, static_cast<uint8_t>(input.front()));
    expanded += literal;
    input.remove_prefix(1 + literal.size());
  }
  return expanded;
}

enum class Phase : uint8_t { kStartup, kAuthentication, kRawMessages, kExpandedMessages };

void run_phase(uint8_t selector, ByteSpan input, ServerState& server, SessionEnvironment& environment) {
  const auto phase = static_cast<Phase>(selector % 4);
  if (phase == Phase::kStartup || phase == Phase::kAuthentication) {
    return run_new_connection(server, environment,
                              (phase == Phase::kStartup ? "" : make_startup_packet()) + Bytes(input));
  }
  const Bytes script =
      make_query("CREATE TABLE t (a int PRIMARY KEY, b text); INSERT INTO t VALUES (1, 'x'), (2, NULL)") +
      (phase == Phase::kRawMessages ? Bytes(input) : expand_messages(input));
  ScriptedClient(server, environment, script, selector).run_script();
}

void run_input(uint8_t selector, ByteSpan input) {
  MemoryEngine engine;
  ServerState server{{.users_file = create_users_file()}, engine};
  SessionEnvironment environment{engine, server.settings.session, server.transaction_budget,
                                 server.portal_stack_budget};
  FiberScheduler scheduler;
  scheduler.post_fiber([&] {
    run_phase(selector, input, server, environment);
    scheduler.request_stop();
  });
  scheduler.run_loop();
  REDOGUARD_CHECK(server.input_budget.used_size == 0 && server.transaction_budget.used_size == 0);
}

}  // namespace
}  // namespace redoguard

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0 || size > redoguard::kMaxInputSize) return 0;
  spdlog::set_level(spdlog::level::off);
  redoguard::run_input(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
