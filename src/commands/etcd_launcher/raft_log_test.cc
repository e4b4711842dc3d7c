#include "commands/etcd_launcher/raft_log.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"

namespace redoguard {
namespace {

// A protobuf message whose fields 1, 2, ... are `values`.
Bytes encode_integers(std::initializer_list<uint64_t> values) {
  Bytes bytes;
  int field_number = 0;
  for (uint64_t value : values) {
    bytes += static_cast<char>(++field_number * 8);
    for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
    bytes += static_cast<char>(value);
  }
  return bytes;
}

class RaftLogTest : public testing::Test {
 protected:
  RaftLogTest() { append_record(1, encode_integers({kMemberId, 77})); }

  void append_record(uint64_t type, const Bytes& data) {
    checksum_ = compute_crc32c(data, checksum_);
    const Bytes record = encode_integers({type, checksum_}) + '\x1a' + static_cast<char>(data.size()) + data;
    const uint64_t padding_size = round_up(record.size(), 8) - record.size();
    content_ += get_object_bytes(record.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56));
    content_ += record + Bytes(padding_size, '\0');
  }
  void append_entry(RaftPosition entry) { append_record(2, encode_integers({0, entry.term, entry.index})); }
  void append_snapshot(RaftPosition entry) { append_record(5, encode_integers({entry.index, entry.term})); }
  [[nodiscard]] RaftLogSummary summarize_log() const {
    RaftLogSummary summary;
    summarize_raft_log_file(content_, summary);
    return summary;
  }

  static constexpr uint64_t kMemberId = 0xF123456789ABCDEF;
  Bytes content_;
  uint32_t checksum_ = 0;
};

TEST_F(RaftLogTest, LastEntryFollowsTruncationsAndInstalledSnapshots) {
  append_entry({2, 300});
  append_entry({3, 200});
  append_snapshot({2, 150});
  EXPECT_EQ(summarize_log().last_entry, (RaftPosition{3, 200}));
  append_snapshot({4, 900});
  content_ += Bytes(64, '\0');
  EXPECT_EQ(summarize_log().last_entry, (RaftPosition{4, 900}));
  EXPECT_EQ(summarize_log().member_id, kMemberId);
  EXPECT_FALSE(summarize_log().is_damaged);
}

TEST_F(RaftLogTest, VoteChangesTheChecksum) {
  const uint32_t earlier_checksum = summarize_log().checksum;
  append_record(3, encode_integers({5, 9, 0}));
  EXPECT_NE(summarize_log().checksum, earlier_checksum);
}

TEST_F(RaftLogTest, StopsAtATornOrCorruptRecord) {
  append_entry({2, 1});
  const size_t damage_offset = content_.size() + 12;
  append_entry({2, 2});
  content_[damage_offset] ^= 1;
  for (const size_t size : {content_.size(), damage_offset}) {
    content_.resize(size);
    EXPECT_TRUE(summarize_log().is_damaged);
    EXPECT_EQ(summarize_log().last_entry, (RaftPosition{2, 1}));
  }
}

}  // namespace
}  // namespace redoguard
