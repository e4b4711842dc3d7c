#include "query/session/snapshot_execution.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/base/serialization.h"
#include "common/redo/frame.h"
#include "query/program/backend_messages.h"
#include "query/session/errors.h"
#include "query/session/session_control.h"
#include "query/sql/executor/copy.h"
#include "query/sql/executor/row_write_observer.h"
#include "query/sql/planner/plan_body.h"
#include "query/sql/table/table.h"

namespace redoguard {
namespace {

constexpr size_t kMaxIdleExecutorCount = 16;
// Computed values up to this size do not depend on the memory that other statements use.
constexpr size_t kMaxUnchargedValuesSize = 2 * sql::kMaxValueSize;
constexpr size_t kCopyBatchSize = 256 * kKibibyte;
// The limits are checked after this many bytes of a CopyData, whose rows can be 100 times as large.
constexpr size_t kMaxCopyChunkSize = 64 * kKibibyte;
// Of one statement. A program that needs a later call ends with kNeedsSession.
constexpr size_t kMaxRecordedCallsSize = 16 * kMebibyte;

class DiscardingSink final : public sql::RowSink {
 public:
  void write_row(std::span<const sql::Value> /*values*/) override {}
};

// Finds the last duplicate key of a write, and reports its rows to the suspended queries of the transaction.
class WriteObserver final : public sql::RowWriteObserver {
 public:
  explicit WriteObserver(Transaction& transaction) : transaction_(transaction) {}

  void record_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength /*strength*/) override {
    transaction_.visit_write_sets(
        [&](WriteSet& writes) { writes.add_row(table, key, transaction_.last_savepoint_number); });
  }
  void record_requested_lock(const sql::Table& /*table*/, ByteSpan /*key*/,
                             sql::LockStrength /*strength*/) override {}
  bool try_row_lock(const sql::Table& /*table*/, ByteSpan /*key*/, sql::LockStrength /*strength*/) override {
    return true;
  }
  void record_unique_key(const sql::Table& table, const TreeId& tree, ByteSpan key,
                         sql::UniqueKeyAccess access) override {
    if (access != sql::UniqueKeyAccess::kDuplicate) return;
    last_table.name = table.name;
    last_table.tree = table.tree;
    last_key = {key_bytes_.assign(key), sql::get_lock_strength(access), tree.stamp};
  }

  sql::Table last_table;  // Only its name and tree, since the plan of a routine may not outlive the run.
  std::optional<LockRowsArguments::Row> last_key;

 private:
  Transaction& transaction_;
  Bytes key_bytes_;
};

bool may_depend_on_time_zone(const sql::Plan& plan) {
  const auto has_zone = [](const auto& column) {
    return sql::get_element_type(column.type.id) == sql::TypeId::kTimestampTz;
  };
  return plan.calls_stored_function || plan.body->computes_timestamptz ||
         std::ranges::any_of(plan.columns, has_zone) ||
         std::ranges::any_of(plan.body->tables, [&](const sql::PlanTable& used) {
           return std::ranges::any_of(used.table->columns, has_zone);
         });
}

}  // namespace

SnapshotExecution::SnapshotExecution(SessionContext& context, Transaction& transaction,
                                     LoggedStatement request)
    : context_(context),
      transaction_(transaction),
      request_(std::move(request)),
      plan_(*request_.plan),
      time_zone_(request_.time_zone.zone) {
  std::vector<std::unique_ptr<sql::Executor>>& idle_executors = context_.environment.idle_executors;
  if (idle_executors.empty()) idle_executors.push_back(std::make_unique<sql::Executor>());
  executor_ = std::move(idle_executors.back());
  idle_executors.pop_back();
  if (plan_.random_call_count == 0) return;
  transaction_.program.assign_random_seed(request_);
  random_ = sql::RandomSource(request_.random_seed);
}

SnapshotExecution::~SnapshotExecution() {
  generator_.reset();
  std::vector<std::unique_ptr<sql::Executor>>& idle_executors = context_.environment.idle_executors;
  if (idle_executors.size() < kMaxIdleExecutorCount) idle_executors.push_back(std::move(executor_));
}

