#include "commands/dev/cluster_layout.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/base/serialization.h"
#include "platform/config/config.h"

namespace redoguard {
namespace {

Config make_config(const ClusterLayout& layout, const MachineSize& machine = {2, 24 * kGibibyte}) {
  return parse_config(format_config_file(layout, machine).value(), "/dev-cluster/redoguard.toml").value();
}

TEST(ClusterLayoutTest, RoutesOnlyCrossSiteTrafficThroughTheProxy) {
  const ProcessName source{"a", InstanceId{4}};
  const Config config = make_config({});
  EXPECT_EQ(config.find_endpoint({"a"}, source)->host, "127.0.0.1");
  EXPECT_EQ(config.find_endpoint({"b"}, source)->host, "127.77.1.4");
  EXPECT_EQ(make_config({.proxies_local_links = true}).find_endpoint({"a"}, source)->host, "127.77.1.4");
}

TEST(ClusterLayoutTest, SiteDHasTheInstancesOfTheCityAndAFifthEtcdMember) {
  const Config config = make_config({.has_site_d = true});
  EXPECT_EQ(config.sites.back().instances.size(), 4);
  EXPECT_EQ(config.etcd_members.size(), 5);
  EXPECT_EQ(make_link_table({.has_site_d = true}).get_condition("d.1", "a.1").delay, 1ms);
}

TEST(ClusterLayoutTest, ReadsALayoutWithoutSiteD) {
  Bytes encoded = encode_value(ClusterLayout{.base_port = 2000, .has_site_d = true});
  EXPECT_TRUE(decode_cluster_layout(encoded).value().has_site_d);
  encoded.pop_back();
  EXPECT_EQ(decode_cluster_layout(encoded).value().base_port, 2000);
  EXPECT_FALSE(decode_cluster_layout(encoded).value().has_site_d);
}

TEST(ClusterLayoutTest, UsesConsecutivePorts) {
  const Config config = make_config({.base_port = 2000, .instance_count = 8, .witness_count = 2});
  EXPECT_EQ(config.sites[0].instances[0].postgres_port, 2000);
  EXPECT_EQ(config.etcd_members.back().peer_port, 2063);
  EXPECT_FALSE(format_config_file({.base_port = 65530}, {2, kGibibyte}));
}

TEST(ClusterLayoutTest, SizesToTheMachineUnlessOverridden) {
  ClusterLayout layout;
  EXPECT_EQ(make_config(layout).cache_size, 1536 * kMebibyte);
  EXPECT_GT(make_config(layout, {32, 128 * kGibibyte}).apply_threads, make_config(layout).apply_threads);
  layout.change_setting("cache_size", "64MiB");
  layout.change_setting("assisted_shipping", "false");
  EXPECT_EQ(make_config(layout).cache_size, 64 * kMebibyte);
  EXPECT_FALSE(make_config(layout).assisted_shipping);
}

TEST(ClusterLayoutTest, DedicatesCoresOnlyOnALargeMachine) {
  std::vector<uint32_t> cores(32);
  std::iota(cores.begin(), cores.end(), 8);
  const CorePlan plan = plan_cores(cores, {4, 2});
  const Config config =
      parse_config(format_config_file({}, {32, 128 * kGibibyte}, plan).value(), "/redoguard.toml").value();
  const DedicatedCores expected_cores = {
      {"writer", 8}, {"log", 9}, {"session-0", 10}, {"session-1", 11}, {"apply", 24}};
  EXPECT_EQ(config.sites[0].instances[0].dedicated_cores, expected_cores);
  EXPECT_TRUE(config.sites[2].storage.dedicated_cores.empty());
  EXPECT_EQ(plan.client_cores, std::vector(cores.begin() + 21, cores.begin() + 25));
  EXPECT_EQ(plan.shared_cores, std::vector(cores.begin() + 25, cores.end() - 1));
  EXPECT_TRUE(plan_cores(cores, {8, 2}).entries.empty());
  EXPECT_TRUE(plan_cores({0, 1}, {1, 1}).shared_cores.empty());
}

}  // namespace
}  // namespace redoguard
