#include "commands/exports/redo_export.h"

#include <fstream>
#include <set>

#include "cluster/apply/test_redo.h"
#include "commands/changes/test_transactions.h"
#include "commands/exports/row_export.h"
#include "common/redo/record_parts.h"
#include "platform/config/files.h"
#include "query/tree/descent.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RedoExportTest : public TransactionTest {
 protected:
  void append_record_with_recycled_parts() {
    Bytes record(
        get_object_bytes(RecordHeader{sizeof(RecordHeader) + PartMarker::kSize, PartMarker::kSize, {9}}));
    append_part_marker({PartMarker::Kind::kFinal, {7}}, record);
    append_record(0, record);
  }

  // Fills several leaves, and returns the keys.
  // The identifiers start at 10. `stride` is coprime to `count`, and scatters their order.
  std::vector<Bytes> insert_notes(size_t count = 200, size_t stride = 1) {
    std::vector<Bytes> keys(count);
    commit_transaction(0, [&](TreeStore& store) {
      const sql::Table table = sql::build_table(sql::find_table_record(store, "payments").value());
      const Bytes note(100, 'n');
      for (size_t index = 0; index < keys.size(); ++index) {
        const sql::Value row[] = {sql::Value::make_integer(static_cast<int64_t>(10 + index * stride % count)),
                                  sql::Value::make_bytes(note)};
        Bytes value;
        sql::encode_row_key(table, row, keys[index]);
        sql::encode_row_value(table, row, value);
        store.put_row(tree, keys[index], value);
      }
    });
    return keys;
  }
};

TEST_F(RedoExportTest, ExportsVoidAndTruncatedTransactions) {
  // Stream 1 ends before SCN 4, so SCN 5 lacks a dependency.
  const EpochCut cut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{5}}}};
  const DroppedTail tail = export_dropped_tail(*client, "a", view.record.revision, cut, file).value();
  EXPECT_EQ(tail.transaction_count, 2);
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(4, 5));
}

TEST_F(RedoExportTest, ExportsTheRowsOfAPageWhoseOutdatedVersionThePrimaryChanged) {
  append_record(0, RecordBuilder({6}, {}).add_change(tree.root, Scn{4}, {}).get_bytes());
  std::stringstream lines;
  ASSERT_TRUE(export_changed_rows(*client, "a", open_site_redo(*client, "a").value(), {}, {6}, lines));
  std::vector<std::string> row_ids;
  for (const json& line : parse_lines(lines)) {
    if (line["type"] == "row") row_ids.push_back(line["key"]["id"]);
  }
  EXPECT_THAT(row_ids, ElementsAre("2", "3", "4", "5"));
}

TEST_F(RedoExportTest, ExportsALeafWhoseOutdatedVersionThePrimaryUnlinked) {
  const std::vector<Bytes> keys = insert_notes();
  PageId leaf_id;
  size_t row_count = 0;
  Bytes record = pages.run_transaction(0, [&] {
    const NodeLocation leaf = find_node(pages.get_context(), tree, {keys.back()});
    leaf_id = leaf.page_id;
    row_count = Node(*leaf.page).get_entry_count();
    TreeStore store(pages.get_context());
    for (const Bytes& key : std::span(keys).last(row_count)) store.erase_row(tree, key);
  });
  ASSERT_LT(row_count, keys.size());
  ByteSpan bytes = record;
  for (ByteSpan changes = take_record(bytes).changes; !changes.empty();) {
    const size_t offset = changes.data() - record.data() + offsetof(PageChangeHeader, previous_scn);
    if (take_page_change(changes).header.page_id == leaf_id) store_unaligned(&record[offset], Scn{1});
  }
  append_record(0, record);
  std::stringstream lines;
  ASSERT_TRUE(export_changed_rows(*client, "a", open_site_redo(*client, "a").value(), {}, {7}, lines));
  const auto is_row = [](const json& line) { return line["type"] == "row"; };
  EXPECT_EQ(std::ranges::count_if(parse_lines(lines), is_row), 204);
}

TEST_F(RedoExportTest, ExportsTheBucketOfADeletedRowAsOneRange) {
  pages.get_settings().max_plain_leaf_count = 8;
  const std::vector<Bytes> keys = insert_notes(6000, 2311);
  commit_transaction(0, [&](TreeStore& store) {
    ASSERT_TRUE(Node(*find_node(pages.get_context(), tree, {keys.front()}).page).is_bucket_head());
    store.erase_row(tree, keys.front());
  });
  const auto export_row_ids = [&](Scn kept_scn) {
    std::stringstream lines;
    EXPECT_TRUE(
        export_changed_rows(*client, "a", open_site_redo(*client, "a").value(), kept_scn, {7}, lines));
    std::vector<int> row_ids;
    for (const json& line : parse_lines(lines)) {
      if (line["type"] == "row") row_ids.push_back(std::stoi(line["key"]["id"].get<std::string>()));
    }
    return row_ids;
  };
  std::vector<int> expected_ids{2, 3, 4, 5};
  while (expected_ids.size() < keys.size() + 3) expected_ids.push_back(std::max(expected_ids.back() + 1, 11));
  EXPECT_EQ(export_row_ids({}), expected_ids);
  // One bucket covers the table, and the last record has changed one of its pages.
  EXPECT_EQ(export_row_ids({6}), expected_ids);
  EXPECT_EQ(export_row_ids({7}), std::vector<int>());
}

