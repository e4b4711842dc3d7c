#include "query/program/program_builder.h"

#include "common/base/reused_buffer.h"
#include "common/fiber/cache_prefetch.h"
#include "query/sql/types/sql_error.h"

namespace redoguard {
namespace {

// The fixed fields and the digest.
constexpr size_t kStatementOverhead = 768;
constexpr size_t kColumnOverhead = 80;
constexpr size_t kMaxRetainedBufferSize = 8 * kKibibyte;
constexpr size_t kCopyStepSize = 256 * kKibibyte;

size_t estimate_size(const LoggedStatement& statement) {
  return kStatementOverhead + statement.statement->text.size() + 2 * statement.parameter_types.size() +
         statement.lock_decisions.size() + statement.get_constraint_modes().size() +
         (statement.plan ? statement.plan->columns.size() * kColumnOverhead : 0);
}

}  // namespace

Bytes encode_definition(const LoggedStatement& logged) {
  const Bytes signature = logged.plan ? encode_plan_signature(*logged.plan) : Bytes();
  return encode_value(StatementDefinition{logged.statement->text, logged.parameter_types, signature});
}

ProgramStatement make_program_statement(const LoggedStatement& logged) {
  const bool may_return_rows = logged.plan == nullptr || logged.plan->returns_rows;
  const bool locks_rows = logged.statement->locks_rows && logged.action == StatementAction::kReport;
  return {.action = logged.action,
          .reserves_rows = logged.reserves_rows,
          .locks_rows = locks_rows,
          .needs_description = logged.plan == nullptr,
          .block = logged.parameters,
          .options = {may_return_rows ? ByteSpan(logged.result_formats) : ByteSpan(),
                      logged.time_zone.name,
                      logged.time_zone.checksum,
                      logged.row_limit,
                      logged.time_offset,
                      logged.digest,
                      logged.statement_inputs,
                      logged.rollbacks,
                      logged.random_seed,
                      logged.allows_pending_change,
                      logged.literal_time_zone ? ByteSpan(logged.literal_time_zone->name) : ByteSpan(),
                      logged.literal_time_zone ? logged.literal_time_zone->checksum : 0,
                      locks_rows ? logged.savepoint_number : 0,
                      get_sequence_bytes(logged.sequence_values),
                      logged.assumed_role_id,
                      logged.lock_decisions,
                      logged.get_constraint_modes(),
                      logged.transaction_index,
                      logged.reads_current_value(),
                      logged.verifies_deferred_keys,
                      logged.time}};
}

void ProgramBuilder::reserve_parameters(absl::FunctionRef<void()> yield) {
  if (buffer_.size() < kCopyStepSize || buffer_.size() + buffer_.size() / 4 <= buffer_.capacity()) return;
  // The unused capacity is never touched, so it takes only address space.
  Bytes enlarged;
  enlarged.reserve(4 * buffer_.size());
  while (enlarged.size() < buffer_.size()) {
    enlarged.append(buffer_, enlarged.size(), kCopyStepSize);
    yield();
  }
  buffer_.swap(enlarged);
}

void ProgramBuilder::remove_last_description(const LoggedStatement& next_statement) {
  if (statements_.size() <= savepoint_index_) return;
  const LoggedStatement& last = statements_.back();
  if (last.action != StatementAction::kDescribe || last.awaits_fetch || last.plan != next_statement.plan ||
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

void ProgramBuilder::mark_rolled_back(size_t first_index) {
  const std::span range = std::span(statements_).subspan(first_index);
  if (std::ranges::none_of(range, [](const LoggedStatement& logged) { return logged.statement->is_write; }))
    return;
  ++range.front().rollbacks.start_count;
  ++range.back().rollbacks.end_count;
  savepoint_index_ = statements_.size();
}

void ProgramBuilder::set_statement_inputs(LoggedStatement& statement, Bytes answers) {
  statement_size_ += answers.size() - std::min(answers.size(), statement.statement_inputs.size());
  statement.statement_inputs = std::move(answers);
}

void ProgramBuilder::set_sequence_values(LoggedStatement& statement, const SequenceValues& values) {
  statement_size_ += (values.size() - std::min(values.size(), statement.sequence_values.size())) *
                     sizeof(sql::SequenceRange);
  statement.sequence_values = values;
}

void ProgramBuilder::set_lock_decisions(LoggedStatement& statement, ByteSpan decisions) {
  statement_size_ += decisions.size() - std::min(decisions.size(), statement.lock_decisions.size());
  statement.lock_decisions = decisions;
}

void ProgramBuilder::assign_random_seed(LoggedStatement& statement) {
  if (statement.random_seed != sql::RandomBlock{}) return;
  statement.random_seed = seed_source_.generate_block();
  if (read_clock != nullptr) statement.time = {read_clock(), is_after_first_round};
}

bool ProgramBuilder::add_time_zone(std::string_view name) {
  StatementInputs resolved;
  if (!resolved.add_time_zone(name)) return false;
  for (LoggedStatement& logged : statements_) {
    if (logged.action < StatementAction::kVerify) continue;
    StatementInputs answers =
        decode_value<StatementInputs>(logged.statement_inputs).value_or(StatementInputs());
    answers.time_zones.push_back(resolved.time_zones.front());
    logged.statement_inputs = encode_value(answers);
  }
  return true;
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

void ProgramBuilder::prefetch_statements() const {
  const size_t count = std::max(statements_.size(), previous_position_.statement_count);
  prefetch_buffer(statements_, std::min(count * sizeof(LoggedStatement), kMaxRetainedBufferSize));
}

void ProgramBuilder::prefetch_parameters() const {
  prefetch_buffer(buffer_, std::min(previous_position_.parameter_size, kMaxRetainedBufferSize));
}

void ProgramBuilder::clear_program() {
  previous_position_ = get_position();
  clear_buffer(buffer_, kMaxRetainedBufferSize);
  clear_buffer(statements_, kMaxRetainedBufferSize);
  moved_parameters_ = {};
  statement_size_ = 0;
  savepoint_index_ = 0;
}

SharedBytes ProgramBuilder::build_program(WallTime transaction_time, uint8_t origin, LockRequest lock_request,
                                          absl::FunctionRef<void()> check_for_interrupt) {
  Bytes statements;
  size_t statement_count = 0;
  for (LoggedStatement& logged : statements_) {
    if (++statement_count % kInterruptCheckInterval == 0) check_for_interrupt();
    if (logged.action != StatementAction::kDescribe) assign_random_seed(logged);
    const Bytes definition = encode_definition(logged);
    ProgramStatement statement = make_program_statement(logged);
    statement.definition = definition;
    append_statement(statement, statements);
  }
  const size_t parameter_size = buffer_.size();
  finish_program({transaction_time, origin, static_cast<uint32_t>(statements_.size()),
                  std::move(lock_request), branch_, user_},
                 statements, buffer_);
  SharedBytes program(std::exchange(buffer_, {}));
  moved_parameters_ = program.get_slice(0, parameter_size);
  return program;
}

void ProgramBuilder::restore_parameters() {
  if (!moved_parameters_.empty()) buffer_ = std::exchange(moved_parameters_, {}).get_span();
}

}  // namespace redoguard
