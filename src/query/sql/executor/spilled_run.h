#pragma once

// Rows in the blocks of a TemporaryFile. Every operator that spills uses this format.

#include <deque>
#include <optional>

#include "query/sql/executor/temporary_file.h"

namespace redoguard::sql {

struct KeyedRow {
  ByteSpan key;
  ByteSpan row;
};

// A sequence of rows. Several runs can share a file.
class SpilledRun {
 public:
  // The size at which a block that is read in sequence ends.
  static constexpr size_t kSequentialBlockSize = 128 * kKibibyte;

  explicit SpilledRun(std::shared_ptr<TemporaryFile> file, size_t block_size = kSequentialBlockSize)
      : file_(std::move(file)), block_size_(block_size) {}

  // Returns whether the row is the first of a block.
  bool append_row(const KeyedRow& row);
  // Precedes the remaining methods. It may be repeated.
  void finish_run();
  [[nodiscard]] size_t get_block_count() const { return blocks_.size(); }
  [[nodiscard]] size_t get_max_block_size() const { return max_block_size_; }
  void read_block(size_t index, Bytes& bytes) const { file_->read_block(blocks_[index], bytes); }

 private:
  void finish_block();

  std::shared_ptr<TemporaryFile> file_;
  size_t block_size_;
  size_t max_block_size_ = 0;
  Bytes open_block_;
  std::deque<TemporaryFile::Block> blocks_;
};

class SpilledRunReader {
 public:
  explicit SpilledRunReader(const SpilledRun& run) : SpilledRunReader(run, 0, run.get_block_count()) {}
  // Reads only some blocks.
  SpilledRunReader(const SpilledRun& run, size_t begin_index, size_t end_index)
      : run_(&run), block_index_(begin_index), end_index_(end_index) {}

  // The result is valid until the next call, unless the reader is moved.
  [[nodiscard]] std::optional<KeyedRow> read_next_row();

 private:
  const SpilledRun* run_;
  size_t block_index_;
  size_t end_index_;
  Bytes block_;
  size_t row_offset_ = 0;
};

}  // namespace redoguard::sql
