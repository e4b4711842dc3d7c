#include "cluster/apply/mapped_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {
namespace {

constexpr size_t kMappingSize = 64 * kMebibyte;

// 0 if the range is not mapped.
size_t get_resident_size(char* start) {
  std::vector<unsigned char> pages(kMappingSize / getpagesize());
  if (mincore(start, kMappingSize, pages.data()) != 0) return 0;
  return std::ranges::count(pages, 1) * getpagesize();
}

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

TEST(MappedMemoryTest, PrefaultsBesideAWriterAndReleasesTheMemory) {
  std::optional<MappedMemory> memory(kMappingSize);
  char* start = memory->data();
  constexpr size_t kWrittenSize = kMappingSize / 2;
  std::fill_n(start, kWrittenSize, 'x');
  ASSERT_TRUE(wait_until([start] { return get_resident_size(start) == kMappingSize; }));
  EXPECT_EQ(std::count(start, start + kWrittenSize, 'x'), kWrittenSize);
  EXPECT_EQ(std::count(start + kWrittenSize, start + kMappingSize, '\0'), kMappingSize - kWrittenSize);
  memory.reset();
  EXPECT_TRUE(wait_until([start] { return get_resident_size(start) < kWrittenSize; }));
}

}  // namespace
}  // namespace redoguard
