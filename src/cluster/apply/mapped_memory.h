#pragma once

#include <cstddef>
#include <thread>

namespace redoguard {

// Anonymous memory that is returned on destruction. Large mappings ask for transparent huge pages, and get
// and return them in the background.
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
  std::jthread prefault_thread_;
};

}  // namespace redoguard
