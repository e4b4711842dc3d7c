#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/memory_budget.h"
#include "query/sql/table/row_decoder.h"
#include "query/sql/test_database.h"
#include "query/sql/types/work_meter.h"
#include "query/tree/annotation.h"
#include "query/tree/snapshot_page_access.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kPaymentSchema = R"(
    CREATE TABLE accounts (account_id bigint PRIMARY KEY, balance bigint NOT NULL);
    CREATE TABLE payments (payment_id bigint PRIMARY KEY, debtor_id bigint NOT NULL, creditor_id bigint NOT NULL,
        amount bigint NOT NULL CHECK (amount > 0), created_at timestamptz NOT NULL DEFAULT now(), message text NOT NULL))";

std::string make_account_data(int row_count) {
  std::string data;
  for (int account_id = 1; account_id <= row_count; ++account_id) data += fmt::format("{}\t0\n", account_id);
  return data;
}

class ExecutorTest : public testing::Test {
 protected:
  void SetUp() override { database_.run_query(kPaymentSchema); }

  // Runs `query` as a session would, without committing.
  std::vector<std::string> run_on_snapshot(std::string_view query) {
    fetched_page_count_ = 0;
    const auto fetch_pages = [this](std::span<const PageId> page_ids) {
      fetched_page_count_ += page_ids.size();
      std::vector<SnapshotPagePointer> pages;
      for (const PageId page_id : page_ids) pages.push_back(database_.pages.get_committed_page(page_id));
      return pages;
    };
    SnapshotPageAccess snapshot(fetch_pages, database_.pages.get_stream_count(), ++random_seed_);
    ExecutionContext context;
    std::vector<std::string> rows;
    for (const ParsedStatement& parsed : database_.parser.parse_simple_query(query)) {
      rows = database_.run_statement(parsed, {}, snapshot.get_context(), context);
    }
    return rows;
  }

  std::vector<RowChange> get_last_changes() {
    ByteSpan bytes = database_.last_record;
    return decode_row_changes(take_record(bytes)).value();
  }

  TestDatabase database_;
  size_t fetched_page_count_ = 0;
  uint64_t random_seed_ = 100;
};

TEST_F(ExecutorTest, RunsPayment) {
  database_.run_query("COPY accounts FROM STDIN", make_account_data(3));
  database_.run_query(R"(
      INSERT INTO payments (payment_id, debtor_id, creditor_id, amount, message) VALUES (7, 1, 3, 25, 'rent');
      UPDATE accounts SET balance = balance + -25 WHERE account_id = 1;
      UPDATE accounts SET balance = balance + 25 WHERE account_id = 3)");
  EXPECT_THAT(database_.run_query("SELECT * FROM accounts"), ElementsAre("1|-25", "2|0", "3|25"));
  EXPECT_THAT(database_.run_query("SELECT * FROM payments"),
              ElementsAre("7|1|3|25|2025-01-01 00:00:03+00|rent"));
  EXPECT_EQ(database_.get_error_code("INSERT INTO payments VALUES (7, 1, 3, 25, DEFAULT, '')"), "23505");
  EXPECT_EQ(database_.get_error_code("INSERT INTO payments VALUES (8, 1, 3, 0, DEFAULT, '')"), "23514");
  EXPECT_EQ(database_.get_error_code("INSERT INTO payments VALUES (8, 1, 3, 1)"), "23502");
}

TEST_F(ExecutorTest, PaymentRowHoldsOnlyAReferenceToItsMessage) {
  database_.run_query("INSERT INTO payments VALUES (1, 2, 3, 4, DEFAULT, repeat('x', 4000))");
  const RowChange change = get_last_changes().at(0);
  EXPECT_LE(change.key.size() + change.value->size(), 70);
}