TEST_F(RedoExportTest, OmitsTheRedoAfterAnAdoptedCut) {
  const EpochCut cut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{2}}}};
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, cut, file, true));
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(3, 5));
}

TEST_F(RedoExportTest, MarksATransactionWithoutItsDependenciesAsVoid) {
  dependencies[1] = {100};
  commit_transaction(0, [](TreeStore& store) { store.bump_catalog_version_id(); });
  EXPECT_THAT(get_scns(dump_transactions({})), ElementsAre(1, 2, 3, 4, 5));
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, std::nullopt, file));
  std::ifstream input(file);
  const std::vector<json> transactions = parse_lines(input);
  EXPECT_EQ(transactions.at(4)["void"], false);
  EXPECT_EQ(transactions.at(5)["void"], true);
}

TEST_F(RedoExportTest, RepeatsAnExportButNeverReplacesAnotherOne) {
  const EpochCut cut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{5}}}};
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, cut, file));
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, cut, file));
  const EpochCut other_cut{{1}, {ends[4], ends[5]}, {{Scn{2}, Scn{2}}}};
  const Result<DroppedTail> other_tail =
      export_dropped_tail(*client, "a", view.record.revision, other_cut, file);
  ASSERT_FALSE(other_tail);
  EXPECT_EQ(other_tail.error().code, ErrorCode::kConflict);
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(4, 5));
}

TEST_F(RedoExportTest, ExportsEverythingWithoutLimit) {
  EXPECT_EQ(
      export_dropped_tail(*client, "a", view.record.revision, std::nullopt, file).value().transaction_count,
      5);
}

TEST_F(RedoExportTest, ExportsReadableTransactionsAndNamesDamagedRange) {
  std::fstream(config.credentials.directory.parent_path() / "a" / "redo-000000")
          .seekp(static_cast<std::streamoff>(ends[2].offset.value))
      << "damage";
  const EpochCut cut{{1}, {ends[2], ends[3]}, {{Scn{2}, Scn{3}}}};
  const DroppedTail tail = export_dropped_tail(*client, "a", view.record.revision, cut, file).value();
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(5));
  EXPECT_THAT(tail.describe_missing_redo(),
              testing::ContainsRegex("thread 1 after SCN 2 .* up to SCN 4 .* damaged"));
}

TEST_F(RedoExportTest, ExportsTheFramesAfterADamagedOne) {
  commit_transaction(0, [](TreeStore& store) { store.bump_catalog_version_id(); });
  std::fstream(config.credentials.directory.parent_path() / "a" / "redo-000000")
          .seekp(static_cast<std::streamoff>(ends[2].offset.value))
      << "damage";
  const DroppedTail tail =
      export_dropped_tail(*client, "a", view.record.revision, std::nullopt, file).value();
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(1, 2, 3, 5, 6));
  EXPECT_THAT(tail.describe_missing_redo(), testing::ContainsRegex("after SCN 2 .* up to SCN 5 .* damaged"));
}

TEST_F(RedoExportTest, ReportsNoStartTimeForRecycledParts) {
  frame_time += 24h;
  append_record_with_recycled_parts();
  const EpochCut cut{{1}, {ends[9], ends[5]}, {{Scn{8}, Scn{5}}}};
  const DroppedTail tail = export_dropped_tail(*client, "a", view.record.revision, cut, file, true).value();
  EXPECT_THAT(tail.describe_missing_redo(),
              HasSubstr("thread 1 after SCN 6 (time unknown) up to SCN 9 (1970-01-02"));
}

TEST_F(RedoExportTest, FailsIfADroppedRowHasNoDefinition) {
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{3}, {ends[2], ends[3]}}}));
  const EpochCut cut{{1}, {ends[4], ends[3]}, {{Scn{4}, Scn{3}}}};
  const Result<DroppedTail> tail = export_dropped_tail(*client, "a", view.record.revision, cut, file);
  ASSERT_FALSE(tail);
  EXPECT_THAT(tail.error().message, HasSubstr("table definition of 1 dropped rows"));
  EXPECT_FALSE(std::filesystem::exists(file));
  std::ifstream input(file.string() + ".incomplete");
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(5));
}

TEST_F(RedoExportTest, KeepsEarlierIncompleteAndMissingFiles) {
  append_record_with_recycled_parts();
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{3}, {ends[2], ends[3]}}}));
  const EpochCut cut{{1}, {ends[4], ends[3]}, {{Scn{4}, Scn{3}}}};
  const std::array names{file.string() + ".incomplete", file.string() + ".missing",
                         file.string() + ".rows.incomplete"};
  for (const std::string& name : names) std::ofstream(name) << "earlier";
  for (int run_index = 0; run_index < 2; ++run_index)
    ASSERT_FALSE(export_dropped_tail(*client, "a", view.record.revision, cut, file));
  for (const std::string& name : names) {
    EXPECT_NE(read_small_file(name).value(), "earlier");
    EXPECT_EQ(read_small_file(name + ".1").value_or("absent"), "earlier") << name;
    EXPECT_FALSE(std::filesystem::exists(name + ".2"));
  }
}

