// Sequence values of outdated plans, and of commits that differ from the run on their snapshot.

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class SequenceTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    first_.emplace(connect_client());
    second_.emplace(connect_client());
  }
  // A debit takes a value only if it overdraws its account.
  void create_alert_trigger() {
    ASSERT_THAT(first_->run_query(R"(
        CREATE TABLE alerts (id serial PRIMARY KEY, account bigint);
        CREATE TABLE notes (alert int);
        CREATE FUNCTION add_alert() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO alerts (account) VALUES (NEW.id); RETURN NULL; END $$;
        CREATE TRIGGER add_alert AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.balance < 0)
        EXECUTE FUNCTION add_alert())"),
                EndsWith("C(CREATE TRIGGER) Z(I)"));
  }
  static std::string format_debit(int amount) {
    return fmt::format("UPDATE accounts SET balance = balance - {} WHERE id = 1", amount);
  }

  std::optional<WireClient> first_;
  std::optional<WireClient> second_;
};

TEST_F(SequenceTest, OldSnapshotTakesValuesOfTheCurrentDefinition) {
  for (const std::string_view rename : {"", "ALTER SEQUENCE s.numbers RENAME TO renamed"}) {
    first_->run_query(
        "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE SEQUENCE s.numbers MAXVALUE 2 CYCLE");
    first_->run_query("BEGIN; SELECT * FROM accounts");
    second_->run_query("ALTER SEQUENCE s.numbers NO CYCLE NO MAXVALUE INCREMENT 10");
    second_->run_query("SELECT nextval('s.numbers')");
    EXPECT_THAT(second_->run_query("SELECT nextval('s.numbers')"), HasSubstr("D(11)"));
    second_->run_query(rename);
    EXPECT_THAT(first_->run_query("SELECT n > 11 AND n % 10 = 1 FROM (SELECT nextval('s.numbers') n) t"),
                HasSubstr("D(t)"))
        << rename;
    first_->run_query("ROLLBACK");
  }
}

TEST_F(SequenceTest, OldSnapshotTakesNoValueAfterASetval) {
  first_->run_query("CREATE SEQUENCE numbers");
  int value = 0;
  for (const int setval_count : {1, 2}) {
    first_->run_query("BEGIN; SELECT * FROM accounts");
    for (int count = 0; count < setval_count; ++count)
      second_->run_query(fmt::format("SELECT setval('numbers', {})", value += 100));
    EXPECT_THAT(first_->run_query("SELECT max(nextval('numbers')) FROM generate_series(1, 500)"),
                EndsWith("E(40001) Z(E)"));
    first_->run_query("ROLLBACK");
    EXPECT_THAT(first_->run_query("SELECT nextval('numbers')"), HasSubstr(fmt::format("D({})", value + 1)));
  }
  first_->run_query("BEGIN; SELECT setval('numbers', 1000)");
  first_->run_query("SELECT setval('numbers', 2000)");
  EXPECT_THAT(first_->run_query("SELECT nextval('numbers')"), HasSubstr("D(2001)"));
}

TEST_F(SequenceTest, OldSnapshotTakesNoValueOfItsInstancesBlockAfterASetval) {
  first_->run_query(
      "CREATE SEQUENCE numbers CACHE 1000; CREATE TABLE items (id bigint DEFAULT nextval('numbers'))");
  for (const std::string_view query :
       {"SELECT nextval('numbers')", "INSERT INTO items DEFAULT VALUES RETURNING id",
        "FETCH 1 FROM next_numbers"}) {
    first_->run_query(
        "BEGIN; DECLARE next_numbers CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 9)");
    EXPECT_THAT(first_->run_query(query), EndsWith("Z(T)")) << query;
    second_->run_query("SELECT setval('numbers', 1)");
    EXPECT_THAT(first_->run_query(query), EndsWith("E(40001) Z(E)")) << query;
    first_->run_query("ROLLBACK");
  }
}

