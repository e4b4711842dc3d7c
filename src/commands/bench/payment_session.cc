#include "commands/bench/payment_session.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace redoguard::bench {
namespace {

// Indexes into SessionContext::statements. An insert and a lookup per table follow.
enum StatementIndex : uint8_t { kBegin, kCommit, kRollback, kUpdate, kReadBalance, kFirstTableStatement };

// OpenSSL copies a request to offset 8 of a page-aligned buffer. On AMD Zen 4, memcpy is 20 times slower if
// the destination's offset in its page is 1 to 15 bytes above the source's.
constexpr size_t kOutputOffset = 64;
constexpr std::string_view kCommitTag("COMMIT", sizeof("COMMIT"));  // With its terminator.

size_t get_insert_index(const RunState& state, const PaymentRecord& payment) {
  return kFirstTableStatement + 2 * (payment.generation % state.tables.get_table_count());
}

// Appends `statement` with each $N replaced by a quoted parameter, none of which contains an apostrophe.
void append_with_literals(std::string& query, std::string_view statement,
                          std::span<const std::string> parameters) {
  for (size_t offset = statement.find('$'); offset != std::string_view::npos; offset = statement.find('$')) {
    query.append(statement.substr(0, offset))
        .append("'")
        .append(parameters[statement[offset + 1] - '1'])
        .append("'");
    statement.remove_prefix(offset + 2);
  }
  query.append(statement).append(";");
}

int64_t parse_integer(std::string_view text) {
  int64_t value = 0;
  return absl::SimpleAtoi(absl::string_view(text.data(), text.size()), &value) ? value : 0;
}

}  // namespace

SessionContext::SessionContext(const RunState& run_state) : state(run_state) {
  const auto add_statement = [&](std::string text) {
    statements.push_back({fmt::format("s{}", statements.size()), std::move(text)});
  };
  add_statement("BEGIN");
  add_statement("COMMIT");
  add_statement("ROLLBACK");
  add_statement(state.settings.style == TransactionStyle::kInteractive
                    ? "UPDATE accounts SET balance = $2 WHERE account_id = $1"
                    : "UPDATE accounts SET balance = balance + $2 WHERE account_id = $1");
  add_statement("SELECT balance FROM accounts WHERE account_id = $1 FOR UPDATE");
  for (uint32_t table_index = 0; table_index < state.tables.get_table_count(); ++table_index) {
    add_statement(state.tables.format_insert_statement(table_index));
    add_statement(state.tables.format_lookup_statement(table_index));
  }
}

PaymentSession::PaymentSession(SessionContext& context, Connection connection)
    : context_(context),
      stream_(std::move(connection)),
      is_pipelined_(context.state.settings.style != TransactionStyle::kSimple),
      is_prepared_(!is_pipelined_) {}

void PaymentSession::begin_step(Step step) {
  step_ = step;
  context_.query.clear();
  context_.output.resize(kOutputOffset);
  stream_.prefetch_tls_state();
}

void PaymentSession::add_statement(size_t statement_index, size_t parameter_count) {
  const SessionContext::Statement& statement = context_.statements[statement_index];
  if (is_pipelined_) {
    append_execution(context_.output, statement.name, std::span(context_.parameters).first(parameter_count));
  } else {
    append_with_literals(context_.query, statement.text, context_.parameters);
  }
}

void PaymentSession::add_account_statement(size_t statement_index, uint32_t account_id,
                                           std::optional<int64_t> value) {
  context_.parameters[0] = fmt::format_int(account_id).c_str();
  if (value) context_.parameters[1] = fmt::format_int(*value).c_str();
  add_statement(statement_index, value ? 2 : 1);
}

void PaymentSession::finish_request() {
  if (is_pipelined_) {
    append_sync(context_.output);
  } else {
    append_simple_query(context_.output, context_.query);
  }
  stream_.send_bytes(std::string_view(context_.output).substr(kOutputOffset));
}

void PaymentSession::send_preparation() {
  begin_step(Step::kPrepare);
  for (const auto& [name, text] : context_.statements) append_preparation(context_.output, name, text);
  finish_request();
}

void PaymentSession::send_payment(const PaymentRecord& payment) {
  payment_ = payment;
  has_commit_tag_ = false;
  const bool is_interactive = context_.state.settings.style == TransactionStyle::kInteractive;
  begin_step(is_interactive ? Step::kReadBalances : Step::kCommit);
  add_statement(kBegin, 0);
  if (!is_interactive) return send_writes();
  row_count_ = 0;
  add_account_statement(kReadBalance, std::min(payment.debtor_id, payment.creditor_id), std::nullopt);
  add_account_statement(kReadBalance, std::max(payment.debtor_id, payment.creditor_id), std::nullopt);
  finish_request();
}

