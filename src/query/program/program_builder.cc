#include "query/program/program_builder.h"

#include "common/base/reused_buffer.h"
#include "common/base/serialization.h"
#include "query/sql/sql_error.h"

namespace redoguard {
namespace {

// The fixed fields, the digest and the session's answers.
constexpr size_t kStatementOverhead = 768;
constexpr size_t kColumnOverhead = 80;
constexpr size_t kMaxRetainedBufferSize = 8 * kKibibyte;

size_t estimate_size(const LoggedStatement& statement) {
  return kStatementOverhead + statement.statement->text.size() + 2 * statement.parameter_types.size() +
         (statement.plan ? statement.plan->columns.size() * kColumnOverhead : 0);
}

}  // namespace

void ProgramBuilder::remove_last_description(const LoggedStatement& next_statement) {
  if (statements_.empty()) return;
  const LoggedStatement& last = statements_.back();
  if (last.action != StatementAction::kDescribe || last.plan != next_statement.plan ||
      last.parameter_types != next_statement.parameter_types) {
    return;
  }
  statement_size_ -= estimate_size(last);
  statements_.pop_back();
}

size_t ProgramBuilder::add_statement(LoggedStatement statement) {
  statement_size_ += estimate_size(statement);
  check_size();
  statements_.push_back(std::move(statement));
  return statements_.size() - 1;
}

void ProgramBuilder::check_size() const {
  if (get_size() <= max_program_size_) return;
  sql::throw_error(sql::sqlstate::kProgramLimitExceeded,
                   "the statements and parameters of the transaction exceed {} bytes", max_program_size_);
}

void ProgramBuilder::truncate_to(const Position& position) {
  statements_.resize(position.statement_count);
  buffer_.resize(position.parameter_size);
  statement_size_ = position.statement_size;
}

void ProgramBuilder::clear_program() {
  clear_buffer(buffer_, kMaxRetainedBufferSize);
  clear_buffer(statements_, kMaxRetainedBufferSize);
  clear_buffer(signature_, kMaxRetainedBufferSize);
  statement_size_ = 0;
}

SharedBytes ProgramBuilder::build_program(WallTime transaction_time, uint8_t origin,
                                          ReservationRequest reservation) {
  const auto header_offset = static_cast<uint32_t>(buffer_.size());
  Encoder encoder(buffer_);
  encoder.write_value(ProgramHeader{transaction_time, origin, static_cast<uint32_t>(statements_.size()),
                                    std::move(reservation)});
  for (const LoggedStatement& logged : statements_) {
    signature_.clear();
    if (logged.plan) append_plan_signature(*logged.plan, signature_);
    encoder.write_value(
        ProgramStatement{logged.action, logged.reserves_rows, logged.statement->text, logged.parameter_types,
                         signature_, logged.parameters, logged.result_formats, logged.time_zone.name,
                         logged.time_zone.checksum, logged.row_limit, logged.digest, logged.session_answers});
  }
  encoder.write_value(header_offset);
  expected_size_ = std::min<size_t>(round_up(buffer_.size(), 256), kMaxRetainedBufferSize);
  return SharedBytes(std::exchange(buffer_, {}));
}

void ProgramBuilder::restore_parameters(ByteSpan program) {
  buffer_ = program.substr(0, load_unaligned<uint32_t>(program.data() + program.size() - sizeof(uint32_t)));
}

}  // namespace redoguard
