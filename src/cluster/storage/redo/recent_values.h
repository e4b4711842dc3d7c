#pragma once

#include <mutex>

#include "cluster/storage/redo/verified_read.h"

namespace redoguard::storage {

// A ring buffer with the newest bytes of one stream. Clients mostly read what was just written, and disk
// reads of those values would compete with the appends. It is filled only while values are being read.
// Thread-safe.
class RecentValues {
 public:
  explicit RecentValues(size_t capacity) : capacity_(capacity) {}

  // `frames` start at `offset`. Unless they continue the previous ones, those are dropped.
  void append_frames(RedoOffset offset, ByteSpan frames);
  // Returns false unless the buffer has the value of `read`, with its checksum.
  [[nodiscard]] bool copy_value(const VerifiedRead& read);

 private:
  const size_t capacity_;
  std::mutex mutex_;
  std::unique_ptr<char[]> buffer_;
  RedoOffset start_;
  RedoOffset end_;
  RedoOffset fill_limit_;  // Frames from this offset on are not copied, unless a read moves it.
};

}  // namespace redoguard::storage
