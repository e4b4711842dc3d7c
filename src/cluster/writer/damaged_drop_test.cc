#include "cluster/writer/test_writers.h"
#include "query/tree/page_layout.h"

namespace redoguard::writer_test {
namespace {

// The parameter is whether each transaction runs in slices.
class DamagedDropTest : public PrimaryWriterTest, public testing::WithParamInterface<bool> {
 protected:
  // Damages the allocation pages of table t in both streams.
  void SetUp() override {
    if (GetParam()) settings_.max_unsliced_size = 0;
    start_writers(2);
    run_query("DROP TABLE u");
    const Scn drop_scn = submissions_.back().result->scn;
    for (uint32_t writer_index = 0; writer_index < 2; ++writer_index) {
      submit_query(make_insert('t', 1000 * writer_index, 1000), writer_index);
      finish_queries();
    }
    for (const auto& [page_id, page] : stored_pages_) {
      if (load_field<PageType>(page, 0) == PageType::kAllocation && page.header.scn > drop_scn)
        damaged_page_ids_.insert(page_id);
    }
    ASSERT_EQ(damaged_page_ids_.size(), 2);
    // This empties the caches.
    send_new_membership();
  }
};

TEST_P(DamagedDropTest, DropFormatsTheDamagedPages) {
  EXPECT_EQ(run_query("DROP TABLE t").result->outcome, CommitOutcome::kCommitted);
  EXPECT_TRUE(damaged_page_ids_.empty());
  expect_pages_to_match_redo();
}

TEST_P(DamagedDropTest, TransactionReusesTheFirstExtentAfterTruncate) {
  ASSERT_EQ(run_query("TRUNCATE t; TRUNCATE t;" + make_insert('t', 0, 3)).result->outcome,
            CommitOutcome::kCommitted);
  run_query("CREATE TABLE u (a int PRIMARY KEY, b text);" + make_insert('u', 0, 20000));
  EXPECT_EQ(run_query("SELECT count(*) FROM t; SELECT count(*) FROM u").output, "3\n20000\n");
  expect_pages_to_match_redo();
}

TEST_P(DamagedDropTest, TransactionThatAlsoRequiresTheDamagedPageFails) {
  run_query("SELECT count(*) FROM t");
  settings_.max_unsliced_work_count = 100'000;
  EXPECT_EQ(run_query(make_insert('t', 2000, 100) + "DROP TABLE t").result->outcome, CommitOutcome::kDamaged);
  EXPECT_EQ(run_query("SELECT count(*) FROM t").output, "2000\n");
  expect_pages_to_match_redo();
}

INSTANTIATE_TEST_SUITE_P(RunKinds, DamagedDropTest, testing::Bool());

}  // namespace
}  // namespace redoguard::writer_test
