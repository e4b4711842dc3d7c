#include "query/session/session.h"

#include <algorithm>

#include "common/base/reused_buffer.h"
#include "query/session/session_commands.h"
#include "query/sql/parser/void_arguments.h"
#include "query/sql/types/column_codec.h"

namespace redoguard {
namespace {

using sql::StatementKind;

constexpr size_t kMaxUncompressedOperandSize = 64 * kKibibyte;

// The data of COPY travels outside the program's input and output.
bool is_copy(const sql::Statement& statement) {
  return statement.kind == StatementKind::kCopyFrom || statement.kind == StatementKind::kCopyTo;
}

bool is_row_command(const sql::Statement& statement) {
  return statement.kind == StatementKind::kShow || statement.kind == StatementKind::kFetch;
}

bool has_row_description(const sql::Plan& plan) {
  return plan.returns_rows && plan.kind != StatementKind::kCopyTo;
}

// Whether the error says nothing about the content of pages.
bool is_independent_of_pages(const sql::SqlError& error) {
  return error.code == sqlstate::kQueryCanceled || error.code == sqlstate::kCannotConnectNow;
}

[[noreturn]] void throw_unrunnable_portal(std::string_view name) {
  sql::throw_error(sqlstate::kObjectNotInPrerequisiteState, R"(portal "{}" cannot be run)", name);
}

void report_truncated_identifiers(const sql::Statement& statement, SessionContext& context) {
  if (statement.truncation_notices.empty() || !context.are_notices_enabled()) return;
  for (const std::string& message : statement.truncation_notices)
    append_report(Severity::kNotice, sql::SqlError(sqlstate::kNameTooLong, message), context.output);
}

void set_literal_time_zone(const PreparedStatement& prepared, LoggedStatement& request) {
  if (prepared.time_zone.name != request.time_zone.name)
    request.literal_time_zone = std::make_shared<const sql::NamedTimeZone>(prepared.time_zone);
}

}  // namespace

Session::Session(SessionEnvironment& environment, SessionClient& client, SessionIdentity identity)
    : context_(environment, client, std::move(identity)), coordinator_(context_) {}

bool Session::report_error(sql::SqlError error) {
  // A termination or a revocation cancels the statement, and must not be reported as a cancellation.
  if (error.code == sqlstate::kQueryCanceled) {
    context_.check_user();
    // A rewind would give each statement its own timeout.
    std::ignore = capture_statement_error([&] { coordinator_.check_shared_timeout(); });
  }
  if (error.code == sqlstate::kInsufficientPrivilege) {
    context_.environment.statement_cache.remove_sequence_user(
        context_.variables.get_values().assumed_role_id.value_or(context_.identity.role_id));
  }
  // A deferred statement may fail first, and a cached plan may be the cause.
  if (coordinator_.is_rewind_pending() || !coordinator_.stop_deferring_and_hold_output()) return false;
  if (error.code == sqlstate::kSerializationFailure && coordinator_.retry_transaction()) return false;
  if (context_.has_discarded_rows) {
    coordinator_.repeat_failed_round(error);
    return false;
  }
  context_.output.resize(context_.completed_output_size);
  if (!is_independent_of_pages(error)) {
    std::optional<sql::SqlError> read_error =
        capture_statement_error([&] { transaction_.snapshot.confirm_reads(); });
    if (read_error) error = std::move(*read_error);
  }
  append_report(Severity::kError, error, context_.output);
  if (error.code == sqlstate::kInsufficientPrivilege) context_.sequences.release_returned_values();
  const bool is_in_block = transaction_.state.block >= TransactionBlock::kExplicit;
  coordinator_.roll_back_transaction(is_in_block ? TransactionBlock::kFailed : TransactionBlock::kIdle);
  if (!transaction_.state.savepoint) context_.sequences.skip_rolled_back_values(0);
  return true;
}

sql::PlanPointer Session::plan_on_snapshot(const std::shared_ptr<const sql::Statement>& statement,
                                           ByteSpan parameter_types) {
  if (!coordinator_.is_deferring()) coordinator_.prepare_snapshot();
  sql::PlanPointer plan;
  std::optional<sql::SqlError> error = capture_statement_error([&] {
    plan = context_.environment.plans.get_plan(statement->text, get_types(parameter_types),
                                               transaction_.snapshot.get_run());
  });
  if (!error) return plan;
  if (is_data_dependent(*error) && coordinator_.stop_deferring()) {
    // The error is a result, so it must be from the same state as the earlier and the later ones.
    coordinator_.prepare_snapshot();
    if (transaction_.state.savepoint) transaction_.snapshot.pin_snapshot();
    if (transaction_.may_commit_after_error()) {
      transaction_.program.add_statement({.action = StatementAction::kVerifyError,
                                          .statement = statement,
                                          .parameter_types = Bytes(parameter_types),
                                          .digest = make_error_digest({}, *error)});
    }
  }
  throw std::move(*error);
}

sql::PlanPointer Session::plan_for_description(const std::shared_ptr<const sql::Statement>& statement,
                                               ByteSpan parameter_types) {
  sql::BoundedCache<sql::Plan>& recent_plans = context_.environment.recent_plans;
  const std::span<const sql::TypeId> types = get_types(parameter_types);
  sql::PlanPointer plan = recent_plans.find_entry(statement->text, types);
  if (!plan || !coordinator_.is_deferring()) {
    const sql::PlanPointer recent_plan = std::exchange(plan, plan_on_snapshot(statement, parameter_types));
    if (plan != recent_plan) recent_plans.store_entry(statement->text, types, plan);
  }
  LoggedStatement description{.action = StatementAction::kDescribe,
                              .statement = statement,
                              .parameter_types = Bytes(parameter_types),
                              .plan = plan,
                              .time_zone = context_.variables.get_values().time_zone};
  if (coordinator_.is_deferring()) {
    coordinator_.defer_statement(std::move(description));
  } else {
    transaction_.snapshot.confirm_reads();
    if (plan->reads_table && transaction_.may_commit_writes())
      transaction_.program.add_statement(std::move(description));
  }
  return plan;
}

// A recent plan suffices to treat a deferred statement as a write. The writer reports a stronger effect.
std::shared_ptr<const sql::Statement> Session::apply_call_effect(
    const std::shared_ptr<const sql::Statement>& statement, ByteSpan parameter_types) {
  if (!statement->may_call_function) return statement;
  sql::PlanPointer plan =
      context_.environment.plans.find_recent_plan(statement->text, get_types(parameter_types));
  const bool is_recent_write = plan != nullptr && plan->call_effect == sql::CallEffect::kWrites &&
                               !transaction_.state.is_read_only && coordinator_.is_deferring();
  if (!is_recent_write) plan = plan_on_snapshot(statement, parameter_types);
  return context_.environment.parser.apply_call_effect(statement, plan->call_effect);
}

std::vector<sql::ParsedStatement> Session::parse_query(std::string_view query) {
  context_.start_statement_timer();
  std::vector<sql::ParsedStatement> statements = context_.environment.parser.parse_simple_query(query);
  if (statements.empty()) {
    if (coordinator_.has_postponed_commits() && !coordinator_.stop_deferring()) return statements;
    append_message(BackendMessage::kEmptyQueryResponse, {}, context_.output);
    end_round_trip();
  }
  return statements;
}

void Session::execute_query_statement(const sql::ParsedStatement& parsed, bool is_last) {
  const sql::Statement& statement = *parsed.statement;
  context_.activity.record_statement(parsed.statement);
  report_truncated_identifiers(statement, context_);
  transaction_.check_not_failed(&statement);
  transaction_.ensure_started();
  context_.start_statement_timer();
  if (sql::is_planned(statement.kind)) {
    const std::string& prefix = context_.variables.get_values().search_path_prefix;
    if (prefix.empty() && !statement.may_call_function) {
      run_query_statement(parsed, is_last);
    } else {
      const auto qualified = context_.environment.parser.apply_search_path(parsed.statement, prefix);
      run_query_statement(
          {apply_call_effect(qualified, get_type_bytes(statement.literal_types)), parsed.literals}, is_last);
    }
  } else if (statement.kind == StatementKind::kExecute) {
    run_prepared_statement(statement, is_last);
  } else {
    if (is_row_command(statement)) describe_command(statement, std::nullopt);
    run_command(statement, nullptr, 0);
  }
  if (is_last && !coordinator_.is_rewind_pending()) end_round_trip();
}

bool Session::ends_with_program(const sql::Statement& last_statement) const {
  if (transaction_.state.block != TransactionBlock::kImplicit)
    return coordinator_.needs_locking_read(last_statement);
  return last_statement.is_write || transaction_.state.has_write || last_statement.locks_rows ||
         transaction_.state.has_locking_statement;
}

// The first execution of a statement has no plan yet, and uses a snapshot.
bool Session::choose_short_query(const sql::Statement& statement) {
  if (statement.kind != StatementKind::kSelect) return false;
  const sql::PlanPointer plan =
      context_.environment.plans.find_recent_plan(statement.text, statement.literal_types);
  return plan != nullptr && coordinator_.choose_point_lookup(statement, *plan);
}

void Session::run_query_statement(const sql::ParsedStatement& parsed, bool is_last,
                                  const PreparedStatement* prepared) {
  const sql::Statement& statement = *parsed.statement;
  const bool is_committed_next = is_last && transaction_.state.block == TransactionBlock::kImplicit;
  const bool changes_portal_rows = may_change_portal_rows(statement);
  if ((is_copy(statement) || changes_portal_rows ||
       (is_last && !ends_with_program(statement) && !choose_short_query(statement))) &&
      !coordinator_.stop_deferring())
    return;
  coordinator_.begin_statement(statement);
  transaction_.state.is_ending = is_committed_next;
  if (changes_portal_rows) start_bound_portals();
  LoggedStatement request{.statement = parsed.statement,
                          .parameter_types = Bytes(get_type_bytes(statement.literal_types)),
                          .time_zone = context_.variables.get_values().time_zone,
                          .savepoint_number = transaction_.get_savepoint_number(),
                          .assumed_role_id = context_.variables.get_values().assumed_role_id,
                          .constraint_modes = transaction_.state.constraint_modes};
  if (prepared != nullptr) set_literal_time_zone(*prepared, request);
  if (!coordinator_.is_deferring()) {
    request.plan = plan_on_snapshot(parsed.statement, request.parameter_types);
  } else if (statement.locks_rows &&
             statement.text.ends_with(sql::get_call_effect_suffix(sql::CallEffect::kWrites))) {
    sql::PlanPointer plan =
        context_.environment.plans.find_recent_plan(statement.text, statement.literal_types);
    if (plan == nullptr) plan = plan_on_snapshot(parsed.statement, request.parameter_types);
    if (plan->has_call_arguments) request.call_plan = std::move(plan);
  }
  transaction_.admit_statement(statement);
  if (!transaction_.needs_statement_log() && !coordinator_.is_deferring() &&
      coordinator_.portals.is_empty()) {
    transaction_.program.clear_program();
  }
  request.parameters =
      transaction_.program.append_parameters([&](Bytes& buffer) { buffer.append(parsed.literals); });
  if (coordinator_.is_deferring()) {
    coordinator_.defer_statement(std::move(request));
    return;
  }
  if (statement.kind != StatementKind::kCopyFrom) coordinator_.lock_rows(request);
  if (has_row_description(*request.plan)) append_row_description(request.plan->columns, {}, context_.output);
  SnapshotExecution execution(context_, transaction_, std::move(request));
  if (statement.kind != StatementKind::kCopyFrom) {
    run_with_cursor_check(statement, [&] { execution.fetch_rows(0); });
  } else if (is_committed_next) {
    coordinator_.defer_statement(execution.receive_copy_data());
  } else {
    execution.copy_rows_from_client([this](LoggedStatement& copy) { coordinator_.lock_rows(copy); });
  }
  coordinator_.record_unsent_result(execution);
}

void Session::parse_statement(std::string_view name, std::string_view query,
                              std::span<const uint32_t> type_oids) {
  add_prepared_statement(name, query, type_oids);
  append_message(BackendMessage::kParseComplete, {}, context_.output);
}

void Session::add_prepared_statement(std::string_view name, std::string_view query,
                                     std::span<const uint32_t> type_oids) {
  // After a failed Parse, a Bind must not find the previous unnamed statement.
  if (name.empty()) coordinator_.prepared_statements.set_entry(name, nullptr);
  context_.start_statement_timer();
  auto prepared = std::make_shared<PreparedStatement>();
  const std::optional<sql::CallWithoutVoid> call = sql::remove_void_arguments(query, type_oids);
  if (call) {
    query = call->text;
    type_oids = call->type_oids;
    prepared->void_parameter_indexes = call->void_parameter_indexes;
  }
  prepared->statement = context_.environment.parser.parse_prepared_statement(query);
  if (prepared->statement) {
    report_truncated_identifiers(*prepared->statement, context_);
    transaction_.check_not_failed(prepared->statement.get());
  }
  transaction_.ensure_started();
  std::ranges::transform(type_oids, std::back_inserter(prepared->parameter_types), sql::get_type_by_oid);
  if (prepared->statement && prepared->statement->kind == StatementKind::kUnsupported) {
    sql::throw_unsupported(prepared->statement->name);
  }
  if (prepared->statement && sql::is_planned(prepared->statement->kind)) {
    prepared->planning_types = get_type_bytes(prepared->parameter_types);
    // Clients do not expect 40001 from a Parse, so the first use of the statement plans it and reports that.
    if (coordinator_.is_deferring() || coordinator_.try_replay_statements())
      plan_prepared_statement(*prepared);
  } else if (prepared->statement && prepared->statement->kind == StatementKind::kDeclareCursor) {
    prepared->parameter_types =
        plan_cursor_query(*prepared->statement, prepared->parameter_types)->parameter_types;
  } else {
    std::ranges::replace(prepared->parameter_types, sql::TypeId::kUnspecified, sql::TypeId::kText);
  }
  const PreparedStatement* existing = coordinator_.prepared_statements.find_entry(name).get();
  if (!name.empty() && existing != nullptr && !existing->is_replaceable) {
    sql::throw_error(sqlstate::kDuplicatePreparedStatement, R"(prepared statement "{}" already exists)",
                     name);
  }
  if (!name.empty() && existing == nullptr &&
      coordinator_.prepared_statements.get_named_count() >= kMaxPreparedStatementCount) {
    sql::throw_error(sqlstate::kProgramLimitExceeded, "a session can have at most {} prepared statements",
                     kMaxPreparedStatementCount);
  }
  reserve_memory(*prepared, prepared->plan.get());
  coordinator_.prepared_statements.set_entry(name, std::move(prepared));
}

void Session::reserve_memory(PreparedStatement& prepared, const sql::Plan* plan) {
  if (!prepared.statement) return;
  // A batch may parse one statement many times in a round, which keeps them all.
  const auto memory = context_.memory.get_shared_reservation({prepared.statement.get(), plan});
  memory->set_size(prepared.statement->memory_size + (plan != nullptr ? sql::get_own_memory_size(*plan) : 0));
  prepared.memory = memory;
}

void Session::plan_prepared_statement(PreparedStatement& prepared) {
  const std::shared_ptr<const sql::Statement> old_statement = prepared.statement;
  prepared.statement = context_.environment.parser.apply_search_path(
      old_statement, context_.variables.get_values().search_path_prefix);
  // The client has seen the description from another search path.
  const sql::PlanPointer described_plan =
      prepared.statement != old_statement && !prepared.needs_planning ? prepared.plan : nullptr;
  if (described_plan) prepared.planning_types = get_type_bytes(prepared.parameter_types);
  prepared.statement = apply_call_effect(prepared.statement, prepared.planning_types);
  prepared.plan = plan_for_description(prepared.statement, prepared.planning_types);
  if (described_plan && described_plan->columns != prepared.plan->columns) {
    throw make_result_type_error();
  }
  prepared.parameter_types = prepared.plan->parameter_types;
  prepared.time_zone = context_.variables.get_values().time_zone;
  prepared.needs_planning = false;
}

const std::shared_ptr<PreparedStatement>& Session::get_prepared_statement(std::string_view name) {
  UndoableMap<PreparedStatement>& statements = coordinator_.prepared_statements;
  const std::shared_ptr<PreparedStatement>& prepared = statements.find_entry(name);
  if (!prepared)
    sql::throw_error(sqlstate::kInvalidStatementName, R"(prepared statement "{}" does not exist)", name);
  const bool lacks_plan = prepared->statement && sql::is_planned(prepared->statement->kind) &&
                          (!prepared->plan || sql::get_search_path_prefix(prepared->statement->text) !=
                                                  context_.variables.get_values().search_path_prefix);
  if (!prepared->needs_planning && !lacks_plan) return prepared;
  transaction_.check_not_failed(prepared->statement.get());
  transaction_.ensure_started();
  context_.start_statement_timer();
  // A copy, so that a rewind undoes the planning.
  auto planned = std::make_shared<PreparedStatement>(*prepared);
  plan_prepared_statement(*planned);
  statements.set_entry(name, std::move(planned));
  return statements.find_entry(name);
}

const std::shared_ptr<Portal>& Session::get_portal(std::string_view name) const {
  const std::shared_ptr<Portal>& portal = coordinator_.portals.find_entry(name);
  if (portal) return portal;
  if (const auto held = coordinator_.held_cursors.find(name); held != coordinator_.held_cursors.end())
    return held->second;
  sql::throw_error(sqlstate::kInvalidCursorName, R"(portal "{}" does not exist)", name);
}

void Session::check_new_portal(std::string_view name) const {
  if (coordinator_.portals.find_entry(name) || coordinator_.held_cursors.contains(name))
    sql::throw_error(sqlstate::kDuplicateCursor, R"(cursor "{}" already exists)", name);
  if (coordinator_.portals.get_named_count() + coordinator_.held_cursors.size() >= kMaxPortalCount) {
    sql::throw_error(sqlstate::kProgramLimitExceeded, "a transaction can have at most {} open portals",
                     kMaxPortalCount);
  }
}

void Session::bind_portal(const BindRequest& request) {
  auto portal = std::make_shared<Portal>();
  const std::shared_ptr<PreparedStatement>& entry = get_prepared_statement(request.statement_name);
  recent_statements_.add_statement(entry);
  portal->prepared = entry;
  const PreparedStatement& prepared = *portal->prepared;
  if (request.parameters.size() != prepared.parameter_types.size()) {
    sql::throw_error(sqlstate::kProtocolViolation,
                     R"(bind message supplies {} parameters, but prepared statement "{}" requires {})",
                     request.parameters.size(), request.statement_name, prepared.parameter_types.size());
  }
  transaction_.check_not_failed(prepared.statement.get());
  transaction_.ensure_started();
  UndoableMap<Portal>& portals = coordinator_.portals;
  if (!request.portal_name.empty()) check_new_portal(request.portal_name);
  if (request.result_formats.size() > 1 && prepared.plan && has_row_description(*prepared.plan) &&
      request.result_formats.size() != prepared.plan->columns.size()) {
    sql::throw_error(sqlstate::kProtocolViolation,
                     "bind message has {} result formats but query has {} columns",
                     request.result_formats.size(), prepared.plan->columns.size());
  }
  // As in PostgreSQL, the previous unnamed portal does not survive a failed conversion and ROLLBACK TO.
  if (request.portal_name.empty() && transaction_.state.savepoint) portals.set_entry("", nullptr);
  if (transaction_.state.has_statement && !transaction_.needs_statement_log() &&
      !coordinator_.is_deferring() && request.portal_name.empty() && portals.get_named_count() == 0) {
    // Nothing refers to earlier parameters, so a long read-only transaction stays small.
    transaction_.program.clear_program();
  }
  context_.start_statement_timer();
  const sql::TimeZone time_zone = context_.variables.get_values().time_zone.zone;
  portal->parameters = transaction_.program.append_parameters([](Bytes& /*buffer*/) {});
  // A value can be far larger than its text, so the limits are checked after each one.
  for (size_t index = 0; index < request.parameters.size(); ++index) {
    const BindRequest::Parameter& parameter = request.parameters[index];
    // The session itself would decompress the operand of an argument.
    const size_t size = parameter.value ? parameter.value->size() : 0;
    const bool skips_compression = size >= sql::kMinLargeValueSize && size <= kMaxUncompressedOperandSize &&
                                   prepared.plan && sql::is_only_argument_operand(*prepared.plan, index);
    const ParameterRange range = transaction_.program.append_parameters([&](Bytes& buffer) {
      sql::append_parameter(prepared.parameter_types[index], parameter.format, parameter.value, time_zone,
                            buffer, !skips_compression);
    });
    portal->parameters.size += range.size;
    if (portal->parameters.size > MemoryBudget::kMaxUnchargedSize) transaction_.charge_memory();
  }
  portal->result_formats = request.result_formats;
  portal->last_savepoint_number = transaction_.last_savepoint_number;
  portal->bind_flush_count = context_.flush_count;
  portal->bind_output_begin = context_.output.size();
  append_message(BackendMessage::kBindComplete, {}, context_.output);
  portal->bind_output_end = context_.output.size();
  portals.set_entry(request.portal_name, std::move(portal));
}

bool Session::is_bind_last_in_output(const Portal& portal) const {
  return portal.bind_flush_count == context_.flush_count && portal.bind_output_end == context_.output.size();
}

void Session::append_result_description(const PreparedStatement& prepared, FormatCodes formats) {
  if (prepared.plan && has_row_description(*prepared.plan)) {
    transaction_.check_not_failed(nullptr);
    append_row_description(prepared.plan->columns, formats, context_.output);
  } else if (prepared.statement && is_row_command(*prepared.statement)) {
    describe_command(*prepared.statement, formats);
  } else {
    append_message(BackendMessage::kNoData, {}, context_.output);
  }
}

void Session::describe_statement(std::string_view name) {
  const PreparedStatement& prepared = *get_prepared_statement(name);
  std::vector<uint32_t> type_oids(prepared.parameter_types.size());
  std::ranges::transform(prepared.parameter_types, type_oids.begin(), sql::get_type_oid);
  for (const size_t index : prepared.void_parameter_indexes) type_oids.at(index) = sql::kVoidOid;
  append_parameter_description(type_oids, context_.output);
  append_result_description(prepared, {});
}

void Session::describe_portal(std::string_view name) {
  Portal& portal = *get_portal(name);
  const bool follows_bind = is_bind_last_in_output(portal);
  append_result_description(*portal.prepared, portal.result_formats);
  if (follows_bind) portal.bind_output_end = context_.output.size();
}

void Session::run_command_portal(std::string_view name, uint64_t row_limit) {
  // A copy of the pointer, because the command may close its own portal.
  const std::shared_ptr<Portal> portal = get_portal(name);
  const sql::Statement& statement = *portal->prepared->statement;
  run_command(statement, portal.get(), row_limit);
  // A repeated BEGIN only warns, which does not justify an allocation in every transaction.
  if (statement.kind == StatementKind::kBegin || coordinator_.is_rewind_pending() ||
      coordinator_.portals.find_entry(name) != portal)
    return;
  // A replacement, so that a rewind undoes the execution.
  coordinator_.portals.set_entry(
      name, std::make_shared<Portal>(Portal{.prepared = portal->prepared,
                                            .result_formats = portal->result_formats,
                                            .last_savepoint_number = portal->last_savepoint_number,
                                            .is_finished = true}));
}

void Session::execute_portal(std::string_view name, uint64_t row_limit, bool is_before_sync) {
  Portal& portal = *get_portal(name);
  const sql::Statement* statement = portal.prepared->statement.get();
  if (statement == nullptr) {
    append_message(BackendMessage::kEmptyQueryResponse, {}, context_.output);
    return;
  }
  context_.activity.record_statement(portal.prepared->statement);
  transaction_.check_not_failed(statement);
  context_.start_statement_timer();
  const sql::Plan* plan = portal.prepared->plan.get();
  const bool returns_rows = plan != nullptr ? has_row_description(*plan) : is_row_command(*statement);
  if (portal.is_cursor) sql::throw_unsupported("an Execute message for a cursor");
  if (plan == nullptr) {
    if (!portal.is_finished) return run_command_portal(name, row_limit);
    if (!returns_rows) throw_unrunnable_portal(name);
    return append_command_complete(statement->command_tag, context_.output);
  }
  const bool changes_portal_rows = may_change_portal_rows(*statement);
  const bool is_started = portal.is_started(coordinator_.get_deferral_id());
  const bool may_conflict_at_commit =
      plan->uses_session_functions && plan->reads_table && (!is_before_sync || transaction_.state.has_write);
  if ((is_started || changes_portal_rows || may_conflict_at_commit) &&
      !coordinator_.stop_deferring_and_hold_output())
    return;
  // A later fetch may follow discarded rows, which stop_deferring would rewind.
  const bool needs_snapshot = (portal.needs_snapshot() && coordinator_.is_deferring()) ||
                              is_copy(*statement) || plan->uses_session_functions ||
                              (is_before_sync && !ends_with_program(*statement) &&
                               !coordinator_.choose_point_lookup(*statement, *plan));
  if (needs_snapshot && !coordinator_.stop_deferring()) return;
  transaction_.state.is_ending = is_before_sync && transaction_.state.block == TransactionBlock::kImplicit;
  if (!returns_rows) row_limit = 0;
  if (portal.has_failed || (portal.is_finished && !returns_rows)) throw_unrunnable_portal(name);
  if (portal.is_finished) {
    std::optional<SnapshotExecution::UnsentResult> result;
    if (portal.statement_index) result = {*portal.statement_index, context_.output.size(), row_limit};
    append_command_complete(*statement, 0, context_.output);
    coordinator_.record_unsent_fetch(portal, result, true);
    return;
  }
  if (changes_portal_rows) start_bound_portals();
  if (portal.suspended_execution) {
    prepare_next_fetch(portal);
  } else {
    start_portal(portal, row_limit);
  }
  if (coordinator_.is_deferring()) return;
  std::unique_ptr<SnapshotExecution> execution = std::move(portal.suspended_execution);
  portal.has_failed = true;  // It stays set if the execution throws.
  if (statement->kind == StatementKind::kCopyFrom)
    execution->copy_rows_from_client([this](LoggedStatement& copy) { coordinator_.lock_rows(copy); });
  run_with_cursor_check(*statement, [&] {
    portal.is_finished = statement->kind == StatementKind::kCopyFrom || execution->fetch_rows(row_limit);
  });
  portal.has_failed = false;
  coordinator_.record_unsent_fetch(portal, execution->find_unsent_result(), is_started);
  if (!portal.is_finished) portal.suspended_execution = std::move(execution);
}

void Session::prepare_next_fetch(const Portal& portal) {
  if (!portal.prepared->statement->is_write) portal.suspended_execution->check_fetch_settings();
  coordinator_.confirm_row_locks();
  // A locking query compares its rows with the writes of the transaction.
  const sql::Statement& statement = *portal.prepared->statement;
  if (statement.locks_rows && !statement.is_write && transaction_.state.has_write)
    coordinator_.prepare_snapshot();
}

void Session::start_portal(Portal& portal, uint64_t row_limit) {
  PreparedStatement& prepared = *portal.prepared;
  coordinator_.begin_statement(*prepared.statement);
  transaction_.admit_statement(*prepared.statement);
  if (!coordinator_.is_deferring()) coordinator_.prepare_snapshot();
  if (!coordinator_.is_deferring() &&
      !(prepared.plan->reads_table && sql::is_plan_valid(*prepared.plan, transaction_.snapshot.get_run()))) {
    // As in PostgreSQL, the parameter types of a prepared statement never change.
    const ByteSpan resolved_types = get_type_bytes(prepared.parameter_types);
    sql::PlanPointer plan = plan_on_snapshot(prepared.statement, resolved_types);
    if (has_row_description(*plan) && plan->columns != prepared.plan->columns) {
      if (transaction_.state.savepoint) transaction_.snapshot.pin_snapshot();
      if (transaction_.may_commit_after_error()) plan_for_description(prepared.statement, resolved_types);
      // PostgreSQL fails the Bind, and postgres.js prepares the statement again only then.
      if (is_bind_last_in_output(portal)) context_.completed_output_size = portal.bind_output_begin;
      throw make_result_type_error();
    }
    reserve_memory(prepared, plan.get());
    prepared.planning_types = resolved_types;
    prepared.plan = std::move(plan);
  }
  LoggedStatement request{
      .statement = prepared.statement,
      .parameter_types = prepared.planning_types,
      .plan = prepared.plan,
      .parameters = portal.parameters,
      .result_formats = portal.result_formats,
      .time_zone = context_.variables.get_values().time_zone,
      .row_limit = row_limit,
      // Its locks must last as long as the portal.
      .savepoint_number = std::min(transaction_.get_savepoint_number(), portal.last_savepoint_number),
      .assumed_role_id = context_.variables.get_values().assumed_role_id,
      .constraint_modes = transaction_.state.constraint_modes};
  set_literal_time_zone(prepared, request);
  if (coordinator_.is_deferring()) {
    portal.deferral_id = coordinator_.get_deferral_id();
    coordinator_.defer_statement(std::move(request));
  } else {
    if (prepared.statement->kind != StatementKind::kCopyFrom) coordinator_.lock_rows(request);
    portal.suspended_execution =
        std::make_unique<SnapshotExecution>(context_, transaction_, std::move(request));
  }
}

bool Session::may_change_portal_rows(const sql::Statement& statement) {
  if (!statement.is_write) return false;
  bool has_unstarted_select = false;
  coordinator_.portals.visit_entries([&](const Portal& portal) {
    has_unstarted_select |= portal.is_unstarted_select(coordinator_.get_deferral_id());
  });
  return has_unstarted_select || !list_cursor_tables(statement).empty();
}

void Session::start_bound_portals() {
  coordinator_.portals.visit_entries([this](Portal& portal) {
    if (!portal.is_unstarted_select(coordinator_.get_deferral_id())) return;
    start_portal(portal, 0);
    portal.suspended_execution->start_without_fetch();
  });
}

void Session::close_statement(std::string_view name) {
  coordinator_.prepared_statements.set_entry(name, nullptr);
  append_message(BackendMessage::kCloseComplete, {}, context_.output);
}

void Session::close_portal(std::string_view name) {
  if (!coordinator_.held_cursors.contains(name)) {
    coordinator_.portals.set_entry(name, nullptr);
  } else if (!close_cursors(std::string(name), context_, coordinator_)) {
    return;
  }
  append_message(BackendMessage::kCloseComplete, {}, context_.output);
}

bool Session::end_round_trip() {
  if (transaction_.state.block == TransactionBlock::kIdle && coordinator_.has_postponed_commits())
    return true;
  return transaction_.state.block == TransactionBlock::kImplicit ? coordinator_.commit_transaction()
                                                                 : complete_responses();
}

bool Session::complete_responses() {
  if (!coordinator_.run_locking_read()) return false;
  if (transaction_.state.block == TransactionBlock::kFailed) return true;
  coordinator_.portals.visit_entries([this](Portal& portal) {
    // A locking clause reads the values that are current at Execute.
    if (!portal.is_unstarted_select(coordinator_.get_deferral_id()) || portal.prepared->statement->locks_rows)
      return;
    context_.start_statement_timer();
    coordinator_.prepare_snapshot();
    transaction_.snapshot.pin_snapshot();
    portal.has_pinned_snapshot = true;
  });
  return true;
}

void Session::send_output() {
  coordinator_.end_round();
  context_.flush_output();
  clear_buffer(context_.output, SessionContext::kMaxRetainedBufferSize);
}

void Session::prefetch_request_state() const {
  recent_statements_.prefetch_statements();
  coordinator_.prefetch_round_state();
  transaction_.program.prefetch_parameters();
}

void Session::prefetch_response_state() const {
  coordinator_.prefetch_round_state();
  recent_statements_.prefetch_reference_counts();
  coordinator_.portals.prefetch_changed_entries();
}

void Session::send_ready_for_query() {
  context_.variables.report_changes(context_.output);
  const TransactionBlock block = transaction_.state.block;
  if (context_.is_on_standby) context_.refresh_access();
  if (block == TransactionBlock::kIdle && !coordinator_.has_postponed_commits() &&
      std::exchange(reported_hot_standby_, context_.is_on_standby) != context_.is_on_standby) {
    append_parameter_status("in_hot_standby", context_.is_on_standby ? "on" : "off", context_.output);
  }
  const char status = block == TransactionBlock::kFailed     ? 'E'
                      : block == TransactionBlock::kExplicit ? 'T'
                                                             : 'I';
  append_message(BackendMessage::kReadyForQuery, {&status, 1}, context_.output);
  if (!coordinator_.has_postponed_commits()) send_output();
}

}  // namespace redoguard