Bytes SnapshotExecution::report_row_locks(sql::RowLockObserver& observer) {
  transaction_.snapshot.pin_snapshot();
  const RunContext& run = transaction_.snapshot.get_run();
  SavepointPages overlay(run);
  sql::ExecutionContext execution_context = make_execution_context();
  execution_context.lock_observer = &observer;
  DiscardingSink sink;
  trial_pages_ = &overlay;
  const size_t sequence_position = context_.sequences.mark_position();
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    executor_->execute_plan(plan_, transaction_.program.get_parameters(request_.parameters),
                            overlay.wrap_run(run), execution_context, sink);
  });
  trial_pages_ = nullptr;
  context_.sequences.return_values(sequence_position);
  if (error && !is_data_dependent(*error)) throw std::move(*error);
  return lock_decisions_.encode_decisions();
}

void SnapshotExecution::start_without_fetch() {
  is_started_ = true;
  row_limit_ = 1;  // Selects the execution for a result that is fetched in parts.
  start_error_ = capture_statement_error([this] { start_execution(); });
  // The commit must verify the rows at this index, before the later writes.
  LoggedStatement& logged = get_logged_statement();
  logged.action = StatementAction::kDescribe;
  logged.digest.clear();
  logged.awaits_fetch = true;
  context_.check_for_cancellation();
}

bool SnapshotExecution::fetch_rows(uint64_t row_limit) {
  if (start_error_) {
    log_error(*start_error_);
    throw sql::SqlError(*start_error_);
  }
  const bool is_copy = plan_.kind == sql::StatementKind::kCopyTo;
  row_limit_ = plan_.returns_rows && !is_copy ? row_limit : 0;
  fetched_row_count_ = 0;
  start_result();
  if (is_copy) append_copy_out_start(plan_, context_.output);
  if (!std::exchange(is_started_, true)) start_execution();
  const bool is_suspended = generator_ ? generator_->advance_body() : fetch_buffered_rows();
  transaction_.snapshot.confirm_reads();
  log_result(StatementAction::kVerify, is_suspended ? sent_row_count_ : 0);
  if (consume_row_) return !is_suspended;
  if (is_suspended) {
    append_message(BackendMessage::kPortalSuspended, {}, context_.output);
    return false;
  }
  if (is_copy) append_copy_out_end(plan_, fetched_row_count_, context_.output);
  append_command_complete(*request_.statement, plan_.returns_rows ? fetched_row_count_ : result_row_count_,
                          context_.output);
  return true;
}

bool SnapshotExecution::fetch_cursor_rows(uint64_t row_limit, std::function<void(ByteSpan)> consume_row) {
  consume_row_ = std::move(consume_row);
  return fetch_rows(row_limit);
}

void SnapshotExecution::check_fetch_settings() const {
  const VariableValues& values = context_.variables.get_values();
  if (plan_.calls_stored_function && values.assumed_role_id != request_.assumed_role_id)
    sql::throw_unsupported("fetching from a query that calls a stored function, after SET ROLE,");
  if (values.time_zone.name != request_.time_zone.name && may_depend_on_time_zone(plan_))
    sql::throw_unsupported("fetching from a query that may use the time zone, after a change of TimeZone,");
}

void SnapshotExecution::start_result() {
  result_offset_ = context_.output.size();
  result_flush_count_ = context_.flush_count;
}

std::optional<SnapshotExecution::UnsentResult> SnapshotExecution::find_unsent_result() const {
  if (!log_index_ || result_flush_count_ != context_.flush_count) return std::nullopt;
  return UnsentResult{*log_index_, result_offset_, row_limit_};
}

