#include "commands/changes/test_transactions.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using RedoDumpTest = TransactionTest;

TEST_F(RedoDumpTest, DumpsMergedOrderWithTableKeyAndValues) {
  const std::vector<json> transactions = dump_transactions({});
  ASSERT_THAT(get_scns(transactions), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(transactions[0]["changes"],
            json::parse(R"([{"operation": "create", "table": "payments", "definition": {
    "name": "payments",
    "columns": [{"name": "id", "type": "bigint", "not_null": false, "default": null},
                {"name": "message", "type": "text", "not_null": false, "default": null}],
    "primary_key": {"name": "payments_pkey", "columns": ["id"]}}}])"));
  EXPECT_EQ(transactions[2]["changes"], json::array({{{"operation", "insert"},
                                                      {"table", "payments"},
                                                      {"key", {{"id", "3"}}},
                                                      {"values", {{"id", "3"}, {"message", message}}}}}));
}

TEST_F(RedoDumpTest, SelectsStreamAndRange) {
  EXPECT_THAT(get_scns(dump_transactions({.stream = 1})), ElementsAre(3, 5));
  EXPECT_THAT(get_scns(dump_transactions({.first_scn = {2}, .last_scn = {3}})), ElementsAre(2, 3));
  EXPECT_THAT(get_scns(dump_transactions({.max_transaction_count = 1})), ElementsAre(1));
  EXPECT_FALSE(dump_redo(open_site_redo(*client, "a").value(), boundary, {.stream = 2}, output));
}

TEST_F(RedoDumpTest, EndsBeforeTheFirstUnprotectedTransaction) {
  dependencies[1] = {3};
  commit_transaction(0, [](TreeStore& store) { store.bump_catalog_version_id(); });
  boundary = {{{Scn{6}, Scn{3}}}};
  EXPECT_THAT(get_scns(dump_transactions({})), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(get_scns(dump_transactions({.stream = 0})), ElementsAre(1, 2, 4, 6));
  EXPECT_THAT(get_scns(dump_transactions({.stream = 1})), ElementsAre(3));
  const std::vector<json> transactions = dump_transactions({.first_scn = {5}, .includes_void = true});
  ASSERT_THAT(get_scns(transactions), ElementsAre(5, 6));
  EXPECT_EQ(transactions[0].at("void"), true);
  EXPECT_EQ(transactions[0].at("unprotected"), true);
  EXPECT_EQ(transactions[1].at("void"), false);
}

TEST_F(RedoDumpTest, MarksWhatAnUnadoptedCutDropsAsVoid) {
  boundary.limit = EpochCut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{5}}}};
  EXPECT_THAT(get_scns(dump_transactions({})), ElementsAre(1, 2, 3));
  const std::vector<json> transactions = dump_transactions({.first_scn = {4}, .includes_void = true});
  ASSERT_THAT(get_scns(transactions), ElementsAre(4, 5));
  for (const json& transaction : transactions) EXPECT_EQ(transaction.at("void"), true);
}

TEST_F(RedoDumpTest, ReadsTableDefinitionsFromDataFiles) {
  Page catalog = pages.get_committed_page(kCatalogTree.root)->page;
  seal_page(catalog, kDatabaseId, kCatalogTree.root);
  const SharedBytes image{Bytes(get_object_bytes(catalog))};
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{3}, {ends[2], ends[3]}}}));
  EXPECT_TRUE(dump_transactions({.first_scn = {5}}).at(0)["changes"][0].contains("key_hex"));
  ASSERT_TRUE(send_request("a", WritePages{view.applier.token, false, {kCatalogTree.root}, image}));
  EXPECT_EQ(dump_transactions({.first_scn = {5}}).at(0)["changes"][0]["table"], "payments");
}

TEST_F(RedoDumpTest, RecoversACatalogWhosePagesHaveDifferentAges) {
  const auto store_root = [&] {
    Page root = pages.get_committed_page(kCatalogTree.root)->page;
    seal_page(root, kDatabaseId, kCatalogTree.root);
    const Checkpoint checkpoint{{3}, {ends[2], ends[3]}, root.header.scn};
    ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, checkpoint}));
    const SharedBytes image{Bytes(get_object_bytes(root))};
    ASSERT_TRUE(send_request("a", WritePages{view.applier.token, false, {kCatalogTree.root}, image}));
  };
  // The stored root then leads to leaves that only the redo has.
  commit_transaction(0, [](TreeStore& store) {
    for (char name = 'a'; name < 'p'; ++name)
      ASSERT_TRUE(store.insert_derived_row(kCatalogTree, Bytes{'\0', 'i', name}, Bytes(1000, 'x')));
  });
  store_root();
  EXPECT_EQ(dump_transactions({.first_scn = {5}}).at(0)["changes"][0]["table"], "payments");
}

}  // namespace
}  // namespace redoguard
