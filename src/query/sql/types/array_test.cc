#include "query/sql/types/array.h"

#include <gtest/gtest.h>

#include "query/sql/types/key_codec.h"
#include "query/sql/types/numeric.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

TEST(ArrayTest, EveryEncodingCanBeCancelled) {
  Arena arena;
  const std::vector elements(1000, arena.copy_bytes(make_numeric(7)));
  const Value array = make_array(TypeId::kNumeric, elements, arena);
  struct CancellingMeter final : WorkMeter {
    void report_work(size_t /*unit_count*/) override {
      throw SqlError(sqlstate::kQueryCanceled, "cancelled");
    }
  } meter;
  Bytes output;
  EXPECT_THROW(append_key_value(get_array_type(TypeId::kNumeric), array, output), SqlError);
  EXPECT_THROW(append_text_array(TypeId::kNumeric, array, {}, output), SqlError);
  EXPECT_THROW(append_binary_array(TypeId::kNumeric, array, output), SqlError);
}

}  // namespace
}  // namespace redoguard::sql
