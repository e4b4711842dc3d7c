#pragma once

#include "query/pgwire/field_reader.h"
#include "query/pgwire/pipeline_lookahead.h"
#include "query/session/session.h"

namespace redoguard {

// The simple and extended query protocols: decodes the messages of an authenticated client into the steps of
// its Session, and repeats them when the session rewinds. Methods throw SessionTerminated and
// ConnectionClosed.
class QueryProtocol {
 public:
  // A longer pipeline runs on a snapshot, like an interactive transaction.
  static constexpr size_t kMaxRetainedInputSize = 64 * kMebibyte;

  QueryProtocol(MessageReader& reader, Session& session)
      : reader_(reader), lookahead_(reader), session_(session), coordinator_(session.get_coordinator()) {}

  // Returns at Terminate.
  void serve_requests();
  // These implement the methods of SessionClient.
  std::optional<ByteSpan> read_copy_data();
  bool has_pipelined_request(bool is_expected);
  bool has_pipelined_commit();
  // Whether the last message was answered with ReadyForQuery outside a transaction.
  [[nodiscard]] bool is_idle() const;
  // Prefetches the memory that the next request probably uses.
  void prefetch_request_state() const;

 private:
  // Returns false if the input and the state that a rewind needs are too large to be kept.
  bool charge_retained_input();
  void process_message(const FrontendMessage& message);
  // Returns false after an error or a rewind.
  bool complete_responses(const FrontendMessage& message);
  void run_extended_step(const FrontendMessage& message);
  void run_query(const FrontendMessage& message);
  void run_parse(FieldReader& fields);
  void run_bind(FieldReader& fields);
  void send_ready_for_query();

  MessageReader& reader_;
  PipelineLookahead lookahead_;
  Session& session_;
  TransactionCoordinator& coordinator_;
  MemoryCharge retention_charge_{session_.get_context().environment.transaction_budget};
  const FrontendMessage* message_ = nullptr;  // During process_message.
  bool has_later_statement_ = false;          // In the current Query message.
  bool is_ready_for_query_ = true;
  bool is_flushed_ = false;  // The last message was a Flush, and is answered.
  bool is_skipping_until_sync_ = false;
  BindRequest bind_request_;
};

}  // namespace redoguard
