#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

TEST(TriggerExecutorTest, KeepsLargeValuesWhilePagesAreMissing) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    TestDatabase database({.has_outdated_hints = true, .missing_probability = 0.2, .random_seed = seed});
    database.run_query(R"(
        CREATE TABLE messages (id int PRIMARY KEY, body text, copy text, version int DEFAULT 0);
        CREATE TABLE history (id int, version int, body text, PRIMARY KEY (id, version));
        CREATE FUNCTION make_body(seed int) RETURNS text LANGUAGE sql IMMUTABLE AS
            'SELECT string_agg(md5((seed * 10000 + part)::text), '''') FROM generate_series(1, 800) part';
        CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.version := OLD.version + 1; NEW.copy := OLD.body; RETURN NEW; END';
        CREATE FUNCTION keep_old_row() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO history VALUES (OLD.id, OLD.version, OLD.body); RETURN NULL; END';
        CREATE TRIGGER count_version BEFORE UPDATE ON messages FOR EACH ROW EXECUTE FUNCTION count_version();
        CREATE TRIGGER keep_old_row AFTER UPDATE OR DELETE ON messages FOR EACH ROW
            EXECUTE FUNCTION keep_old_row())");
    database.run_query("INSERT INTO messages SELECT id, make_body(id) FROM generate_series(1, 5) id");
    database.run_query("UPDATE messages SET version = 0");
    database.run_query("UPDATE messages SET body = make_body(id + 5)");
    EXPECT_THAT(database.run_query(
                    "SELECT count(*) FROM messages WHERE body = make_body(id + 5) AND copy = make_body(id)"),
                ElementsAre("5"));
    database.run_query("DELETE FROM messages");
    EXPECT_THAT(
        database.run_query("SELECT count(*) FROM history WHERE body = make_body(id + version / 2 * 5)"),
        ElementsAre("15"));
  }
}

TEST(TriggerExecutorTest, RecursionThroughReferentialActionsEnds) {
  TestDatabase database;
  database.run_query(R"(
      CREATE TABLE parents (id int PRIMARY KEY);
      CREATE TABLE children (parent_id int REFERENCES parents ON UPDATE CASCADE);
      INSERT INTO parents VALUES (1);
      INSERT INTO children VALUES (1);
      CREATE FUNCTION move_parent() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN UPDATE parents SET id = id + 1; RETURN NULL; END';
      CREATE TRIGGER move_parent AFTER UPDATE ON children FOR EACH ROW EXECUTE FUNCTION move_parent())");
  EXPECT_EQ(database.get_error_code("UPDATE parents SET id = 2"), sqlstate::kStatementTooComplex);
  // The failed statement leaves no call for the next one.
  database.run_query("INSERT INTO parents VALUES (5)");
  EXPECT_THAT(database.run_query("TABLE parents"), ElementsAre("1", "5"));
}

TEST(TriggerExecutorTest, WriteThatCannotFireATriggerStaysPrecomputable) {
  TestDatabase database;
  database.run_query(R"(
      CREATE TABLE accounts (id int PRIMARY KEY, balance int, credit int);
      CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
      CREATE TRIGGER audit BEFORE UPDATE OF credit ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row())");
  const auto is_precomputable = [&database](std::string_view text) {
    bool result = false;
    database.pages.run_transaction(0, [&] {
      result = can_precompute(*database.plans.get_plan(text, {}, database.pages.get_context()));
    });
    return result;
  };
  EXPECT_TRUE(is_precomputable("UPDATE accounts SET balance = 1 WHERE id = 1"));
  EXPECT_TRUE(is_precomputable("INSERT INTO accounts VALUES (1)"));
  EXPECT_FALSE(is_precomputable("UPDATE accounts SET credit = 1 WHERE id = 1"));
  EXPECT_FALSE(is_precomputable("INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET credit = 1"));
}

}  // namespace
}  // namespace redoguard::sql
