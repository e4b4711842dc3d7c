#include "query/sql/executor/binary_copy.h"

#include <endian.h>

#include "query/sql/types/sql_error.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr size_t kBinarySignatureSize = 11;
constexpr size_t kMaxBinaryRowSize = 128 * kMebibyte;

uint32_t take_copy_integer(ByteSpan& data) {
  return be32toh(load_unaligned<uint32_t>(take_bytes(data, sizeof(uint32_t)).data()));
}

}  // namespace

void BinaryCopyReader::append_data(ByteSpan data) {
  buffer_.erase(0, std::exchange(offset_, 0)).append(data);
}

bool BinaryCopyReader::read_header() {
  if (buffer_.size() < kBinaryCopyHeader.size()) return false;
  ByteSpan data = buffer_;
  if (take_bytes(data, kBinarySignatureSize) != kBinaryCopyHeader.substr(0, kBinarySignatureSize))
    throw_error(sqlstate::kBadCopyFileFormat, "COPY file signature not recognized");
  if (take_copy_integer(data) >> 16 != 0)
    throw_error(sqlstate::kBadCopyFileFormat, "unrecognized critical flags in COPY file header");
  const size_t extension_size = take_copy_integer(data);
  if (extension_size > kMaxBinaryRowSize)
    throw_error(sqlstate::kBadCopyFileFormat, "invalid COPY file header (wrong length)");
  if (data.size() < extension_size) return false;
  offset_ = kBinaryCopyHeader.size() + extension_size;
  has_header_ = true;
  return true;
}

bool BinaryCopyReader::read_row() {
  if (!has_header_ && !read_header()) return false;
  if (!has_trailer_ && ByteSpan(buffer_).substr(offset_).starts_with(kBinaryCopyTrailer)) {
    has_trailer_ = true;
    offset_ += kBinaryCopyTrailer.size();
  }
  ByteSpan data = ByteSpan(buffer_).substr(offset_);
  if (has_trailer_ && !data.empty())
    throw_error(sqlstate::kBadCopyFileFormat, "received copy data after EOF marker");
  if (data.size() < sizeof(uint16_t)) return false;
  const size_t field_count = be16toh(load_unaligned<uint16_t>(take_bytes(data, sizeof(uint16_t)).data()));
  if (field_count != fields_.size())
    throw_error(sqlstate::kBadCopyFileFormat, "row field count is {}, expected {}", field_count,
                fields_.size());
  add_current_cost(WorkMeter::kOperandCost * field_count);
  size_t row_size = 0;
  for (std::optional<ByteSpan>& field : fields_) {
    if (data.size() < sizeof(uint32_t)) return false;
    const auto size = static_cast<int32_t>(take_copy_integer(data));
    field.reset();
    if (size == -1) continue;
    if (size < 0) throw_error(sqlstate::kBadCopyFileFormat, "invalid field size");
    row_size += size;
    if (row_size > kMaxBinaryRowSize)
      throw_error(sqlstate::kProgramLimitExceeded, "COPY row exceeds the limit of {} bytes",
                  kMaxBinaryRowSize);
    if (std::ssize(data) < size) return false;
    field = take_bytes(data, size);
  }
  add_current_cost(WorkMeter::kRowCost + row_size);
  offset_ = buffer_.size() - data.size();
  return true;
}

void BinaryCopyReader::finish_data() const {
  if (!has_header_) throw_error(sqlstate::kBadCopyFileFormat, "COPY file signature not recognized");
  if (offset_ < buffer_.size()) throw_error(sqlstate::kBadCopyFileFormat, "unexpected EOF in COPY data");
}

}  // namespace redoguard::sql
