#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

class CopyTest : public testing::Test {
 protected:
  void SetUp() override { database_.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)"); }

  Bytes parse_in_chunks(std::string_view statement, std::string_view data, size_t chunk_size) {
    CopyParser parser(database_.plans.get_plan(statement, {}, database_.pages.get_context()), {});
    Bytes batch;
    for (size_t offset = 0; offset < data.size(); offset += chunk_size)
      parser.parse_data(data.substr(offset, chunk_size), batch);
    parser.finish_data(batch);
    return batch;
  }

  void expect_rows(std::string_view statement, std::string_view data,
                   const std::vector<std::string>& expected_rows) {
    for (size_t chunk_size = 1; chunk_size < data.size(); ++chunk_size) {
      EXPECT_EQ(parse_in_chunks(statement, data, chunk_size), parse_in_chunks(statement, data, data.size()))
          << chunk_size;
    }
    database_.run_query(statement, data);
    EXPECT_EQ(database_.run_query("SELECT * FROM notes"), expected_rows);
  }

  TestDatabase database_;
};

TEST_F(CopyTest, ReadsTextFormatInAnyChunks) {
  expect_rows("COPY notes FROM STDIN", "1\t\\N\n2\ta\\tb\\101\\x42\\\\\n3\t中\\\n文\n\\.\nignored",
              {"1|NULL", "2|a\tbAB\\", "3|中\n文"});
}

TEST_F(CopyTest, ReadsCsvFormatInAnyChunks) {
  expect_rows("COPY notes FROM STDIN (FORMAT csv, HEADER match)",
              "id,body\r\n1,\r\n2,\"\"\r\n3,\"a,\"\"b\r\n\\.\r\n\"\r\n4,last",
              {"1|NULL", "2|", "3|a,\"b\r\n\\.\r\n", "4|last"});
}

TEST_F(CopyTest, ErrorNamesLineAndColumn) {
  try {
    database_.run_query("COPY notes FROM STDIN CSV", "1,a\nx,b\n");
    FAIL();
  } catch (const SqlError& error) {
    EXPECT_EQ(error.code, "22P02");
    EXPECT_EQ(error.context, "COPY notes, line 2, column id");
  }
}

TEST_F(CopyTest, LimitsLineSize) {
  EXPECT_EQ(
      database_.get_error_code("COPY notes FROM STDIN CSV", "1,\"" + std::string(128 * kMebibyte, '\n')),
      "54000");
}

TEST_F(CopyTest, WritesBothFormats) {
  database_.run_query(R"(INSERT INTO notes VALUES (1, NULL), (2, ''), (3, E'a"\t\\\n'))");
  EXPECT_THAT(database_.run_query("COPY notes TO STDOUT"),
              ElementsAre("1\t\\N\n", "2\t\n", "3\ta\"\\t\\\\\\n\n"));
  EXPECT_THAT(database_.run_query("COPY notes TO STDOUT CSV"),
              ElementsAre("1,\n", "2,\"\"\n", "3,\"a\"\"\t\\\n\"\n"));
}

TEST_F(CopyTest, IgnoresByteOrderMarkAndTrailingBlankLines) {
  const std::vector<std::pair<std::string, std::string>> files = {
      {"", "a\t1\nb\t2\n"},
      {"CSV", "a,1\r\nb,2\r\n"},
      {"CSV", "\"a\",1\n\"b\",2\n"},
      {"CSV HEADER", "id,body\na,1\nb,2\n"},
      {"(FORMAT csv, HEADER match)", "\"id\",\"body\"\r\na,1\r\nb,2\r\n"}};
  for (const auto& [options, data] : files) {
    for (const char* prefix : {"", "\uFEFF"}) {
      for (const char* suffix : {"", "\n", "\r\n", "\n\n\n", "\r\n\r\n", "  "}) {
        database_.run_query("DROP TABLE notes; CREATE TABLE notes (id text PRIMARY KEY, body text)");
        expect_rows("COPY notes FROM STDIN " + options, prefix + data + suffix, {"a|1", "b|2"});
      }
    }
  }
}

TEST_F(CopyTest, TrailingBlankLineOfOneColumnIsRowIfValid) {
  const auto load_rows = [&](std::string_view column, const std::string& options) {
    database_.run_query(fmt::format("DROP TABLE notes; CREATE TABLE notes (id {})", column));
    database_.run_query("COPY notes FROM STDIN " + options, "1\n\n");
    return database_.run_query("SELECT * FROM notes ORDER BY id");
  };
  EXPECT_THAT(load_rows("text", ""), ElementsAre("", "1"));
  EXPECT_THAT(load_rows("int", "CSV"), ElementsAre("1", "NULL"));
  EXPECT_THAT(load_rows("int", ""), ElementsAre("1"));
  EXPECT_THAT(load_rows("text PRIMARY KEY", "CSV"), ElementsAre("1"));
}

TEST_F(CopyTest, ConstraintErrorCountsQuotedLineBreaks) {
  for (const char* data : {"1,a\n2,\"b\nc\"\n1,d\n", "3,a\n4,\"b\nc\"\n,d\n"}) {
    EXPECT_THAT([&] { database_.run_query("COPY notes FROM STDIN CSV", data); },
                testing::Throws<SqlError>(testing::Field(&SqlError::context, "COPY notes, line 4")));
  }
}

TEST_F(CopyTest, RejectsBlankLineBeforeRow) {
  EXPECT_THAT([&] { database_.run_query("COPY notes (body, id) FROM STDIN CSV", "a,1\n\n\nb,2\n"); },
              testing::Throws<SqlError>(testing::Field(&SqlError::context, "COPY notes, line 2")));
  EXPECT_EQ(database_.get_error_code("COPY notes FROM STDIN CSV", "1,a\r\n\n2,b\r\n"), "22P04");
  EXPECT_EQ(database_.get_error_code("COPY notes (id) FROM STDIN CSV", "1\n\n2\n"), "23502");
}

TEST_F(CopyTest, ErrorNamesUtf16) {
  using std::string_view_literals::operator""sv;
  for (const std::string_view data : {"\xFF\xFEi\0\n\0"sv, "\xFE\xFF\0i\0\n"sv, "i\0\n\0"sv, "\0i\0\n"sv}) {
    EXPECT_THAT([&] { parse_in_chunks("COPY notes FROM STDIN CSV HEADER", data, 1); },
                testing::ThrowsMessage<SqlError>(testing::HasSubstr("UTF-16")));
  }
}

TEST_F(CopyTest, ExportedValueKeepsItsByteOrderMark) {
  for (const std::string options : {"", "CSV"}) {
    database_.run_query("TRUNCATE notes; INSERT INTO notes VALUES (1, '\uFEFFx')");
    const std::string data = database_.run_query("COPY notes (body, id) TO STDOUT " + options).at(0);
    database_.run_query("TRUNCATE notes");
    expect_rows("COPY notes (body, id) FROM STDIN " + options, data, {"1|\uFEFFx"});
  }
}

}  // namespace
}  // namespace redoguard::sql
