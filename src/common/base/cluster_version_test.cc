#include "common/base/cluster_version.h"

#include <gtest/gtest.h>

#include "common/base/serialization.h"

namespace redoguard {
namespace {

struct GatedEntry {
  uint8_t first = 0;
  Since<7, uint16_t> added{5};
  uint8_t last = 0;
};

TEST(ClusterVersionTest, GatedFieldIsEncodedFromItsVersionOn) {
  const std::vector<GatedEntry> entries{{1, {2}, 3}};
  EXPECT_EQ(encode_value(entries, 6), Bytes("\1\0\0\0\1\3", 6));
  EXPECT_EQ(encode_value(entries, 7), Bytes("\1\0\0\0\1\2\0\3", 8));
  EXPECT_EQ(decode_value<GatedEntry>(encode_value(entries[0], 6), {}, 6)->added.value, 5);
  EXPECT_EQ(decode_value<GatedEntry>(encode_value(entries[0], 7), {}, 7)->added.value, 2);
  EXPECT_FALSE(decode_value<GatedEntry>(encode_value(entries[0], 7), {}, 6));
  EXPECT_DEATH(std::ignore = encode_value(entries), "needs an encoding with a cluster version");
}

TEST(ClusterVersionTest, PeersMustReadWhatTheOtherWrites) {
  const auto can_connect = [](ClusterVersionRange first, ClusterVersionRange second) {
    EXPECT_EQ(check_peer_versions(first, second).has_value(), check_peer_versions(second, first).has_value());
    return check_peer_versions(first, second).has_value();
  };
  EXPECT_TRUE(can_connect({6, 6, 6}, {6, 6, 7}));
  EXPECT_TRUE(can_connect({6, 7, 7}, {6, 6, 7}));
  EXPECT_FALSE(can_connect({6, 6, 6}, {6, 7, 7}));
  EXPECT_TRUE(can_connect({6, 7, 7}, {7, 7, 8}));
  // Its messages would finalize version 7.
  EXPECT_FALSE(can_connect({6, 6, 7}, {7, 7, 8}));
}

TEST(ClusterVersionTest, ActiveVersionOnlyRisesWithinTheSupportedRange) {
  VersionState versions(6, 7);
  EXPECT_FALSE(versions.adopt_version(5));
  EXPECT_FALSE(versions.adopt_version(8));
  EXPECT_EQ(versions.get_active(), 6);
  EXPECT_TRUE(versions.adopt_version(7));
  EXPECT_TRUE(versions.adopt_version(6));
  EXPECT_EQ(versions.get_active(), 7);
}

}  // namespace
}  // namespace redoguard
