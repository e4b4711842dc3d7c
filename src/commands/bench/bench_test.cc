#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>

#include "commands/bench/report.h"
#include "commands/bench/traffic.h"
#include "commands/bench/wire_format.h"

namespace redoguard::bench {
namespace {

TEST(ZipfDistributionTest, MatchesExactProbabilities) {
  constexpr int kRankCount = 50;
  constexpr int kSampleCount = 2'000'000;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    Random random(1);
    std::vector<int> counts(kRankCount + 1);
    for (int sample = 0; sample < kSampleCount; ++sample) ++counts.at(distribution.generate_rank(random));
    double total_weight = 0;
    for (int rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (int rank = 1; rank <= kRankCount; ++rank) {
      const double expected_count = kSampleCount * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected_count, 4.5 * std::sqrt(expected_count)) << exponent << " " << rank;
    }
  }
}

std::map<uint32_t, int> count_debtors(const BenchSettings& settings, Duration elapsed) {
  const AccountSelector selector(settings);
  Random random(2);
  std::map<uint32_t, int> counts;
  for (int sample = 0; sample < 100'000; ++sample) ++counts[selector.select_accounts(random, elapsed).first];
  return counts;
}

TEST(AccountSelectorTest, ReachesEveryAccountAndMovesTheHotSet) {
  const BenchSettings settings{.account_count = 360, .hot_set_period = 1s};
  const auto find_hottest_account = [&](Duration elapsed) {
    const auto counts = count_debtors(settings, elapsed);
    EXPECT_EQ(counts.size(), 360);
    EXPECT_EQ(counts.begin()->first, 1);
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
  };
  EXPECT_EQ(find_hottest_account(0ms), find_hottest_account(999ms));
  EXPECT_NE(find_hottest_account(0ms), find_hottest_account(1000ms));
}

TEST(AccountSelectorTest, LedgersHaveEqualSharesAndFewPaymentsBetweenThem) {
  const BenchSettings settings{.account_count = 403, .ledger_count = 4};
  const AccountSelector selector(settings);
  Random random(4);
  std::array<int, 4> payment_counts{};
  int cross_ledger_count = 0;
  for (int sample = 0; sample < 100'000; ++sample) {
    const auto [debtor_id, creditor_id] = selector.select_accounts(random, 0s);
    ++payment_counts.at((debtor_id - 1) / 100);
    ASSERT_LE(creditor_id, 400);
    cross_ledger_count += selector.get_ledger_index(debtor_id) == (creditor_id - 1) / 100 ? 0 : 1;
  }
  for (const int payment_count : payment_counts) EXPECT_NEAR(payment_count, 25'000, 700);
  EXPECT_NEAR(cross_ledger_count, 5000, 350);
}

TEST(PaymentIdTest, LedgersAreDisjointRangesInsideTheRun) {
  const uint64_t first_id = make_payment_id(kFirstRunId, 0, 0);
  const uint64_t last_id = make_payment_id(kFirstRunId, 65535, kSequenceMask / 4);
  EXPECT_EQ(add_ledger_index(last_id, 0, 1), last_id);
  EXPECT_EQ(add_ledger_index(first_id, 0, 4), first_id);
  EXPECT_EQ(add_ledger_index(last_id, 0, 4) + 1, add_ledger_index(first_id, 1, 4));
  EXPECT_EQ(add_ledger_index(last_id, 3, 4) + 1, make_payment_id(kFirstRunId + 1, 0, 0));
}

TEST(ArrivalScheduleTest, MultipliesTheRateDuringBursts) {
  const BenchSettings settings{.burst_factor = 3, .burst_duration = 1s, .burst_period = 2s};
  std::array<int, 2> counts{};
  for (ArrivalSchedule schedule(settings, 10'000, 3); schedule.get_next_offset() < 2s;
       schedule.advance_schedule()) {
    ++counts.at(schedule.get_next_offset() / 1s);
  }
  EXPECT_NEAR(counts[0], 10'000, 500);
  EXPECT_NEAR(counts[1], 30'000, 900);
}

TEST(MessageTest, DiffersForEachPaymentAndNeedsNoQuoting) {
  std::set<std::string> messages;
  for (uint64_t payment_id = 0; payment_id < 1000; ++payment_id) {
    std::string message(29, '\'');
    generate_message(7, payment_id, message);
    EXPECT_THAT(message, testing::Each(testing::AllOf(testing::Ge('0'), testing::Le('o'))));
    messages.insert(message);
  }
  EXPECT_EQ(messages.size(), 1000);
}

TEST(WireFormatTest, TakesOnlyCompleteMessages) {
  using namespace std::string_view_literals;
  constexpr std::string_view kRow = "D\0\0\0\x10\0\2\xff\xff\xff\xff\0\0\0\2ok"sv;
  for (size_t size = 0; size < kRow.size(); ++size) {
    std::string_view input = kRow.substr(0, size);
    EXPECT_FALSE(take_server_message(input));
    EXPECT_EQ(input.size(), size);
  }
  std::string_view input = kRow;
  const ServerMessage row = take_server_message(input).value_or(ServerMessage{});
  EXPECT_EQ(row.type, ServerMessageType::kDataRow);
  EXPECT_EQ(get_column_value(row.body, 0), "");
  EXPECT_EQ(get_column_value(row.body, 1), "ok");
  EXPECT_EQ(get_column_value(row.body, 2), "");
  EXPECT_TRUE(input.empty());

  input = "Z\0\0\0\3"sv;
  EXPECT_EQ(take_server_message(input).value_or(row).type, ServerMessageType::kMalformed);
  const QueryError error = parse_error_response("SERROR\0C40001\0Mconflict\0\0"sv);
  EXPECT_EQ(error.sqlstate, "40001");
  EXPECT_EQ(error.message, "conflict");
}

TEST(PaymentTablesTest, ParsesEveryKindOfKey) {
  using enum KeyKind;
  for (const KeyKind kind : {kBigint, kIncreasing, kUuid, kText, kComposite}) {
    const PaymentTables tables(BenchSettings{.key_kind = kind});
    const uint64_t payment_id = make_payment_id(kLastRunId, 3999, 123456);
    std::array<std::string, 2> values;
    tables.format_key(payment_id, values.data());
    EXPECT_EQ(tables.parse_key(values[0], values[1]), payment_id);
  }
}

TEST(RecordComparisonTest, AcceptsUnknownButNotRefusedPayments) {
  RecordComparison comparison({0, 0, 0});
  PaymentRecord payment{.debtor_id = 1, .creditor_id = 2, .amount = 5, .outcome = Outcome::kUnknown};
  comparison.compare_payment(payment, nullptr);
  comparison.compare_payment(payment, &payment);
  EXPECT_TRUE(comparison.compare_balances({0, -5, 5}).is_passed());
  payment.outcome = Outcome::kRefused;
  comparison.compare_payment(payment, &payment);
  const Verification verification = comparison.compare_balances({0, -10, 10});
  EXPECT_EQ(verification.refused_present_count, 1);
  EXPECT_FALSE(verification.is_passed());
}

TEST(RecordComparisonTest, FindsLostPaymentOfTruncatedTableInBalances) {
  RecordComparison comparison({0, 0, 0});
  comparison.add_truncated_payment(
      {.debtor_id = 1, .creditor_id = 2, .amount = 5, .outcome = Outcome::kDuplicate});
  EXPECT_EQ(comparison.compare_balances({0, 0, 0}).wrong_balance_count, 2);
}

TEST(ReportTest, MeasuresFromScheduledTimesAfterTheWarmup) {
  const BenchSettings settings{.endpoints = {{"host", 1}}, .warmup = 1s};
  RunMeasurements measurements{.start_time = TimePoint(0s), .end_time = TimePoint(2s), .lag_samples = {{}}};
  const auto add_payment = [&](Duration scheduled_time, uint32_t latency_us, Outcome outcome) {
    measurements.load.payments.push_back(
        {.scheduled_time_ns = scheduled_time.count(), .latency_us = latency_us, .outcome = outcome});
  };
  add_payment(0s, 900'000, Outcome::kAcknowledged);
  add_payment(1800ms, 1000, Outcome::kRefused);
  for (uint32_t number = 1; number <= 100; ++number)
    add_payment(1500ms, number * 1000, Outcome::kAcknowledged);
  const Report report = build_report(settings, measurements);
  EXPECT_EQ(report["payments_per_second"], 100);
  EXPECT_EQ(report["latency_ms"]["p50"], 50);
  EXPECT_EQ(report["latency_ms"]["p99"], 99);
  EXPECT_EQ(report["latency_ms"]["max"], 100);
  EXPECT_EQ(report["longest_gap_ms"], 501);
  EXPECT_EQ(report["time_series"][15]["committed"], 99);
  EXPECT_EQ(report["time_series"][18]["refused"], 1);
}

TEST(ReportTest, SaysThatTheOfferedRateWasNotMet) {
  const auto make_report = [](uint64_t dropped_count, uint32_t latency_us, Outcome outcome) {
    RunMeasurements measurements{.start_time = TimePoint(0s), .end_time = TimePoint(1s), .lag_samples = {{}}};
    measurements.load.dropped_count = dropped_count;
    measurements.load.payments.push_back({.latency_us = latency_us, .outcome = outcome});
    Report report = build_report({.endpoints = {{"host", 1}}, .warmup = 0s}, measurements);
    add_verification(report, Verification{});
    return report;
  };
  const Report complete = make_report(0, 1000, Outcome::kAcknowledged);
  EXPECT_EQ(complete["rate_met"], true);
  EXPECT_THAT(format_report(complete), testing::EndsWith(" passed\n"));
  for (const Report& report :
       {make_report(1, 1000, Outcome::kAcknowledged), make_report(0, 1000, Outcome::kRefused),
        make_report(0, 2'000'000, Outcome::kAcknowledged)}) {
    EXPECT_EQ(report["rate_met"], false);
    EXPECT_EQ(report["passed"], true);
    EXPECT_THAT(format_report(report), testing::HasSubstr("10000 payments/s was NOT MET"));
    EXPECT_THAT(format_report(report), testing::Not(testing::HasSubstr("passed")));
  }
}

}  // namespace
}  // namespace redoguard::bench
