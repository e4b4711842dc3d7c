#include "cluster/writer/test_writers.h"

namespace redoguard::writer_test {
namespace {

using PointLookupTest = PrimaryWriterTest;

TEST_F(PointLookupTest, ReadAboveTheWorkLimitIsRefusedInsteadOfSliced) {
  start_writers(1);
  run_query(make_insert('t', 0, 1));
  const auto run_read = [this](const std::string& query) {
    submit_task(query, 0, {.id = {{1}}, .kind = TaskKind::kPointLookup});
    finish_queries();
    return submissions_.back().result->outcome;
  };
  EXPECT_NE(run_read("SELECT length(b) FROM t WHERE a = 0"), CommitOutcome::kUnavailable);
  EXPECT_EQ(run_read("SELECT length(repeat(b, 10000)) FROM t WHERE a = 0"), CommitOutcome::kUnavailable);
  expect_pages_to_match_redo();
}

}  // namespace
}  // namespace redoguard::writer_test
