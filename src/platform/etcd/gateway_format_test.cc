#include "platform/etcd/gateway_format.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

// etcd ignores a misspelt field, which would turn a compare-and-swap into an unconditional write.
TEST(GatewayFormatTest, FormatsConditionsWritesAndReads) {
  EXPECT_EQ(format_transaction({{{"k", uint64_t{1} << 60}}, {{"k", std::string("\0\xff", 2)}}, {"l", "k"}}),
            R"({"compare":[{"key":"cmVkb2d1YXJkL2s=","mod_revision":"1152921504606846976","result":"EQUAL",)"
            R"("target":"MOD"}],"failure":[{"request_range":{"key":"cmVkb2d1YXJkL2s=",)"
            R"("range_end":"cmVkb2d1YXJkL2wA"}}],)"
            R"("success":[{"request_put":{"key":"cmVkb2d1YXJkL2s=","value":"AP8="}},)"
            R"({"request_range":{"key":"cmVkb2d1YXJkL2s=","range_end":"cmVkb2d1YXJkL2wA"}}]})");
}

TEST(GatewayFormatTest, MissingFieldsMeanAFailedConditionAndAnAbsentKey) {
  const Result<StoreResponse> response =
      parse_transaction_response(R"({"header":{},"responses":[{"response_range":{"header":{}}}]})", {"k"});
  ASSERT_TRUE(response);
  EXPECT_FALSE(response->is_applied);
  EXPECT_EQ(response->values.at(0).revision, 0);
}

TEST(GatewayFormatTest, SkipsTheResponsesOfWritesAndOtherKeysInTheRange) {
  const Result<StoreResponse> response =
      parse_transaction_response(R"({"header":{},"succeeded":true,"responses":[{"response_put":{}},)"
                                 R"({"response_range":{"kvs":[{"key":"cmVkb2d1YXJkL2s=","mod_revision":"7",)"
                                 R"("value":"AP8="},{"key":"cmVkb2d1YXJkL2w=","mod_revision":"8"}]}}]})",
                                 {"k", "m"});
  ASSERT_TRUE(response);
  EXPECT_TRUE(response->is_applied);
  EXPECT_EQ(response->values.at(0).revision, 7);
  EXPECT_EQ(response->values.at(0).value, std::string("\0\xff", 2));
  EXPECT_EQ(response->values.at(1).revision, 0);
}

TEST(GatewayFormatTest, RejectsMalformedResponses) {
  for (
      const char* body :
      {"", "[]", R"({"error":"no leader"})", R"({"header":{}})",
       R"({"header":{},"responses":[{"response_range":{"kvs":[{"key":"cmVkb2d1YXJkL2s=","mod_revision":7}]}}]})"}) {
    EXPECT_FALSE(parse_transaction_response(body, {"k"})) << body;
  }
}

TEST(GatewayFormatTest, MemberWithoutALeaderHasNoLeaderField) {
  const Result<EtcdMemberStatus> status = parse_member_status(R"({"header":{"member_id":"12"}})");
  ASSERT_TRUE(status);
  EXPECT_EQ(status->member_id, "12");
  EXPECT_EQ(status->leader_id, "");
  EXPECT_FALSE(status->is_current_voter);
}

TEST(GatewayFormatTest, LearnerOrMemberWithAnAlarmIsNoCurrentVoter) {
  const std::string prefix = R"({"header":{"member_id":"12"},"leader":"7")";
  EXPECT_TRUE(parse_member_status(prefix + "}")->is_current_voter);
  EXPECT_FALSE(parse_member_status(prefix + R"(,"isLearner":true})")->is_current_voter);
  EXPECT_FALSE(parse_member_status(prefix + R"(,"errors":["alarm:NOSPACE"]})")->is_current_voter);
}

}  // namespace
}  // namespace redoguard
