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

TEST(SnapshotRegistryTest, SnapshotOfACommandEndsWithItsReleaseConnectionOrLifetime) {
  SnapshotRegistry registry;
  for (const PeerId peer : {1, 2, 3}) registry.set_command_snapshot(peer, Scn{peer}, TimePoint{});
  EXPECT_THAT(registry.list_snapshots(TimePoint{}), testing::ElementsAre(Scn{1}, Scn{2}, Scn{3}));
  registry.set_command_snapshot(1, std::nullopt, TimePoint{});
  registry.record_disconnection(2);
  EXPECT_THAT(registry.list_snapshots(TimePoint{} + 4h), testing::ElementsAre(Scn{3}));
  EXPECT_THAT(registry.list_snapshots(TimePoint{} + 5h), testing::IsEmpty());
}

}  // namespace
}  // namespace redoguard
