#include "query/pgwire/query_protocol.h"

#include <absl/container/inlined_vector.h>

#include "common/base/reused_buffer.h"
#include "common/fiber/cache_prefetch.h"
#include "query/pgwire/commit_search.h"

namespace redoguard {
namespace {

constexpr uint32_t kNullLength = 0xffffffff;

void read_format_codes(FieldReader& fields, Bytes& formats) {
  formats.clear();
  for (size_t count = fields.read_uint16(); count > 0; --count) {
    const uint16_t code = fields.read_uint16();
    if (code > 1) sql::throw_error(sqlstate::kInvalidParameterValue, "unsupported format code: {}", code);
    formats.push_back(static_cast<char>(code));
  }
}

// The body of Describe and Close.
struct ObjectReference {
  bool is_statement = false;
  std::string_view name;
};

ObjectReference read_object_reference(FieldReader& fields) {
  const char kind = fields.read_byte();
  if (kind != 'S' && kind != 'P') {
    sql::throw_error(sqlstate::kProtocolViolation, "invalid DESCRIBE or CLOSE message subtype {}", int{kind});
  }
  const std::string_view name = fields.read_name();
  fields.check_end();
  return {kind == 'S', name};
}

}  // namespace

void QueryProtocol::serve_requests() {
  while (true) {
    const FrontendMessage message = reader_.read_message(coordinator_.get_retained_position());
    if (message.type == 'X') return;
    // The rest of a COPY that has failed, and a Flush without output, leave the session idle.
    const bool is_ignored = message.type == 'd' || message.type == 'c' || message.type == 'f' ||
                            (message.type == 'H' && is_ready_for_query_);
    if (!is_ignored) {
      if (is_ready_for_query_) session_.get_context().activity.begin_round_trip(!is_idle());
      // As in PostgreSQL, a CancelRequest has no effect while all requests are answered.
      if (is_ready_for_query_ || is_flushed_) session_.get_context().client.clear_cancel_request();
      is_ready_for_query_ = is_flushed_ = false;
      message_ = &message;
      process_message(message);
      message_ = nullptr;
    }
    if (!charge_retained_input() && !coordinator_.is_rewind_pending() && coordinator_.release_input())
      session_.send_output();
    if (const std::optional<uint64_t> position = coordinator_.take_rewind_position()) {
      reader_.rewind_input(*position);
    } else if (is_skipping_until_sync_ && !reader_.has_buffered_input()) {
      // The client may wait for the error before it sends Sync.
      session_.send_output();
    }
  }
}

bool QueryProtocol::charge_retained_input() {
  const std::optional<uint64_t> retained_position = coordinator_.get_retained_position();
  const uint64_t retained_size = retained_position ? reader_.get_position() - *retained_position : 0;
  const size_t state_size = retained_position ? coordinator_.get_retained_state_size() : 0;
  // The buffer is copied when it grows.
  return retained_size <= kMaxRetainedInputSize && retention_charge_.set_size(2 * retained_size + state_size);
}

bool QueryProtocol::is_idle() const {
  return is_ready_for_query_ && coordinator_.transaction.state.block == TransactionBlock::kIdle;
}

void QueryProtocol::prefetch_request_state() const {
  constexpr size_t kTypicalParameterCount = 16;
  reader_.prefetch_free_space();
  prefetch_buffer(bind_request_.parameters, kTypicalParameterCount * sizeof(BindRequest::Parameter));
  session_.prefetch_request_state();
}

void QueryProtocol::process_message(const FrontendMessage& message) {
  switch (message.type) {
    case 'S':
      is_skipping_until_sync_ = false;
      session_.run_step(message.position, [&] { session_.end_round_trip(); });
      if (!coordinator_.is_rewind_pending()) send_ready_for_query();
      return;
    case 'H':
      if (!is_skipping_until_sync_) complete_responses(message);
      is_flushed_ = !coordinator_.is_rewind_pending();
      if (is_flushed_) session_.send_output();
      return;
    case 'Q':
      if (is_skipping_until_sync_) return;
      if (!coordinator_.has_postponed_commits()) {
        // Extended messages without a Sync may precede the query.
        if (coordinator_.is_output_incomplete() && !complete_responses(message)) return;
        coordinator_.end_round();
      }
      run_query(message);
      return;
    case 'F':
      if (is_skipping_until_sync_ || !coordinator_.release_input()) return;
      session_.run_step(message.position, [] { sql::throw_unsupported("the FunctionCall message"); });
      send_ready_for_query();
      return;
    case 'P':
    case 'B':
    case 'D':
    case 'E':
    case 'C':
      if (is_skipping_until_sync_) return;
      is_skipping_until_sync_ = !session_.run_step(message.position, [&] { run_extended_step(message); });
      return;
    default:
      terminate_session(sqlstate::kProtocolViolation, "invalid frontend message type {}", int{message.type});
  }
}

bool QueryProtocol::complete_responses(const FrontendMessage& message) {
  is_skipping_until_sync_ = !session_.run_step(message.position, [&] { session_.complete_responses(); });
  return !is_skipping_until_sync_ && !coordinator_.is_rewind_pending();
}

void QueryProtocol::run_extended_step(const FrontendMessage& message) {
  FieldReader fields(message.body);
  if (message.type == 'P') {
    run_parse(fields);
  } else if (message.type == 'B') {
    run_bind(fields);
  } else if (message.type == 'E') {
    // A copy, because COPY FROM reads further messages.
    const std::string name(fields.read_name());
    const auto row_limit = static_cast<int32_t>(fields.read_uint32());
    fields.check_end();
    session_.execute_portal(name, std::max(row_limit, 0), reader_.has_buffered_message('S'));
  } else if (const auto [is_statement, name] = read_object_reference(fields); message.type == 'D') {
    is_statement ? session_.describe_statement(name) : session_.describe_portal(name);
  } else {
    is_statement ? session_.close_statement(name) : session_.close_portal(name);
  }
}

void QueryProtocol::run_parse(FieldReader& fields) {
  const std::string_view name = fields.read_name();
  const std::string_view query = fields.read_c_string();
  absl::InlinedVector<uint32_t, 16> type_oids(fields.read_uint16());
  for (uint32_t& type_oid : type_oids) type_oid = fields.read_uint32();
  fields.check_end();
  session_.parse_statement(name, query, type_oids);
}

void QueryProtocol::run_bind(FieldReader& fields) {
  BindRequest& request = bind_request_;
  request.portal_name = fields.read_name();
  request.statement_name = fields.read_name();
  Bytes formats;
  read_format_codes(fields, formats);
  request.parameters.resize(fields.read_uint16());
  if (formats.size() > 1 && formats.size() != request.parameters.size()) {
    sql::throw_error(sqlstate::kProtocolViolation, "bind message has {} parameter formats but {} parameters",
                     formats.size(), request.parameters.size());
  }
  for (size_t index = 0; index < request.parameters.size(); ++index) {
    const uint32_t size = fields.read_uint32();
    request.parameters[index] = {get_format(formats, index),
                                 size == kNullLength ? std::nullopt : std::optional(fields.read_bytes(size))};
  }
  read_format_codes(fields, request.result_formats);
  fields.check_end();
  session_.bind_portal(request);
}

// The position of a step is that of the message plus the index of its statement.
void QueryProtocol::run_query(const FrontendMessage& message) {
  if (coordinator_.has_postponed_commits()) {
    // A rewind then returns to an earlier message, which may need the statement.
    coordinator_.prepared_statements.set_entry({}, nullptr);
  } else {
    coordinator_.prepared_statements.remove_unnamed_entry();
  }
  coordinator_.portals.remove_unnamed_entry();
  std::vector<sql::ParsedStatement> statements;
  bool has_succeeded = session_.run_step(message.position, [&] {
    FieldReader fields(message.body);
    const std::string_view query = fields.read_c_string();
    fields.check_end();
    statements = session_.parse_query(query);
  });
  for (size_t index = 0; has_succeeded && !coordinator_.is_rewind_pending() && index < statements.size();) {
    has_later_statement_ = index + 1 < statements.size();
    has_succeeded = session_.run_step(message.position + index, [&] {
      session_.execute_query_statement(statements[index], !has_later_statement_);
    });
    if (coordinator_.is_rewind_pending() && coordinator_.get_retained_position() < message.position) break;
    index = coordinator_.take_rewind_position().value_or(message.position + index + 1) - message.position;
  }
  has_later_statement_ = false;
  if (!coordinator_.is_rewind_pending()) send_ready_for_query();
}

void QueryProtocol::send_ready_for_query() {
  session_.send_ready_for_query();
  if (coordinator_.has_postponed_commits()) return;
  is_ready_for_query_ = true;
  session_.get_context().activity.end_round_trip();
  lookahead_.reset_wait_time();
  clear_buffer(bind_request_.parameters, SessionContext::kMaxRetainedBufferSize);
  clear_buffer(bind_request_.result_formats, SessionContext::kMaxRetainedBufferSize);
}

bool QueryProtocol::has_pipelined_request(bool is_expected) {
  // Repeating a round that began inside a Query message would also repeat the statements before it.
  return !has_later_statement_ && coordinator_.get_retained_position() <= message_->position &&
         lookahead_.has_next_request(message_->type == 'E', is_expected);
}

bool QueryProtocol::has_pipelined_commit() {
  // The statements of a Query message are planned by their commit.
  if (message_->type == 'Q' || message_->type == 'S' || message_->type == 'H') return false;
  const uint64_t position = reader_.get_position();
  CommitSearch search(coordinator_);
  std::optional<bool> has_commit;
  // The step of a malformed message reports the error.
  std::ignore = capture_statement_error([&] {
    while (!has_commit && charge_retained_input()) {
      has_commit = search.inspect_message(reader_.read_message(coordinator_.get_retained_position()));
      Fiber::get_current().yield_after_time_slice();
    }
  });
  reader_.rewind_input(position);
  return has_commit.value_or(false);
}

std::optional<ByteSpan> QueryProtocol::read_copy_data() {
  while (true) {
    const FrontendMessage message = reader_.read_message(std::nullopt);
    switch (message.type) {
      case 'd':
        return message.body;
      case 'c':
        return std::nullopt;
      case 'f':
        sql::throw_error(sqlstate::kQueryCanceled, "COPY from stdin failed: {}",
                         FieldReader(message.body).read_c_string());
      case 'H':
      case 'S':
        break;
      default:
        terminate_session(sqlstate::kProtocolViolation, "unexpected message type {} during COPY from stdin",
                          int{message.type});
    }
  }
}

}  // namespace redoguard
