#include "query/sql/executor/spilled_run.h"

#include "query/sql/types/value_codec.h"

namespace redoguard::sql {

bool SpilledRun::append_row(const KeyedRow& row) {
  if (open_block_.size() >= block_size_) finish_block();
  const bool is_first = open_block_.empty();
  append_byte_string(row.key, open_block_);
  append_byte_string(row.row, open_block_);
  return is_first;
}

void SpilledRun::finish_block() {
  blocks_.push_back(file_->append_block(open_block_));
  max_block_size_ = std::max(max_block_size_, open_block_.size());
  open_block_.clear();
}

void SpilledRun::finish_run() {
  if (!open_block_.empty()) finish_block();
  Bytes().swap(open_block_);
  file_->flush_blocks();
}

std::optional<KeyedRow> SpilledRunReader::read_next_row() {
  if (row_offset_ == block_.size()) {
    if (block_index_ == end_index_) return std::nullopt;
    run_->read_block(block_index_++, block_);
    row_offset_ = 0;
  }
  ByteSpan remaining_rows = ByteSpan(block_).substr(row_offset_);
  const KeyedRow row{take_byte_string(remaining_rows), take_byte_string(remaining_rows)};
  row_offset_ = block_.size() - remaining_rows.size();
  return row;
}

}  // namespace redoguard::sql
