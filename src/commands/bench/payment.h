#pragma once

#include <bit>
#include <deque>
#include <span>
#include <string_view>

#include "commands/bench/settings.h"

namespace redoguard::bench {

enum class Outcome : uint8_t {
  kAcknowledged = 1,  // COMMIT succeeded.
  kDuplicate = 2,     // An attempt had an unknown outcome, and a later one found its primary key.
  kRefused = 3,       // Definitely not committed.
  kUnknown = 4,       // Unresolved when the run ended.
};

// In place of PaymentRecord::amount.
inline constexpr uint32_t kOverdraftMarker = UINT32_MAX;
// No sum of ordinary payments reaches it.
inline constexpr int64_t kOverdraftLimit = 100'000'000'000'000;

// What the client knows about one payment. The file of `--record` is an array of these.
struct PaymentRecord {
  uint64_t payment_id = 0;
  int64_t scheduled_time_ns = 0;  // CLOCK_MONOTONIC.
  uint32_t send_delay_us = 0;     // From the scheduled time to the last attempt, rounded down.
  uint32_t latency_us = 0;        // From the scheduled time to the last answer, rounded up.
  uint32_t debtor_id = 0;
  uint32_t creditor_id = 0;
  uint32_t amount = 0;      // 0 for an overdraft.
  uint16_t generation = 0;  // The number of table rotations before the payment.
  uint8_t endpoint_index = 0;
  Outcome outcome = Outcome::kUnknown;

  [[nodiscard]] bool is_overdraft() const { return amount == kOverdraftMarker; }
  [[nodiscard]] int64_t get_sent_amount() const { return is_overdraft() ? 10 * kOverdraftLimit : amount; }
  // The server must refuse an overdraft, so that is no failure.
  [[nodiscard]] bool is_rejected() const { return outcome == Outcome::kRefused && is_overdraft(); }
  [[nodiscard]] bool is_committed() const {
    return outcome == Outcome::kAcknowledged || outcome == Outcome::kDuplicate;
  }
  [[nodiscard]] TimePoint get_scheduled_time() const { return TimePoint(Duration(scheduled_time_ns)); }
  [[nodiscard]] TimePoint get_finish_time() const {
    return get_scheduled_time() + std::chrono::microseconds(latency_us);
  }
};
static_assert(sizeof(PaymentRecord) == 40);

using PaymentRecords = std::deque<PaymentRecord>;

// A payment_id has the layout of workloads/payment.pgbench: run_id, sender_id, sequence number.
inline constexpr int kRunShift = 50;
inline constexpr int kSenderShift = 34;
inline constexpr uint64_t kSequenceMask = (uint64_t{1} << kSenderShift) - 1;
// The pgbench script uses the run_id values below this.
inline constexpr uint64_t kFirstRunId = 4096;
inline constexpr uint64_t kLastRunId = 8191;

constexpr uint64_t make_payment_id(uint64_t run_id, uint64_t sender_id, uint64_t sequence) {
  return (run_id << kRunShift) + (sender_id << kSenderShift) + sequence;
}

// With several ledgers, the ledger's index precedes sender_id and takes its bits from the sequence number.
constexpr uint64_t add_ledger_index(uint64_t payment_id, uint64_t ledger_index, uint32_t ledger_count) {
  const int bit_count = std::bit_width(ledger_count - 1);
  const uint64_t sender_bits = payment_id % (uint64_t{1} << kRunShift) & ~kSequenceMask;
  return payment_id - sender_bits + (((ledger_index << kRunShift) + sender_bits) >> bit_count);
}

// Fills `message` with printable characters other than the apostrophe, as a function of `seed` and
// `payment_id`.
void generate_message(uint64_t seed, uint64_t payment_id, std::span<char> message);

enum class ErrorClass : uint8_t {
  kConflict,      // Not committed; send it again.
  kRefusal,       // Not committed; the server is unavailable or overloaded.
  kReadOnly,      // Not committed; the endpoint is not a primary.
  kDuplicateKey,  // Not committed by this attempt; the key exists.
  kUnknownOutcome,
  kUnexpected,  // Not committed; the workload must not cause this error.
};

// An empty `sqlstate` stands for a lost connection.
[[nodiscard]] ErrorClass classify_error(std::string_view sqlstate);

}  // namespace redoguard::bench
