#include "cluster/apply/snapshot_registry.h"

#include <gmock/gmock.h>

namespace redoguard {
namespace {

TEST(SnapshotRegistryTest, RegistrationOfAFrozenReaderExpires) {
  SnapshotRegistry registry;
  registry.set_snapshots({1}, 1, {Scn{7}}, {}, TimePoint{});
  EXPECT_THAT(registry.list_snapshots(TimePoint{} + 4h), testing::ElementsAre(Scn{7}));
  EXPECT_THAT(registry.list_snapshots(TimePoint{} + 5h), testing::IsEmpty());
}

}  // namespace
}  // namespace redoguard
