#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "common/base/bytes.h"

namespace redoguard::sql {

// Stored values that a scan will probably read, and that another thread decompresses meanwhile. The scan
// never waits for that thread, and no result depends on it.
class DecompressionBatch {
 public:
  // Further values are left to the scan.
  static constexpr size_t kMaxOutputSize = 2 * kMebibyte;

  // While it exists, decompress_value on the creating thread uses the results of the batch.
  class Registration {
   public:
    explicit Registration(std::shared_ptr<DecompressionBatch> batch);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

   private:
    std::shared_ptr<DecompressionBatch> batch_;
  };

  // Ignores the values that are no Zstandard frames.
  explicit DecompressionBatch(std::span<const SharedBytes> stored_values);

  // On any thread. It starts with the last value, so that it repeats little of the scan's own work.
  void decompress_values();
  // The content of `frame`, if that is a finished value of a batch which this thread has registered.
  [[nodiscard]] static std::optional<ByteSpan> take_result(ByteSpan frame);

 private:
  enum class State : uint8_t { kPending, kClaimed, kFinished };
  struct Entry {
    SharedBytes frame;  // Its address identifies it, because this reference keeps that from being reused.
    std::span<char> output;
    std::atomic<State> state = State::kPending;
  };
  struct ThreadIndex;

  static ThreadIndex& get_thread_index();

  std::deque<Entry> entries_;
  std::unique_ptr<char[]> output_;
};

}  // namespace redoguard::sql