void PaymentSession::send_writes() {
  const RunState& state = context_.state;
  auto& parameters = context_.parameters;
  state.tables.format_key(payment_.payment_id, parameters.data());
  size_t parameter_count = state.tables.get_key_column_count();
  const int64_t amount = payment_.get_sent_amount();
  for (const int64_t value : {int64_t{payment_.debtor_id}, int64_t{payment_.creditor_id}, amount}) {
    parameters[parameter_count++] = fmt::format_int(value).c_str();
  }
  std::string& message = parameters[parameter_count++];
  message.resize(state.settings.message_size);
  generate_message(state.settings.seed, payment_.payment_id, message);
  add_statement(get_insert_index(state, payment_), parameter_count);

  // Accounts are updated in key order so that a lock-based server does not deadlock.
  const auto [low_id, high_id] = std::minmax(payment_.debtor_id, payment_.creditor_id);
  const int64_t low_delta = low_id == payment_.debtor_id ? -amount : amount;
  int64_t low_value = low_delta;
  int64_t high_value = -low_delta;
  if (state.settings.style == TransactionStyle::kInteractive) {
    low_value += balances_[0];
    high_value += low_id == high_id ? low_value : balances_[1];
  }
  add_account_statement(kUpdate, low_id, low_value);
  add_account_statement(kUpdate, high_id, high_value);
  if (const BenchSettings& settings = state.settings; settings.participant_count > 0) {
    std::array changes{std::pair(settings.get_settlement_account_id(payment_.debtor_id), -amount),
                       std::pair(settings.get_settlement_account_id(payment_.creditor_id), amount)};
    std::ranges::sort(changes);
    for (const auto& [account_id, delta] : changes) add_account_statement(kUpdate, account_id, delta);
  }
  add_statement(kCommit, 0);
  finish_request();
}

void PaymentSession::send_lookup(const PaymentRecord& payment) {
  payment_ = payment;
  row_count_ = 0;
  begin_step(Step::kLookup);
  context_.state.tables.format_key(payment.payment_id, context_.parameters.data());
  add_statement(get_insert_index(context_.state, payment) + 1, context_.state.tables.get_key_column_count());
  finish_request();
}

void PaymentSession::handle_row(std::string_view row_body) {
  if (step_ == Step::kReadBalances && row_count_ < balances_.size()) {
    balances_[row_count_++] = parse_integer(get_column_value(row_body, 0));
  } else if (step_ == Step::kLookup) {
    std::string& expected_message = context_.parameters.back();
    expected_message.resize(context_.state.settings.message_size);
    generate_message(context_.state.settings.seed, payment_.payment_id, expected_message);
    reply_.is_lookup_correct = ++row_count_ == 1 &&
                               parse_integer(get_column_value(row_body, 0)) == payment_.amount &&
                               get_column_value(row_body, 1) == expected_message;
  }
}

bool PaymentSession::handle_message(const ServerMessage& message) {
  switch (message.type) {
    case ServerMessageType::kCommandComplete:
      has_commit_tag_ = message.body == kCommitTag;
      break;
    case ServerMessageType::kDataRow:
      handle_row(message.body);
      break;
    case ServerMessageType::kErrorResponse:
      if (step_ != Step::kIdle && !reply_.error) reply_.error = parse_error_response(message.body);
      break;
    case ServerMessageType::kReadyForQuery:
      return step_ != Step::kIdle && !continue_transaction(message.body != "I");
    case ServerMessageType::kMalformed:
      stream_.fail_stream();
      break;
  }
  return false;
}

bool PaymentSession::continue_transaction(bool is_in_transaction) {
  if (!reply_.error) {
    if (step_ == Step::kReadBalances && row_count_ != balances_.size()) {
      reply_.error = QueryError{"02000", "an account of the payment does not exist"};
    } else if (step_ == Step::kCommit && !has_commit_tag_) {
      reply_.error = QueryError{"XX000", "COMMIT returned neither an error nor the tag COMMIT"};
    }
  }
  if (step_ == Step::kPrepare) {
    is_prepared_ = !reply_.error;
    // Some of the statement names may now exist, so the preparation cannot be repeated on this connection.
    if (!is_prepared_) stream_.fail_stream();
  } else if (step_ == Step::kReadBalances && !reply_.error) {
    begin_step(Step::kCommit);
    send_writes();
    return true;
  } else if (step_ != Step::kRollback && is_in_transaction) {
    begin_step(Step::kRollback);
    add_statement(kRollback, 0);
    finish_request();
    return true;
  }
  return false;
}

std::optional<PaymentSession::Reply> PaymentSession::process_socket() {
  stream_.prefetch_tls_state();
  stream_.flush_output();
  std::string_view input = stream_.receive_bytes(context_.input);
  bool is_complete = false;
  while (!is_complete) {
    const std::optional<ServerMessage> message = take_server_message(input);
    if (!message) break;
    is_complete = handle_message(*message);
  }
  if (!input.empty()) stream_.keep_input(input);
  if (!is_complete && !is_broken()) return std::nullopt;
  if (!is_complete && !reply_.error) reply_.error = QueryError{"", "the connection was lost"};
  step_ = Step::kIdle;
  return std::exchange(reply_, {});
}

}  // namespace redoguard::bench
