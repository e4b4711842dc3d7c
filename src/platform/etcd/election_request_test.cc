#include "platform/etcd/election_request.h"

#include <gmock/gmock.h>

namespace redoguard {
namespace {

StoreMemberStatus make_voter(const std::string& name, Duration read_latency = Duration::max()) {
  return {name, true, true, 1ms, read_latency};
}

TEST(ElectionRequestTest, ElectionNeedsTheTargetAndAMajority) {
  EXPECT_TRUE(needs_election({make_voter("a"), {"b"}, make_voter("c")}, "c"));
  EXPECT_FALSE(needs_election({make_voter("a"), {"b"}, make_voter("c")}, "b"));
  EXPECT_FALSE(needs_election({make_voter("a"), {"b"}, make_voter("c"), {"d"}}, "c"));
}

TEST(ElectionRequestTest, LeaderThatServesOneReadCausesNoElection) {
  EXPECT_FALSE(needs_election({make_voter("a", 5ms), {"b"}, make_voter("c")}, "c"));
}

TEST(ElectionRequestTest, MessageNamesTheClusterAndTheTerm) {
  const Result<ElectionRequest> request =
      parse_member_status(R"({"header":{"cluster_id":"255","member_id":"300"},"leader":"7","raftTerm":"2"})")
          .and_then(format_election_request);
  ASSERT_TRUE(request);
  EXPECT_THAT(request->header_lines, testing::Contains("X-Etcd-Cluster-ID: ff"));
  EXPECT_EQ(request->body, "\x08\x0e\x10\xac\x02\x18\x07\x20\x02");
}

TEST(ElectionRequestTest, StatusWithoutATermIsRejected) {
  EXPECT_TRUE(format_election_request({"300", "7", true, "255", 1}));
  EXPECT_FALSE(format_election_request({"300", "7", true, "255", 0}));
}

}  // namespace
}  // namespace redoguard
