// Secondary indexes and pending changes, through the programs of a session.

#include <gmock/gmock.h>

#include "query/program/service_program.h"
#include "query/program/test_client.h"
#include "query/sql/catalog/index_build.h"
#include "query/sql/table/index_comparison.h"
#include "query/sql/table/row_decoder.h"
#include "query/tree/page_allocator.h"
#include "query/tree/snapshot_page_access.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

using sql::ChangeAction;
using testing::ElementsAre;
using testing::IsEmpty;

class IndexTest : public testing::Test {
 protected:
  // Row n has u = n and v = n % 100, or NULL for a multiple of 100.
  void create_table(size_t row_count, std::string_view key = "PRIMARY KEY") {
    database.run_query(fmt::format("CREATE TABLE t (id int {}, u int, v int, filler text)", key));
    std::string rows;
    for (size_t id = 0; id < row_count; ++id)
      rows += fmt::format("{0}\t{0}\t{1}\t{0:0100}\n", id, id % 100 == 0 ? "\\N" : std::to_string(id % 100));
    database.run_query("COPY t FROM STDIN", rows);
  }

  SnapshotPageAccess open_snapshot() {
    const auto fetch_pages = [this](std::span<const PageId> page_ids) {
      std::vector<SnapshotPagePointer> pages;
      for (const PageId page_id : page_ids) pages.push_back(database.pages.get_committed_page(page_id));
      fetched_page_count += pages.size();
      return pages;
    };
    const auto fetch_values = [this](std::span<const ValueReference> references) {
      std::vector<SharedBytes> values;
      for (const ValueReference& reference : references)
        values.push_back(database.pages.get_stored_value(reference));
      return values;
    };
    return {fetch_pages, database.pages.get_stream_count(), 0, fetch_values};
  }

  sql::Table load_table() {
    SnapshotPageAccess snapshot = open_snapshot();
    TreeStore store(snapshot.get_context());
    return sql::build_table(sql::find_table_record(store, "t").value());
  }

  std::vector<std::string> list_mismatched_indexes() {
    return sql::list_mismatched_indexes(open_snapshot().get_context(), load_table());
  }

  std::vector<uint64_t> list_pending_change_ids() {
    SnapshotPageAccess snapshot = open_snapshot();
    TreeStore store(snapshot.get_context());
    return sql::list_pending_change_ids(store);
  }

  size_t count_fetched_pages(std::string_view query) {
    fetched_page_count = 0;
    sql::ExecutionContext context;
    database.run_statement(database.parser.parse_simple_query(query)[0], {}, open_snapshot().get_context(),
                           context);
    return fetched_page_count;
  }

  void start_change(std::string_view query) {
    ASSERT_EQ(client.commit_query(query, {.allows_pending_change = true}), "");
    change_id = list_pending_change_ids().at(0);
  }

  // Returns "pending", "completed", "absent" or a SQLSTATE.
  std::string run_step(ChangeAction action = ChangeAction::kAdvance) {
    const CommitResult result = client.run_request(build_change_step_request({change_id, action}));
    if (!has_status(result, ProgramStatus::kCompleted))
      return decode_service_output<StatementFailure>(result.output).code;
    const sql::ChangeState state = decode_service_output<sql::ChangeStatus>(result.output).state;
    return std::array{"pending", "completed", "absent"}[static_cast<size_t>(state)];
  }

  std::string run_remaining_steps() {
    std::string state = run_step();
    while (state == "pending") state = run_step();
    return state;
  }

  // The entries of the only pending index, in sorted batches.
  std::vector<Bytes> scan_entry_batches() {
    SnapshotPageAccess snapshot = open_snapshot();
    TreeStore store(snapshot.get_context());
    sql::ChangeProgress progress = sql::find_change_progress(store, change_id).value();
    const sql::Table table = sql::build_pending_table(store, change_id, progress);
    std::multimap<Bytes, Bytes> entries;
    while (sql::has_remaining_rows(progress)) {
      sql::scan_pending_entries(store, table, progress, 700,
                                [&](uint8_t, ByteSpan key, ByteSpan value) { entries.emplace(key, value); });
    }
    std::vector<Bytes> batches;
    for (size_t count = 0; const auto& [key, value] : entries) {
      if (count++ % 100 == 0) batches.emplace_back();
      sql::append_byte_string(key, batches.back());
      sql::append_byte_string(value, batches.back());
    }
    return batches;
  }

