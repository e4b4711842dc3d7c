#include "testing/simulation/payment_program.h"

#include <fmt/format.h>

#include <random>

#include "common/base/check.h"

namespace redoguard {
namespace {

using Kind = Program::Kind;

// With a log of this size a few accounts share a leaf, so that some payments conflict and others do not.
constexpr uint64_t kLogEntryCount = 310;
constexpr size_t kLogEntrySize = 3;
constexpr uint64_t kBatchRowCount = 60;
constexpr size_t kMessagePeriod = 32 * kKibibyte;

// The first column of each result names its format.
const std::string kAccountColumns = "'account', id, balance, version, last_payment";
const std::string kPaymentColumns = "id, source, destination, amount, attempt, last_writer";
const std::string kSelectPayments =
    "SELECT 'payment', " + kPaymentColumns + ", message_size, message FROM payments";
const std::string kSelectDeletions = "SELECT 'payment', " + kPaymentColumns + " FROM deletions";

char encode_digit(uint64_t number) { return static_cast<char>('0' + number % 64); }

// Compresses to about three quarters, also if it is longer than kMessagePeriod.
std::string make_message(uint64_t seed, size_t size) {
  static const std::string kRandomText = [] {
    std::mt19937_64 random(kMessagePeriod);  // NOLINT(cert-msc32-c,cert-msc51-cpp): equal in every run.
    std::string text(2 * kMessagePeriod, '\0');
    std::ranges::generate(text, [&] { return encode_digit(random()); });
    return text;
  }();
  std::string message = kRandomText.substr(seed * 7919 % kMessagePeriod, std::min(size, kMessagePeriod));
  for (size_t index = 0; message.size() < size; ++index)
    message += encode_digit(message[index] + message[index + 1]);
  return message;
}

std::string make_scratch_value(uint64_t number) { return make_message(number, number * 1777 % 12'000); }

std::string encode_log_entry(uint64_t attempt_index) {
  REDOGUARD_CHECK(attempt_index >> 18 == 0, "attempt_index={}", attempt_index);
  return {encode_digit(attempt_index >> 12), encode_digit(attempt_index >> 6), encode_digit(attempt_index)};
}

// `text` starts with the entry of `version`, and continues with earlier ones.
AccountLog parse_log(std::string_view text, uint64_t version) {
  AccountLog log(text.size() / kLogEntrySize);
  for (size_t index = 0; index < std::min(text.size(), version * kLogEntrySize); ++index) {
    uint32_t& entry = log[(version - index / kLogEntrySize) % log.size()];
    entry = entry * 64 + (text[index] - '0');
  }
  return log;
}

const SqlStatement kCreateScratch{"CREATE TABLE scratch (id bigint PRIMARY KEY, content text)"};

// May be repeated after an unknown outcome.
std::vector<SqlStatement> make_schema_statements(uint64_t account_count) {
  const std::string columns =
      "id bigint PRIMARY KEY, source bigint, destination bigint, amount bigint, attempt bigint, last_writer "
      "bigint";
  std::vector<SqlStatement> statements{
      {"CREATE TABLE IF NOT EXISTS accounts (id bigint PRIMARY KEY, balance bigint, version bigint, "
       "last_payment bigint, log text)"},
      {"CREATE TABLE IF NOT EXISTS payments (" + columns + ", message_size bigint, message text)"},
      {"CREATE TABLE IF NOT EXISTS deletions (" + columns + ")"},
      {"DROP TABLE IF EXISTS scratch"},
      kCreateScratch};
  for (uint64_t account = 0; account < account_count; ++account) {
    statements.push_back(
        {"INSERT INTO accounts VALUES ($1, 0, 0, 0, repeat('0', $2::int)) ON CONFLICT DO NOTHING",
         {account, kLogEntryCount * kLogEntrySize}});
  }
  return statements;
}

SqlStatement make_balance_change(const Program& program, uint32_t account, int64_t amount) {
  return {
      fmt::format(
          "UPDATE accounts SET balance = balance + $2, version = version + 1, last_payment = $3, "
          "log = $4 || substr(log, 1, greatest({}, {} * version - $5)::int) WHERE id = $1 RETURNING {}, log",
          (kLogEntryCount - 1) * kLogEntrySize, kLogEntrySize, kAccountColumns),
      {account, static_cast<uint64_t>(amount), program.payment.id, encode_log_entry(program.attempt_index),
       kLogEntrySize * (program.acknowledged_versions[amount < 0 ? 0 : 1] - 1)}};
}

// The balances change first, so a duplicate key rolls writes back.
std::vector<SqlStatement> make_payment_statements(const Program& program) {
  const Payment& payment = program.payment;
  return {make_balance_change(program, payment.source, -payment.amount),
          make_balance_change(program, payment.destination, payment.amount),
          {kSelectPayments + " WHERE id = $1", {payment.id}},
          {"INSERT INTO payments VALUES ($1, $2, $3, $4, $5, $5, $6, $7)",
           {payment.id, payment.source, payment.destination, static_cast<uint64_t>(payment.amount),
            program.attempt_index, program.message_size,
            make_message(program.attempt_index, program.message_size)}}};
}

Query make_lookup_query(const Payment& payment) { return {{payment.source}, {payment.id}}; }

std::vector<SqlStatement> make_program_statements(const Program& program) {
  const Payment& payment = program.payment;
  const uint64_t scratch_end =
      program.argument + (program.argument == Program::kScratchBatch ? kBatchRowCount : 1);
  std::vector<SqlStatement> statements;
  switch (program.kind) {
    case Kind::kCreateSchema:
      return make_schema_statements(program.argument);
    case Kind::kLockAccounts:
      for (const uint32_t account : {payment.source, payment.destination})
        statements.push_back(
            {"SELECT " + kAccountColumns + " FROM accounts WHERE id = $1 FOR UPDATE", {account}});
      break;
    case Kind::kPay:
      return make_payment_statements(program);
    case Kind::kLookUp:
      return make_statements(make_lookup_query(payment));
    case Kind::kReplaceMessage:
      return {{"UPDATE payments SET last_writer = $2, message_size = $3, message = $4 WHERE id = $1",
               {payment.id, program.attempt_index, program.message_size,
                make_message(program.attempt_index, program.message_size)}}};
    case Kind::kDeletePayment:
      // The division fails the transaction if a forced promotion has lost the row of attempt `argument`.
      return {{"SELECT 'none', 1 / count(*) FROM payments WHERE id = $1 AND attempt = $2",
               {payment.id, program.argument}},
              {"DELETE FROM payments WHERE id = $1", {payment.id}},
              {"INSERT INTO deletions VALUES ($1, $2, $3, $4, $5, $6)",
               {payment.id, payment.source, payment.destination, static_cast<uint64_t>(payment.amount),
                program.argument, program.attempt_index}}};
    case Kind::kWriteScratch:
      for (uint64_t number = program.argument; number < scratch_end; ++number) {
        statements.push_back(
            {"INSERT INTO scratch VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET content = $2",
             {number, make_scratch_value(number)}});
      }
      break;
    case Kind::kDeleteScratch:
      return {{"DELETE FROM scratch WHERE id >= $1 AND id < $2", {program.argument, scratch_end}}};
    case Kind::kReplaceScratch:
      return {{"DROP TABLE scratch"}, kCreateScratch};
    case Kind::kAudit:
      statements.push_back({"SELECT 'none', sum(balance), sum(version) FROM accounts"});
      if (program.argument == 0) break;
      statements.push_back({"SELECT 'none', count(*) FROM payments WHERE length(message) = message_size"});
      statements.push_back({"SELECT 'none', count(*) FROM deletions"});
  }
  return statements;
}

void add_payment_row(const SqlRow& row, QueryResult& result) {
  const auto get_number = [&](size_t column) { return static_cast<uint32_t>(std::stoul(row[column])); };
  const PaymentId id = std::stoull(row[1]);
  const uint64_t last_writer = get_number(6);
  result.payments[id] = {{id, get_number(2), get_number(3), get_number(4)}, get_number(5)};
  if (result.last_writers.try_emplace(id, last_writer).first->second != last_writer) {
    result.error = fmt::format("two versions of a row: payment={:x}", id);
  }
  if (row.size() > 7 && row[8] != make_message(last_writer, get_number(7))) {
    result.error =
        fmt::format("damaged message: payment={:x} size={} expected_size={}", id, row[8].size(), row[7]);
  }
}

QueryResult parse_rows(const SqlResult& sql_result) {
  QueryResult result{.error = sql_result.error};
  uint64_t batch_row_count = 0;
  for (const std::vector<SqlRow>& rows : sql_result.statement_rows) {
    for (const SqlRow& row : rows) {
      const uint64_t key = std::stoull(row[1]);
      if (row[0] == "payment") {
        add_payment_row(row, result);
      } else if (row[0] == "account") {
        result.accounts[key] = {std::stoll(row[2]), std::stoull(row[3]), std::stoull(row[4])};
        if (row.size() > 5) result.account_logs[key] = parse_log(row[5], result.accounts[key].version);
      } else if (row[0] == "scratch") {
        batch_row_count += key >= Program::kScratchBatch ? 1 : 0;
        if (row[2] != make_scratch_value(key)) result.error = fmt::format("damaged scratch row: key={}", key);
      }
    }
  }
  if (batch_row_count % kBatchRowCount != 0) {
    result.error = fmt::format("partial scratch batch: row_count={}", batch_row_count);
  }
  return result;
}

std::string check_audit(const std::vector<std::vector<SqlRow>>& rows) {
  const auto get_number = [&](size_t statement, size_t column) {
    return std::stoll(rows[statement].at(0)[column]);
  };
  const int64_t change_count = get_number(0, 2);
  const int64_t payment_count = rows.size() == 1 ? change_count / 2 : get_number(1, 1) + get_number(2, 1);
  if (get_number(0, 1) == 0 && change_count == 2 * payment_count) return {};
  return fmt::format("failed audit: total_balance={} change_count={} payment_count={}", get_number(0, 1),
                     change_count, payment_count);
}

}  // namespace

SqlTransaction make_transaction(const Program& program) {
  const bool is_locking_read = program.kind == Kind::kLockAccounts;
  const bool follows_locking_read = program.kind == Kind::kPay && program.argument != 0;
  return {make_program_statements(program),
          1 + (follows_locking_read ? program.argument : program.attempt_index), is_locking_read,
          is_locking_read || follows_locking_read, program.kind == Kind::kLookUp};
}

QueryResult parse_program_result(const Program& program, const SqlResult& sql_result) {
  if (program.kind == Kind::kLookUp)
    return parse_query_result(make_lookup_query(program.payment), sql_result);
  QueryResult result = parse_rows(sql_result);
  if (program.kind == Kind::kAudit && result.error.empty()) {
    result.error = check_audit(sql_result.statement_rows);
  } else if (program.kind == Kind::kPay && result.error.empty()) {
    if (!result.payments.try_emplace(program.payment.id, PaymentRow{program.payment, program.attempt_index})
             .second)
      result.error = "an INSERT accepted a duplicate key";
  } else if ((program.kind == Kind::kPay && result.error.starts_with("23505") && !result.payments.empty()) ||
             (program.kind == Kind::kDeletePayment && result.error.starts_with("22012"))) {
    result.error.clear();
  }
  return result;
}

std::vector<SqlStatement> make_statements(const Query& query) {
  std::vector<SqlStatement> statements;
  for (const std::string& select : {kSelectPayments, kSelectDeletions}) {
    for (const PaymentId id : query.payment_ids) statements.push_back({select + " WHERE id = $1", {id}});
    if (query.scans_payments) statements.push_back({select});
  }
  if (query.scans_accounts) {
    statements.push_back(
        {"SELECT " + kAccountColumns + (query.scans_payments ? ", log" : "") + " FROM accounts"});
  }
  if (query.scans_scratch) statements.push_back({"SELECT 'scratch', id, content FROM scratch"});
  for (const uint32_t account : query.accounts) {
    statements.push_back({"SELECT " + kAccountColumns + " FROM accounts WHERE id = $1", {account}});
  }
  return statements;
}

QueryResult parse_query_result(const Query& query, const SqlResult& sql_result) {
  QueryResult result = parse_rows(sql_result);
  for (const PaymentId id : query.payment_ids) result.payments.try_emplace(id);
  for (const uint32_t account : query.accounts) {
    if (result.error.empty() && !result.accounts.contains(account))
      result.error = fmt::format("absent account: account={}", account);
  }
  return result;
}

}  // namespace redoguard
