#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "query/pgwire/server.h"
#include "query/pgwire/testing/memory_engine.h"
#include "query/pgwire/testing/wire_client.h"
#include "query/pgwire/users.h"

namespace redoguard {

// A server on a MemoryEngine with the users "writer" and "reader", and accounts 1 to 3 with balance 100.
class ServerFixture : public testing::Test {
 protected:
  void SetUp() override {
    std::string directory = testing::TempDir() + "pgwire-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    settings_.users_file = std::filesystem::path(directory) / "users";
    ASSERT_TRUE(store_user(settings_.users_file, "writer", UserRole::kReadWrite, "secret"));
    ASSERT_TRUE(store_user(settings_.users_file, "reader", UserRole::kReadOnly, "secret"));
    restart_server();
    ASSERT_EQ(
        connect_client().run_query("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);"
                                   "INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)"),
        "C(CREATE TABLE) C(INSERT 0 3) Z(I)");
  }
  void TearDown() override { std::filesystem::remove_all(settings_.users_file.parent_path()); }

  void restart_server() {
    server_.reset();
    auto server = PgwireServer::start_server(settings_, engine_);
    ASSERT_TRUE(server) << server.error().message;
    server_ = std::move(*server);
  }

  [[nodiscard]] WireClient connect_client(std::string_view keywords = "") const {
    return WireClient(
        fmt::format("host=127.0.0.1 port={} user=writer password=secret dbname=redoguard sslmode=disable "
                    "gssencmode=disable {}",
                    server_->get_port(), keywords));
  }

  [[nodiscard]] std::string read_balances() const {
    const std::string responses = connect_client().run_query("SELECT balance FROM accounts ORDER BY id");
    const size_t first_row = responses.find(' ') + 1;
    return responses.substr(first_row, responses.find(" C(") - first_row);
  }

  static void wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = TimePoint::clock::now() + 120s;
    while (!condition()) {
      ASSERT_LT(TimePoint::clock::now(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }

  PgwireSettings settings_{.listen_port = 0};
  MemoryEngine engine_;
  std::unique_ptr<PgwireServer> server_;
};

}  // namespace redoguard
