#include <gmock/gmock.h>

#include "query/program/relocation_program.h"
#include "query/program/test_client.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/table/row_decoder.h"
#include "query/sql/types/compression.h"
#include "query/tree/snapshot_page_access.h"
#include "query/tree/tree_cursor.h"
#include "query/tree/value_usage.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string make_text(size_t size, uint64_t seed = 0) {
  std::mt19937 random(size + seed);
  std::string text(size, '\0');
  for (char& character : text) character = static_cast<char>('A' + random() % 26);
  return text;
}

std::vector<int> list_keys(int end, int step) {
  std::vector<int> keys;
  for (int key = 0; key < end; key += step) keys.push_back(key);
  return keys;
}

// Counts the round trips that a snapshot would need.
class CountingValueAccess final : public ValueAccess {
 public:
  explicit CountingValueAccess(ValueAccess& values) : values_(values) {}

  std::optional<ByteSpan> read_value(const ValueReference& reference) override {
    fetch_count += fetched_references.insert(reference).second ? 1 : 0;
    ++read_count;
    return values_.read_value(reference);
  }
  void prefetch_values(std::span<const ValueReference> references) override {
    ++fetch_count;
    fetched_references.insert(references.begin(), references.end());
    max_unread_count = std::max(max_unread_count, std::ssize(fetched_references) - read_count);
  }

  size_t fetch_count = 0;
  ptrdiff_t read_count = 0;
  ptrdiff_t max_unread_count = 0;
  absl::flat_hash_set<ValueReference> fetched_references;

 private:
  ValueAccess& values_;
};

class LargeValueTest : public testing::Test, public TestClient {
 protected:
  LargeValueTest() {
    database.run_query(
        "CREATE TABLE t (id int PRIMARY KEY, n int, status text, a text CHECK (a <> ''), b varchar(70000), c "
        "char(700))");
  }

  const RunContext& get_run() const { return database.pages.get_context(); }

  sql::Table load_table(std::string_view name = "t") const {
    TreeStore store(get_run());
    return sql::build_table(sql::find_table_record(store, name).value());
  }

  std::vector<ValueRelocation> list_references(const sql::Table& table) const {
    std::vector<ValueRelocation> relocations;
    TreeStore store(get_run());
    for (TreeCursor cursor(store, table.tree); cursor.advance_row();) {
      std::vector<ValueReference> references;
      sql::list_value_references(table, cursor.read_value().value(), references);
      for (const ValueReference& reference : references)
        relocations.push_back(
            {Bytes(cursor.get_key()), reference, database.pages.get_stored_value(reference)});
    }
    return relocations;
  }

  bool has_exact_usage(std::string_view table_name = "t") const {
    const sql::Table table = load_table(table_name);
    ValueUsage expected_usage;
    for (const ValueRelocation& relocation : list_references(table))
      add_value_usage(expected_usage, table.tree, relocation.reference, 1);
    return read_value_usage(get_run()).usage == expected_usage;
  }

  CountingValueAccess count_fetches(std::string_view query) {
    MemoryPages& pages = database.pages;
    CountingValueAccess values(pages);
    database.last_record = pages.run_transaction(0, [&] {
      sql::ExecutionContext context;
      database.run_statement(database.parser.parse_simple_query(query).at(0), {},
                             {pages, values, pages, pages, 0, pages.get_stream_count()}, context);
    });
    return values;
  }

  sql::DecodedRow decode_last_change() const {
    sql::RowDecoder decoder;
    EXPECT_TRUE(decoder.add_catalog_row(TreeStore(get_run()).find_value(kCatalogTree, "t").value()));
    ByteSpan record = database.last_record;
    const auto read_value = [this](const ValueReference& reference) {
      return Bytes(database.pages.get_stored_value(reference).get_span());
    };
    return decoder.decode_row(decode_row_changes(take_record(record)).value().back(), read_value).value();
  }
};

TEST_F(LargeValueTest, StoredValuesBypassTheProgramAndTheRecord) {
  const std::string text = make_text(4000);
  for (const char* format :
       {"INSERT INTO t (id, a) VALUES (1, '{0}')", "INSERT INTO t (id, b) VALUES (2, '{0}'), (3, '{0}')",
        "UPDATE t SET b = '{0}' WHERE id = 1", "UPDATE t SET a = coalesce(a, '{0}')",
        "INSERT INTO t (id, a) VALUES (1, '{0}') ON CONFLICT (id) DO UPDATE SET b = excluded.a, a = '{0}'"}) {
    EXPECT_EQ(commit_query(fmt::format(fmt::runtime(format), text)), "") << format;
    EXPECT_LT(requests.back().program.size(), 500) << format;
    EXPECT_LT(database.last_record.size(), 700) << format;
    EXPECT_TRUE(has_exact_usage()) << format;
  }
  EXPECT_THAT(database.run_query("SELECT a, b FROM t"), testing::Each(text + "|" + text));
}