void SnapshotExecution::start_execution() {
  if (plan_.reads_table) {
    transaction_.snapshot.pin_snapshot();
  } else {
    // The statement may call wait_for_scn.
    transaction_.snapshot.release_unpinned_snapshot();
  }
  const ByteSpan parameters = transaction_.program.get_parameters(request_.parameters);
  const bool locks_rows = request_.statement->locks_rows;
  if (row_limit_ != 0 && (locks_rows || plan_.calls_stored_function) && !request_.statement->is_write)
    locked_rows_ = std::make_unique<LockedRowTracker>(transaction_.start_write_set(locks_rows));
  // Without a table, only a compound plan can have many rows, and only a session function can read a page.
  const bool can_suspend =
      plan_.reads_table ? !transaction_.state.has_write : !plan_.is_simple && !plan_.uses_session_functions;
  if (row_limit_ != 0 && can_suspend) {
    if (!stack_charge_.set_size(Coroutine::kStackSize)) {
      sql::throw_error(
          sqlstate::kOutOfMemory,
          "the suspended portals of all connections exceed {}, the number that vm.max_map_count allows",
          stack_charge_.get_limit() / Coroutine::kStackSize);
    }
    // On its own pages the statement does not see what the transaction writes while it is suspended.
    generator_ = std::make_unique<Generator>([this, own_parameters = Bytes(parameters)] {
      const auto original_pages = locked_rows_ ? transaction_.snapshot.make_unchanged_pages() : nullptr;
      original_pages_ = original_pages.get();
      result_row_count_ =
          execute_plan(own_parameters, transaction_.snapshot.make_unchanged_pages()->get_context());
    });
    return;
  }
  is_buffering_ = row_limit_ != 0;
  result_row_count_ = request_.statement->is_write
                          ? execute_write()
                          : execute_plan(parameters, transaction_.snapshot.get_run());
  if (locked_rows_) locked_rows_->read_original_rows(transaction_.snapshot.get_run());
}

void SnapshotExecution::check_locked_rows() {
  if (!transaction_.state.has_write) return locked_rows_->check_next_result_row(nullptr);
  if (!is_buffering_) locked_rows_->read_original_rows(original_pages_->get_context());
  locked_rows_->check_next_result_row(&transaction_.snapshot.get_run());
}

uint64_t SnapshotExecution::execute_write() {
  const sql::RandomSource first_random = random_;
  const size_t output_size = context_.output.size();
  const uint64_t flush_count = context_.flush_count;
  while (true) {
    transaction_.snapshot.prepare_undo(transaction_.state.savepoint.get());
    WriteObserver finder(transaction_);
    uint64_t row_count = 0;
    std::optional<sql::SqlError> error = capture_statement_error([&] {
      row_count = run_executor(transaction_.program.get_parameters(request_.parameters),
                               transaction_.snapshot.get_run(), &finder);
    });
    if (!error) return row_count;
    const bool can_repeat =
        !log_index_ && context_.flush_count == flush_count && !context_.has_discarded_rows;
    if (error->code != sqlstate::kUniqueViolation || !finder.last_key || !can_repeat ||
        !transaction_.wait_for_unique_key(request_, finder.last_table, *finder.last_key)) {
      log_error(*error);
      throw std::move(*error);
    }
    context_.output.resize(output_size);
    buffered_rows_.clear();
    digest_ = {};
    fetched_row_count_ = sent_row_count_ = 0;
    random_ = first_random;
    sequences_.restart_answers();
  }
}

sql::ExecutionContext SnapshotExecution::make_execution_context() {
  lock_decisions_.start_run(request_.lock_decisions);
  sql::ExecutionContext context{.transaction_time = transaction_.state.start_time,
                                .time_zone = time_zone_,
                                .origin = context_.environment.settings.origin,
                                .row_sequence = transaction_.state.row_sequence,
                                .branch = transaction_.program.get_branch(),
                                .session = this,
                                .random = plan_.random_call_count > 0 ? &random_ : nullptr,
                                .copied_row_count = result_row_count_,
                                .literal_time_zone = request_.find_literal_time_zone(),
                                .lock_decisions = &lock_decisions_,
                                .sequences = &sequences_,
                                .role_id = transaction_.program.get_role_id(request_),
                                .constraint_modes = request_.get_constraint_modes()};
  request_.time.apply_to(plan_, context);
  return context;
}

uint64_t SnapshotExecution::execute_plan(ByteSpan parameters, const RunContext& run) try {
  if (!request_.statement->is_write) return run_executor(parameters, run, locked_rows_.get());
  WriteObserver observer(transaction_);
  return run_executor(parameters, run, &observer);
} catch (const sql::SqlError& error) {
  log_error(error);
  throw;
}

