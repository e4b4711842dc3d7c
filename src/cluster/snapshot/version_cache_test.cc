#include "cluster/snapshot/version_cache.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

constexpr PageId kPageId{7};

SnapshotPagePointer make_version(uint64_t scn) {
  auto version = std::make_shared<SnapshotPage>();
  version->page.header.scn = {scn};
  return version;
}

TEST(VersionCacheTest, OpenVersionIsValidUpToListedScn) {
  VersionCache cache(kMebibyte);
  const SnapshotPagePointer version = make_version(5);
  cache.set_listed_scn({10});
  cache.insert_version(kPageId, version, kMaxScn);
  EXPECT_EQ(cache.find_version(kPageId, {4}), nullptr);
  EXPECT_EQ(cache.find_version(kPageId, {10}), version);
  EXPECT_EQ(cache.find_version(kPageId, {11}), nullptr);
  cache.set_listed_scn({20});
  EXPECT_EQ(cache.find_version(kPageId, {20}), version);
}

TEST(VersionCacheTest, FirstLaterChangeEndsRange) {
  VersionCache cache(kMebibyte);
  cache.insert_version(kPageId, make_version(5), kMaxScn);
  for (const uint64_t scn : {5, 8, 9}) cache.record_change(kPageId, {scn});
  cache.set_listed_scn({10});
  EXPECT_NE(cache.find_version(kPageId, {7}), nullptr);
  EXPECT_EQ(cache.find_version(kPageId, {8}), nullptr);
}

TEST(VersionCacheTest, GapEndsRangeAtListedScn) {
  VersionCache cache(kMebibyte);
  cache.set_listed_scn({10});
  cache.insert_version(kPageId, make_version(5), kMaxScn);
  cache.record_gap();
  cache.set_listed_scn({20});
  EXPECT_NE(cache.find_version(kPageId, {10}), nullptr);
  EXPECT_EQ(cache.find_version(kPageId, {11}), nullptr);
}

TEST(VersionCacheTest, StaysWithinItsSize) {
  VersionCache cache(kMebibyte);
  std::vector<std::weak_ptr<const SnapshotPage>> versions;
  for (uint64_t scn = 1; scn <= 2000; ++scn) {
    const SnapshotPagePointer version = make_version(scn);
    cache.insert_version({scn % 300}, version, {scn});
    versions.push_back(version);
  }
  const size_t cached_count =
      std::ranges::count_if(versions, [](const auto& version) { return !version.expired(); });
  EXPECT_LE(cached_count, kMebibyte / kPageSize);
  EXPECT_GE(cached_count, kMebibyte / kPageSize / 2);
}

}  // namespace
}  // namespace redoguard
