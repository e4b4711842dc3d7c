#include "commands/changes/value_queue.h"

#include "commands/changes/test_transactions.h"
#include "query/tree/annotation.h"

namespace redoguard {
namespace {

using ValueQueueTest = TransactionTest;

TEST_F(ValueQueueTest, FollowsTheRelocationsOfADeletedValue) {
  const ValuePosition original{0, {100}};
  const ValuePosition deleted_copy{1, {200}};
  const ValuePosition relocated_copy{1, {300}};
  const ValuePosition stored_copy{0, {400}};
  for (const RelocationEntry& entry :
       {RelocationEntry{original, deleted_copy}, RelocationEntry{original, relocated_copy},
        RelocationEntry{relocated_copy, stored_copy}}) {
    commit_transaction(0, [&](TreeStore& store) {
      store.bump_catalog_version_id();
      annotate_value_relocation(pages.get_context(), tree, entry);
    });
  }
  RedoSource source = open_site_redo(*client, "a").value();
  source.read_values = [&](const ReadValues& request) -> Result<StreamBytes> {
    if (request.references.at(0) == ValueReference{stored_copy, 5, 7})
      return StreamBytes{SharedBytes(Bytes("value"))};
    return make_error(ErrorCode::kNotFound, "the segment is deleted");
  };
  ValueQueue queue(source);
  EXPECT_EQ(queue.take_value({original, 5, 7}), "value");
  EXPECT_EQ(queue.take_value({deleted_copy, 5, 7}), std::nullopt);
}

}  // namespace
}  // namespace redoguard
