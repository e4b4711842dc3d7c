#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

#include "query/sql/parser/parse_tree.h"
#include "query/sql/parser/scanner.h"
#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

std::vector<std::string> get_statement_texts(std::string_view query) {
  std::vector<std::string> texts;
  for (const ParsedStatement& parsed : QueryParser().parse_simple_query(query))
    texts.push_back(parsed.statement->text);
  return texts;
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(QueryParserTest, SplitsOnlyAtTopLevelSemicolons) {
  EXPECT_THAT(get_statement_texts(R"(;BEGIN /* ; /* ; */ ; */; SELECT E'\';', $a$;$$;$a$, "x;""" -- ;
                                     ;; END)"),
              ElementsAre("BEGIN", R"(SELECT E'\';', $a$;$$;$a$, "x;""")", "END"));
  EXPECT_THAT(get_statement_texts("SELECT E'a' \n '\\';'"), ElementsAre("SELECT E'a' \n '\\';'"));
  EXPECT_EQ(QueryParser().parse_prepared_statement(" -- nothing\n;"), nullptr);
  EXPECT_THROW(std::ignore = QueryParser().parse_prepared_statement("SELECT 1; SELECT 2"), SqlError);
}

TEST(QueryParserTest, StatementsThatDifferInLiteralsAreShared) {
  QueryParser parser;
  const auto statements = parser.parse_simple_query(
      "UPDATE t SET a = a + 5, b = 'x' WHERE k = 1;UPDATE t SET a = a + 77, b = 'it''s' WHERE k = 2");
  EXPECT_EQ(statements.at(0).statement, statements.at(1).statement);
  EXPECT_THAT(statements[0].statement->literal_types,
              ElementsAre(TypeId::kInteger, TypeId::kUnknown, TypeId::kInteger));
}

TEST(QueryParserTest, KeepsLiteralsWhoseMeaningWouldChange) {
  for (const char* query :
       {"SELECT a + 1 FROM t GROUP BY a + 1 ORDER BY 1", "SELECT -2147483648", "SELECT 'a'::char(2)",
        "SELECT a::numeric(10, 2) FROM t", "SELECT $1, 2", "SELECT 'a'\n'b'", "SET statement_timeout = 5"}) {
    EXPECT_THAT(get_statement_texts(query), ElementsAre(query));
  }
}

TEST(QueryParserTest, DecodesSessionStatements) {
  const auto statements = QueryParser().parse_simple_query(
      "START TRANSACTION ISOLATION LEVEL READ COMMITTED READ ONLY; SET LOCAL TIME ZONE -7; RESET ALL; "
      "LISTEN s");
  EXPECT_EQ(statements.at(0).statement->is_read_only, true);
  EXPECT_EQ(statements[0].statement->isolation_level, "read committed");
  EXPECT_EQ(statements.at(1).statement->name, "timezone");
  EXPECT_TRUE(statements[1].statement->is_local);
  EXPECT_THAT(statements[1].statement->values, ElementsAre("-7"));
  EXPECT_EQ(statements.at(2).statement->command_tag, "RESET");
  EXPECT_EQ(statements.at(3).statement->kind, StatementKind::kUnsupported);
  EXPECT_EQ(statements[3].statement->name, "LISTEN");
}

TEST(QueryParserTest, LimitsSize) {
  TestDatabase database;
  EXPECT_EQ(database.get_error_code("SELECT 1" + repeat_text(",1", kMaxTokenCount / 2)), "54000");
  EXPECT_EQ(database.get_error_code(std::string(kMaxQuerySize + 1, ' ')), "54000");
  // Each comparison has its own copy of the literal.
  const std::string literal = "'" + std::string(kMebibyte, 'x') + "'";
  EXPECT_EQ(database.get_error_code("CREATE TABLE t (a text CHECK (" + literal + " IN (a" +
                                    repeat_text(", a", 300) + ")))"),
            "54000");
  EXPECT_EQ(database.get_error_code("SELECT true" + repeat_text(" AND 1 < 2", 5000)), "");
}

void* run_nested_statements(void* /*argument*/) {
  TestDatabase database;
  database.run_query("CREATE TABLE t (a int, b bool); INSERT INTO t VALUES (0, true)");
  // Each is a prefix, an innermost operand and a suffix.
  for (const auto& [prefix, operand, suffix] :
       std::initializer_list<std::array<const char*, 3>>{{"", "a", "+a"},
                                                         {"- ", "a", ""},
                                                         {"NOT ", "b", ""},
                                                         {"", "b", " ISNULL"},
                                                         {"abs(", "a", ")"},
                                                         {"b AND (b OR ", "b", ")"},
                                                         {"CASE WHEN b THEN ", "a", " END"},
                                                         {"CASE WHEN t.end AND b THEN ", "a", " END"},
                                                         {"(SELECT ", "a", ")"},
                                                         {"", "1, 2", " UNION SELECT 1, 2"},
                                                         {"ARRAY[1,", "a", "]"},
                                                         {"", "a", "::int"}}) {
    std::string code;
    for (size_t depth = 10; depth < 100'000 && code != "54001"; depth += depth / 20 + 1) {
      code = database.get_error_code("SELECT " + repeat_text(prefix, depth) + operand +
                                     repeat_text(suffix, depth) + " FROM t");
    }
    EXPECT_EQ(code, "54001") << prefix << operand << suffix;
  }
  return nullptr;
}

TEST(QueryParserTest, ThreadsShareTheParseTreeOfALongStatement) {
  const std::string text = "INSERT INTO t VALUES (1)" + repeat_text(", (1)", 1000);
  const std::shared_ptr<const ParseTree> expected_tree = get_parse_tree(text);
  EXPECT_EQ(std::async(std::launch::async, get_parse_tree, text).get(), expected_tree);
  EXPECT_NE(get_parse_tree(text + ", (2)"), expected_tree);
  EXPECT_GT(expected_tree->memory_size, text.size());
}

TEST(QueryParserTest, DeepestAcceptedStatementsFitTheRequiredStack) {
  pthread_attr_t attributes;
  ASSERT_EQ(pthread_attr_init(&attributes), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&attributes, kRequiredStackSize), 0);
  pthread_t thread{};
  ASSERT_EQ(pthread_create(&thread, &attributes, run_nested_statements, nullptr), 0);
  pthread_join(thread, nullptr);
  pthread_attr_destroy(&attributes);
}

}  // namespace
}  // namespace redoguard::sql
