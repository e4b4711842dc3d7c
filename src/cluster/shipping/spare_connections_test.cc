#include "cluster/shipping/spare_connections.h"

#include <gtest/gtest.h>

#include "cluster/shipping/test_sites.h"

namespace redoguard::shipping_test {
namespace {

TEST(SpareConnectionsTest, SuppliesOnlyEstablishedConnectionsForOneRoute) {
  constexpr size_t kSpareCount = 3;
  Environment environment(1);
  SimulatedProcess& instance = environment.create_process({"b", {1}});
  SimulatedProcess& storage = environment.create_process({"c"});
  RedoIngest ingest(storage.create_loop("storage"), storage.create_loop("cascade"), "c", {});
  SpareConnections spares(instance.create_loop("log"), "c", kSpareCount);
  const Address address{"c", {}, Service::kIngest};
  spares.open_connections();
  EXPECT_FALSE(spares.take_client(address)->has_connection());
  environment.get_scheduler().run_for(1s);
  for (size_t index = 0; index < kSpareCount; ++index)
    EXPECT_TRUE(spares.take_client(address)->has_connection());
  EXPECT_FALSE(spares.take_client(address)->has_connection());
}

}  // namespace
}  // namespace redoguard::shipping_test
