#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <mutex>
#include <optional>

namespace redoguard {

// The callbacks that wait for the log's loop, so that another thread can fail them if that loop stalls. Each
// runs once. Thread-safe.
template <typename Outcome>
class CallbackRegistry {
 public:
  using Callback = std::function<void(Outcome)>;

  // Returns the callback for the loop. While the registry is closed, passes the refusal to `callback` and
  // returns nullptr.
  [[nodiscard]] Callback register_callback(Callback callback) {
    std::unique_lock lock(mutex_);
    if (std::optional<Outcome> refusal = refusal_) {
      lock.unlock();
      callback(std::move(*refusal));
      return nullptr;
    }
    callbacks_.emplace(++last_id_, std::move(callback));
    return [this, id = last_id_](Outcome outcome) { run_callback(id, std::move(outcome)); };
  }

  // Passes `failure` to the registered callbacks, and `refusal` to later ones until open_registry.
  void close_registry(const Outcome& failure, const Outcome& refusal) {
    std::unique_lock lock(mutex_);
    refusal_.emplace(refusal);
    const auto callbacks = std::exchange(callbacks_, {});
    lock.unlock();
    // The simulator needs a deterministic order.
    for (const auto& [id, callback] : std::map(callbacks.begin(), callbacks.end())) callback(failure);
  }

  void open_registry() {
    const std::lock_guard lock(mutex_);
    refusal_.reset();
  }

 private:
  void run_callback(uint64_t id, Outcome outcome) {
    std::unique_lock lock(mutex_);
    const auto node = callbacks_.extract(id);
    lock.unlock();
    if (node) node.mapped()(std::move(outcome));
  }

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Callback> callbacks_;
  uint64_t last_id_ = 0;
  std::optional<Outcome> refusal_;
};

}  // namespace redoguard
