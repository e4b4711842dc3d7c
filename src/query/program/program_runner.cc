#include "query/program/program_runner.h"

#include <algorithm>

#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/program/recorded_sequences.h"
#include "query/program/result_digest.h"
#include "query/program/statement_error.h"
#include "query/sql/executor/deferred_check.h"
#include "query/sql/functions/session_description.h"
#include "query/tree/restructuring.h"
#include "query/tree/savepoint_pages.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

constexpr size_t kMaxRetainedResultSize = kMebibyte;
constexpr size_t kMaxTemporaryValuesSize = RecordingPageAccess::kMaxLockingReadPageCount * kPageSize;
// Later and larger statements are planned only when they run.
constexpr uint32_t kMaxPreplannedStatementCount = 256;
constexpr size_t kMaxPreplannedTextSize = 64 * kKibibyte;

// The pages of a program's statements: those of its run, or an overlay inside a rolled-back range.
class StatementPages {
 public:
  explicit StatementPages(const RunContext& run) : run_(run) {}

  // `run` is the program's run, or wraps it.
  [[nodiscard]] const RunContext& wrap_run(const RunContext& run) {
    return overlay_ == nullptr ? run : overlay_->wrap_run(run);
  }

  [[nodiscard]] bool is_rolled_back() const { return overlay_ != nullptr; }

  // Returns false if `marks` end more ranges than are open.
  [[nodiscard]] bool start_ranges(RollbackMarks marks) {
    if (marks == RollbackMarks{}) return true;
    // The overlay sees only the pages of the run.
    finish_restructuring(run_);
    if (overlay_ == nullptr) overlay_ = std::make_unique<SavepointPages>(run_);
    for (uint32_t count = 0; count < marks.start_count; ++count) overlay_->push_level();
    return marks.end_count <= overlay_->get_level_count();
  }

  void end_ranges(RollbackMarks marks) {
    for (uint32_t count = 0; count < marks.end_count; ++count) overlay_->roll_back_level();
    if (overlay_->get_level_count() == 0) overlay_.reset();
  }

 private:
  const RunContext& run_;
  std::unique_ptr<SavepointPages> overlay_;
};

// The deferred checks at the start of each open rolled-back range. Only a program that verifies SET
// CONSTRAINTS collects checks inside such a range.
class SavedDeferredChecks {
 public:
  explicit SavedDeferredChecks(const DecodedProgram& program) : program_(program) {}

  [[nodiscard]] bool has_open_range() const { return !levels_.empty(); }

  void start_ranges(RollbackMarks marks, const std::vector<sql::DeferredCheck>& checks) {
    if (marks.start_count == 0) return;
    if (!is_needed_) is_needed_ = has_verification();
    if (*is_needed_) levels_.insert(levels_.end(), marks.start_count, checks);
  }

  void end_ranges(RollbackMarks marks, std::vector<sql::DeferredCheck>& checks) {
    for (uint32_t count = 0; count < marks.end_count && has_open_range(); ++count) {
      checks = std::move(levels_.back());
      levels_.pop_back();
    }
  }

 private:
  [[nodiscard]] bool has_verification() const {
    ProgramStatement statement;
    for (ByteSpan statements = program_.statements; take_statement(program_, statements, statement);) {
      if (statement.options.verifies_deferred_keys) return true;
    }
    return false;
  }

  const DecodedProgram& program_;
  std::optional<bool> is_needed_;
  std::vector<std::vector<sql::DeferredCheck>> levels_;
};

bool is_expected_planning_error(const ProgramStatement& statement, const sql::SqlError& error) {
  return statement.action == StatementAction::kVerifyError && statement.needs_description &&
         make_error_digest({}, error) == statement.options.digest;
}

// The status of a program whose `statement` has ended with `status` and `error`.
ProgramStatus classify_failure(const ProgramStatement& statement, ProgramStatus status,
                               const std::optional<sql::SqlError>& error) {
  if (status == ProgramStatus::kUnknownStatement || status == ProgramStatus::kOutdatedPlan ||
      status == ProgramStatus::kAborted)
    return status;
  if (statement.action >= StatementAction::kVerify) status = ProgramStatus::kConflict;
  return status != ProgramStatus::kStatementFailed && error && !is_data_dependent(*error)
             ? ProgramStatus::kAborted
             : status;
}

// Collects the result of one statement, and repeats the answers that its session gave.
class ResultCollector final : public sql::RowSink, public sql::SessionFunctions {
 public:
  // As `max_message_size`: the messages only enter the digest.
  static constexpr size_t kDigestOnly = SIZE_MAX;

