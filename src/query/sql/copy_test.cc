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
    CopyParser parser(database_.plans.get_plan(statement, {}, database_.pages), {});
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

}  // namespace
}  // namespace redoguard::sql
