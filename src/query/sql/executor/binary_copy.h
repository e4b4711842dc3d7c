#pragma once

// The framing of COPY's binary format. Throws SqlError.

#include <optional>
#include <span>
#include <vector>

#include "common/base/bytes.h"

namespace redoguard::sql {

// The signature, the flags and the size of the header extension.
inline constexpr ByteSpan kBinaryCopyHeader{"PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19};
inline constexpr ByteSpan kBinaryCopyTrailer = "\377\377";

// Splits a stream, which may arrive in any parts, into rows.
class BinaryCopyReader {
 public:
  explicit BinaryCopyReader(size_t column_count) : fields_(column_count) {}

  void append_data(ByteSpan data);
  // Whether another row is complete. Its fields are valid until the next call of either method.
  [[nodiscard]] bool read_row();
  [[nodiscard]] std::span<const std::optional<ByteSpan>> get_fields() const { return fields_; }
  // Throws if the data ends inside the header or a row. As in PostgreSQL, the trailer is optional.
  void finish_data() const;

 private:
  [[nodiscard]] bool read_header();

  Bytes buffer_;
  size_t offset_ = 0;
  bool has_header_ = false;
  bool has_trailer_ = false;
  std::vector<std::optional<ByteSpan>> fields_;  // nullopt is NULL.
};

}  // namespace redoguard::sql
