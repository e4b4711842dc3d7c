#include "query/program/call_route.h"

#include <gtest/gtest.h>

#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

Bytes encode_argument_keys(std::initializer_list<ByteSpan> keys) {
  Bytes encoding;
  for (const ByteSpan key : keys) sql::append_byte_string(key, encoding);
  return encoding;
}

TEST(CallRouteTest, NamesTheRowsWhoseKeysStartWithAnArgument) {
  CallRoute route;
  const std::vector<TracedRow> rows{{7, "unrelated"}, {8, "account1"}, {9, "ledger1/entry"}};
  route.record_trace(rows, encode_argument_keys({"", "ledger1", "account1"}));
  ProgramPlacement placement;
  route.add_rows(encode_argument_keys({"", "ledger2", "account5"}), placement);
  EXPECT_EQ(placement.rows, (std::array{KeyPosition::from_key(8, "account5"),
                                        KeyPosition::from_key(9, "ledger2"), KeyPosition()}));
}

TEST(CallRouteTest, NamesOnlyTheTreesIfNoArgumentIsAKey) {
  CallRoute route;
  const std::vector<TracedRow> rows{{7, "row"}};
  route.record_trace(rows, encode_argument_keys({"other"}));
  ProgramPlacement placement;
  route.add_rows(encode_argument_keys({"row"}), placement);
  EXPECT_EQ(placement.rows[0], KeyPosition::from_key(7, ""));
}

}  // namespace
}  // namespace redoguard