uint64_t SnapshotExecution::run_executor(ByteSpan parameters, const RunContext& run,
                                         sql::RowLockObserver* observer) {
  sql::ExecutionContext execution_context = make_execution_context();
  execution_context.lock_observer = observer;
  if (plan_.kind >= sql::StatementKind::kCreateTable) {
    transaction_.visit_write_sets([this](WriteSet& writes) {
      writes.add_schema_change(plan_.kind, request_.statement->command_tag,
                               transaction_.last_savepoint_number);
    });
  }
  const absl::Cleanup release_charge = [this] { computed_values_charge_.release_memory(); };
  const uint64_t row_count =
      executor_->execute_plan(*request_.plan, parameters, run, execution_context, *this);
  if (request_.statement->is_write) {
    transaction_.state.row_sequence = execution_context.row_sequence;
    check_for_interrupt();
  } else {
    transaction_.charge_memory();
  }
  return row_count;
}

void SnapshotExecution::write_row(std::span<const sql::Value> values) {
  if (locked_rows_) {
    locked_rows_->finish_result_row();
    locked_rows_memory_.set_size(locked_rows_->get_memory_size());
    if (!is_buffering_) check_locked_rows();
  }
  if (is_buffering_) {
    const size_t old_size = buffered_rows_.size();
    append_result_row(plan_, request_.result_formats, time_zone_, values, buffered_rows_,
                      [&](size_t row_size) { buffer_memory_.set_size(old_size + row_size); });
    const uint64_t max_size = context_.environment.settings.max_buffered_result_size;
    if (buffered_rows_.size() <= max_size) return buffer_memory_.set_size(buffered_rows_.size());
    sql::throw_error(
        sqlstate::kProgramLimitExceeded, "a result that is fetched in parts {} exceeds {} bytes",
        plan_.reads_table ? "after a write in the same transaction" : "and calls a session function",
        max_size);
  }
  const size_t row_offset = context_.output.size();
  SessionMemory::Reservation row_memory(context_.memory);
  append_result_row(plan_, request_.result_formats, time_zone_, values, context_.output,
                    [&](size_t row_size) { row_memory.set_size(row_size); });
  finish_row(row_offset);
  row_memory.set_size(0);
  if (!is_fetch_complete()) return;
  suspended_memory_.set_size(executor_->get_arena_size());
  computed_values_charge_.release_memory();
  generator_->pause_body();
}

bool SnapshotExecution::fetch_buffered_rows() {
  while (!is_fetch_complete() && buffered_row_offset_ < buffered_rows_.size()) {
    if (locked_rows_) check_locked_rows();
    const ByteSpan rows = ByteSpan(buffered_rows_).substr(buffered_row_offset_);
    const ByteSpan row = rows.substr(0, get_message_size(rows));
    buffered_row_offset_ += row.size();
    context_.output.append(row);
    finish_row(context_.output.size() - row.size());
  }
  // A function may have rejected the rows after the last one.
  if (locked_rows_ && !is_fetch_complete()) locked_rows_->check_volatile_reads();
  return is_fetch_complete();
}

void SnapshotExecution::finish_row(size_t row_offset) {
  if (transaction_.may_commit_writes()) digest_.add_metered_row(ByteSpan(context_.output).substr(row_offset));
  if (fetched_row_count_++ == 0 && plan_.kind == sql::StatementKind::kCopyTo)
    insert_binary_copy_header(plan_, row_offset, context_.output);
  ++sent_row_count_;
  if (consume_row_) {
    consume_row_(ByteSpan(context_.output).substr(row_offset));
    return context_.output.resize(row_offset);
  }
  if (!context_.is_output_full()) return;
  if (context_.has_discarded_rows || (context_.may_discard_rows && transaction_.may_commit_writes())) {
    context_.has_discarded_rows = true;
    may_need_replacement_ = true;
    return context_.output.resize(result_offset_);
  }
  transaction_.snapshot.confirm_reads();
  if (transaction_.may_commit_after_error()) log_result(StatementAction::kVerifyRows, sent_row_count_);
  context_.flush_output();
  context_.yield_to_other_sessions();
}

LoggedStatement& SnapshotExecution::get_logged_statement() {
  if (!log_index_) {
    transaction_.program.remove_last_description(request_);
    log_index_ = transaction_.program.add_statement(request_);
  }
  LoggedStatement& logged = transaction_.program.get_statement(*log_index_);
  if (!request_.sequence_values.empty())
    transaction_.program.set_sequence_values(logged, request_.sequence_values);
  if (plan_.uses_session_functions || plan_.calls_stored_function || answers_ || has_read_session_)
    transaction_.program.set_statement_inputs(logged, encode_value(get_answers()));
  return logged;
}

