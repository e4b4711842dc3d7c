#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/writer/transaction.h"
#include "cluster/writer/value_storage.h"

namespace redoguard {

// The referenced values that one transaction has read from the site's storage. They are immutable, so later
// runs of the transaction use them too.
class FetchedValues : public std::enable_shared_from_this<FetchedValues> {
 public:
  // nullptr unless the value has arrived.
  [[nodiscard]] const SharedBytes* find_value(const ValueReference& reference);
  // The next send_requests asks for the value, unless it is here or on its way.
  void request_value(const ValueReference& reference);
  // `on_idle` runs when no request is pending any more, unless the cache is destroyed first.
  void send_requests(ValueStorage& storage, const std::function<void()>& on_idle);
  // Drops the values that were last found before the previous call.
  void release_old_values();

  [[nodiscard]] bool is_waiting() const { return pending_request_count_ > 0; }
  // The error of a request that failed since the last call. Its values count as not requested.
  [[nodiscard]] std::optional<Error> take_failure() { return std::exchange(failure_, std::nullopt); }
  // Includes the requested values.
  [[nodiscard]] uint64_t get_size() const { return size_; }

 private:
  struct Entry {
    std::optional<SharedBytes> bytes;
    uint64_t release_count = UINT64_MAX;  // That of the cache when the value was last found.
  };

  void process_response(std::span<const ValueReference> references, const Result<SharedBytes>& bytes);

  absl::flat_hash_map<ValueReference, Entry> entries_;
  std::vector<ValueReference> unsent_references_;
  std::optional<Error> failure_;
  uint64_t size_ = 0;
  uint64_t release_count_ = 0;
  size_t pending_request_count_ = 0;
};

inline FetchedValues& provide_fetched_values(WriterTransaction& transaction) {
  if (!transaction.values) transaction.values = std::make_shared<FetchedValues>();
  return *transaction.values;
}

}  // namespace redoguard
