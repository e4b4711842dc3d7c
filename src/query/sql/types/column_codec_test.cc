#include "query/sql/types/column_codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "query/sql/test_database.h"
#include "query/sql/types/compression.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

// Random bytes from `first` to `first + alphabet_size - 1`.
Bytes generate_bytes(size_t size, int first, int alphabet_size) {
  std::mt19937 random(size);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(first + random() % alphabet_size);
  return bytes;
}

Bytes compress_bytes(ByteSpan bytes) {
  Bytes encoded;
  compress_and_append_value(TypeId::kBytea, Value::make_bytes(bytes), encoded);
  return encoded;
}

// The SQLSTATE of reading `encoded`, or an empty string on success.
std::string get_read_error(ByteSpan encoded) try {
  Arena arena;
  std::ignore = take_stored_value(TypeId::kBytea, encoded, arena).get_bytes();
  return {};
} catch (const SqlError& error) {
  return error.code;
}

TEST(CompressionTest, CompressesOnlyWhereItSavesSpace) {
  struct Case {
    Bytes bytes;
    bool is_compressed;
    size_t max_size;
  };
  for (const Case& expected : {Case{generate_bytes(4000, '0', 64), true, 3100},
                               {generate_bytes(4000, '0', 10), true, 2000},
                               {generate_bytes(4000, 0, 256), false, 4007},
                               {Bytes(kMaxValueSize, 'x'), true, 1000},
                               {Bytes(kMinCompressedValueSize, 'x'), true, 30},
                               {Bytes(kMinCompressedValueSize - 1, 'x'), false, kMinCompressedValueSize + 6},
                               {Bytes(127, '\0'), false, 129}}) {
    SCOPED_TRACE(expected.max_size);
    const Bytes encoded = compress_bytes(expected.bytes);
    EXPECT_LE(encoded.size(), expected.max_size);
    Arena arena;
    ByteSpan input = encoded;
    const Value value = take_stored_value(TypeId::kBytea, input, arena);
    EXPECT_TRUE(input.empty());
    EXPECT_EQ(value.find_lazy_bytes() != nullptr && value.find_lazy_bytes()->value.is_compressed(),
              expected.is_compressed);
    EXPECT_EQ(value.get_size(), expected.bytes.size());
    EXPECT_TRUE(value.get_bytes() == expected.bytes);
    Bytes copy;
    append_stored_value(TypeId::kBytea, value, copy);
    EXPECT_EQ(copy, encoded);
  }
}

TEST(CompressionTest, ReadsAValueOfFormat1) {
  ByteSpan input(
      "\x80\x00\x16\x28\xb5\x2f\xfd\x60\x58\x01\x5d\x00\x00\x20\x70\x61\x79\x20\x01\x00\x51\xae\x1c\x11", 24);
  Bytes expected_bytes;
  while (expected_bytes.size() < 600) expected_bytes += "pay ";
  Arena arena;
  EXPECT_EQ(take_stored_value(TypeId::kText, input, arena).get_bytes(), expected_bytes);
}

TEST(CompressionTest, RejectsAMalformedFrame) {
  const Bytes encoded = compress_bytes(generate_bytes(600, '0', 10));
  for (size_t size = 1; size < encoded.size(); ++size) {
    EXPECT_EQ(get_read_error(ByteSpan(encoded).substr(0, size)), "XX001") << "size=" << size;
  }
  // The size of the value, the frame's magic number, and the size that the frame states.
  for (const size_t offset : {2, 7, 12}) {
    Bytes damaged = encoded;
    ++damaged[offset];
    EXPECT_EQ(get_read_error(damaged), "XX001") << "offset=" << offset;
  }
}

class CompressedRowTest : public testing::Test {
 protected:
  CompressedRowTest() {
    database_.run_query("CREATE TABLE t (id int PRIMARY KEY, n int, a text, b varchar(4000), c char(700))");
  }

  TestDatabase database_;
  const std::string message_ = generate_bytes(4000, 'a', 2);
};

TEST_F(CompressedRowTest, ValuesStayCompressedThroughWrites) {
  for (const std::string& query :
       {fmt::format("INSERT INTO t VALUES (1, 0, '{0}', '{0}')", message_), std::string("COPY t FROM STDIN"),
        std::string("UPDATE t SET n = 1, a = b, b = a WHERE id = 1 AND length(a) = 4000"),
        std::string("UPDATE t SET id = 3 WHERE id = 2"),
        fmt::format("INSERT INTO t VALUES (1, 0, '{}') ON CONFLICT (id) DO UPDATE SET b = excluded.a",
                    message_)}) {
    database_.run_query(query, fmt::format("2\t0\t{0}\t{0}\t\\N\n", message_));
    EXPECT_LT(database_.last_record.size(), message_.size()) << query;
  }
  const std::string expected_row = message_ + "|" + message_;
  EXPECT_THAT(database_.run_query("SELECT a, b FROM t"), ElementsAre(expected_row, expected_row));
}

TEST_F(CompressedRowTest, ExpressionsSeeTheDecompressedValue) {
  const std::string prefix = message_.substr(0, 600);
  EXPECT_THAT(database_.run_query(fmt::format(
                  "INSERT INTO t VALUES (1, 0, '{0}', '{0}', '{1}'), (2, 0, '{0}', '{1}', '{1}') RETURNING c",
                  message_, prefix)),
              testing::Each(prefix + std::string(100, ' ')));
  EXPECT_THAT(database_.run_query(fmt::format("SELECT id FROM t WHERE b = '{}'", message_)),
              ElementsAre("1"));
  EXPECT_THAT(database_.run_query("SELECT id FROM t ORDER BY b"), ElementsAre("2", "1"));
  EXPECT_THAT(database_.run_query("SELECT a, count(*), min(b), max(b) FROM t GROUP BY a"),
              ElementsAre(fmt::format("{0}|2|{1}|{0}", message_, prefix)));
  EXPECT_EQ(database_.get_error_code(fmt::format("UPDATE t SET b = '{}x'", message_)), "22001");
}

TEST_F(CompressedRowTest, KeysAreNotCompressed) {
  database_.run_query("CREATE TABLE k (name text)");
  const std::string key = message_.substr(0, 1000);
  database_.run_query(fmt::format("INSERT INTO k VALUES ('{}'); ALTER TABLE k ADD PRIMARY KEY (name)", key));
  EXPECT_THAT(database_.run_query(fmt::format("SELECT name FROM k WHERE name = '{}'", key)),
              ElementsAre(key));
  EXPECT_EQ(database_.get_error_code(fmt::format("INSERT INTO k VALUES ('{}')", message_)), "54000");
}

}  // namespace
}  // namespace redoguard::sql
