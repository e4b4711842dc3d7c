// The first input byte selects the phase. An even one feeds the rest to a new connection, an odd one to an
// authenticated session, in pieces whose size the byte also gives.

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/check.h"
#include "pgwire/client_connection.h"
#include "pgwire/query_protocol.h"
#include "pgwire/testing/memory_engine.h"
#include "pgwire/testing/wire_client.h"

namespace redoguard {
namespace {

constexpr size_t kMaxInputSize = 32 * kKibibyte;  // Fits into a socket buffer.

class ScriptedClient final : InputSource, SessionClient {
 public:
  ScriptedClient(ServerState& server, SessionEnvironment& environment, ByteSpan input, size_t piece_size)
      : input_(input),
        piece_size_(piece_size),
        reader_(*this, server.input_budget),
        session_(environment, *this, {"writer", "redoguard", false, server.engine.get_access()}) {}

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
  bool take_cancel_request() override { return false; }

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

void run_input(uint8_t selector, ByteSpan input) {
  MemoryEngine engine;
  ServerState server{{.users_file = create_users_file()}, engine};
  SessionEnvironment environment{engine, server.settings.session};
  FiberScheduler scheduler;
  scheduler.post_fiber([&] {
    if (selector % 2 == 0) {
      run_new_connection(server, environment, input);
    } else {
      const Bytes script =
          make_query("CREATE TABLE t (a int PRIMARY KEY, b text); INSERT INTO t VALUES (1, 'x'), (2, NULL)") +
          Bytes(input);
      ScriptedClient(server, environment, script, selector).run_script();
    }
    scheduler.request_stop();
  });
  scheduler.run_loop();
  REDOGUARD_CHECK(server.input_budget.used_size == 0);
}

}  // namespace
}  // namespace redoguard

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0 || size > redoguard::kMaxInputSize) return 0;
  spdlog::set_level(spdlog::level::off);
  redoguard::run_input(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