TEST_F(RedoExportTest, ExportsTheRowsOfASiteWithAnInterruptedRewind) {
  append_record_with_recycled_parts();
  SiteRecord record = view.record;
  record.role = SiteRole::kEmpty;
  record.control_state = encode_control_value(SiteControlState{.copy = CopyProgress{.is_rewind = true}});
  const uint64_t revision = send_request("a", UpdateSiteRecord{record}).value().view.record.revision;
  const EpochCut cut{{1}, {ends[4], ends[3]}, {{Scn{4}, Scn{3}}}};
  EXPECT_TRUE(export_dropped_tail(*client, "a", revision, cut, file).value().has_rows_file);
  std::ifstream input(file.string() + ".rows");
  EXPECT_EQ(std::ranges::count_if(parse_lines(input), [](const json& line) { return line["type"] == "row"; }),
            4);
}

TEST_F(RedoExportTest, ExportsTheLeavesThatACopiedRootDoesNotReach) {
  Page root{};
  const std::vector<Bytes> keys = insert_notes();
  // The copied root is a leaf that holds only the first keys, and is newer than all redo of the site.
  std::ignore =
      pages.run_transaction(0, [&] { root = *find_node(pages.get_context(), tree, {ByteSpan()}).page; });
  root.header.scn = {100};
  seal_page(root, kDatabaseId, tree.root);
  Page catalog = pages.get_committed_page(kCatalogTree.root)->page;
  seal_page(catalog, kDatabaseId, kCatalogTree.root);
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{1}, {ends[1], {}}, {100}}}));
  const SharedBytes images{Bytes(get_object_bytes(catalog)) + Bytes(get_object_bytes(root))};
  ASSERT_TRUE(
      send_request("a", WritePages{view.applier.token, false, {kCatalogTree.root, tree.root}, images}));
  std::stringstream lines;
  const auto result =
      export_changed_rows(*client, "a", open_site_redo(*client, "a").value(), {1}, {100}, lines);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("unlinked a range of keys"));
  std::set<std::string> row_ids;
  for (const json& line : parse_lines(lines)) {
    if (line.contains("values")) row_ids.insert(line["values"]["id"].get<std::string>());
  }
  EXPECT_EQ(row_ids.size(), keys.size() + 4);
}

// Releases up to 0.6.0 moved values without an annotation.
TEST_F(RedoExportTest, ExportsTheRowOfAValueThatWasMovedAndDeleted) {
  Bytes key;
  Bytes moved_value;
  commit_transaction(0, [&](TreeStore& store) {
    const sql::Table table = sql::build_table(sql::find_table_record(store, "payments").value());
    const sql::Value row[] = {sql::Value::make_integer(6), sql::Value::make_bytes(message)};
    Bytes value;
    Bytes request_values;
    sql::encode_row_key(table, row, key);
    sql::encode_row_value(table, row, moved_value);
    sql::encode_row_value(table, row, value, &request_values);
    std::vector<sql::LargeValue> large_values;
    sql::list_large_values(table, value, large_values);
    const sql::LargeValue& large_value = large_values.at(0);
    ValueReference reference = large_value.get_reference();
    reference.position = {0, {kGibibyte}};
    Bytes encoding;
    sql::append_referenced_value(large_value, sql::ValueLocation::kStream, reference, encoding);
    value.replace(large_value.encoding.data() - value.data(), large_value.encoding.size(), encoding);
    store.put_row(tree, key, value);
  });
  commit_transaction(0, [&](TreeStore& store) { store.reencode_row(tree, key, moved_value); });
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{}, {{}, {}}, {7}}}));
  const EpochCut cut{{1}, {ends[4], ends[5]}, {{Scn{5}, Scn{5}}}};
  EXPECT_EQ(export_dropped_tail(*client, "a", view.record.revision, cut, file).value().lost_value_count, 1);
  std::ifstream input(file.string() + ".rows");
  EXPECT_TRUE(std::ranges::any_of(parse_lines(input), [&](const json& line) {
    return line["type"] == "row" && line["values"] == json{{"id", "6"}, {"message", message}};
  }));
}

TEST_F(RedoExportTest, WritesNoFileAfterTheSiteRecordHasChanged) {
  const auto tail = export_dropped_tail(*client, "a", view.record.revision - 1, std::nullopt, file);
  ASSERT_FALSE(tail);
  EXPECT_EQ(tail.error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(std::filesystem::exists(file));
}

TEST_F(RedoExportTest, WritesNoFileWhenNothingIsDropped) {
  const EpochCut cut{{1}, {ends[4], ends[5]}, dependencies};
  EXPECT_EQ(export_dropped_tail(*client, "a", view.record.revision, cut, file).value().transaction_count, 0);
  EXPECT_FALSE(std::filesystem::exists(file));
}

}  // namespace
}  // namespace redoguard
