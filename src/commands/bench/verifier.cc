#include "commands/bench/verifier.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <mutex>

#include "commands/bench/connection.h"
#include "commands/bench/schema.h"

namespace redoguard::bench {
namespace {

constexpr size_t kMaxExampleCount = 10;
constexpr ptrdiff_t kPaymentBatchSize = 10'000;
// Reading every message would transfer as much as the run wrote.
constexpr ptrdiff_t kMessageSampleInterval = 1000;

// The payments of one table between two key positions, inclusive.
struct PaymentRange {
  uint32_t table_index;
  uint64_t first_position;
  uint64_t last_position;
  PaymentRecords::const_iterator begin;
  PaymentRecords::const_iterator end;
};

// Splits each table's key range of this run without gaps, so that rows which were never sent are found too.
// The payments in [begin, end) are ordered by table and key position.
std::vector<PaymentRange> split_payments(const RunState& state, PaymentRecords::const_iterator begin,
                                         const PaymentRecords::const_iterator& end) {
  const PaymentTables& tables = state.tables;
  const auto [first_position, last_position] = tables.get_run_range(state.run_id);
  std::vector<PaymentRange> ranges;
  for (uint32_t table_index = 0; table_index < tables.get_table_count(); ++table_index) {
    const auto table_end = std::partition_point(begin, end, [&](const PaymentRecord& payment) {
      return payment.generation % tables.get_table_count() == table_index;
    });
    PaymentRange range{table_index, first_position, last_position, begin, table_end};
    while (table_end - range.begin > kPaymentBatchSize) {
      const uint64_t split_position =
          tables.align_range_end(tables.get_key_position(range.begin[kPaymentBatchSize - 1].payment_id));
      const auto split = std::partition_point(range.begin, table_end, [&](const PaymentRecord& payment) {
        return tables.get_key_position(payment.payment_id) <= split_position;
      });
      if (split == table_end) break;
      ranges.push_back({table_index, range.first_position, split_position, range.begin, split});
      range.first_position = split_position + 1;
      range.begin = split;
    }
    ranges.push_back(range);
    begin = table_end;
  }
  return ranges;
}

Result<bool> check_message(const RunState& state, PrimarySession& session, uint32_t table_index,
                           uint64_t payment_id) {
  std::array<std::string, 2> key;
  state.tables.format_key(payment_id, key.data());
  const std::string query = absl::StrReplaceAll(state.tables.format_lookup_statement(table_index),
                                                {{"$1", "'" + key[0] + "'"}, {"$2", "'" + key[1] + "'"}});
  std::string expected_message(state.settings.message_size, ' ');
  generate_message(state.settings.seed, payment_id, expected_message);
  return session.execute(query).map([&](const QueryResult& result) {
    return PQntuples(result.get()) == 1 && get_text(result.get(), 0, 1) == expected_message;
  });
}

Result<> verify_range(const RunState& state, PrimarySession& session, const PaymentRange& range,
                      RecordComparison& comparison, std::mutex& mutex) {
  const auto result = session.execute(
      state.tables.format_range_query(range.table_index, range.first_position, range.last_position));
  if (!result) return tl::unexpected(result.error());
  const PGresult* table = result->get();
  absl::flat_hash_map<uint64_t, PaymentRecord> rows;
  std::vector<uint64_t> unsent_ids;
  for (int row = 0; row < PQntuples(table); ++row) {
    const PaymentRecord payment{.payment_id = state.tables.parse_key(
                                    get_text(table, row, 3), get_text(table, row, PQnfields(table) - 1)),
                                .debtor_id = static_cast<uint32_t>(get_integer(table, row, 0)),
                                .creditor_id = static_cast<uint32_t>(get_integer(table, row, 1)),
                                .amount = static_cast<uint32_t>(get_integer(table, row, 2))};
    if (payment.payment_id >> kRunShift != state.run_id) continue;
    if (!rows.emplace(payment.payment_id, payment).second) unsent_ids.push_back(payment.payment_id);
  }
  for (ptrdiff_t index = 0; index < range.end - range.begin; index += kMessageSampleInterval) {
    const uint64_t payment_id = range.begin[index].payment_id;
    if (!rows.contains(payment_id)) continue;
    const Result<bool> is_equal = check_message(state, session, range.table_index, payment_id);
    if (!is_equal) return tl::unexpected(is_equal.error());
    const std::scoped_lock lock(mutex);
    comparison.compare_message(payment_id, *is_equal);
  }
  const std::scoped_lock lock(mutex);
  for (auto record = range.begin; record != range.end; ++record) {
    const auto row = rows.extract(record->payment_id);
    comparison.compare_payment(*record, row ? &row.mapped() : nullptr);
  }
  for (const auto& [payment_id, row] : rows) unsent_ids.push_back(payment_id);
  for (const uint64_t payment_id : unsent_ids) comparison.add_unsent_row(payment_id);
  return {};
}

}  // namespace

void RecordComparison::add_violation(uint64_t& counter, std::string example) {
  ++counter;
  if (verification_.examples.size() < kMaxExampleCount) verification_.examples.push_back(std::move(example));
}

void RecordComparison::transfer_amount(const PaymentRecord& record) {
  expected_balances_[record.debtor_id] -= record.amount;
  expected_balances_[record.creditor_id] += record.amount;
  if (settings_.participant_count == 0) return;
  expected_balances_[settings_.get_settlement_account_id(record.debtor_id)] -= record.amount;
  expected_balances_[settings_.get_settlement_account_id(record.creditor_id)] += record.amount;
}

void RecordComparison::compare_payment(const PaymentRecord& record, const PaymentRecord* row) {
  ++verification_.checked_count;
  if (row == nullptr) {
    if (record.is_committed()) {
      add_violation(verification_.lost_count,
                    fmt::format("acknowledged payment_id={} is absent", record.payment_id));
    }
    return;
  }
  transfer_amount(record);
  if (record.outcome == Outcome::kUnknown) ++verification_.unknown_present_count;
  if (record.outcome == Outcome::kRefused) {
    add_violation(verification_.refused_present_count,
                  fmt::format("refused payment_id={} exists", record.payment_id));
  }
  if (row->debtor_id != record.debtor_id || row->creditor_id != record.creditor_id ||
      row->amount != record.amount) {
    add_violation(
        verification_.wrong_row_count,
        fmt::format(
            "payment_id={} has (debtor_id, creditor_id, amount) = ({}, {}, {}), expected ({}, {}, {})",
            record.payment_id, row->debtor_id, row->creditor_id, row->amount, record.debtor_id,
            record.creditor_id, record.amount));
  }
}

void RecordComparison::compare_message(uint64_t payment_id, bool is_equal) {
  ++verification_.checked_message_count;
  if (!is_equal) {
    add_violation(verification_.wrong_row_count,
                  fmt::format("payment_id={} has a wrong message", payment_id));
  }
}

void RecordComparison::add_truncated_payment(const PaymentRecord& record) {
  ++verification_.truncated_count;
  if (record.is_committed()) transfer_amount(record);
}

void RecordComparison::add_unsent_row(uint64_t payment_id) {
  add_violation(verification_.unsent_row_count,
                fmt::format("a row with payment_id={} was never sent", payment_id));
}

Verification RecordComparison::compare_balances(const std::vector<int64_t>& actual_balances) {
  for (size_t account_id = 1; account_id < expected_balances_.size(); ++account_id) {
    if (actual_balances[account_id] == expected_balances_[account_id]) continue;
    add_violation(verification_.wrong_balance_count,
                  fmt::format("account_id={} has balance={}, expected {}", account_id,
                              actual_balances[account_id], expected_balances_[account_id]));
  }
  return verification_;
}

Result<Verification> verify_run(const RunState& state, PaymentRecords& payments,
                                std::vector<int64_t> initial_balances) {
  RecordComparison comparison(std::move(initial_balances), state.settings);
  const uint32_t first_generation = state.first_retained_generation;
  const auto retained_begin =
      std::partition(payments.begin(), payments.end(),
                     [&](const PaymentRecord& payment) { return payment.generation < first_generation; });
  for (auto payment = payments.begin(); payment != retained_begin; ++payment) {
    comparison.add_truncated_payment(*payment);
  }
  std::ranges::sort(retained_begin, payments.end(), {}, [&](const PaymentRecord& payment) {
    return std::pair(payment.generation % state.tables.get_table_count(),
                     state.tables.get_key_position(payment.payment_id));
  });

  const std::vector<PaymentRange> ranges = split_payments(state, retained_begin, payments.end());
  std::mutex mutex;
  const Result<> result =
      run_parallel_tasks(state.settings, ranges.size(), [&](PrimarySession& session, size_t index) {
        return verify_range(state, session, ranges[index], comparison, mutex);
      });
  if (!result) return tl::unexpected(result.error());
  return read_balances(state.settings).map([&](const std::vector<int64_t>& actual_balances) {
    return comparison.compare_balances(actual_balances);
  });
}

}  // namespace redoguard::bench
