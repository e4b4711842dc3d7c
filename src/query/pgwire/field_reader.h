#pragma once

#include <endian.h>

#include "common/base/bytes.h"
#include "query/sql/types/sql_error.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {

// Reads the fields of a frontend message. Methods throw 08P01 for a malformed message.
class FieldReader {
 public:
  explicit FieldReader(ByteSpan body) : remaining_(body) {}

  ByteSpan read_bytes(size_t size) {
    if (size > remaining_.size()) {
      sql::throw_error(sql::sqlstate::kProtocolViolation, "message has {} bytes left for a field of {} bytes",
                       remaining_.size(), size);
    }
    const ByteSpan bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }
  char read_byte() { return read_bytes(1).front(); }
  uint16_t read_uint16() { return be16toh(load_unaligned<uint16_t>(read_bytes(2).data())); }
  uint32_t read_uint32() { return be32toh(load_unaligned<uint32_t>(read_bytes(4).data())); }
  std::string_view read_c_string() {
    const size_t size = remaining_.find('\0');
    if (size == ByteSpan::npos) {
      sql::throw_error(sql::sqlstate::kProtocolViolation, "message has a string without a terminator");
    }
    return read_bytes(size + 1).substr(0, size);
  }
  // Of a prepared statement or a portal.
  std::string_view read_name() {
    constexpr size_t kMaxNameSize = 63;  // PostgreSQL ignores the rest.
    const std::string_view name = read_c_string();
    if (!name.empty()) sql::validate_utf8(name);
    return name.substr(0, kMaxNameSize);
  }
  void check_end() const {
    if (remaining_.empty()) return;
    sql::throw_error(sql::sqlstate::kProtocolViolation, "message has {} bytes after its last field",
                     remaining_.size());
  }

 private:
  ByteSpan remaining_;
};

}  // namespace redoguard