TEST_F(LargeValueTest, OtherColumnsAreReadAndUpdatedWithoutTheValue) {
  for (const int id : {1, 2}) {
    refuses_values = id == 2;
    ASSERT_EQ(commit_query(fmt::format("INSERT INTO t VALUES ({}, 0, 'new', '{}')", id, make_text(64'000))),
              "");
    for (const char* assignment : {"n = n + 1", "status = 'settled'", "n = NULL"}) {
      EXPECT_EQ(count_fetches(fmt::format("UPDATE t SET {} WHERE id = {}", assignment, id)).fetch_count, 0);
      EXPECT_LE(database.last_record.size(), 300) << assignment;
    }
  }
  EXPECT_EQ(list_references(load_table()).size(), 1);
  for (const char* query : {"SELECT sum(n), count(a), max(octet_length(a)) FROM t", "UPDATE t SET b = a",
                            "UPDATE t SET id = -id", "DELETE FROM t"})
    EXPECT_EQ(count_fetches(query).fetch_count, 0) << query;
  EXPECT_THAT(read_value_usage(get_run()).usage, IsEmpty());
}

TEST_F(LargeValueTest, VarcharLimitCountsCharactersWithoutTheValue) {
  ASSERT_EQ(commit_query("INSERT INTO t (id, a) VALUES (1, repeat('é', 70000)), (2, repeat('é', 70001))"),
            "");
  EXPECT_EQ(count_fetches("UPDATE t SET b = a WHERE id = 1").fetch_count, 0);
  EXPECT_EQ(commit_query("UPDATE t SET b = a WHERE id = 2"), "22001");
}

TEST_F(LargeValueTest, ScansPrefetchOnlyTheValuesThatTheyRead) {
  for (int id = 0; id < 2000; ++id)
    commit_query(fmt::format("INSERT INTO t VALUES ({0}, {0} % 10, '', '{1}', '{1}')", id, make_text(1000)));
  for (const auto& [query, expected_value_count] : std::initializer_list<std::pair<const char*, size_t>>{
           {"SELECT a FROM t", 2000},
           {"SELECT a, b FROM t WHERE id >= 1000 ORDER BY id DESC", 2000},
           {"SELECT b FROM t WHERE n = 3", 200},
           {"SELECT id FROM t WHERE n < 5 AND a LIKE 'x%'", 1000},
           {"SELECT a FROM t ORDER BY n", 2000},
           {"SELECT a FROM t ORDER BY n DESC LIMIT 5 OFFSET 50", 5},
           {"SELECT a FROM t LIMIT 1", 1}}) {
    const CountingValueAccess values = count_fetches(query);
    EXPECT_EQ(values.fetched_references.size(), expected_value_count) << query;
    EXPECT_LT(values.fetch_count, 10) << query;
  }
  EXPECT_EQ(database.get_error_code("SELECT a FROM t WHERE 1 / (5 - id) >= 0 LIMIT 4"), "");
}

TEST_F(LargeValueTest, PrefetchDistanceGrowsWithTheVisitedRows) {
  commit_query(fmt::format("INSERT INTO t (id) VALUES ({})", fmt::join(list_keys(400, 1), "), (")));
  for (int id = 0; id < 400; ++id)
    commit_query(fmt::format("UPDATE t SET a = '{}' WHERE id = {}", make_text(60'000), id));
  const ptrdiff_t values_per_mebibyte = kMebibyte / list_references(load_table())[0].reference.size;
  EXPECT_GT(count_fetches("SELECT a FROM t").max_unread_count, 4 * values_per_mebibyte);
  EXPECT_LT(count_fetches("SELECT a FROM t LIMIT 3").max_unread_count, values_per_mebibyte);
}

TEST_F(LargeValueTest, PrefetchedValuesFitIntoTheReadAheadOfASnapshot) {
  const std::string text = make_text(3'500'000);
  for (int id = 0; id < 12; ++id)
    commit_query(fmt::format("INSERT INTO t (id, a) VALUES ({}, '{}')", id, text));
  EXPECT_LE(
      count_fetches("SELECT a FROM t").max_unread_count * list_references(load_table())[0].reference.size,
      ValueReadAhead::kMaxSize);
}

TEST_F(LargeValueTest, KeyListsPrefetchOnlyTheValuesThatTheyRead) {
  for (int id = 0; id < 1200; id += 2)
    commit_query(
        fmt::format("INSERT INTO t VALUES ({0}, {0} % 4, '', '{1}', '{1}')", id, make_text(1000, id)));
  // Every second key has no row.
  const std::string condition = fmt::format("id IN ({})", fmt::join(list_keys(1200, 3), ", "));
  for (const auto& [query, expected_value_count] : std::initializer_list<std::pair<const char*, size_t>>{
           {"SELECT a FROM t WHERE {}", 200},
           {"SELECT a, b FROM t WHERE {} ORDER BY id DESC", 400},
           {"SELECT b FROM t WHERE {} AND n = 2", 100},
           {"SELECT n FROM t WHERE {}", 0},
           {"SELECT a FROM t WHERE {} LIMIT 1", 1},
           {"DELETE FROM t WHERE {} RETURNING a", 200}}) {
    const CountingValueAccess values = count_fetches(fmt::format(fmt::runtime(query), condition));
    EXPECT_EQ(values.fetched_references.size(), expected_value_count) << query;
    EXPECT_LT(values.fetch_count, 10) << query;
  }
  EXPECT_EQ(list_references(load_table()).size(), 800);
  EXPECT_TRUE(has_exact_usage());
}

TEST_F(LargeValueTest, RelocationChangesOnlyRowsThatStillHoldTheReference) {
  commit_query("INSERT INTO t (id) VALUES (1), (2), (3), (4)");
  commit_query(fmt::format("UPDATE t SET a = '{}'", make_text(1000)));
  const sql::Table table = load_table();
  const std::vector<ValueRelocation> relocations = list_references(table);
  const CommitRequest request = build_relocation_request(table, relocations);
  EXPECT_EQ(request.values.size(), relocations[0].reference.size);
  EXPECT_TRUE(request.placement.is_background);
  commit_query(fmt::format("UPDATE t SET a = '{}' WHERE id = 1; DELETE FROM t WHERE id = 2", make_text(999)));
  EXPECT_EQ(get_relocated_row_count(run_request(request).output), 2);
  ByteSpan bytes = database.last_record;
  const Record record = take_record(bytes);
  EXPECT_TRUE(decode_row_changes(record).value().empty());
  const auto is_expected_entry =
      testing::FieldsAre(relocations[0].reference.position, list_references(table).back().reference.position);
  EXPECT_THAT(list_value_relocations(record), ElementsAre(is_expected_entry, is_expected_entry));
  EXPECT_THAT(database.run_query("SELECT a FROM t"),
              ElementsAre(make_text(999), make_text(1000), make_text(1000)));
  EXPECT_EQ(std::ranges::count(list_references(table), relocations[0].reference, &ValueRelocation::reference),
            0);
  EXPECT_TRUE(has_exact_usage());
  const CommitRequest late_request = build_relocation_request(table, list_references(table));
  commit_query("TRUNCATE t");
  EXPECT_EQ(get_relocated_row_count(run_request(late_request).output), 0);
}

TEST_F(LargeValueTest, DecoderShowsTheWholeRowOrNamesTheOmittedColumn) {
  const std::string text = make_text(1000);
  commit_query(fmt::format("INSERT INTO t (id, a) VALUES (1, '{}')", text));
  commit_query("UPDATE t SET b = a || 'x'");
  EXPECT_EQ(decode_last_change().values.at(3).text, text);
  EXPECT_EQ(decode_last_change().values.at(4).text, text + "x");
  // The record changes the overflow page of b, but not its bytes.
  commit_query("UPDATE t SET status = a || 'y'");
  EXPECT_EQ(decode_last_change().values.at(2).text, text + "y");
  EXPECT_THAT(decode_last_change().omitted_columns, ElementsAre("b"));
}

TEST_F(LargeValueTest, DecoderShowsAnOverflowValueThatMovedToAnotherColumn) {
  for (const size_t size : {400, 5000, 60'000}) {
    const std::string text = make_text(size);
    commit_query(fmt::format("INSERT INTO t (id, a) VALUES (1, '{}')", text));
    commit_query("UPDATE t SET a = a || '0', b = a || '1'");
    for (int swap_count = 1; swap_count <= 4; ++swap_count) {
      commit_query("UPDATE t SET a = b, b = a");
      ASSERT_THAT(decode_last_change().omitted_columns, IsEmpty()) << "size=" << size;
      EXPECT_EQ(decode_last_change().values.at(3).text, text + std::to_string(swap_count % 2));
    }
    commit_query("UPDATE t SET b = a, a = 'x'");
    ASSERT_THAT(decode_last_change().omitted_columns, IsEmpty()) << "size=" << size;
    EXPECT_EQ(decode_last_change().values.at(4).text, text + "0");
    EXPECT_THAT(database.run_query("SELECT a, b FROM t"), ElementsAre("x|" + text + "0"));
    commit_query("DELETE FROM t");
  }
}

TEST_F(LargeValueTest, DecoderShowsTheOverflowValuesOfARowWithANewKey) {
  const std::string text = make_text(5000);
  commit_query(fmt::format("INSERT INTO t (id, a) VALUES (1, '{}')", text));
  commit_query("UPDATE t SET a = a || 'x'");
  commit_query("UPDATE t SET id = 1, n = 1");
  EXPECT_THAT(decode_last_change().omitted_columns, ElementsAre("a"));
  commit_query("UPDATE t SET id = 2");
  ASSERT_THAT(decode_last_change().omitted_columns, IsEmpty());
  EXPECT_EQ(decode_last_change().values.at(3).text, text + "x");
  EXPECT_THAT(database.run_query("SELECT id, a FROM t"), ElementsAre("2|" + text + "x"));
}

TEST_F(LargeValueTest, ReadsAndUpdatesARowOfFormat1) {
  const std::string text = make_text(5000);
  Bytes frame_buffer(sql::get_max_frame_size(text.size()), '\0');
  Bytes value("\x24\x07\x00\x00\x00\x80\x00", 7);  // status and c are NULL, n is 7, and a is compressed.
  sql::append_byte_string(sql::compress_with_zstandard(text, frame_buffer.data()).value(), value);
  sql::append_byte_string(text, value);
  const TreeId tree = load_table().tree;
  database.pages.run_transaction(
      0, [&] { TreeStore(get_run()).put_row(tree, ByteSpan("\x80\0\0\0\0\0\0\1", 8), value); });
  for (int number = 7; number < 10; ++number) {
    EXPECT_THAT(database.run_query("SELECT * FROM t"),
                ElementsAre(fmt::format("1|{0}|NULL|{1}|{1}|NULL", number, text)));
    EXPECT_EQ(commit_query("UPDATE t SET n = n + 1"), "");
  }
  EXPECT_LE(database.last_record.size(), 300);
}

TEST_F(LargeValueTest, AddedPrimaryKeyKeepsBothKindsOfReferences) {
  const std::string text = make_text(30'000);
  commit_query("CREATE TABLE u (id int, a text, b text)");
  commit_query(fmt::format("INSERT INTO u VALUES (1, '{}'); UPDATE u SET b = a || 'x'", text));
  EXPECT_EQ(commit_query("ALTER TABLE u ADD PRIMARY KEY (id)"), "");
  // These values overwrite the pages of the dropped tree.
  for (StreamIndex stream = 0; stream < database.pages.get_stream_count(); ++stream)
    database.run_query(fmt::format("INSERT INTO t (id, a) VALUES ({}, repeat('z', 3000000))", stream));
  EXPECT_THAT(database.run_query("SELECT a, b FROM u WHERE id = 1"), ElementsAre(text + "|" + text + "x"));
  EXPECT_TRUE(has_exact_usage("u"));
}

TEST_F(LargeValueTest, RandomChangesKeepValuesUsageAndPagesExact) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): equal in every run.
  std::map<uint64_t, std::pair<std::string, std::string>> expected_rows;
  for (int step = 0; step < 1500; ++step) {
    const uint64_t id = random() % 4;
    const std::string text =
        make_text(std::array{1, 255, 256, 511, 512, 1100, 9000, 45'000}[random() % 8], step);
    const auto row = expected_rows.find(id);
    std::string query;
    if (const uint64_t choice = random() % 6; row == expected_rows.end()) {
      query = fmt::format("INSERT INTO t (id, a, b) VALUES ({}, '{}', 'b')", id, text);
      expected_rows[id] = {text, "b"};
    } else if (choice == 0) {
      query = fmt::format("DELETE FROM t WHERE id = {} RETURNING a", id);
      expected_rows.erase(row);
    } else {
      const auto [a, b] = row->second;
      const std::array<std::string, 5> assignments{"a = '" + text + "'", "b = a", "a = b, b = a",
                                                   "b = a || ''", "c = 'c'"};
      query = fmt::format("UPDATE t SET {} WHERE id = {} RETURNING b", assignments[choice - 1], id);
      row->second = std::array{std::pair(text, b), std::pair(a, a), std::pair(b, a), std::pair(a, a),
                               std::pair(a, b)}[choice - 1];
    }
    refuses_values = random() % 3 == 0;
    database.pages.get_settings().missing_probability = 0.3;
    database.pages.get_settings().is_sliced = step % 5 == 0;
    ASSERT_EQ(commit_query(query), "") << "step=" << step;
    database.pages.get_settings().missing_probability = 0;
    std::vector<std::string> expected_lines;
    expected_lines.reserve(expected_rows.size());
    for (const auto& [key, values] : expected_rows)
      expected_lines.push_back(values.first + "|" + values.second);
    ASSERT_TRUE(database.run_query("SELECT a, b FROM t") == expected_lines) << "step=" << step;
    ASSERT_TRUE(has_exact_usage()) << "step=" << step;
  }
  EXPECT_LT(database.pages.get_committed_page_count(), 160);
}

}  // namespace
}  // namespace redoguard
