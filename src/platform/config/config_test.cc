#include "platform/config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "platform/config/units.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

constexpr const char* kFile = "/etc/test/redoguard.toml";
constexpr const char* kValidText = R"(initial_primary = "a"
initial_synchronous_standby = "b"
cache_size = "512MiB"
routes = [{ from = "a.2", to = "b", host = "instance-route" }, { from = "a", to = "b", host = "site-route" }]
[sites.a]
storage = { host = "a1", port = 1, data_directory = "data/storage" }
etcd = { host = "a1", client_port = 2, peer_port = 3, data_directory = "/var/etcd/" }
instances = [{ host = "a1", port = 4, postgres_port = 5, http_port = 6 },
             { host = "a2", port = 4, postgres_port = 5, http_port = 6 }]
[sites.b]
storage = { host = "b1", port = 1, data_directory = "data/storage" }
etcd = { host = "fd00::1", client_port = 2, peer_port = 3, data_directory = "/var/etcd" }
instances = [{ host = "b1", port = 4, postgres_port = 5, http_port = 6 }]
[witnesses]
w = { host = "w1", client_port = 2, peer_port = 3, data_directory = "/var/etcd" }
)";

std::string get_error(const char* old_text, const char* new_text) {
  const auto config = parse_config(absl::StrReplaceAll(kValidText, {{old_text, new_text}}), kFile);
  return config ? "accepted" : config.error().message;
}

TEST(ConfigTest, ReadsValuesAndResolvesPaths) {
  const Config config = parse_config(kValidText, kFile).value();
  EXPECT_EQ(config.cache_size, 512 * kMebibyte);
  EXPECT_TRUE(config.automatic_failover && config.assisted_shipping && config.client_tls);
  EXPECT_EQ(config.credentials.users, "/etc/test/credentials/users");
  EXPECT_EQ(config.sites.at(0).storage.data_directory, "/etc/test/data/storage");
  EXPECT_EQ(config.etcd_members.at(0).data_directory, "/var/etcd");
  EXPECT_EQ(config.etcd_members.at(1).get_peer_url(), "https://[fd00::1]:3");
  EXPECT_EQ(config.etcd_members.at(2).name, "w");
  EXPECT_EQ(config.get_topology().at(0).instance_count, 2);
}

TEST(ConfigTest, AcceptsByteOrderMarkAndCrlf) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kValidText, {{"\n", "\r\n"}});
  EXPECT_EQ(parse_config(text, kFile).value().initial_primary, "a");
}

TEST(ConfigTest, CertificateNamesAreAnArrayOfHosts) {
  const auto get_names_error = [](const std::string& value) {
    return get_error("cache_size", ("certificate_names = " + value + "\ncache_size").c_str());
  };
  EXPECT_EQ(get_names_error(R"(["db.example", "10.0.0.1", "fd00::2"])"), "accepted");
  EXPECT_THAT(get_names_error(R"("db.example")"), HasSubstr("expected an array"));
  for (const std::string element : {R"("db:5432")", R"("a,DNS:b")", R"("")", "1"})
    EXPECT_THAT(get_names_error("[" + element + "]"), HasSubstr("element " + element + ": expected a host"));
}

TEST(ConfigTest, PrefersTheRouteOfAnInstance) {
  const Config config = parse_config(kValidText, kFile).value();
  const ProcessName target{"b", InstanceId{1}};
  EXPECT_EQ(config.find_endpoint(target, {"a", InstanceId{2}}), (Endpoint{"instance-route", 4}));
  EXPECT_EQ(config.find_endpoint(target, {"a", InstanceId{1}}), (Endpoint{"site-route", 4}));
  EXPECT_EQ(config.find_endpoint(target), (Endpoint{"b1", 4}));
  EXPECT_EQ(config.find_endpoint({"a"}, {"a", InstanceId{2}}), (Endpoint{"a1", 1}));
  EXPECT_EQ(config.get_etcd_client_url(config.etcd_members[1], {"a"}), "https://site-route:2");
  EXPECT_FALSE(config.find_endpoint({"b", InstanceId{2}}));
}