void SnapshotExecution::log_result(StatementAction action, uint64_t row_limit) {
  if (!(plan_.reads_table || may_need_replacement_) || !transaction_.may_commit_writes()) return;
  LoggedStatement& logged = get_logged_statement();
  // A buffered statement has run to its end, and its writes may precede the savepoint.
  logged.action = is_buffering_ ? StatementAction::kVerify : action;
  if (!plan_.reads_table) {
    // No commit changes the result, so a program runs the statement only to replace it.
    logged.action = StatementAction::kDescribe;
    logged.awaits_fetch = true;
  }
  logged.row_limit = row_limit;
  logged.digest = digest_.compute_digest(row_limit != 0 ? row_limit : result_row_count_);
}

void SnapshotExecution::log_error(const sql::SqlError& error) {
  if (!plan_.reads_table || !transaction_.may_commit_after_error() || !is_data_dependent(error) ||
      is_accessing_setting_ || (locked_rows_ && locked_rows_->has_refused_fetch())) {
    return;
  }
  LoggedStatement& logged = get_logged_statement();
  logged.action = StatementAction::kVerifyError;
  if (logged.digest.empty()) logged.row_limit = 0;  // No row has been sent.
  logged.digest = make_error_digest(logged.digest, error);
}

void SnapshotExecution::copy_rows_from_client(absl::FunctionRef<void(LoggedStatement&)> lock_rows) {
  transaction_.snapshot.pin_snapshot();
  transaction_.snapshot.prepare_undo(transaction_.state.savepoint.get());
  if (transaction_.may_commit_after_error()) {
    // An error of CopyParser depends on the column types, which the commit must therefore verify.
    transaction_.program.remove_last_description(request_);
    LoggedStatement description = request_;
    description.action = StatementAction::kDescribe;
    transaction_.program.add_statement(std::move(description));
  }
  transfer_copy_data(!plan_.may_lock_in_routine);
  if (!plan_.may_lock_in_routine) return finish_copy();
  LoggedStatement statement = request_;
  lock_rows(statement);
  // The locks may have replaced the snapshot, and with it the plan of `statement`.
  transaction_.snapshot.pin_snapshot();
  transaction_.snapshot.prepare_undo(transaction_.state.savepoint.get());
  SnapshotExecution locked(context_, transaction_, std::move(statement));
  locked.result_row_count_ = locked.execute_plan(transaction_.program.get_parameters(request_.parameters),
                                                 transaction_.snapshot.get_run());
  locked.finish_copy();
  // For find_unsent_result.
  log_index_ = locked.log_index_;
  result_offset_ = locked.result_offset_;
  result_flush_count_ = locked.result_flush_count_;
}

void SnapshotExecution::execute_received_copy(size_t log_index) {
  log_index_ = log_index;
  start_execution();
  finish_copy();
}

void SnapshotExecution::finish_copy() {
  transaction_.snapshot.confirm_reads();
  log_result(StatementAction::kVerify, 0);
  start_result();
  append_command_complete(*request_.statement, result_row_count_, context_.output);
}

LoggedStatement SnapshotExecution::receive_copy_data() {
  transfer_copy_data(false);
  return request_;
}

