#include "query/session/session_log.h"

#include <absl/strings/escaping.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include "common/base/thread_setup.h"
#include "query/sql/parser/scanner.h"
#include "query/sql/types/text.h"

namespace redoguard {
namespace {

constexpr size_t kMaxQueuedLineCount = 4096;
constexpr size_t kMaxLoggedStatementCount = 8;

// Escapes quotes and control characters, so that a client's text cannot forge a field or a line.
std::string quote_text(const std::string& text) { return '"' + absl::Utf8SafeCEscape(text) + '"'; }

// The program of a transaction that only reads may have no statement.
std::string format_statements(const ProgramBuilder& program, const sql::Statement* last_statement) {
  std::vector<const sql::Statement*> statements;
  std::vector<std::string> texts;
  const auto add_statement = [&](const sql::Statement* statement) {
    if (statement == nullptr || std::ranges::count(statements, statement) != 0) return;
    statements.push_back(statement);
    std::string text = remove_literals(statement->text);
    if (std::ranges::count(texts, text) == 0) texts.push_back(std::move(text));
  };
  for (const LoggedStatement& logged : program.get_statements()) {
    if (statements.size() == kMaxLoggedStatementCount) break;
    add_statement(logged.statement.get());
  }
  add_statement(last_statement);
  return quote_text(fmt::format("{}", fmt::join(texts, "; ")));
}

// The monotonic time at the kernel's last tick.
TimePoint get_coarse_time() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return TimePoint(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

void log_if_slow(const SessionContext& context, const Transaction& transaction) {
  static SlowTransactionLimiter limiter;
  const Duration duration = TimePoint::clock::now() - transaction.state.monotonic_start_time;
  if (duration < context.environment.settings.slow_transaction_threshold) return;
  ++context.environment.counters.slow_transaction_count;
  const std::optional<uint64_t> omitted_count = limiter.admit_transaction(TimePoint::clock::now(), duration);
  if (!omitted_count) return;
  const SessionActivity& activity = context.activity;
  const auto [execution, protection] = activity.request_times;
  const Duration remainder = std::max(duration - execution - protection, 0ns);
  const Duration client_time = std::clamp(activity.client_time, 0ns, remainder);
  log_session_event(
      context, "slow transaction",
      fmt::format(
          "total_ms={:.1f} client_ms={:.1f} session_ms={:.1f} execution_ms={:.1f} protection_ms={:.1f} "
          "omitted_count={} statements={}",
          duration / 1.0ms, client_time / 1.0ms, (remainder - client_time) / 1.0ms, execution / 1.0ms,
          protection / 1.0ms, *omitted_count,
          format_statements(transaction.program, activity.last_statement.get())));
}

}  // namespace

std::string remove_literals(std::string_view text) {
  using enum sql::TokenKind;
  std::string result;
  const char* previous_end = nullptr;
  // A string or comment that the truncation leaves unterminated is kOther.
  for (const sql::Token& token : sql::scan_tokens(sql::get_character_prefix(text, kMaxReportedQueryLength))) {
    if (previous_end != nullptr && previous_end != token.text.begin()) result += ' ';
    previous_end = token.text.end();
    result += token.kind == kNumber || token.kind == kString || token.kind == kOther ? "?" : token.text;
  }
  return result;
}

std::optional<uint64_t> SlowTransactionLimiter::admit_transaction(TimePoint now, Duration duration) {
  const std::lock_guard lock(mutex_);
  if (now >= interval_end_) {
    interval_end_ = now + 1s;
    line_count_ = 0;
    max_duration_ = {};
  }
  if (line_count_ >= kMaxLineCount && duration < 2 * max_duration_) {
    ++refusal_count_;
    return std::nullopt;
  }
  ++line_count_;
  max_duration_ = std::max(max_duration_, duration);
  return std::exchange(refusal_count_, 0);
}

void write_session_log(spdlog::level::level_enum level, std::string_view line) {
  if (!spdlog::should_log(level)) return;
  static const auto queue =
      std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1, leave_dedicated_core);
  const std::vector<spdlog::sink_ptr>& sinks = spdlog::default_logger_raw()->sinks();
  static const auto logger = std::make_shared<spdlog::async_logger>(
      "session", sinks.begin(), sinks.end(), queue, spdlog::async_overflow_policy::overrun_oldest);
  static std::atomic<size_t> reported_drop_count = 0;
  logger->log(level, "{}", line);
  if (const size_t drop_count = queue->overrun_counter();
      reported_drop_count.exchange(drop_count) < drop_count)
    logger->warn("the log was blocked and has dropped lines about sessions: total_count={}", drop_count);
}

void log_session_event(const SessionContext& context, std::string_view event, std::string_view fields) {
  write_session_log(spdlog::level::info,
                    fmt::format("{}: pid={} user={} application={} {}", event, context.process_id,
                                quote_text(context.identity.user_name),
                                quote_text(context.variables.get_text("application_name")), fields));
}

void log_schema_changes(const SessionContext& context, const ProgramBuilder& program,
                        const CommitResult& result) {
  if (result.outcome != CommitOutcome::kCommitted && result.outcome != CommitOutcome::kUnknown) return;
  const std::string outcome = result.outcome == CommitOutcome::kCommitted
                                  ? fmt::format("committed scn={}", result.scn.value)
                                  : "unknown";
  uint32_t rollback_depth = 0;
  for (const LoggedStatement& logged : program.get_statements()) {
    rollback_depth += logged.rollbacks.start_count;
    if (rollback_depth == 0 && logged.action != StatementAction::kDescribe &&
        logged.statement->kind >= sql::StatementKind::kCreateTable) {
      log_session_event(context, "schema change",
                        fmt::format("outcome={} statement={}", outcome,
                                    quote_text(remove_literals(logged.statement->text))));
    }
    rollback_depth -= logged.rollbacks.end_count;
  }
}

void record_transaction_end(SessionContext& context, const Transaction& transaction) {
  const TimePoint start_time = transaction.state.monotonic_start_time;
  if (start_time != TimePoint{} && get_coarse_time() + kMaxClockTick - start_time >=
                                       context.environment.settings.slow_transaction_threshold) {
    log_if_slow(context, transaction);
  }
  context.activity.client_time = {};
  context.activity.request_times = {};
}

}  // namespace redoguard
