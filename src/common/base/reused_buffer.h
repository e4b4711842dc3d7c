#pragma once

#include <cstddef>

namespace redoguard {

// Empties a reused buffer, and frees it if it has grown past `max_retained_size` bytes.
template <typename Container>
void clear_buffer(Container& buffer, size_t max_retained_size) {
  buffer.clear();
  if (buffer.capacity() * sizeof(typename Container::value_type) > max_retained_size) buffer.shrink_to_fit();
}

}  // namespace redoguard
