#pragma once

#include <cstddef>

namespace redoguard {

// Anonymous memory that uses no physical pages until it is touched, and returns them on destruction. Large
// mappings ask for transparent huge pages.
class MappedMemory {
 public:
  explicit MappedMemory(size_t size);
  ~MappedMemory();
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;

  [[nodiscard]] char* data() const { return data_; }
  [[nodiscard]] size_t size() const { return size_; }

 private:
  char* data_;
  size_t size_;
};

}  // namespace redoguard