  ResultCollector(const ProgramStatement& statement, const sql::Plan& plan, sql::TimeZone time_zone,
                  size_t max_message_size, Bytes& messages, const Bytes& temporary_values,
                  const RunOptions& options)
      : statement_(statement),
        plan_(plan),
        time_zone_(time_zone),
        max_message_size_(max_message_size),
        messages_(messages),
        temporary_values_(temporary_values),
        options_(options) {}

  [[nodiscard]] Bytes finish_digest(uint64_t row_count) {
    digest_.add_row(messages_);  // Notices, or a RowDescription that no row has followed.
    if (options_.stream != nullptr) options_.stream->write_messages(messages_);
    return digest_.compute_digest(row_count);
  }

  void write_row(std::span<const sql::Value> values) override {
    if (is_at_row_limit()) return;
    append_result_row(plan_, statement_.options.result_formats, time_zone_, values, messages_,
                      [this](size_t row_size) {
                        check_message_size(row_size);
                        if (options_.stream != nullptr) options_.stream->reserve_row(row_size);
                      });
    ++row_count_;
    if (max_message_size_ == kDigestOnly) {
      digest_.add_metered_row(messages_);
      if (options_.stream != nullptr) options_.stream->write_messages(messages_);
      messages_.clear();
    }
    check_message_size(messages_.size());
    if (!is_at_row_limit()) return;
    if (stops_at_row_limit()) throw StatementStopped{ProgramStatus::kCompleted};
    // The functions of a query must not write for the rows that the client has not fetched.
    needs_rows = statement_.action == StatementAction::kVerifyError || sql::has_own_write(plan_);
  }