  // The SQLSTATE, or an empty string on success.
  std::string load_entries(ByteSpan entries) {
    const CommitResult result = client.run_request(build_change_step_request(
        {.change_id = change_id, .action = ChangeAction::kLoad, .entries = entries}));
    if (has_status(result, ProgramStatus::kCompleted)) return "";
    return decode_service_output<StatementFailure>(result.output).code;
  }

  TestClient client;
  sql::TestDatabase& database = client.database;
  size_t fetched_page_count = 0;
  uint64_t change_id = 0;
};

TEST_F(IndexTest, StatementsReadOnlyTheRowsThatAnIndexSelects) {
  create_table(20'000);
  database.run_query("CREATE UNIQUE INDEX ON t (u); CREATE INDEX ON t (v); CREATE INDEX ON t (v, u DESC)");
  EXPECT_GT(count_fetched_pages("SELECT * FROM t WHERE filler = ''"), 300);
  for (const char* query : {
           "SELECT * FROM t WHERE u = 15000",
           "SELECT * FROM t WHERE v = 1 AND u IN (1, 9001, 19001)",
           "SELECT * FROM t WHERE u BETWEEN 7000 AND 7020",
           "SELECT * FROM t WHERE v = 5 AND u > 19500",
           "SELECT * FROM t WHERE v = 5 AND id > 9000 ORDER BY id LIMIT 2",
           "SELECT * FROM t WHERE v = 5 ORDER BY u LIMIT 2",
           "SELECT * FROM t ORDER BY u DESC LIMIT 5",
           "SELECT * FROM t ORDER BY v, u DESC LIMIT 2",
           "SELECT * FROM t WHERE u = ANY ('{1, 9001, 19001}')",
           "SELECT * FROM t WHERE v IS NULL AND u > 19500",
           "SELECT * FROM t WHERE u IS NULL",
           "SELECT max(v) FROM t",
           "UPDATE t SET filler = '' WHERE u = 15000",
           "DELETE FROM t WHERE u IN (5, 6)",
       }) {
    EXPECT_LT(count_fetched_pages(query), 20) << query;
  }
}

TEST_F(IndexTest, UpdateVisitsARowOnceAlthoughItMovesInTheScannedIndex) {
  create_table(1000);
  database.run_query("CREATE INDEX ON t (u); UPDATE t SET u = u + 500 WHERE u < 5000");
  EXPECT_THAT(database.run_query("SELECT count(*) FROM t WHERE u = id + 500"), ElementsAre("1000"));
  EXPECT_THAT(list_mismatched_indexes(), IsEmpty());
}

TEST_F(IndexTest, BuildUnderRandomWritesAndMissingPagesMatchesTheTable) {
  for (const char* key : {"PRIMARY KEY", ""}) {
    create_table(3000, key);
    database.pages.get_settings().has_outdated_hints = true;
    database.pages.get_settings().missing_probability = 0.1;
    start_change("ALTER TABLE t ADD UNIQUE (u), ADD w int DEFAULT 1, ADD UNIQUE (w, filler, id)");
    std::mt19937 random(std::strlen(key));
    for (int next_id = -1; run_step() == "pending"; next_id -= 3) {
      const std::string large_text(300 + random() % 900, static_cast<char>('a' + random() % 26));
      for (const std::string& query : {
               fmt::format("INSERT INTO t VALUES ({0}, {0}, 0, '{1}')", next_id, large_text),
               fmt::format("UPDATE t SET id = {} WHERE id = {}", next_id - 1, random() % 3000),
               fmt::format("UPDATE t SET u = {} WHERE id = {}", next_id - 2, random() % 3000),
               fmt::format("UPDATE t SET u = NULL, filler = '{}' WHERE id = {}", large_text, random() % 3000),
               fmt::format("DELETE FROM t WHERE id IN ({}, {})", random() % 3000, next_id + 6),
           }) {
        ASSERT_EQ(client.commit_query(query), "") << query;
      }
    }
    EXPECT_EQ(load_table().columns.size(), 5);
    EXPECT_THAT(list_mismatched_indexes(), IsEmpty());
    EXPECT_THAT(list_pending_change_ids(), IsEmpty());
    database.run_query("DROP TABLE t");
  }
}

TEST_F(IndexTest, LoadSkipsEntriesThatWritesHaveErasedSinceTheScan) {
  for (const char* statement :
       {"CREATE UNIQUE INDEX ON t (u)", "CREATE INDEX ON t (v DESC, length(filler))"}) {
    create_table(3000);
    database.run_query("UPDATE t SET filler = repeat(id::text, 500) WHERE id % 50 = 0");
    start_change(statement);
    const std::vector<Bytes> batches = scan_entry_batches();
    database.pages.get_settings().has_outdated_hints = true;
    database.pages.get_settings().missing_probability = 0.1;
    std::mt19937 random(5);
    for (size_t index = 0; index < batches.size(); ++index) {
      const size_t id = random() % 2999;
      for (const std::string& query : {
               fmt::format("DELETE FROM t WHERE id = {}", random() % 3000),
               // Another row takes the key, and a row returns to its key.
               fmt::format("UPDATE t SET u = NULL, v = -1 WHERE id = {0} OR u = {0}; UPDATE t SET u = {0} "
                           "WHERE id = {1}",
                           id, id + 1),
               fmt::format("UPDATE t SET u = -1 - u WHERE id = {0}; UPDATE t SET u = -1 - u WHERE id = {0}",
                           random() % 3000),
           }) {
        ASSERT_EQ(client.commit_query(query), "") << query;
      }
      ASSERT_EQ(load_entries(batches[index]), "");
      ASSERT_EQ(load_entries(batches[random() % (index + 1)]), "");
    }
    EXPECT_EQ(run_step(ChangeAction::kComplete), "completed");
    EXPECT_THAT(list_mismatched_indexes(), IsEmpty());
    database.run_query("DROP TABLE t");
  }
}

TEST_F(IndexTest, LoadThatArrivesAfterTheMarkersAreErasedIsIgnored) {
  create_table(6000);
  start_change("CREATE INDEX ON t (u)");
  const std::vector<Bytes> batches = scan_entry_batches();
  for (const Bytes& batch : batches) ASSERT_EQ(load_entries(batch), "");
  ASSERT_EQ(client.commit_query("DELETE FROM t WHERE id > 9"), "");
  ASSERT_EQ(run_step(ChangeAction::kComplete), "pending");
  EXPECT_EQ(load_entries(batches[0]), "");
  EXPECT_EQ(run_step(ChangeAction::kComplete), "completed");
  EXPECT_THAT(list_mismatched_indexes(), IsEmpty());
}

TEST_F(IndexTest, LoadFindsADuplicateThatArrivedAfterTheScan) {
  create_table(3000);
  start_change("CREATE UNIQUE INDEX ON t (u)");
  const std::vector<Bytes> batches = scan_entry_batches();
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (5000, 2999)"), "");
  EXPECT_EQ(load_entries(batches.back()), "23505");
}

TEST_F(IndexTest, EqualStatementResumesAMarkedBuild) {
  for (const char* statement : {"CREATE INDEX ON t (u)", "CREATE UNIQUE INDEX IF NOT EXISTS by_u ON t (u)"}) {
    create_table(3000);
    start_change(statement);
    const uint64_t first_change_id = change_id;
    ASSERT_EQ(run_step(ChangeAction::kMark), "pending");
    start_change(statement);
    EXPECT_EQ(change_id, first_change_id);
    EXPECT_EQ(run_step(ChangeAction::kAbortIfMarked), "pending");
    EXPECT_EQ(run_remaining_steps(), "completed");
    EXPECT_THAT(list_mismatched_indexes(), IsEmpty());
    EXPECT_EQ(client.commit_query("DROP INDEX " + load_table().indexes.at(0).name), "");
    database.run_query("DROP TABLE t");
  }
}

TEST_F(IndexTest, ReadsAndConflictClausesIgnoreAPendingIndex) {
  create_table(3000);
  start_change("CREATE UNIQUE INDEX ON t (u)");
  EXPECT_THAT(database.run_query("SELECT id FROM t WHERE u = 2999"), ElementsAre("2999"));
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (-1, 0) ON CONFLICT (u) DO NOTHING"), "42P10");
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (-1, 0) ON CONFLICT DO NOTHING"), "23505");
  EXPECT_EQ(client.commit_query("CREATE INDEX IF NOT EXISTS t_u_idx ON t (u)"), "55P03");
  EXPECT_EQ(client.commit_query("CREATE TABLE t_u_idx (a int)"), "42P07");
}

TEST_F(IndexTest, DuplicateThatArrivesDuringTheBuildFailsItAndTheAbortLeavesNothing) {
  create_table(3000);
  start_change("CREATE UNIQUE INDEX ON t (u)");
  const TreeId tree = load_table().indexes.at(0).tree;
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (5000, 2999)"), "");
  EXPECT_EQ(run_remaining_steps(), "23505");
  EXPECT_EQ(run_step(ChangeAction::kAbort), "absent");
  EXPECT_TRUE(is_tree_dropped(open_snapshot().get_context(), tree));
  EXPECT_THAT(list_pending_change_ids(), IsEmpty());
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (5001, 0); CREATE TABLE t_u_idx (a int)"), "");
}

TEST_F(IndexTest, DeletingAnUnindexedDuplicateKeepsTheEntryOfTheOtherRow) {
  create_table(3000);
  start_change("CREATE UNIQUE INDEX ON t (u)");
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (-1, 2999); DELETE FROM t WHERE id = 2999"), "");
  EXPECT_EQ(run_remaining_steps(), "completed");
  EXPECT_THAT(database.run_query("SELECT id FROM t WHERE u = 2999"), ElementsAre("-1"));
}

TEST_F(IndexTest, ViolatingRowCannotMoveBehindTheValidation) {
  create_table(3000);
  database.run_query("UPDATE t SET u = NULL WHERE id = 2999");
  for (const auto& [command, expected_code] :
       {std::pair("ADD CHECK (u IS NOT NULL)", "23514"), std::pair("ALTER u SET NOT NULL", "23502")}) {
    start_change(fmt::format("ALTER TABLE t {}", command));
    EXPECT_EQ(client.commit_query("UPDATE t SET id = -1 WHERE id = 2999"), expected_code);
    EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (-1)"), expected_code);
    EXPECT_EQ(run_remaining_steps(), expected_code);
    run_step(ChangeAction::kAbort);
  }
}

TEST_F(IndexTest, MarkedChangeIsAbortedOnlyWithoutProgress) {
  create_table(3000);
  start_change("CREATE INDEX ON t (u)");
  run_step(ChangeAction::kMark);
  run_step();
  EXPECT_EQ(run_step(ChangeAction::kAbortIfMarked), "pending");
  run_step(ChangeAction::kMark);
  EXPECT_EQ(run_step(ChangeAction::kAbortIfMarked), "absent");
  EXPECT_EQ(run_step(), "absent");
  EXPECT_TRUE(load_table().indexes.empty());
}

TEST_F(IndexTest, TruncateAndDropFreeAllIndexTrees) {
  for (const char* query : {"DROP TABLE t", "TRUNCATE t"}) {
    create_table(3000);
    database.run_query("CREATE INDEX ON t (v)");
    start_change("CREATE INDEX ON t (u)");
    const std::vector<sql::Index> indexes = load_table().indexes;
    database.run_query(query);
    for (const sql::Index& index : indexes)
      EXPECT_TRUE(is_tree_dropped(open_snapshot().get_context(), index.tree));
    EXPECT_EQ(run_step(), "absent");
  }
  EXPECT_EQ(load_table().indexes.size(), 1);
}

TEST_F(IndexTest, TruncateAbortsAPendingForeignKeyInsteadOfFollowingIt) {
  create_table(3000);
  database.run_query("CREATE TABLE parents (id int PRIMARY KEY)");
  for (const char* query : {"TRUNCATE parents CASCADE", "TRUNCATE parents"}) {
    database.run_query("INSERT INTO parents SELECT generate_series(1, 99)");
    start_change("ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES parents");
    EXPECT_EQ(client.commit_query(query), "");
    EXPECT_THAT(database.run_query("SELECT count(*) FROM t"), ElementsAre("3000"));
    EXPECT_EQ(run_step(), "absent");
  }
}

class PendingKeyTest : public IndexTest {
 protected:
  void SetUp() override {
    create_table(3000);
    database.run_query("CREATE TABLE parents (remark text, id int PRIMARY KEY, code int UNIQUE)");
    database.run_query("INSERT INTO parents SELECT '', n, -n FROM generate_series(1, 100) n");
  }
};

TEST_F(PendingKeyTest, KeyThatReplacesOneOfItsNameIsEnforced) {
  database.run_query("CREATE TABLE others (id int PRIMARY KEY)");
  database.run_query("INSERT INTO others SELECT generate_series(1, 99)");
  database.run_query("ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES parents");
  start_change("ALTER TABLE t DROP CONSTRAINT t_v_fkey, ADD FOREIGN KEY (v) REFERENCES others");
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (-1, 0, 100)"), "23503");
  EXPECT_EQ(client.commit_query("DELETE FROM others WHERE id = 3"), "23503");
  EXPECT_EQ(run_remaining_steps(), "completed");
}

TEST_F(PendingKeyTest, OrphanCannotMoveToAVerifiedKey) {
  database.run_query("UPDATE t SET v = 777 WHERE id = 2999");
  for (const char* command : {"ADD FOREIGN KEY (v) REFERENCES parents", "VALIDATE CONSTRAINT owner"}) {
    start_change(fmt::format("ALTER TABLE t {}", command));
    EXPECT_EQ(client.commit_query("UPDATE t SET id = -1 WHERE id = 2999"), "23503");
    EXPECT_EQ(run_remaining_steps(), "23503");
    run_step(ChangeAction::kAbort);
    database.run_query(
        "ALTER TABLE t DROP CONSTRAINT IF EXISTS owner, ADD CONSTRAINT owner FOREIGN KEY (v) "
        "REFERENCES parents NOT VALID");
  }
}

TEST_F(PendingKeyTest, ActionWaitsForTheOutcome) {
  start_change("ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES parents ON DELETE CASCADE");
  EXPECT_EQ(client.commit_query("DELETE FROM parents WHERE id = 1"), "55P03");
  EXPECT_EQ(client.commit_query("DELETE FROM parents WHERE id = 100"), "");
  EXPECT_EQ(run_remaining_steps(), "completed");
  EXPECT_EQ(client.commit_query("DELETE FROM parents WHERE id = 1"), "");
}

TEST_F(PendingKeyTest, ChangesOfTheParentWaitForBothDefinitions) {
  for (const char* command : {"ADD CONSTRAINT owner FOREIGN KEY (v) REFERENCES parents",
                              "DROP CONSTRAINT owner, ADD CHECK (u >= 0)"}) {
    start_change(fmt::format("ALTER TABLE t {}", command));
    for (const char* query :
         {"ALTER TABLE parents DROP COLUMN remark", "ALTER TABLE parents DROP CONSTRAINT parents_pkey",
          "DROP TABLE parents", "DROP TABLE parents CASCADE"})
      EXPECT_EQ(client.commit_query(query), "55P03") << query;
    EXPECT_EQ(client.commit_query("ALTER TABLE parents ALTER remark SET DEFAULT 'none'"), "");
    EXPECT_EQ(run_remaining_steps(), "completed");
  }
}

TEST_F(PendingKeyTest, NewKeyWaitsForAParentThatMayLoseItsUniqueKey) {
  database.run_query("ALTER TABLE t ADD CONSTRAINT single UNIQUE (u)");
  start_change("ALTER TABLE t DROP CONSTRAINT single, ADD CHECK (u >= 0)");
  EXPECT_EQ(client.commit_query("CREATE TABLE children (u int REFERENCES t (u))"), "55P03");
  EXPECT_EQ(client.commit_query("CREATE TABLE children (id int REFERENCES t)"), "");
}

TEST_F(IndexTest, ChangeOfAUsedObjectKeepsThePendingChange) {
  create_table(3000);
  database.run_query("CREATE SEQUENCE numbers");
  database.run_query("ALTER TABLE t ALTER v SET DEFAULT nextval('numbers')");
  start_change("ALTER TABLE t ADD CHECK (u >= 0)");
  EXPECT_EQ(client.commit_query("ALTER SEQUENCE numbers RESTART 5"), "");
  EXPECT_EQ(run_remaining_steps(), "completed");
}

TEST_F(IndexTest, BlockOfAnOutdatedDefinitionDoesNotRun) {
  create_table(0);
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (1, 1)"), "");
  database.run_query("ALTER TABLE t ADD UNIQUE (u), ADD w int DEFAULT 5, ALTER w SET DEFAULT 6");
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (2, 2)"), "");
  EXPECT_THAT(database.run_query("SELECT w FROM t WHERE u > 0"), ElementsAre("5", "6"));
  database.run_query("ALTER TABLE t ADD CHECK (u < 3)");
  EXPECT_EQ(client.commit_query("INSERT INTO t VALUES (3, 3)"), "23514");
}

TEST_F(IndexTest, RefusesAnEntryAboveTheKeyLimit) {
  create_table(3000);
  database.run_query("UPDATE t SET filler = repeat('x', 2000) WHERE id = 2999");
  EXPECT_EQ(client.commit_query("CREATE INDEX ON t (filler)"), "54000");
  start_change("CREATE INDEX ON t (filler)");
  EXPECT_EQ(client.commit_query("DELETE FROM t WHERE id = 2999"), "");
  EXPECT_EQ(run_remaining_steps(), "completed");
  EXPECT_EQ(client.commit_query("UPDATE t SET filler = repeat('x', 2000) WHERE id = 1"), "54000");
  EXPECT_THAT(database.run_query("SELECT id FROM t WHERE filler = repeat('x', 9000)"), IsEmpty());
}

TEST_F(IndexTest, DetectsAnIndexThatDiffersFromItsTable) {
  create_table(10);
  database.run_query("CREATE INDEX ON t (u)");
  const TreeId tree = load_table().tree;
  database.pages.run_transaction(0, [&] {
    TreeStore store(database.pages.get_context());
    if (TreeCursor cursor(store, tree); cursor.advance_row()) store.erase_row(tree, cursor.get_key());
  });
  EXPECT_THAT(list_mismatched_indexes(), ElementsAre("t_u_idx"));
  EXPECT_EQ(database.get_error_code("SELECT * FROM t WHERE u = 0"), "XX001");
}

TEST_F(IndexTest, RedoListsOnlyRowsAndDecodesThemWithALaterDefinition) {
  database.run_query("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE)");
  database.run_query("INSERT INTO t VALUES (1, 2)");
  const Bytes record = database.last_record;
  database.run_query(
      "ALTER TABLE t ADD a int, ADD b int, ADD c int, ADD d int, ADD e int, ADD f int, ADD g int DEFAULT 9");
  ByteSpan input = record;
  const std::vector<RowChange> changes = decode_row_changes(take_record(input)).value();
  ASSERT_EQ(changes.size(), 1);
  sql::RowDecoder decoder;
  ASSERT_TRUE(decoder.add_catalog_row(
      TreeStore(open_snapshot().get_context()).find_value(kCatalogTree, "t").value()));
  const sql::DecodedRow row = decoder.decode_row(changes[0]).value();
  EXPECT_EQ(row.values.at(1).text, "2");
  EXPECT_EQ(row.values.at(8).text, "9");
  EXPECT_EQ(decoder.find_index_name(load_table().indexes.at(0).tree.stamp), "t_u_key");
}

TEST_F(IndexTest, AltersATableOfCatalogVersion2) {
  struct Version2Record {
    uint8_t format_version;
    TreeId tree;
    std::string time_zone_name;
    std::vector<std::string> statements;
    std::vector<sql::TimestampLiteral> timestamp_literals;
  };
  database.pages.run_transaction(0, [&] {
    TreeStore store(database.pages.get_context());
    const Version2Record record{
        2,
        store.create_tree(),
        "UTC",
        {"CREATE TABLE t (a int CHECK (t.a > 0), b timestamptz DEFAULT '2020-01-01' NOT NULL)",
         "ALTER TABLE t ADD CONSTRAINT t PRIMARY KEY (a)"},
        {{"2020-01-01", 0}}};
    store.put_row(kCatalogTree, "t", encode_value(record));
  });
  database.run_query(
      "INSERT INTO t VALUES (1); ALTER TABLE t RENAME a TO id; ALTER TABLE t ADD c int UNIQUE");
  EXPECT_THAT(database.run_query("SELECT * FROM t"), ElementsAre("1|2000-01-01 00:00:00+00|NULL"));
  EXPECT_EQ(database.get_error_code("INSERT INTO t (id) VALUES (0)"), "23514");
  EXPECT_EQ(database.get_error_code("INSERT INTO t (id) VALUES (1)"), "23505");
}

}  // namespace
}  // namespace redoguard
