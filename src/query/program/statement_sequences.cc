#include "query/program/statement_sequences.h"

#include <algorithm>

namespace redoguard {
namespace {

// The ranges with this key hold the 2200H of a sequence: `first_value` is its identifier, `increment` the
// next bytes of the message, and `count` is 1.
constexpr uint64_t kFailureKey = 4;
// Those with this key hold the answers of get_last_sequence_id.
constexpr uint64_t kLastSequenceKey = 6;

void record_failure(uint64_t sequence_id, std::string_view message, SequenceValues& values) {
  for (size_t offset = 0; offset < message.size(); offset += sizeof(int64_t)) {
    sql::SequenceRange& range =
        values.emplace_back(sql::SequenceRange{kFailureKey, static_cast<int64_t>(sequence_id), 0, 1});
    message.copy(reinterpret_cast<char*>(&range.increment), sizeof(int64_t), offset);
  }
}

void repeat_recorded_failure(uint64_t sequence_id, const SequenceValues& values) {
  std::string message;
  for (const sql::SequenceRange& range : values) {
    if (range.sequence_id == kFailureKey && static_cast<uint64_t>(range.first_value) == sequence_id)
      message += get_object_bytes(range.increment);
  }
  if (!message.empty())
    throw sql::SqlError(sql::sqlstate::kSequenceGeneratorLimitExceeded,
                        message.substr(0, message.find('\0')));
}

}  // namespace

SequenceValues decode_sequence_values(ByteSpan bytes) {
  SequenceValues values;
  for (; bytes.size() >= sizeof(sql::SequenceRange); bytes.remove_prefix(sizeof(sql::SequenceRange))) {
    if (const auto range = load_unaligned<sql::SequenceRange>(bytes.data()); range.count > 0)
      values.push_back(range);
  }
  return values;
}

uint64_t count_taken_values(const SequenceValues& values, uint64_t sequence_id) {
  uint64_t count = 0;
  for (const sql::SequenceRange& range : values) count += range.sequence_id == sequence_id ? range.count : 0;
  return count;
}

int64_t get_taken_value(const SequenceValues& values, uint64_t sequence_id, uint64_t index) {
  auto range = values.begin();
  for (; range->sequence_id != sequence_id || index >= range->count; ++range)
    index -= range->sequence_id == sequence_id ? range->count : 0;
  return range->get_value(index);
}

template <typename Supply>
sql::SequenceRange StatementSequences::take_answer(uint64_t key, const Supply& supply_answer) {
  // Concurrent sessions can divide the values of a statement into many ranges.
  constexpr size_t kMaxRangeCount = size_t{1} << 21;
  auto cursor = std::ranges::find(cursors_, key, &Cursor::key);
  if (cursor == cursors_.end()) cursor = cursors_.insert(cursor, {key});
  if (cursor->used_count == 0 || cursor->used_count == values_[cursor->range_index].count) {
    size_t index =
        has_remaining_values() ? cursor->range_index + (cursor->used_count == 0 ? 0 : 1) : values_.size();
    while (index < values_.size() && values_[index].sequence_id != key) ++index;
    if (index == values_.size()) {
      if (supplier_ == nullptr) sql::throw_unsupported("a sequence function in this statement");
      if (index == kMaxRangeCount) {
        sql::throw_error(sql::sqlstate::kProgramLimitExceeded,
                         "a statement can take at most {} ranges of sequence values", kMaxRangeCount);
      }
      const sql::SequenceRange answer = supply_answer();
      ++value_count_;
      if (cursor->used_count > 0 && values_[cursor->range_index].extend_range(answer)) {
        index = cursor->range_index;
      } else {
        values_.push_back(answer);
      }
    }
    if (index != cursor->range_index) *cursor = {key, index, 0, cursor->total_count};
  }
  ++answer_count_;
  ++cursor->total_count;
  sql::SequenceRange answer = values_[cursor->range_index];
  answer.first_value = answer.get_value(cursor->used_count++);
  return answer;
}

StatementSequences::StatementSequences(SequenceValues& values, sql::SequenceSource* supplier)
    : values_(values), supplier_(supplier) {
  for (const sql::SequenceRange& range : values) {
    has_failure_ |= range.sequence_id == kFailureKey;
    if (range.sequence_id != kFailureKey) value_count_ += range.count;
  }
}

int64_t StatementSequences::take_next_value(uint64_t sequence_id, ByteSpan sequence) {
  const auto supply_answer = [&] {
    if (has_failure_) repeat_recorded_failure(sequence_id, values_);
    try {
      return sql::SequenceRange{sequence_id, supplier_->take_next_value(sequence_id, sequence), 0, 1};
    } catch (const sql::SqlError& error) {
      if (error.code != sql::sqlstate::kSequenceGeneratorLimitExceeded) throw;
      record_failure(sequence_id, error.what(), values_);
      has_failure_ = true;
      throw;
    }
  };
  last_value_ = take_answer(sequence_id, supply_answer).first_value;
  last_id_ = sequence_id;
  return *last_value_;
}

uint64_t StatementSequences::get_last_sequence_id() {
  if (last_value_) return last_id_;
  const auto supply_answer = [this] {
    return sql::SequenceRange{kLastSequenceKey, static_cast<int64_t>(supplier_->get_last_sequence_id()), 0,
                              1};
  };
  return static_cast<uint64_t>(take_answer(kLastSequenceKey, supply_answer).first_value);
}

uint64_t StatementSequences::get_taken_count(uint64_t sequence_id) const {
  const auto* cursor = std::ranges::find(cursors_, sequence_id, &Cursor::key);
  return cursor == cursors_.end() ? 0 : cursor->total_count;
}

std::optional<int64_t> StatementSequences::find_current_value(uint64_t sequence_id) {
  if (sequence_id == 0 && last_value_) return last_value_;
  if (const auto* cursor = std::ranges::find(cursors_, sequence_id, &Cursor::key);
      sequence_id != 0 && cursor != cursors_.end() && cursor->total_count > 0)
    return values_[cursor->range_index].get_value(cursor->used_count - 1);
  const uint64_t value_key = sequence_id & ~uint64_t{1};
  const uint64_t presence_key = value_key ^ 2;
  const auto take_number = [&](uint64_t key, auto convert_value) {
    return take_answer(key,
                       [&] {
                         return sql::SequenceRange{
                             key, convert_value(supplier_->find_current_value(sequence_id)), 0, 1};
                       })
        .first_value;
  };
  if (take_number(presence_key, [](std::optional<int64_t> value) { return value ? 1 : 0; }) == 0)
    return std::nullopt;
  return take_number(value_key, [](std::optional<int64_t> value) { return value.value_or(0); });
}

}  // namespace redoguard