void SnapshotExecution::transfer_copy_data(bool is_executed) {
  transaction_.snapshot.confirm_reads();
  append_copy_response(BackendMessage::kCopyInResponse, plan_, context_.output);
  context_.flush_output();
  ProgramBuilder& program = transaction_.program;
  sql::CopyParser parser(request_.plan, time_zone_);
  request_.parameters = program.append_parameters([](Bytes& /*buffer*/) {});
  ParameterRange batch = request_.parameters;
  ByteSpan unparsed_data;
  for (bool is_done = false; !is_done;) {
    if (unparsed_data.empty()) {
      const std::optional<ByteSpan> data = context_.client.read_copy_data();
      is_done = !data;
      unparsed_data = data.value_or(ByteSpan());
    }
    const ByteSpan chunk = unparsed_data.substr(0, kMaxCopyChunkSize);
    unparsed_data.remove_prefix(chunk.size());
    const ParameterRange rows = program.append_parameters(
        [&](Bytes& buffer) { is_done ? parser.finish_data(buffer) : parser.parse_data(chunk, buffer); });
    request_.parameters.size += rows.size;
    batch.size += rows.size;
    if (!is_done) program.reserve_parameters([this] { context_.yield_to_other_sessions(); });
    context_.yield_to_other_sessions();
    transaction_.charge_memory();
    if (is_executed && (is_done || (batch.size >= kCopyBatchSize && sql::can_copy_in_batches(plan_)))) {
      result_row_count_ += execute_plan(program.get_parameters(batch), transaction_.snapshot.get_run());
      batch = {.offset = batch.offset + batch.size};
    }
  }
}

void SnapshotExecution::charge_computed_values() {
  const size_t size = executor_->get_arena_size();
  if (computed_values_charge_.set_size(size - std::min(size, kMaxUnchargedValuesSize))) return;
  sql::throw_error(sqlstate::kOutOfMemory,
                   "the running statements of this instance need more than {} MiB of memory",
                   computed_values_charge_.get_limit() / kMebibyte);
}

void SnapshotExecution::check_for_interrupt() {
  charge_computed_values();
  context_.yield_to_other_sessions();
  const size_t trial_page_count = trial_pages_ != nullptr ? trial_pages_->get_page_count() : 0;
  if (transaction_.snapshot.get_changed_page_count() + trial_page_count > kMaxRecordSize / kPageSize) {
    sql::throw_error(sqlstate::kProgramLimitExceeded,
                     "the pages that the transaction changes exceed {} bytes", kMaxRecordSize);
  }
  transaction_.charge_memory(trial_page_count * kPageSize);
}

void SnapshotExecution::report_notice(std::string_view code, std::string_view message) {
  if (trial_pages_ != nullptr) return;
  // The digest covers the notice even if client_min_messages hides it.
  Bytes notice;
  append_report(Severity::kNotice, sql::SqlError(code, std::string(message)), notice);
  digest_.add_row(notice);
  if (context_.are_notices_enabled()) context_.output.append(notice);
}

StatementInputs& SnapshotExecution::get_answers() {
  if (!answers_) {
    answers_ = {.current_scn = plan_.reads_table ? transaction_.snapshot.pin_snapshot() : Scn{},
                .last_commit_scn = get_last_commit_scn(),
                .user_name = get_user_name(),
                .database_name = get_database_name(),
                .process_id = get_process_id()};
  }
  return *answers_;
}

bool SnapshotExecution::is_in_recovery() {
  transaction_.confirm_primary_role();
  return transaction_.state.is_on_standby;
}

Scn SnapshotExecution::get_current_scn() {
  may_need_replacement_ = true;
  return get_answers().current_scn = transaction_.snapshot.reveal_scn();
}

std::optional<Scn> SnapshotExecution::get_last_commit_scn() {
  has_read_session_ = true;
  return context_.last_commit_scn;
}

Scn SnapshotExecution::wait_for_scn(Scn scn) {
  may_need_replacement_ |= transaction_.snapshot.is_pinned();
  return get_answers().current_scn = transaction_.snapshot.wait_for_scn(scn);
}

template <typename Function>
auto SnapshotExecution::record_call(Bytes request, Function&& function) {
  const size_t output_size = context_.output.size();
  auto result = function();
  if (transaction_.may_commit_writes() && recorded_calls_size_ < kMaxRecordedCallsSize) {
    StatementInputs::Call call{std::move(request), encode_value(result), context_.output.substr(output_size)};
    recorded_calls_size_ += sizeof(call) + call.request.size() + call.result.size() + call.warnings.size();
    recorded_calls_memory_.set_size(recorded_calls_size_);
    get_answers().calls.push_back(std::move(call));
  }
  return result;
}

std::vector<sql::ReplicationRow> SnapshotExecution::fetch_replication_rows() {
  using Rows = std::vector<sql::ReplicationRow>;
  return record_call(encode_session_call(SessionCallKind::kFetchReplicationRows), [this] {
    const auto& fetch_rows = context_.environment.settings.fetch_replication_rows;
    if (!fetch_rows) return Rows();
    return context_.await_cancellable<Rows>([&](auto callback) { fetch_rows(std::move(callback)); });
  });
}

