#pragma once

#include <array>
#include <optional>

#include "commands/bench/payment.h"
#include "commands/bench/run_state.h"
#include "commands/bench/wire_format.h"
#include "commands/bench/wire_stream.h"

namespace redoguard::bench {

// The statements of the workload and scratch buffers for their parameters; one per thread.
struct SessionContext {
  explicit SessionContext(const RunState& run_state);

  struct Statement {
    std::string name;
    std::string text;
  };
  const RunState& state;
  std::vector<Statement> statements;
  std::array<std::string, 6> parameters;
  std::string query;  // The text of a simple-protocol request.
  std::string output;
  std::string input;
};

// Runs one transaction at a time on a non-blocking connection.
class PaymentSession {
 public:
  // The answer to the last request. After an error, the transaction has been rolled back.
  struct Reply {
    std::optional<QueryError> error;
    bool is_lookup_correct = false;
  };

  PaymentSession(SessionContext& context, Connection connection);

  [[nodiscard]] int get_socket() const { return stream_.get_socket(); }
  [[nodiscard]] bool is_broken() const { return stream_.has_failed(); }
  [[nodiscard]] bool is_prepared() const { return is_prepared_; }
  [[nodiscard]] bool has_unsent_output() const { return stream_.has_unsent_output(); }

  // Each of these requires that the previous request has its reply.
  void send_preparation();
  void send_payment(const PaymentRecord& payment);
  void send_lookup(const PaymentRecord& payment);

  // Call when the socket is ready. Returns the reply once it is complete; if the connection breaks, the
  // reply is an error without a SQLSTATE, also when there is no request.
  std::optional<Reply> process_socket();

 private:
  enum class Step : uint8_t { kIdle, kPrepare, kReadBalances, kCommit, kLookup, kRollback };

  void begin_step(Step step);
  void add_statement(size_t statement_index, size_t parameter_count);
  void add_account_statement(size_t statement_index, uint32_t account_id, std::optional<int64_t> value);
  void finish_request();
  void send_writes();
  void handle_row(std::string_view row_body);
  // True if the message completes the reply.
  bool handle_message(const ServerMessage& message);
  // Starts the next step; false if the reply is complete.
  bool continue_transaction(bool is_in_transaction);

  SessionContext& context_;
  WireStream stream_;
  bool is_pipelined_;
  bool is_prepared_;
  Step step_ = Step::kIdle;
  PaymentRecord payment_;
  Reply reply_;
  bool has_commit_tag_ = false;
  std::array<int64_t, 2> balances_{};
  size_t row_count_ = 0;
};

}  // namespace redoguard::bench
