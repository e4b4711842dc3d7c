#include "common/base/serialization.h"

#include <gtest/gtest.h>

#include "common/base/identifiers.h"
#include "common/base/time.h"

namespace redoguard {
namespace {

struct Sample {
  Scn scn;
  std::optional<Duration> timeout;
  std::vector<std::string> names;
  ScnVector vector;
  SharedBytes payload;
};

TEST(SerializationTest, RoundTripsNestedFields) {
  const Sample expected{{7}, 5ms, {"a", ""}, ScnVector::make_uniform({3}, 2), {}};
  const auto actual = decode_value<Sample>(encode_value(expected), SharedBytes(Bytes("payload")));
  ASSERT_TRUE(actual);
  EXPECT_EQ(actual->scn, expected.scn);
  EXPECT_EQ(actual->timeout, expected.timeout);
  EXPECT_EQ(actual->names, expected.names);
  EXPECT_EQ(actual->vector, expected.vector);
  EXPECT_EQ(actual->payload.get_span(), "payload");
}

TEST(SerializationTest, RejectsTruncatedAndOverlongInput) {
  const Bytes encoding = encode_value(Sample{{7}, 5ms, {"a"}, {}, {}});
  for (size_t size = 0; size < encoding.size(); ++size) {
    EXPECT_FALSE(decode_value<Sample>(encoding.substr(0, size))) << "size=" << size;
  }
  EXPECT_FALSE(decode_value<Sample>(encoding + "x"));
}

}  // namespace
}  // namespace redoguard
