#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "common/base/memory_budget.h"
#include "query/sql/types/sql_error.h"

namespace redoguard {

// What one session holds for its client: prepared statements, buffered results and the row that it is
// sending. Beyond kUnchargedSize, all sessions of the process share one budget.
class SessionMemory {
 public:
  using SharedKey = std::pair<const void*, const void*>;

  static constexpr uint64_t kUnchargedSize = 64 * kMebibyte;

  // The share of one object, which must not outlive the session.
  class Reservation {
   public:
    explicit Reservation(SessionMemory& memory) : memory_(memory) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { std::ignore = try_set_size(0); }

    // Throws 53200, and changes nothing, if the budget is exhausted.
    void set_size(uint64_t size) {
      if (try_set_size(size)) return;
      sql::throw_error(sql::sqlstate::kOutOfMemory,
                       "prepared statements and unsent results exceed {} MiB in this session, and a further "
                       "{} MiB in all sessions of the instance",
                       kUnchargedSize / kMebibyte, get_budget().limit / kMebibyte);
    }

    [[nodiscard]] bool try_set_size(uint64_t size) {
      const uint64_t total_size = memory_.total_size_ - size_ + size;
      if (!memory_.charge_.set_size(total_size - std::min(total_size, kUnchargedSize))) return false;
      memory_.total_size_ = total_size;
      size_ = size;
      return true;
    }

   private:
    SessionMemory& memory_;
    uint64_t size_ = 0;
  };

  [[nodiscard]] static MemoryBudget& get_budget() {
    static MemoryBudget budget{.limit = kGibibyte};
    return budget;
  }

  // The same reservation for as long as anybody holds it. `key` has the addresses of the objects that it
  // covers.
  [[nodiscard]] std::shared_ptr<Reservation> get_shared_reservation(SharedKey key) {
    std::weak_ptr<Reservation>& entry = shared_reservations_[key];
    if (std::shared_ptr<Reservation> existing = entry.lock()) return existing;
    std::shared_ptr<Reservation> reservation(new Reservation(*this),
                                             [this, key](const Reservation* released) {
                                               shared_reservations_.erase(key);
                                               delete released;
                                             });
    entry = reservation;
    return reservation;
  }

 private:
  absl::flat_hash_map<SharedKey, std::weak_ptr<Reservation>> shared_reservations_;
  MemoryCharge charge_{get_budget()};
  uint64_t total_size_ = 0;
};

}  // namespace redoguard