  void check_for_interrupt() override {
    if (options_.stream != nullptr) options_.stream->check_for_interrupt();
    if (temporary_values_.size() > kMaxTemporaryValuesSize)
      throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  void report_notice(std::string_view code, std::string_view message) override {
    append_report(Severity::kNotice, sql::SqlError(code, std::string(message)), messages_);
  }
  bool is_in_recovery() override { return false; }
  Scn get_current_scn() override { return std::max(get_answers().current_scn, options_.min_current_scn); }
  std::optional<Scn> get_last_commit_scn() override { return get_answers().last_commit_scn; }
  Scn wait_for_scn(Scn scn) override {
    if (scn > get_current_scn()) throw StatementStopped{ProgramStatus::kNeedsSession};
    return get_current_scn();
  }
  std::vector<sql::ReplicationRow> fetch_replication_rows() override {
    return replay_call<std::vector<sql::ReplicationRow>>(
        encode_session_call(SessionCallKind::kFetchReplicationRows));
  }
  uint32_t get_process_id() override { return get_answers().process_id; }
  std::vector<sql::InstanceSessions> fetch_site_sessions(const sql::ActingRole& /*role*/) override {
    return replay_call<std::vector<sql::InstanceSessions>>(
        encode_session_call(SessionCallKind::kFetchSiteSessions));
  }
  bool signal_session(const sql::ActingRole& /*role*/, int32_t process_id,
                      sql::SessionSignal signal) override {
    return replay_call<bool>(encode_session_call(SessionCallKind::kSignalSession, process_id, signal));
  }
  std::string get_user_name() override { return get_answers().user_name; }
  std::string get_database_name() override { return get_answers().database_name; }
  std::string get_setting(std::string_view name) override {
    if (has_changed_setting_)
      return replay_call<std::string>(encode_session_call(SessionCallKind::kGetSetting, name));
    for (const StatementInputs::Setting& setting : get_answers().settings) {
      sql::add_current_cost(sql::WorkMeter::kOperandCost);
      if (setting.name == name) return setting.value;
    }
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  void change_setting(std::string_view name, std::optional<std::string_view> value, bool is_local) override {
    has_changed_setting_ =
        replay_call<bool>(encode_session_call(SessionCallKind::kChangeSetting, name, value, is_local));
  }
  std::optional<sql::TimeZone> resolve_time_zone(std::string_view name) override {
    if (statement_.options.statement_inputs.empty())
      throw StatementStopped{ProgramStatus::kNeedsSession, std::string(name)};
    for (const StatementInputs::TimeZoneVersion& version : get_answers().time_zones) {
      sql::add_current_cost(sql::WorkMeter::kOperandCost);
      if (version.requested_name != name) continue;
      if (version.name.empty()) return std::nullopt;
      return sql::find_time_zone_version(version.name, version.checksum)
          .value_or(sql::TimeZone::make_unavailable(version.name));
    }
    throw StatementStopped{ProgramStatus::kNeedsSession, std::string(name)};
  }

 private:
  void check_message_size(size_t size) const {
    if (size > max_message_size_) throw StatementStopped{ProgramStatus::kOutputTooLarge};
  }

  [[nodiscard]] bool is_at_row_limit() const {
    return row_count_ == statement_.options.row_limit &&
           (row_count_ != 0 || statement_.action == StatementAction::kVerifyError);
  }

  [[nodiscard]] bool stops_at_row_limit() const {
    return statement_.action == StatementAction::kVerifyRows ||
           (plan_.kind == sql::StatementKind::kSelect && statement_.action != StatementAction::kVerifyError);
  }

  const StatementInputs& get_answers() {
    if (!answers_) {
      Result<StatementInputs> answers = decode_value<StatementInputs>(statement_.options.statement_inputs);
      if (!answers) throw StatementStopped{ProgramStatus::kNeedsSession};
      answers_ = std::make_unique<StatementInputs>(std::move(*answers));
    }
    return *answers_;
  }

  template <typename T>
  T replay_call(const Bytes& request) {
    const std::vector<StatementInputs::Call>& calls = get_answers().calls;
    if (call_count_ == calls.size() || calls[call_count_].request != request)
      throw StatementStopped{ProgramStatus::kNeedsSession};
    const StatementInputs::Call& call = calls[call_count_++];
    sql::add_current_cost(call.result.size());
    Result<T> result = decode_value<T>(call.result);
    if (!result) throw StatementStopped{ProgramStatus::kNeedsSession};
    messages_.append(call.warnings);
    return std::move(*result);
  }

  const ProgramStatement& statement_;
  const sql::Plan& plan_;
  sql::TimeZone time_zone_;
  size_t max_message_size_;
  Bytes& messages_;
  const Bytes& temporary_values_;
  const RunOptions& options_;
  uint64_t row_count_ = 0;
  ResultDigest digest_;
  std::unique_ptr<StatementInputs> answers_;
  size_t call_count_ = 0;
  bool has_changed_setting_ = false;
};

}  // namespace

bool append_row_addresses(const DecodedProgram& program, ByteSpan statements, size_t statement_count,
                          std::vector<RowAddress>& rows) try {
  const size_t first_index = rows.size();
  rows.resize(first_index + statement_count);
  bool has_all_rows = true;
  ProgramStatement statement;
  for (size_t index = first_index; index < first_index + statement_count; ++index) {
    if (!take_statement(program, statements, statement)) return false;
    if (statement.block_kind >= sql::BlockKind::kSingleKey) {
      rows[index] = {statement.tree, sql::get_precomputed_key(program.get_block(statement)),
                     statement.block_kind >= sql::BlockKind::kSingleInsert};
      if (statement.block_kind == sql::BlockKind::kIndexedInsert)
        sql::append_index_addresses(program.get_block(statement), rows);
    } else if (statement.action != StatementAction::kDescribe) {
      has_all_rows = false;
    }
  }
  return has_all_rows;
} catch (const sql::SqlError&) {
  return false;
}

ProgramRunner::Outcome ProgramRunner::run_statements(const DecodedProgram& program, const RunContext& run,
                                                     RecordingPageAccess& recorder,
                                                     const RunOptions& options) {
  options_ = options;
  missing_time_zone_.reset();
  call_server_.start_run(program.header.call_request);
  reports_digests_ = program.header.lock_request.result_mode == ResultMode::kDigests;
  reports_lock_decisions_ = reports_digests_ || program.header.lock_request.kind == ProgramKind::kLockingRead;
  std::span<const RowAddress> located_rows = options.located_rows;
  clear_buffer(results_, kMaxRetainedResultSize);
  clear_buffer(messages_, kMaxRetainedResultSize);
  clear_buffer(temporary_values_, kMaxRetainedResultSize);
  const ProgramHeader& header = program.header;
  Outcome outcome{ProgramStatus::kCompleted};
  if (header.statement_count == 0) return outcome;
  std::optional<uint64_t> catalog_version_id = read_catalog_version_id(run);
  if (catalog_version_id && located_rows.empty() && !run.control.is_sliced())
    plan_statements(program, *catalog_version_id, run);
  sql::ExecutionContext context{.transaction_time = header.transaction_time,
                                .origin = header.origin,
                                .branch = header.branch,
                                .lock_decisions = &lock_decisions_,
                                .placement_stamps = &registry_.placement_stamps,
                                .leaf_cache = options.leaf_cache};
  if (header.lock_request.kind == ProgramKind::kLockingRead) context.temporary_values = &temporary_values_;
  std::vector<sql::DeferredCheck> deferred_checks;
  const bool checks_keys = header.lock_request.kind == ProgramKind::kCommit && options.checks_deferred_keys;
  SavedDeferredChecks saved_checks(program);
  uint32_t transaction_index = 0;
  ByteSpan last_write_modes;
  if (!located_rows.empty()) located_rows = take_index_addresses(located_rows, header.statement_count);
  ByteSpan statements = program.statements;
  ProgramStatement statement;
  StatementPages pages(run);
  for (uint32_t index = 0; index < header.statement_count && catalog_version_id; ++index) {
    if (located_rows.empty()) {
      if (!locate_rows(program, statements, header.statement_count - index, run)) break;
      located_rows = take_index_addresses(rows_, header.statement_count - index);
    }
    const LeafHint& leaf_hint = located_rows.front().leaf;
    located_rows = located_rows.subspan(1);
    sql::add_current_cost(sql::WorkMeter::kOperandCost);
    outcome.statement_index = index;
    if (options.stream != nullptr) options.stream->start_statement(index);
    outcome.status = ProgramStatus::kMalformed;
    if (!take_statement(program, statements, statement) || !pages.start_ranges(statement.options.rollbacks))
      break;
    if (statement.options.transaction_index != transaction_index &&
        !run_deferred_checks(deferred_checks, run, context, outcome))
      return outcome;
    transaction_index = statement.options.transaction_index;
    context.transaction_time = header.transaction_time + statement.options.time_offset;
    if (checks_keys) saved_checks.start_ranges(statement.options.rollbacks, deferred_checks);
    const bool commits = checks_keys && !pages.is_rolled_back();
    context.deferred_checks = commits || saved_checks.has_open_range() ? &deferred_checks : nullptr;
    context.time_zone = select_time_zone(statement.options);
    context.role_id = statement.options.assumed_role_id.value_or(header.user.role_id);
    context.constraint_modes = statement.options.constraint_modes;
    // A planning error belongs to the Parse message, if there was one, which only the session can answer
    // again.
    outcome.status =
        statement.needs_description ? ProgramStatus::kStatementFailed : ProgramStatus::kNeedsSession;
    outcome.error = capture_statement_error([&] {
      const tl::expected<sql::PlanPointer, ProgramStatus> plan =
          registry_.get_plan(statement, *catalog_version_id, pages.wrap_run(run));
      outcome.status = plan ? ProgramStatus::kStatementFailed : plan.error();
      if (!plan) return;
      if (checks_keys && statement.options.verifies_deferred_keys) {
        outcome.status = verify_deferred_checks(statement, deferred_checks, pages.wrap_run(run), context);
        return;
      }
      // SET CONSTRAINTS has checked the keys that it made immediate only on a snapshot.
      if (commits && (*plan)->kind != sql::StatementKind::kSelect &&
          std::exchange(last_write_modes, context.constraint_modes) != context.constraint_modes &&
          !run_deferred_checks(deferred_checks, run, context, outcome, true))
        throw sql::SqlError(*outcome.error);
      context.lock_observer =
          pages.is_rolled_back() ? nullptr : recorder.prepare_lock_observer(statement, **plan);
      const RunContext& statement_run =
          call_server_.start_statement(index, pages.wrap_run(recorder.start_statement(statement, **plan)));
      outcome.status =
          run_plan(statement, **plan, program.get_block(statement), leaf_hint, statement_run, context);
      if ((*plan)->kind >= sql::StatementKind::kCreateTable || (*plan)->assigns_sequences)
        catalog_version_id = read_catalog_version_id(pages.wrap_run(run));
    });
    if (outcome.error && is_expected_planning_error(statement, *outcome.error))
      outcome.status = ProgramStatus::kCompleted;
    if (outcome.status == ProgramStatus::kCompleted) {
      outcome.result_count += statement.action == StatementAction::kReport ? 1 : 0;
    } else if (run.control.is_incomplete()) {
      // While pages are missing a failure means nothing, and later statements reveal more missing pages.
      catalog_version_id = read_catalog_version_id(pages.wrap_run(run));
    } else {
      outcome.status = classify_failure(statement, outcome.status, outcome.error);
      break;
    }
    if (statement.options.rollbacks.end_count > 0) {
      pages.end_ranges(statement.options.rollbacks);
      saved_checks.end_ranges(statement.options.rollbacks, deferred_checks);
      catalog_version_id = read_catalog_version_id(pages.wrap_run(run));
    }
  }
  outcome.row_sequence = context.row_sequence;
  context.constraint_modes = options.final_constraint_modes;
  if (outcome.status == ProgramStatus::kCompleted)
    run_deferred_checks(deferred_checks, run, context, outcome, !options.final_constraint_modes.empty());
  return outcome;
}

bool ProgramRunner::run_deferred_checks(std::vector<sql::DeferredCheck>& checks, const RunContext& run,
                                        sql::ExecutionContext& context, Outcome& outcome, bool can_defer) {
  if (checks.empty()) return true;
  context.deferred_checks = &checks;
  context.session = nullptr;
  context.lock_observer = nullptr;
  std::optional<sql::SqlError> error =
      capture_statement_error([&] { executor_.run_deferred_checks(run, context, can_defer); });
  if (!error || run.control.is_incomplete()) return true;
  outcome.status = ProgramStatus::kAborted;
  outcome.error = std::move(error);
  return false;
}

ProgramStatus ProgramRunner::verify_deferred_checks(const ProgramStatement& statement,
                                                    std::vector<sql::DeferredCheck> checks,
                                                    const RunContext& run, sql::ExecutionContext& context) {
  Outcome outcome;
  run_deferred_checks(checks, run, context, outcome, true);
  context.deferred_checks = nullptr;
  return make_key_check_digest(outcome.error) == statement.options.digest ? ProgramStatus::kCompleted
                                                                          : ProgramStatus::kConflict;
}

// A plan that is made after a missing page is not cached, and an instance that forwards all its programs
// never has a run without one.
void ProgramRunner::plan_statements(const DecodedProgram& program, uint64_t catalog_version_id,
                                    const RunContext& run) {
  ByteSpan statements = program.statements;
  ProgramStatement statement;
  for (uint32_t count = 0;
       count < kMaxPreplannedStatementCount && take_statement(program, statements, statement); ++count) {
    if (statement.definition.size() > kMaxPreplannedTextSize || capture_statement_error([&] {
          std::ignore = registry_.get_plan(statement, catalog_version_id, run);
        }) ||
        run.control.is_incomplete()) {
      return;
    }
  }
}

bool ProgramRunner::locate_rows(const DecodedProgram& program, ByteSpan statements, size_t statement_count,
                                const RunContext& run) {
  rows_.clear();
  const bool has_all_rows =
      append_row_addresses(program, statements, std::min(statement_count, kLeafRequestGroupSize), rows_) &&
      statement_count <= kLeafRequestGroupSize;
  return !(request_leaves(run.pages, rows_) && has_all_rows && run.control.is_incomplete());
}

std::span<const RowAddress> ProgramRunner::take_index_addresses(std::span<const RowAddress> addresses,
                                                                size_t statement_count) {
  const size_t row_count = std::min(statement_count, kLeafRequestGroupSize);
  index_addresses_ = addresses.subspan(row_count);
  return addresses.first(row_count);
}

sql::TimeZone ProgramRunner::select_time_zone(const StatementOptions& options) {
  if (options.time_zone != time_zone_.name || options.time_zone_checksum != time_zone_.checksum) {
    const auto zone = sql::find_time_zone_version(options.time_zone, options.time_zone_checksum);
    if (!zone) return sql::TimeZone::make_unavailable(std::string(options.time_zone));
    time_zone_ = {*zone, std::string(options.time_zone), options.time_zone_checksum};
  }
  return time_zone_.zone;
}

ProgramStatus ProgramRunner::run_plan(const ProgramStatement& statement, const sql::Plan& plan,
                                      ByteSpan block, const LeafHint& leaf_hint, const RunContext& run,
                                      sql::ExecutionContext& context) {
  if (statement.action == StatementAction::kDescribe) return ProgramStatus::kCompleted;
  const bool expects_error = statement.action == StatementAction::kVerifyError;
  if (expects_error && statement.needs_description) return ProgramStatus::kConflict;
  const StatementOptions& options = statement.options;
  const bool is_precomputed = statement.block_kind != sql::BlockKind::kParameters;
  if (statement.tree != TreeId{} &&
      (statement.tree != plan.tree || statement.definition_stamp != plan.definition_stamp))
    return ProgramStatus::kOutdatedPlan;
  // The session's plan of a call is renewed by an execution on a snapshot.
  if (is_precomputed && statement.tree == TreeId{} &&
      (!plan.has_call_arguments || statement.definition_stamp != plan.definition_stamp))
    return ProgramStatus::kNeedsSession;
  if (plan.uses_session_functions && options.statement_inputs.empty()) return ProgramStatus::kNeedsSession;
  // The session's answer may be a value that this run has not taken.
  if (options.reads_current_value && call_server_.has_partial_use()) return ProgramStatus::kNeedsSession;
  // The session has treated the call as one that only writes rows. A snapshot renews its plan.
  if (plan.call_effect == sql::CallEffect::kChangesSchema && plan.kind < sql::StatementKind::kCreateTable &&
      statement.action == StatementAction::kReport)
    return ProgramStatus::kNeedsSession;
  run.control.count_work(1);
  messages_.clear();
  if (statement.needs_description && plan.returns_rows) {
    append_row_description(plan.columns, {}, messages_);
    sql::add_current_cost(messages_.size());
  }
  size_t max_message_size = ResultCollector::kDigestOnly;
  if (statement.action == StatementAction::kReport && !reports_digests_)
    max_message_size = kMaxProgramOutputSize - std::min(results_.size(), kMaxProgramOutputSize);
  ResultCollector collector(statement, plan, context.time_zone, max_message_size, messages_,
                            temporary_values_, options_);
  context.session = &collector;
  lock_decisions_.start_run(options.lock_decisions);
  std::unique_ptr<RecordedSequences> sequences;  // GCC would clear all bytes of an empty optional.
  context.sequences = &call_server_;
  if (!options.sequence_values.empty()) {
    sequences = std::make_unique<RecordedSequences>(options.sequence_values, call_server_);
    context.sequences = sequences.get();
  }
  context.random = (options.random_seed[0] | options.random_seed[1]) == 0
                       ? nullptr
                       : &(random_ = sql::RandomSource(options.random_seed));
  options.time.apply_to(plan, context);
  context.pending_change_id = options.allows_pending_change ? derive_change_id(options.random_seed) : 0;
  context.first_step_time = options.allows_pending_change ? std::optional(read_step_time()) : std::nullopt;
  context.literal_time_zone.reset();
  if (!options.literal_time_zone.empty()) {
    const std::string literal_zone_name(options.literal_time_zone);
    context.literal_time_zone =
        sql::find_time_zone_version(literal_zone_name, options.literal_time_zone_checksum)
            .value_or(sql::TimeZone::make_unavailable(literal_zone_name));
  }
  std::span<const RowAddress> index_addresses;
  if (statement.block_kind == sql::BlockKind::kIndexedInsert) {
    index_addresses = index_addresses_.first(std::min(sql::get_index_count(plan), index_addresses_.size()));
    index_addresses_ = index_addresses_.subspan(index_addresses.size());
  }
  uint64_t row_count = 0;
  try {
    row_count = is_precomputed ? executor_.execute_precomputed(plan, block, leaf_hint, run, context,
                                                               collector, index_addresses)
                               : executor_.execute_plan(plan, block, run, context, collector);
  } catch (const StatementStopped& stop) {
    missing_time_zone_ = stop.missing_time_zone;
    if (stop.status != ProgramStatus::kCompleted) return stop.status;
    row_count = options.row_limit;
  } catch (const sql::SqlError& error) {
    if (!expects_error) throw;
    const Bytes row_digest = options.row_limit == 0 ? Bytes() : collector.finish_digest(options.row_limit);
    if (make_error_digest(row_digest, error) != options.digest) throw;
    return ProgramStatus::kCompleted;
  }
  if (expects_error) return ProgramStatus::kConflict;
  if (sequences && options.row_limit == 0) sequences->report_unused_values();
  if (options.row_limit != 0) row_count = std::min(row_count, options.row_limit);
  if (statement.action >= StatementAction::kVerify) {
    return collector.finish_digest(row_count) == options.digest ? ProgramStatus::kCompleted
                                                                : ProgramStatus::kConflict;
  }
  // A result without rows can still have a RowDescription or notices.
  if (messages_.size() > max_message_size) return ProgramStatus::kOutputTooLarge;
  if (reports_digests_) messages_ = collector.finish_digest(row_count);
  if (reports_lock_decisions_) {
    append_statement_result({row_count, messages_, lock_decisions_.encode_decisions()}, results_);
  } else {
    append_statement_result({row_count, messages_}, results_);
  }
  return ProgramStatus::kCompleted;
}

}  // namespace redoguard