TEST_F(SequenceTest, OldSnapshotWithASchemaChangeTakesNoValueAfterSetvalsAndARename) {
  first_->run_query("CREATE SEQUENCE numbers");
  first_->run_query("BEGIN; CREATE SEQUENCE own_numbers");
  for (const std::string_view query : {"SELECT setval('numbers', 100)", "SELECT setval('numbers', 200)",
                                       "ALTER SEQUENCE numbers RENAME TO renamed"})
    second_->run_query(query);
  EXPECT_THAT(first_->run_query("SELECT nextval('own_numbers')"), HasSubstr("D(1)"));
  EXPECT_THAT(first_->run_query("SELECT nextval('numbers')"), EndsWith("E(40001) Z(E)"));
}

TEST_F(SequenceTest, CachedCatalogVersionReplacesASecondSnapshotOnlyWhileItIsCurrent) {
  engine_.set_behavior({.has_cached_pages = true});
  first_->run_query("CREATE SEQUENCE numbers CACHE 1000");
  first_->run_query("BEGIN; SELECT * FROM accounts");
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  EXPECT_THAT(first_->run_query("SELECT nextval('numbers')"), HasSubstr("D(1)"));
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
  second_->run_query("SELECT setval('numbers', 100)");
  engine_.set_behavior({.has_cached_pages = true, .commit_point_lag = 1});
  EXPECT_THAT(first_->run_query("SELECT nextval('numbers')"), EndsWith("E(40001) Z(E)"));
}

TEST_F(SequenceTest, CommitReplacesOnlyUnreadValuesOfARemovedNumbering) {
  first_->run_query("CREATE TABLE items (id serial PRIMARY KEY, amount int)");
  int value = 0;
  for (const std::string_view query :
       {"SELECT 1", "SELECT currval('items_id_seq')", "SELECT max(id) FROM items"}) {
    first_->run_query("BEGIN; INSERT INTO items (amount) VALUES (0)");
    EXPECT_EQ(first_->run_query("INSERT INTO items (amount) SELECT generate_series(1, 300)"),
              "C(INSERT 0 300) Z(T)");
    second_->run_query(fmt::format("SELECT setval('items_id_seq', {})", value += 1000));
    first_->run_query(query);
    EXPECT_EQ(first_->run_query("COMMIT"), query == "SELECT 1" ? "C(COMMIT) Z(I)" : "E(40001) Z(I)") << query;
  }
  EXPECT_THAT(first_->run_query("SELECT count(*), min(id) FROM items"), HasSubstr("D(301,1001)"));
}

TEST_F(SequenceTest, UncommittedDefinitionAppliesButCannotMoveTheSequenceBack) {
  first_->run_query("CREATE SEQUENCE numbers");
  first_->run_query("SELECT nextval('numbers')");
  const auto take_value_after = [&](std::string_view options) {
    first_->run_query(fmt::format("BEGIN; ALTER SEQUENCE numbers {}", options));
    std::string responses = first_->run_query("SELECT nextval('numbers')");
    first_->run_query("ROLLBACK");
    return responses;
  };
  EXPECT_THAT(take_value_after("INCREMENT 10"), HasSubstr("D(11)"));
  EXPECT_THAT(take_value_after("INCREMENT -1"), HasSubstr("E(0A000)"));
  EXPECT_THAT(take_value_after("MAXVALUE 11 CYCLE"), HasSubstr("E(0A000)"));
  EXPECT_THAT(first_->run_query("SELECT nextval('numbers') > 11"), HasSubstr("D(t)"));
}

TEST_F(SequenceTest, ValuesOfAnOutdatedPlanAreTakenAgain) {
  first_->run_query(
      "CREATE TABLE parents (id serial PRIMARY KEY, name text); CREATE TABLE children (parent int)");
  constexpr std::string_view kQuery =
      "INSERT INTO parents (name) VALUES ('x') RETURNING id; INSERT INTO children VALUES (lastval()) "
      "RETURNING parent";
  const auto expect_id = [&](int id) {
    EXPECT_EQ(first_->run_query(kQuery),
              fmt::format("T(id) D({0}) C(INSERT 0 1) T(parent) D({0}) C(INSERT 0 1) Z(I)", id));
  };
  expect_id(1);
  first_->run_query("ALTER SEQUENCE parents_id_seq INCREMENT 50");
  expect_id(51);
  first_->run_query("SELECT setval('parents_id_seq', 1000)");
  expect_id(1050);
  first_->run_query("ALTER SEQUENCE parents_id_seq MAXVALUE 1060");
  EXPECT_THAT(first_->run_query(kQuery), HasSubstr("E(2200H)"));
}