uint32_t SnapshotExecution::get_process_id() {
  has_read_session_ = true;
  return context_.process_id;
}

void SnapshotExecution::check_session_access() {
  if (!plan_.reads_table || !transaction_.may_commit_writes()) return;
  is_accessing_setting_ = true;
  sql::throw_unsupported("a query on both sessions and the schema in a transaction that may write");
}

std::vector<sql::InstanceSessions> SnapshotExecution::fetch_site_sessions(const sql::ActingRole& role) {
  check_session_access();
  return record_call(encode_session_call(SessionCallKind::kFetchSiteSessions),
                     [&] { return list_visible_sessions(context_, role); });
}

bool SnapshotExecution::signal_session(const sql::ActingRole& role, int32_t process_id,
                                       sql::SessionSignal signal) {
  check_session_access();
  return record_call(encode_session_call(SessionCallKind::kSignalSession, process_id, signal),
                     [&] { return send_session_signal(context_, role, process_id, signal); });
}

std::string SnapshotExecution::get_user_name() {
  has_read_session_ = true;
  return context_.variables.get_values().assumed_role_id ? context_.variables.get_text("role")
                                                         : context_.identity.user_name;
}

std::string SnapshotExecution::get_database_name() {
  has_read_session_ = true;
  return context_.identity.database_name;
}

std::string SnapshotExecution::get_setting(std::string_view name) {
  if (has_changed_setting_) {
    return record_call(encode_session_call(SessionCallKind::kGetSetting, name),
                       [&] { return transaction_.get_setting(name); });
  }
  std::vector<StatementInputs::Setting>& settings = get_answers().settings;
  const auto found = std::ranges::find(settings, name, &StatementInputs::Setting::name);
  if (found != settings.end()) return found->value;
  is_accessing_setting_ = true;
  settings.push_back({std::string(name), transaction_.get_setting(name)});
  is_accessing_setting_ = false;
  return settings.back().value;
}

void SnapshotExecution::change_setting(std::string_view name, std::optional<std::string_view> value,
                                       bool is_local) {
  is_accessing_setting_ = true;
  // The commit could read other rows, and so compute another value.
  if (plan_.reads_table) sql::throw_unsupported("set_config in a statement that reads a table");
  has_changed_setting_ =
      record_call(encode_session_call(SessionCallKind::kChangeSetting, name, value, is_local), [&] {
        context_.variables.set_variable(name, value, is_local);
        return true;
      });
  is_accessing_setting_ = false;
}

std::optional<sql::TimeZone> SnapshotExecution::resolve_time_zone(std::string_view name) {
  std::vector<StatementInputs::TimeZoneVersion>& versions = get_answers().time_zones;
  sql::add_current_cost(versions.size() * sql::WorkMeter::kOperandCost);
  const auto found = std::ranges::find(versions, name, &StatementInputs::TimeZoneVersion::requested_name);
  if (found != versions.end()) return sql::find_time_zone_version(found->name, found->checksum);
  return get_answers().add_time_zone(name);
}

int64_t SnapshotExecution::take_next_value(uint64_t sequence_id, ByteSpan sequence) {
  if (transaction_.state.is_read_only)
    sql::throw_error(sqlstate::kReadOnlyTransaction, "cannot execute nextval() in a read-only transaction");
  try {
    // Also without RETURNING: errors, notices, row counts and later reads can depend on the value.
    return context_.sequences.take_checked_value(
        sequence_id, sequence, [&] { transaction_.numbering_check.check_numbering(sequence_id, sequence); });
  } catch (const sql::SqlError& error) {
    // A writer cannot repeat any other error of a reservation.
    is_accessing_setting_ = error.code != sqlstate::kSequenceGeneratorLimitExceeded;
    throw;
  }
}

std::optional<int64_t> SnapshotExecution::find_current_value(uint64_t sequence_id) {
  return context_.sequences.find_current_value(sequence_id);
}

uint64_t SnapshotExecution::get_last_sequence_id() { return context_.sequences.get_last_sequence_id(); }

}  // namespace redoguard
