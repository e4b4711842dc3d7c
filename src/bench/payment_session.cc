#include "bench/payment_session.h"

#include <algorithm>

namespace redoguard::bench {
namespace {

// Indexes into SessionContext::statements. An insert and a lookup per table follow.
enum StatementIndex : uint8_t { kBegin, kCommit, kRollback, kUpdate, kReadBalance, kFirstTableStatement };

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
      connection_(std::move(connection)),
      socket_(PQsocket(connection_.get())),
      is_pipelined_(context.state.settings.style != TransactionStyle::kSimple),
      is_prepared_(!is_pipelined_) {
  if (is_pipelined_) is_broken_ = PQenterPipelineMode(connection_.get()) == 0;
}

void PaymentSession::begin_step(Step step) {
  step_ = step;
  context_.query.clear();
}

void PaymentSession::add_statement(size_t statement_index, size_t parameter_count) {
  const SessionContext::Statement& statement = context_.statements[statement_index];
  if (!is_pipelined_) {
    append_with_literals(context_.query, statement.text, context_.parameters);
    return;
  }
  std::array<const char*, std::tuple_size_v<decltype(context_.parameters)>> values{};
  for (size_t index = 0; index < parameter_count; ++index) values[index] = context_.parameters[index].c_str();
  is_broken_ |=
      PQsendQueryPrepared(connection_.get(), statement.name.c_str(), static_cast<int>(parameter_count),
                          values.data(), nullptr, nullptr, 0) == 0;
}

void PaymentSession::add_account_statement(size_t statement_index, uint32_t account_id,
                                           std::optional<int64_t> value) {
  context_.parameters[0] = fmt::format_int(account_id).c_str();
  if (value) context_.parameters[1] = fmt::format_int(*value).c_str();
  add_statement(statement_index, value ? 2 : 1);
}

void PaymentSession::finish_request() {
  is_broken_ |= (is_pipelined_ ? PQpipelineSync(connection_.get())
                               : PQsendQuery(connection_.get(), context_.query.c_str())) == 0;
  flush_output();
}

void PaymentSession::flush_output() {
  const int flush_status = PQflush(connection_.get());
  has_unsent_output_ = flush_status > 0;
  is_broken_ |= flush_status < 0 || PQstatus(connection_.get()) != CONNECTION_OK;
}

void PaymentSession::send_preparation() {
  begin_step(Step::kPrepare);
  for (const auto& [name, text] : context_.statements) {
    is_broken_ |= PQsendPrepare(connection_.get(), name.c_str(), text.c_str(), 0, nullptr) == 0;
  }
  finish_request();
}

void PaymentSession::send_payment(const PaymentRecord& payment) {
  payment_ = payment;
  has_commit_tag_ = false;
  const bool is_interactive = context_.state.settings.style == TransactionStyle::kInteractive;
  begin_step(is_interactive ? Step::kReadBalances : Step::kCommit);
  add_statement(kBegin, 0);
  if (!is_interactive) return send_writes();
  balance_count_ = 0;
  add_account_statement(kReadBalance, std::min(payment.debtor_id, payment.creditor_id), std::nullopt);
  add_account_statement(kReadBalance, std::max(payment.debtor_id, payment.creditor_id), std::nullopt);
  finish_request();
}

void PaymentSession::send_writes() {
  const RunState& state = context_.state;
  auto& parameters = context_.parameters;
  state.tables.format_key(payment_.payment_id, parameters.data());
  size_t parameter_count = state.tables.get_key_column_count();
  for (const uint32_t value : {payment_.debtor_id, payment_.creditor_id, payment_.amount}) {
    parameters[parameter_count++] = fmt::format_int(value).c_str();
  }
  std::string& message = parameters[parameter_count++];
  message.resize(state.settings.message_size);
  generate_message(state.settings.seed, payment_.payment_id, message);
  add_statement(get_insert_index(state, payment_), parameter_count);

  // Accounts are updated in key order so that a lock-based server does not deadlock.
  const auto [low_id, high_id] = std::minmax(payment_.debtor_id, payment_.creditor_id);
  const int64_t low_delta =
      low_id == payment_.debtor_id ? -int64_t{payment_.amount} : int64_t{payment_.amount};
  int64_t low_value = low_delta;
  int64_t high_value = -low_delta;
  if (state.settings.style == TransactionStyle::kInteractive) {
    low_value += balances_[0];
    high_value += low_id == high_id ? low_value : balances_[1];
  }
  add_account_statement(kUpdate, low_id, low_value);
  add_account_statement(kUpdate, high_id, high_value);
  add_statement(kCommit, 0);
  finish_request();
}

void PaymentSession::send_lookup(const PaymentRecord& payment) {
  payment_ = payment;
  begin_step(Step::kLookup);
  context_.state.tables.format_key(payment.payment_id, context_.parameters.data());
  add_statement(get_insert_index(context_.state, payment) + 1, context_.state.tables.get_key_column_count());
  finish_request();
}

void PaymentSession::handle_result(const PGresult* result) {
  const ExecStatusType status = PQresultStatus(result);
  if (status == PGRES_FATAL_ERROR) {
    if (!reply_.error) reply_.error = get_result_error(result);
  } else if (status == PGRES_COMMAND_OK) {
    has_commit_tag_ = std::string_view(PQcmdStatus(const_cast<PGresult*>(result))) == "COMMIT";
  } else if (status == PGRES_TUPLES_OK && PQntuples(result) == 1) {
    if (step_ == Step::kReadBalances && balance_count_ < balances_.size()) {
      balances_[balance_count_++] = get_integer(result, 0, 0);
    } else if (step_ == Step::kLookup) {
      std::string& expected_message = context_.parameters.back();
      expected_message.resize(context_.state.settings.message_size);
      generate_message(context_.state.settings.seed, payment_.payment_id, expected_message);
      reply_.is_lookup_correct =
          get_integer(result, 0, 0) == payment_.amount && get_text(result, 0, 1) == expected_message;
    }
  }
}

bool PaymentSession::continue_transaction() {
  if (!reply_.error) {
    if (step_ == Step::kReadBalances && balance_count_ != balances_.size()) {
      reply_.error = QueryError{"02000", "an account of the payment does not exist"};
    } else if (step_ == Step::kCommit && !has_commit_tag_) {
      reply_.error = QueryError{"XX000", "COMMIT returned neither an error nor the tag COMMIT"};
    }
  }
  if (step_ == Step::kPrepare) {
    is_prepared_ = !reply_.error;
    // Some of the statement names may now exist, so the preparation cannot be repeated on this connection.
    is_broken_ |= !is_prepared_;
  } else if (step_ == Step::kReadBalances && !reply_.error) {
    begin_step(Step::kCommit);
    send_writes();
    return true;
  } else if (step_ != Step::kRollback && PQtransactionStatus(connection_.get()) != PQTRANS_IDLE) {
    begin_step(Step::kRollback);
    add_statement(kRollback, 0);
    finish_request();
    return true;
  }
  return false;
}

std::optional<PaymentSession::Reply> PaymentSession::process_socket() {
  PGconn* connection = connection_.get();
  if (has_unsent_output_) flush_output();
  is_broken_ |= PQconsumeInput(connection) == 0;
  bool is_complete = false;
  // In pipeline mode a null result separates statements; two in a row mean that nothing more is parsed.
  for (int null_count = 0;
       step_ != Step::kIdle && !is_complete && null_count < 2 && PQisBusy(connection) == 0;) {
    const QueryResult result(PQgetResult(connection));
    null_count = result ? 0 : null_count + 1;
    if (result) handle_result(result.get());
    if (is_pipelined_ ? PQresultStatus(result.get()) == PGRES_PIPELINE_SYNC : !result) {
      is_complete = !continue_transaction();
    }
    if (PQstatus(connection) != CONNECTION_OK) break;
  }
  is_broken_ |= PQstatus(connection) != CONNECTION_OK;
  if (!is_complete && !is_broken_) return std::nullopt;
  if (!is_complete && !reply_.error) reply_.error = QueryError{"", "the connection was lost"};
  step_ = Step::kIdle;
  return std::exchange(reply_, {});
}

}  // namespace redoguard::bench
