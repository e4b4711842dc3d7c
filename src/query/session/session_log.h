#pragma once

// The log lines that clients cause. A separate thread writes them, so a blocked log delays no session.

#include <spdlog/common.h>

#include <mutex>

#include "query/session/transaction.h"

namespace redoguard {

// Replaces each literal by "?", removes comments, and keeps kMaxReportedQueryLength characters of `text`.
[[nodiscard]] std::string remove_literals(std::string_view text);

// Admits kMaxLineCount slow transactions per second, and each that took twice as long as all of those: the
// transactions that it has delayed must not displace it. Thread-safe.
class SlowTransactionLimiter {
 public:
  static constexpr uint32_t kMaxLineCount = 10;

  // Returns the number of refusals since the last admission, or nullopt for a refusal.
  [[nodiscard]] std::optional<uint64_t> admit_transaction(TimePoint now, Duration duration);

 private:
  std::mutex mutex_;
  TimePoint interval_end_;
  uint32_t line_count_ = 0;
  Duration max_duration_{};
  uint64_t refusal_count_ = 0;
};

void write_session_log(spdlog::level::level_enum level, std::string_view line);
// Logs "EVENT: pid=... user=... application=... FIELDS".
void log_session_event(const SessionContext& context, std::string_view event, std::string_view fields);
// Logs nothing for a transaction that is known not to be committed.
void log_schema_changes(const SessionContext& context, const ProgramBuilder& program,
                        const CommitResult& result);
// Logs `transaction` if it was slow, and resets the times in SessionActivity.
void record_transaction_end(SessionContext& context, const Transaction& transaction);

}  // namespace redoguard