TEST_F(ExecutorTest, KeyConditionsReadFewPages) {
  database_.run_query("COPY accounts FROM STDIN", make_account_data(100'000));
  for (const auto& [query, expected_row] : std::initializer_list<std::pair<const char*, const char*>>{
           {"SELECT count(*) FROM accounts WHERE 500 = account_id", "1"},
           {"SELECT count(*) FROM accounts WHERE account_id IN (1, 99999, 1, NULL, 5000000000)", "2"},
           {"SELECT count(*) FROM accounts WHERE account_id = ANY ('{1,99999,1,NULL}')", "2"},
           {"SELECT count(*) FROM accounts WHERE account_id = ANY (ARRAY[7, 70000]) OR account_id = 8", "3"},
           {"DELETE FROM accounts WHERE account_id = ANY ('{0,30000}'::smallint[]) RETURNING account_id",
            "30000"},
           {"SELECT count(*) FROM accounts WHERE account_id = 4 OR account_id = 90000", "2"},
           {"SELECT count(*) FROM accounts WHERE account_id BETWEEN 5000 AND 5009 AND balance = 0", "10"},
           {"SELECT count(*) FROM accounts WHERE account_id > 99990", "10"},
           {"SELECT max(account_id) FROM accounts", "100000"},
           {"SELECT account_id FROM accounts ORDER BY account_id DESC LIMIT 1 OFFSET 1", "99999"}}) {
    EXPECT_THAT(run_on_snapshot(query), ElementsAre(expected_row)) << query;
    EXPECT_LT(fetched_page_count_, 10) << query;
  }
  EXPECT_THAT(run_on_snapshot("SELECT count(*) FROM accounts WHERE account_id + 0 = 500"), ElementsAre("1"));
  EXPECT_GT(fetched_page_count_, 200);
}

TEST_F(ExecutorTest, StatementWithoutTableReadsNoPage) {
  EXPECT_THAT(run_on_snapshot("SELECT 1 + 1; SELECT 2 + 2"), ElementsAre("4"));
  EXPECT_EQ(fetched_page_count_, 0);
}

TEST_F(ExecutorTest, PlanOfUncommittedSchemaChangeIsNotReused) {
  EXPECT_THAT(run_on_snapshot("DROP TABLE accounts; CREATE TABLE accounts (name text);"
                              "INSERT INTO accounts VALUES ('private'); SELECT * FROM accounts"),
              ElementsAre("private"));
  database_.run_query("INSERT INTO accounts VALUES (1, 2)");
  EXPECT_THAT(run_on_snapshot("SELECT * FROM accounts"), ElementsAre("1|2"));
  database_.run_query("TRUNCATE accounts");
  EXPECT_THAT(run_on_snapshot("SELECT * FROM accounts"), IsEmpty());
}

TEST_F(ExecutorTest, UpdateOfKeyChangesEachRowOnce) {
  database_.run_query("COPY accounts FROM STDIN", make_account_data(2000));
  database_.run_query("UPDATE accounts SET account_id = account_id + 10000, balance = balance + 1");
  EXPECT_THAT(database_.run_query("SELECT min(account_id), max(account_id), sum(balance) FROM accounts"),
              ElementsAre("10001|12000|2000"));
}

TEST_F(ExecutorTest, TransactionsWithEqualTimeKeepAllRowsOfTableWithoutKey) {
  database_.run_query("CREATE TABLE history (amount int)");
  const ParsedStatement insert =
      database_.parser.parse_simple_query("INSERT INTO history VALUES (1), (2)").at(0);
  for (StreamIndex stream = 0; stream < 2; ++stream) {
    ExecutionContext context;
    database_.pages.run_transaction(
        stream, [&] { database_.run_statement(insert, {}, database_.pages.get_context(), context); });
  }
  EXPECT_THAT(database_.run_query("SELECT * FROM history"), ElementsAre("1", "2", "1", "2"));
}

TEST_F(ExecutorTest, EnforcesSizeLimits) {
  database_.run_query("CREATE TABLE documents (name text PRIMARY KEY, body text)");
  database_.run_query("INSERT INTO documents VALUES ('largest', repeat('x', 16 * 1024 * 1024))");
  EXPECT_THAT(database_.run_query("SELECT length(body) FROM documents"), ElementsAre("16777216"));
  EXPECT_EQ(database_.get_error_code("UPDATE documents SET body = body || 'x'"), "54000");
  EXPECT_EQ(database_.get_error_code("INSERT INTO documents VALUES (repeat('k', 2000), '')"), "54000");
  EXPECT_THAT(database_.run_query(
                  "SELECT name FROM documents WHERE name = repeat('k', 9000) OR name > repeat('z', 9000)"),
              IsEmpty());
}

TEST_F(ExecutorTest, BoundsMemoryOfSortAndGrouping) {
  database_.run_query("COPY accounts FROM STDIN", make_account_data(300));
  const std::string large_value = "account_id || repeat('x', 1000000)";
  EXPECT_EQ(database_.get_error_code(fmt::format("SELECT 1 FROM accounts ORDER BY {}", large_value)),
            "54000");
  EXPECT_EQ(database_.get_error_code(fmt::format("SELECT 1 FROM accounts GROUP BY {}", large_value)),
            "54000");
  EXPECT_THAT(
      database_.run_query(fmt::format("SELECT account_id FROM accounts ORDER BY {} LIMIT 2", large_value)),
      ElementsAre("100", "101"));
}

TEST_F(ExecutorTest, SortsAndGroupingsShareOneBudget) {
  database_.run_query("COPY accounts FROM STDIN", make_account_data(50'000));
  MemoryBudget& budget = get_work_memory_budget();
  for (const char* query :
       {"SELECT 1 FROM accounts ORDER BY -account_id", "SELECT 1 FROM accounts GROUP BY -account_id"}) {
    MemoryCharge other_statements(budget);
    ASSERT_TRUE(other_statements.set_size(budget.limit));
    EXPECT_EQ(database_.get_error_code(query), "53200");
    EXPECT_THAT(database_.run_query("SELECT account_id FROM accounts ORDER BY -account_id LIMIT 2"),
                ElementsAre("50000", "49999"));
    other_statements.release_memory();
    EXPECT_EQ(database_.get_error_code(query), "");
    EXPECT_EQ(budget.used_size, 0);
  }
}

// Ends a run after about 3 ms of work.
class WorkLimit final : public RunControl {
 public:
  struct Exceeded {};

  [[nodiscard]] bool is_incomplete() const override { return false; }
  [[nodiscard]] uint64_t generate_random() override { return 0; }
  void defer_action(std::optional<PageId> /*page_id*/, Action /*action*/) override {}
  void count_work(size_t unit_count) override {
    unit_count_ += unit_count;
    if (unit_count_ > 10'000) throw Exceeded{};
  }

 private:
  size_t unit_count_ = 0;
};

TEST_F(ExecutorTest, EveryKindOfLongWorkIsCounted) {
  database_.run_query("COPY accounts FROM STDIN", make_account_data(50'000));
  database_.run_query(
      fmt::format("INSERT INTO payments VALUES (1, 1, 1, 1, DEFAULT, '{}')", Bytes(5'000'000, 'x')));
  for (const char* query :
       {"SELECT count(*) FROM accounts", "DELETE FROM accounts WHERE balance < 0",
        "SELECT 1 FROM accounts WHERE account_id < 10000 ORDER BY account_id * 7919 % 10007",
        "UPDATE payments SET amount = 2 WHERE message = ''", "SELECT repeat('x', 5000000) IS NULL",
        "SELECT repeat('a', 5000) LIKE '%' || repeat('a', 2000) || 'b'"}) {
    WorkLimit limit;
    MemoryPages& pages = database_.pages;
    const RunContext run{pages, pages, pages, limit, 0, pages.get_stream_count()};
    ExecutionContext context;
    EXPECT_THROW(database_.run_statement(database_.parser.parse_simple_query(query).at(0), {}, run, context),
                 WorkLimit::Exceeded)
        << query;
  }
}

// Sums the cost of a run.
class WorkCounter final : public RunControl {
 public:
  [[nodiscard]] bool is_incomplete() const override { return false; }
  [[nodiscard]] uint64_t generate_random() override { return 0; }
  void defer_action(std::optional<PageId> /*page_id*/, Action /*action*/) override {}
  void count_work(size_t unit_count) override { cost += unit_count * WorkMeter::kUnitCost; }

  size_t cost = 0;
};

size_t measure_cost(TestDatabase& database, std::string_view query) {
  WorkCounter counter;
  MemoryPages& pages = database.pages;
  pages.run_transaction(0, [&] {
    const RunContext run{pages, pages, pages, counter, 0, pages.get_stream_count()};
    Bytes temporary_values;  // As in a locking read, which stores no large value.
    ExecutionContext context{.temporary_values = &temporary_values};
    database.run_statement(database.parser.parse_simple_query(query).at(0), {}, run, context);
  });
  return counter.cost;
}

TEST_F(ExecutorTest, AggregatesOfNullAreCountedForEachRow) {
  constexpr size_t kRowCount = 5000;
  constexpr size_t kAggregateCount = 1000;
  // Equal aggregates would be computed only once.
  std::vector<std::string> columns;
  columns.reserve(kAggregateCount);
  for (size_t index = 0; index < kAggregateCount; ++index) columns.push_back(fmt::format("c{}", index));
  database_.run_query(
      fmt::format("CREATE TABLE notes (id int PRIMARY KEY, n int, {} int)", fmt::join(columns, " int, ")));
  database_.run_query("COPY notes (id, n) FROM STDIN", make_account_data(kRowCount));
  const std::string query =
      fmt::format("SELECT greatest(count({})) FROM notes", fmt::join(columns, "), count("));
  database_.run_query(query);  // Caches the plan.
  EXPECT_GT(measure_cost(database_, query), kRowCount * kAggregateCount * WorkMeter::kOperandCost);
}

TEST_F(ExecutorTest, RangeBoundsAreCountedForEachPrefix) {
  constexpr size_t kPrefixCount = 1000;
  constexpr size_t kBoundCount = 1000;
  database_.run_query("CREATE TABLE entries (account int, id int, PRIMARY KEY (account, id))");
  std::string query = "SELECT id FROM entries WHERE account IN (0";
  for (size_t index = 1; index < kPrefixCount; ++index) query += fmt::format(",{}", index);
  query += ")";
  for (size_t index = 0; index < kBoundCount; ++index) query += " AND id > 1";
  database_.run_query(query);  // Caches the plan.
  EXPECT_GT(measure_cost(database_, query), kPrefixCount * kBoundCount * WorkMeter::kOperandCost);
}

TEST_F(ExecutorTest, NullColumnsAreCountedForEachRow) {
  constexpr size_t kRowCount = 1000;
  constexpr size_t kColumnCount = 1000;
  constexpr size_t kMinPassCost = kRowCount * kColumnCount * WorkMeter::kOperandCost * 9 / 10;
  database_.run_query("CREATE TABLE notes (id int PRIMARY KEY, n int)");
  database_.run_query("COPY notes FROM STDIN", make_account_data(kRowCount));
  std::string alter = "ALTER TABLE notes ADD value0 int";
  for (size_t index = 1; index < kColumnCount; ++index) alter += fmt::format(", ADD value{} int", index);
  database_.run_query(alter);
  EXPECT_GT(measure_cost(database_, "SELECT count(value999) FROM notes"), kMinPassCost);
  const std::string select =
      fmt::format("SELECT {} FROM notes", fmt::join(std::vector<std::string>(kColumnCount, "value0"), ","));
  EXPECT_GT(measure_cost(database_, select + " OFFSET 1000"), kMinPassCost);
}

TEST_F(ExecutorTest, ConstantsAndPaddingAreCountedForEachRow) {
  constexpr size_t kRowCount = 100;
  constexpr size_t kValueSize = 100'000;
  database_.run_query(fmt::format(
      "CREATE TABLE notes (id int PRIMARY KEY, n int, body text, code char({0}));"
      "CREATE TABLE short_codes (id int PRIMARY KEY, n int, code char({0}) DEFAULT 'a');"
      "CREATE TABLE long_codes (id int PRIMARY KEY, n int, code char({0}) DEFAULT repeat('a', 300))",
      kValueSize));
  for (const char* table : {"notes", "short_codes", "long_codes"})
    database_.run_query(fmt::format("COPY {} (id, n) FROM STDIN", table), make_account_data(kRowCount));
  for (const char* query : {"SELECT id FROM notes ORDER BY repeat('x', 100000), id LIMIT 1",
                            "SELECT count(*) FROM notes GROUP BY 'x'::char(100000), id",
                            "UPDATE short_codes SET n = n + 1", "SELECT id FROM long_codes WHERE code = 'b'",
                            "UPDATE notes SET body = repeat('x', 100000)", "UPDATE notes SET code = 'x'"}) {
    EXPECT_GT(measure_cost(database_, query), kRowCount * kValueSize / 2) << query;
  }
}

TEST_F(ExecutorTest, PaddingOfLargeValuesCountsTowardsTheMemoryLimit) {
  database_.run_query("CREATE TABLE codes (id int PRIMARY KEY); INSERT INTO codes VALUES (1)");
  std::string condition = "false";
  for (int index = 0; index < 30; ++index) {
    database_.run_query(fmt::format("ALTER TABLE codes ADD code{} char(10000000)", index));
    database_.run_query(fmt::format("UPDATE codes SET code{} = repeat('a', 5000)", index));
    condition += fmt::format(" OR code{} = 'b'", index);
  }
  EXPECT_EQ(database_.get_error_code("SELECT id FROM codes WHERE " + condition), "54000");
}

TEST_F(ExecutorTest, DecodesAnnotatedRows) {
  database_.run_query(
      "CREATE TABLE items (price numeric(6,2), code char(3), note text, PRIMARY KEY (code, price))");
  RowDecoder decoder;
  for (const RowChange& change : get_last_changes()) {
    if (change.tree_stamp != kCatalogTree.stamp) continue;
    ASSERT_TRUE(decoder.add_catalog_row(*change.value));
  }
  database_.run_query("INSERT INTO items VALUES (-1.5, 'a', NULL); DELETE FROM items");
  std::vector<std::string> actual_columns;
  for (const RowChange& change : get_last_changes()) {
    const DecodedRow row = decoder.decode_row(change).value();
    for (const DecodedColumn& column : change.value ? row.values : row.key) {
      actual_columns.push_back(
          fmt::format("{}.{}={}", row.table_name, column.name, column.text.value_or("NULL")));
    }
  }
  EXPECT_THAT(actual_columns, ElementsAre("items.price=-1.50", "items.code=a  ", "items.note=NULL",
                                          "items.code=a  ", "items.price=-1.5"));
  EXPECT_EQ(decoder.decode_row({.tree_stamp = 12345}).error().code, ErrorCode::kNotFound);
}

std::vector<std::string> run_mixed_workload(TestDatabase& database) {
  std::vector<std::string> results;
  for (int round = 0; round < 3; ++round) {
    database.run_query(
        "DROP TABLE IF EXISTS items; CREATE TABLE items (id int, amount int, body text); COPY items (id, "
        "amount) FROM STDIN",
        make_account_data(1500));
    for (const char* query :
         {"UPDATE items SET body = repeat('x', 20000) WHERE id % 100 = 0 RETURNING id",
          "ALTER TABLE items ADD PRIMARY KEY (id); SELECT count(*) FROM items",
          "INSERT INTO items VALUES (100), (9999) ON CONFLICT (id) DO UPDATE SET amount = 7 RETURNING *",
          "UPDATE items SET id = -id WHERE id > 1400; DELETE FROM items WHERE id % 3 = 0 RETURNING id",
          "SELECT amount, count(*), sum(length(body)) FROM items GROUP BY 1",
          "TRUNCATE items; INSERT INTO items VALUES (1); SELECT * FROM items"}) {
      std::ranges::copy(database.run_query(query), std::back_inserter(results));
    }
  }
  return results;
}

TEST(IncompleteExecutionTest, MissingPagesDoNotChangeResults) {
  TestDatabase reference;
  const std::vector<std::string> expected_results = run_mixed_workload(reference);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestDatabase database({.has_outdated_hints = true,
                           .missing_probability = 0.09 * static_cast<double>(seed),
                           .random_seed = seed});
    EXPECT_EQ(run_mixed_workload(database), expected_results) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace redoguard::sql
