#include "cluster/shipping/spare_connections.h"

#include <gtest/gtest.h>

#include "cluster/shipping/test_sites.h"

namespace redoguard::shipping_test {
namespace {

TEST(SpareConnectionsTest, SuppliesOnlyEstablishedConnectionsForOneRoute) {
  Environment environment(1);
  SimulatedProcess& instance = environment.create_process({"b", {1}});
  SimulatedProcess& storage = environment.create_process({"c"});
  RedoIngest ingest(storage.create_loop("storage"), "c", {});
  SpareConnections spares(instance.create_loop("log"));
  const Address address{"c", {}, Service::kIngest};
  spares.open_connections({{{"b", 1}, {"c", 1}}, "b", {1}});
  EXPECT_FALSE(spares.take_client(address)->has_connection());
  environment.get_scheduler().run_for(1s);
  for (size_t index = 0; index < 1 + Route::kDataConnectionCount; ++index)
    EXPECT_TRUE(spares.take_client(address)->has_connection());
  EXPECT_FALSE(spares.take_client(address)->has_connection());
}

}  // namespace
}  // namespace redoguard::shipping_test