TEST_F(SequenceTest, CommitTakesValuesThatItsSnapshotDidNotNeed) {
  create_alert_trigger();
  first_->run_query("BEGIN; " + format_debit(60));
  first_->run_query("INSERT INTO alerts (account) VALUES (2)");
  first_->run_query("INSERT INTO notes VALUES (currval('alerts_id_seq'))");
  second_->run_query(format_debit(60));
  EXPECT_EQ(first_->run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_EQ(first_->run_query(
                "SELECT account, id = (TABLE notes), id = currval('alerts_id_seq') FROM alerts ORDER BY id"),
            "T(account,?column?,?column?) D(1,f,f) D(2,t,t) C(SELECT 2) Z(I)");
}

TEST_F(SequenceTest, CurrentValueIsNeverOneThatTheCommitHasNotUsed) {
  create_alert_trigger();
  for (const std::string_view function : {"currval('alerts_id_seq')", "lastval()"}) {
    for (const bool is_with_commit : {false, true}) {
      first_->run_query("UPDATE accounts SET balance = 100");
      first_->run_query("BEGIN; " + format_debit(150));
      const std::string insert = fmt::format("INSERT INTO notes VALUES ({});", function);
      if (!is_with_commit) first_->run_query(insert);
      second_->run_query(format_debit(-100));
      EXPECT_THAT(first_->run_query((is_with_commit ? insert : "") + "COMMIT"), EndsWith("E(40001) Z(I)"));
    }
  }
  first_->run_query("UPDATE accounts SET balance = 100");
  first_->run_query("BEGIN; " + format_debit(150));
  second_->run_query(format_debit(-100));
  EXPECT_EQ(first_->run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_THAT(first_->run_query("SELECT currval('alerts_id_seq')"), HasSubstr("E(55000)"));
}

TEST_F(SequenceTest, SetvalChangesTheCurrentValueAndARestartDoesNot) {
  first_->run_query("CREATE SEQUENCE numbers");
  first_->run_query("SELECT nextval('numbers')");
  const auto expect_value_after = [&](std::string_view query, int value) {
    first_->run_query(query);
    EXPECT_THAT(first_->run_query("SELECT currval('numbers'), lastval()"),
                HasSubstr(fmt::format("D({0},{0})", value)))
        << query;
  };
  expect_value_after("SELECT setval('numbers', 100)", 100);
  expect_value_after("BEGIN; SELECT setval('numbers', 200)", 200);
  expect_value_after("SELECT nextval('numbers'); COMMIT", 201);
  expect_value_after("ALTER SEQUENCE numbers RESTART", 201);
}

TEST_F(SequenceTest, RefusedInsertTakesNoValueAndAnAllowedOneSoonNeedsNoSnapshot) {
  first_->run_query("CREATE TABLE branches (id serial PRIMARY KEY, name text); CREATE ROLE teller");
  constexpr std::string_view kInsert = "INSERT INTO branches (name) VALUES ('x') RETURNING id";
  second_->run_query("SET ROLE teller");
  EXPECT_THAT(second_->run_query(kInsert), HasSubstr("E(42501)"));
  first_->run_query("GRANT ALL ON branches TO teller; GRANT ALL ON SEQUENCE branches_id_seq TO teller");
  EXPECT_THAT(second_->run_query(kInsert), HasSubstr("D(1)"));
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  EXPECT_THAT(second_->run_query(kInsert), HasSubstr("D(2)"));
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
}

}  // namespace
}  // namespace redoguard
