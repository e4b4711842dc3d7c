#include "query/session/session_log.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <thread>

namespace redoguard {
namespace {

TEST(SessionLogTest, RemovesEveryFormOfLiteralAndComment) {
  EXPECT_EQ(
      remove_literals("INSERT INTO \"清算\" (c1) /* 7 /* x */ */ VALUES ($1, -1.5e3, 'a''b', E'c\\'d',\n"
                      "  $q$e$q$, X'1F', 'f'\n'g') -- secret"),
      "INSERT INTO \"清算\" (c1) VALUES ($1, -?, ?, E?, ?, X?, ?)");
}

TEST(SessionLogTest, TruncationRevealsNoPartOfALiteral) {
  for (const std::string opening : {"'", "$$", "/*"})
    EXPECT_EQ(remove_literals("SELECT " + opening + std::string(kMaxReportedQueryLength, 'x')), "SELECT ?");
}

TEST(SessionLogTest, LimiterCountsRefusalsAndAdmitsAMuchLongerTransaction) {
  SlowTransactionLimiter limiter;
  const TimePoint start_time{1h};
  for (uint32_t count = 0; count < SlowTransactionLimiter::kMaxLineCount; ++count)
    EXPECT_EQ(limiter.admit_transaction(start_time, 1s), 0);
  EXPECT_EQ(limiter.admit_transaction(start_time, 1s), std::nullopt);
  EXPECT_EQ(limiter.admit_transaction(start_time + 999ms, 1999ms), std::nullopt);
  EXPECT_EQ(limiter.admit_transaction(start_time + 999ms, 2s), 2);
  EXPECT_EQ(limiter.admit_transaction(start_time + 999ms, 2s), std::nullopt);
  EXPECT_EQ(limiter.admit_transaction(start_time + 1s, 1s), 1);
}

class BlockedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  std::atomic<bool> is_blocked = true;
  std::atomic<bool> has_drop_report = false;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    is_blocked.wait(true);
    if (message.level == spdlog::level::warn) has_drop_report = true;
  }
  void flush_() override {}
};

TEST(SessionLogTest, BlockedLogDelaysNoCallerAndReportsDroppedLines) {
  const auto sink = std::make_shared<BlockedSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("blocked", sink));
  for (int count = 0; count < 10000; ++count) write_session_log(spdlog::level::info, "login");
  sink->is_blocked = false;
  sink->is_blocked.notify_one();
  const TimePoint deadline = TimePoint::clock::now() + 60s;
  while (!sink->has_drop_report && TimePoint::clock::now() < deadline) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(sink->has_drop_report);
}

}  // namespace
}  // namespace redoguard