TEST(ConfigTest, ErrorsNameFileLineKeyAndValue) {
  EXPECT_THAT(get_error("cache_size", "cache_sise"),
              HasSubstr(R"(/etc/test/redoguard.toml:3: cache_sise = "512MiB": unknown key)"));
  EXPECT_THAT(get_error(R"("512MiB")", "512"), HasSubstr("cache_size = 512: expected a size with a unit"));
  EXPECT_THAT(get_error("512MiB", "1KiB"), HasSubstr(R"(at least "4MiB")"));
  EXPECT_THAT(get_error("http_port = 6 }]", "http_port = 65536 }]"),
              HasSubstr(":9: sites.a.instances[2].http_port = 65536: expected an integer"));
  EXPECT_THAT(get_error(R"("w1")", R"("w1", hots = true)"),
              HasSubstr("witnesses.w.hots = true: unknown key"));
  EXPECT_THAT(get_error(R"(host = "b1", port = 1)", "port = 1"),
              HasSubstr("sites.b.storage.host is missing"));
  EXPECT_THAT(get_error(R"("a2")", R"("a2:5432")"), HasSubstr("without a port"));
  EXPECT_THAT(get_error(R"("a2")", R"("0.0.0.0")"), HasSubstr("at which other machines reach"));
  EXPECT_THAT(get_error("[sites.b]", "[sites.b"), HasSubstr("redoguard.toml:10:9: invalid TOML"));
  EXPECT_THAT(load_config("/nonexistent/file.toml").error().message,
              HasSubstr("/nonexistent/file.toml: No such file"));
}

TEST(ConfigTest, RefusesInconsistentEntries) {
  EXPECT_THAT(get_error(R"("a2")", R"("a1")"), HasSubstr("a1:4 is also used by sites.a.instances[1].port"));
  EXPECT_THAT(get_error("/var/etcd/", "data/storage"),
              HasSubstr("also used by sites.a.storage.data_directory"));
  EXPECT_THAT(get_error(R"(primary = "a")", R"(primary = "w")"), HasSubstr(R"(unknown site "w")"));
  EXPECT_THAT(get_error(R"(primary = "a")", R"(primary = "b")"), HasSubstr("other than initial_primary"));
  EXPECT_THAT(get_error("initial_synchronous", "# "), HasSubstr("initial_synchronous_standby is missing"));
  EXPECT_THAT(get_error(R"("a.2")", R"("a.3")"), HasSubstr("site a has instances 1 to 2"));
  EXPECT_THAT(get_error("w = {", "a = {"), HasSubstr("a site has the same name"));
  EXPECT_THAT(get_error("[sites.b]", "[sites.B]"), HasSubstr("sites.B: expected a name"));
}

TEST(ConfigTest, RefusesPathsThatOnlyAShellWouldExpand) {
  for (const char* path : {"$HOME/storage", "${HOME}/storage", "/data/site-$SITE", "$(pwd)/storage"})
    EXPECT_THAT(get_error("data/storage", path), HasSubstr("variables are not expanded"));
  EXPECT_THAT(get_error("data/storage", "~/storage"), HasSubstr("without ~"));
  EXPECT_EQ(get_error("data/storage", "/mnt/share$/storage"), "accepted");
}

TEST(ConfigTest, RefusesUrlsAsPaths) {
  for (const char* path : {"s3://bucket/data", "file:///data", "s3:/bucket", "user@host:/data"}) {
    EXPECT_THAT(get_error("data/storage", path), HasSubstr("is a URL"));
    EXPECT_THAT(load_config(path).error().message, HasSubstr("is a URL"));
  }
  for (const char* path : {"./s3:/bucket", "/mnt/s3://bucket", "data-11:40/storage"})
    EXPECT_EQ(get_error("data/storage", path), "accepted");
}

TEST(UnitsTest, AcceptsDaysAndRefusesUnitsThatCouldMeanMonths) {
  EXPECT_EQ(parse_duration("30d"), 720h);
  EXPECT_EQ(parse_duration("1m"), 60s);
  EXPECT_EQ(parse_duration("1min"), 60s);
  for (const char* text : {"1M", "1 M", "0.5M", "1Ms", "1mo", "1y"})
    EXPECT_FALSE(parse_duration(text)) << text;
  EXPECT_THAT(get_error("cache_size", "checkpoint_interval = \"1M\"\ncache_size"),
              HasSubstr("expected a duration"));
}

TEST(UnitsTest, ParsesSizesAndDurations) {
  EXPECT_EQ(parse_size("1.5 GB"), 1536 * kMebibyte);
  EXPECT_EQ(parse_size(format_exact_size(1025 * kKibibyte)), 1025 * kKibibyte);
  EXPECT_EQ(parse_duration("2.5ms"), 2500us);
  EXPECT_EQ(parse_duration("0"), 0s);
  for (const char* text :
       {"", "12", "-1MiB", "1,5GB", "1e3MB", "nanMB", "infMB", "99999999TiB", "1 parsec"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
  for (const char* text : {"", "300", "-1s", "ms"}) EXPECT_FALSE(parse_duration(text)) << text;
}

}  // namespace
}  // namespace redoguard
