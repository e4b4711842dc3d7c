#pragma once

#include <boost/endian/conversion.hpp>

#include "common/base/bytes.h"

namespace redoguard::sql {

template <typename Integer>
void append_big_endian(Integer integer, Bytes& output) {
  output.append(get_object_bytes(boost::endian::native_to_big(integer)));
}

template <typename Integer>
[[nodiscard]] Integer load_big_endian(const char* source) {
  return boost::endian::big_to_native(load_unaligned<Integer>(source));
}

// Reverses the memcmp order of a self-delimiting encoding that starts at `offset`.
inline void invert_bytes(Bytes& bytes, size_t offset) {
  for (; offset < bytes.size(); ++offset) bytes[offset] = static_cast<char>(~bytes[offset]);
}

}  // namespace redoguard::sql
