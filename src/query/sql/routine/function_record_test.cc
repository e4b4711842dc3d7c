#include "query/sql/routine/function_record.h"

#include <gmock/gmock.h>

#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

FunctionRecord make_record_with_leading_output(std::string body) {
  const FunctionParameter input{.type_oid = get_type_oid(TypeId::kInteger)};
  const FunctionParameter output{
      .name = "result", .type_oid = input.type_oid, .is_input = false, .is_output = true};
  return {.parameters = {output, input, input},
          .results = {output},
          .language = "plpgsql",
          .body = std::move(body)};
}

TEST(FunctionRecordTest, FunctionWithAmbiguousParameterNumbersRaisesAnError) {
  const auto get_error = [](const FunctionRecord& record) {
    const RoutineStep body =
        compile_function("subtract", decode_record<FunctionRecord>(encode_record(record)), "").routine.body;
    return body.kind == StepKind::kRaise ? body.text : "";
  };
  FunctionRecord record = make_record_with_leading_output("BEGIN result := $1 - $2; END");
  EXPECT_THAT(get_error(record), testing::HasSubstr("$2 of function subtract"));
  record.numbers_outputs.value = true;
  EXPECT_EQ(get_error(record), "");
  // Release 0.7.0 refused $3.
  EXPECT_EQ(get_error(make_record_with_leading_output("BEGIN result := $2 - $3; END")), "");
  EXPECT_EQ(get_error(make_record_with_leading_output("BEGIN result := length('$1'); END")), "");
}

}  // namespace
}  // namespace redoguard::sql
