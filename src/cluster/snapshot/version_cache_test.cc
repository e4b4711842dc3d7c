#include "cluster/snapshot/version_cache.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

constexpr PageId kCachedPageId{7};

SnapshotPagePointer make_version(uint64_t scn) {
  auto version = std::make_shared<SnapshotPage>();
  version->page.header.scn = {scn};
  return version;
}

// The change writes `scn` to the byte with that offset.
void record_change(VersionCache& cache, uint64_t previous_scn, uint64_t scn, bool omits_content = false) {
  Bytes ranges(get_object_bytes(ByteRangeHeader{static_cast<uint16_t>(scn), 1}));
  ranges += static_cast<char>(scn);
  Bytes list;
  append_published_change(list, {scn},
                          {{kCachedPageId, {previous_scn}, static_cast<uint32_t>(ranges.size())}, ranges},
                          get_object_bytes(ScnVector::make_uniform({scn}, 1)).data(), 2, omits_content);
  ByteSpan changes = list;
  cache.record_change(take_published_change(changes, 2));
}

TEST(VersionCacheTest, DerivesEveryVersionFromPublishedChanges) {
  VersionCache cache(16 * kMebibyte);
  cache.insert_version(kCachedPageId, make_version(5), kMaxScn);
  for (const uint64_t scn : {7, 9, 11}) record_change(cache, scn - 2, scn);
  cache.set_listed_scn({12});
  for (const uint64_t scn : {10, 8, 12}) {
    const SnapshotPagePointer version = cache.find_version(kCachedPageId, {scn});
    ASSERT_NE(version, nullptr);
    EXPECT_EQ(version->dependencies, ScnVector::make_uniform({scn - 1}, 1));
    EXPECT_EQ(version->page.body[scn - 1], scn - 1);
    EXPECT_EQ(version->page.body[scn + 1], 0);
    EXPECT_EQ(cache.find_version(kCachedPageId, {scn}), version);
  }
}

TEST(VersionCacheTest, StopsCollectingChangesOfPageThatIsNotRead) {
  VersionCache cache(16 * kMebibyte);
  cache.insert_version(kCachedPageId, make_version(5), kMaxScn);
  for (uint64_t scn = 6; scn <= 5000; ++scn) record_change(cache, scn - 1, scn);
  cache.set_listed_scn({5000});
  EXPECT_NE(cache.find_version(kCachedPageId, {100}), nullptr);
  EXPECT_EQ(cache.find_version(kCachedPageId, {5000}), nullptr);
}

TEST(VersionCacheTest, OpenVersionIsValidUpToListedScn) {
  VersionCache cache(kMebibyte);
  const SnapshotPagePointer version = make_version(5);
  cache.set_listed_scn({10});
  cache.insert_version(kCachedPageId, version, kMaxScn);
  EXPECT_EQ(cache.find_version(kCachedPageId, {4}), nullptr);
  EXPECT_EQ(cache.find_version(kCachedPageId, {10}), version);
  EXPECT_EQ(cache.find_version(kCachedPageId, {11}), nullptr);
  cache.set_listed_scn({20});
  EXPECT_EQ(cache.find_version(kCachedPageId, {20}), version);
}

TEST(VersionCacheTest, FirstLaterChangeWithoutContentEndsRange) {
  VersionCache cache(kMebibyte);
  cache.insert_version(kCachedPageId, make_version(5), kMaxScn);
  for (const uint64_t scn : {5, 8, 9}) record_change(cache, 0, scn, true);
  cache.set_listed_scn({10});
  EXPECT_NE(cache.find_version(kCachedPageId, {7}), nullptr);
  EXPECT_EQ(cache.find_version(kCachedPageId, {8}), nullptr);
}

TEST(VersionCacheTest, GapEndsRangeAtListedScn) {
  VersionCache cache(kMebibyte);
  cache.set_listed_scn({10});
  cache.insert_version(kCachedPageId, make_version(5), kMaxScn);
  cache.record_gap();
  cache.set_listed_scn({20});
  EXPECT_NE(cache.find_version(kCachedPageId, {10}), nullptr);
  EXPECT_EQ(cache.find_version(kCachedPageId, {11}), nullptr);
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
