// Replaces a zone file while sessions and the executor use it.

#include <cstdlib>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

class TimeZoneUpdateTest : public ServerFixture {
 protected:
  TimeZoneUpdateTest() {
    EXPECT_NE(mkdtemp(zone_directory_.data()), nullptr);
    std::filesystem::create_directory(zone_directory_ + "/Test");
    setenv("TZDIR", zone_directory_.c_str(), 1);
    install_rules("Asia/Shanghai");
  }
  ~TimeZoneUpdateTest() override {
    server_.reset();
    unsetenv("TZDIR");
    std::filesystem::remove_all(zone_directory_);
  }

  // Replaces the file of Test/Zone by a rename, as a package manager does.
  void install_rules(const std::string& source_name) const {
    std::filesystem::copy_file("/usr/share/zoneinfo/" + source_name, zone_directory_ + "/new");
    std::filesystem::rename(zone_directory_ + "/new", zone_directory_ + "/Test/Zone");
  }

  [[nodiscard]] std::string read_times() const {
    return connect_client().run_query("SELECT t FROM times ORDER BY id");
  }

  std::string zone_directory_ = testing::TempDir() + "zoneinfo-XXXXXX";
};

TEST_F(TimeZoneUpdateTest, TransactionKeepsItsRulesAndLaterOnesFollowTheFile) {
  WireClient client = connect_client();
  client.run_query("SET TimeZone = 'test/zone'; CREATE TABLE times (id int PRIMARY KEY, t timestamptz)");
  client.run_query("BEGIN; INSERT INTO times VALUES (1, '2030-01-01 12:00')");
  install_rules("Asia/Tokyo");
  connect_client().run_query("SET TimeZone = 'Test/Zone'; INSERT INTO times VALUES (2, '2030-01-01 12:00')");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_THAT(read_times(), HasSubstr("D(2030-01-01 04:00:00+00) D(2030-01-01 03:00:00+00)"));
  wait_until([&] { return client.run_query("SELECT now()").find("+09") != std::string::npos; });
}

TEST_F(TimeZoneUpdateTest, ZoneInValueFollowsTheFile) {
  WireClient client = connect_client();
  client.run_query("CREATE TABLE times (id int PRIMARY KEY, t timestamptz)");
  client.run_query("INSERT INTO times VALUES (1, '2030-01-01 12:00 Test/Zone')");
  install_rules("Asia/Tokyo");
  client.run_query("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE");
  client.run_query("INSERT INTO times VALUES (2, '2030-01-01 12:00 Test/Zone')");
  client.run_query("INSERT INTO times VALUES (3, '2030-01-01 10:00 Test/Zone'); COMMIT");
  EXPECT_THAT(read_times(),
              HasSubstr("D(2030-01-01 04:00:00+00) D(2030-01-01 03:00:00+00) D(2030-01-01 01:00:00+00)"));
  EXPECT_EQ(client.run_query("INSERT INTO times VALUES (4, '2030-01-01 12:00 Test/Absent')"),
            "E(0A000) Z(I)");
}

TEST_F(TimeZoneUpdateTest, CheckResolvesZoneNamesInCopyOutsideBlock) {
  WireClient client = connect_client();
  client.run_query("CREATE TABLE times (id int, t text CHECK (t::timestamptz >= '2030-01-01 04:00+00'))");
  for (const auto& [row, expected_responses] :
       {std::pair("1\t2030-01-01 12:00 Test/Zone\n", "C(COPY 1) Z(I)"),
        {"2\t2030-01-01 11:00 Test/Zone\n", "E(23514) Z(I)"}}) {
    client.exchange_messages(make_query("COPY times FROM STDIN"), "G");
    EXPECT_EQ(client.exchange_messages(make_message('d', row) + make_message('c')), expected_responses);
  }
  EXPECT_EQ(read_times(), "T(t) D(2030-01-01 12:00 Test/Zone) C(SELECT 1) Z(I)");
}

TEST_F(TimeZoneUpdateTest, TableLiteralsKeepTheirValues) {
  connect_client().run_query(
      "SET TimeZone = 'Test/Zone'; CREATE TABLE times "
      "(id int, t timestamptz DEFAULT '2030-01-01 12:00' CHECK (t >= '2030-01-01 12:00 Test/Zone'))");
  install_rules("Asia/Tokyo");
  WireClient client = connect_client();
  client.run_query("ALTER TABLE times ADD PRIMARY KEY (id); INSERT INTO times VALUES (1)");
  EXPECT_THAT(read_times(), HasSubstr("D(2030-01-01 04:00:00+00)"));
  EXPECT_EQ(client.run_query("INSERT INTO times VALUES (2, '2030-01-01 03:30')"), "E(23514) Z(I)");
}

}  // namespace
}  // namespace redoguard
