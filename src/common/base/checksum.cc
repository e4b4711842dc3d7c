#include "common/base/checksum.h"

#include <isa-l/crc.h>

namespace redoguard {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_checksum) {
  uint32_t state = ~preceding_checksum;
  while (!bytes.empty()) {
    // crc32_iscsi takes the length as int and does not modify the buffer.
    const ByteSpan chunk = bytes.substr(0, kGibibyte);
    state = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(chunk.data())),
                        static_cast<int>(chunk.size()), state);
    bytes.remove_prefix(chunk.size());
  }
  return ~state;
}

}  // namespace redoguard
