#include "query/program/program_runner.h"

#include <algorithm>

#include "common/base/reused_buffer.h"
#include "common/base/serialization.h"
#include "query/program/backend_messages.h"
#include "query/program/result_digest.h"
#include "query/program/statement_error.h"

namespace redoguard {
namespace {

constexpr size_t kMaxRetainedResultSize = kMebibyte;
// Larger programs and statements are planned only when they run.
constexpr uint32_t kMaxPreplannedStatementCount = 256;
constexpr size_t kMaxPreplannedTextSize = 64 * kKibibyte;

// Whether a concurrent change of rows or tables explains that a statement which had succeeded raises `error`.
// A retry does not help against other errors, such as a damaged page or an exceeded limit.
bool is_conflict(const sql::SqlError& error) {
  static constexpr std::array<std::string_view, 5> kErrorClasses{"0A", "21", "22", "23", "42"};
  return std::ranges::count(kErrorClasses, std::string_view(error.code).substr(0, 2)) > 0;
}

// Collects the result of one statement, and repeats the answers that its session gave.
class ResultCollector final : public sql::RowSink, public sql::SessionFunctions {
 public:
  ResultCollector(const ProgramStatement& statement, const sql::Plan& plan, sql::TimeZone time_zone,
                  size_t max_message_size, Bytes& messages)
      : statement_(statement),
        plan_(plan),
        time_zone_(time_zone),
        max_message_size_(max_message_size),
        messages_(messages) {}

  [[nodiscard]] Bytes finish_digest(uint64_t row_count) {
    digest_.add_row(messages_);  // Notices, or a RowDescription that no row has followed.
    return digest_.compute_digest(row_count);
  }

  void write_row(std::span<const sql::Value> values) override {
    if (is_at_row_limit()) return;
    append_result_row(plan_, statement_.result_formats, time_zone_, values, messages_);
    ++row_count_;
    if (statement_.action == StatementAction::kVerify) {
      digest_.add_row(messages_);
      messages_.clear();
    }
    if (messages_.size() > max_message_size_) throw StatementStopped{ProgramStatus::kNeedsSession};
    if (is_at_row_limit() && plan_.kind == sql::StatementKind::kSelect) {
      throw StatementStopped{ProgramStatus::kCompleted};
    }
  }

  void check_for_interrupt() override {}
  void report_notice(std::string_view code, std::string_view message) override {
    append_report(Severity::kNotice, sql::SqlError(code, std::string(message)), messages_);
  }
  bool is_in_recovery() override { return false; }
  Scn get_current_scn() override { return get_answers().current_scn; }
  std::optional<Scn> get_last_commit_scn() override { return get_answers().last_commit_scn; }
  Scn wait_for_scn(Scn /*scn*/) override { return get_answers().current_scn; }
  std::vector<sql::ReplicationRow> fetch_replication_rows() override {
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  std::string get_user_name() override { return get_answers().user_name; }
  std::string get_database_name() override { return get_answers().database_name; }
  std::string get_setting(std::string_view name) override {
    for (const SessionAnswers::Setting& setting : get_answers().settings) {
      if (setting.name == name) return setting.value;
    }
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }
  std::optional<sql::TimeZone> resolve_time_zone(std::string_view name) override {
    // A session cannot repeat a COPY, because the client sends its data once.
    if (plan_.kind == sql::StatementKind::kCopyFrom && statement_.action == StatementAction::kReport) {
      sql::throw_unsupported("a cast of text with a time zone name in a COPY outside a transaction block");
    }
    for (const SessionAnswers::TimeZoneVersion& version : get_answers().time_zones) {
      if (version.requested_name != name) continue;
      return sql::find_time_zone_version(version.name, version.checksum)
          .value_or(sql::TimeZone::make_unavailable(version.name));
    }
    throw StatementStopped{ProgramStatus::kNeedsSession};
  }

 private:
  [[nodiscard]] bool is_at_row_limit() const {
    return statement_.row_limit != 0 && row_count_ == statement_.row_limit;
  }

  const SessionAnswers& get_answers() {
    if (!answers_) {
      Result<SessionAnswers> answers = decode_value<SessionAnswers>(statement_.session_answers);
      if (!answers) throw StatementStopped{ProgramStatus::kNeedsSession};
      answers_ = std::make_unique<SessionAnswers>(std::move(*answers));
    }
    return *answers_;
  }

  const ProgramStatement& statement_;
  const sql::Plan& plan_;
  sql::TimeZone time_zone_;
  size_t max_message_size_;
  Bytes& messages_;
  uint64_t row_count_ = 0;
  ResultDigest digest_;
  std::unique_ptr<SessionAnswers> answers_;
};

}  // namespace

bool ProgramRunner::request_row_leaves(PageAccess& pages) {
  return request_leaves(pages, std::span(rows_).first(std::exchange(row_count_, 0)));
}

bool ProgramRunner::add_rows(const DecodedProgram& program, const RunContext& run) {
  const ProgramHeader& header = program.header;
  if (header.statement_count > kMaxPreplannedStatementCount) return false;
  bool has_all_keys = row_count_ + header.statement_count <= kMaxRequestedRowCount;
  sql::ExecutionContext context{.transaction_time = header.transaction_time, .origin = header.origin};
  Decoder decoder(program.statements);
  size_t row_count = row_count_;
  for (uint32_t index = 0; index < header.statement_count; ++index) {
    ProgramStatement statement;
    if (!read_statement(program, decoder, statement, context)) return false;
    if (statement.text.size() > kMaxPreplannedTextSize) return false;
    // A plan that is made after a missing page is not cached, and an instance that forwards all its programs
    // never has a run without one.
    sql::PlanPointer plan;
    const std::optional<sql::SqlError> error = capture_statement_error(
        [&] { plan = plans_.get_plan(statement.text, get_types(statement.parameter_types), run); });
    if (error || run.control.is_incomplete()) return false;
    if (!has_all_keys || statement.action == StatementAction::kDescribe) continue;
    const ByteSpan parameters =
        program.parameters.substr(statement.parameters.offset, statement.parameters.size);
    Bytes& key = row_keys_[row_count];
    const std::optional<TreeId> tree = executor_.compute_row_key(*plan, parameters, context, key);
    has_all_keys = tree.has_value();
    if (tree) rows_[row_count++] = {*tree, key, plan->kind == sql::StatementKind::kInsert};
  }
  if (has_all_keys) row_count_ = row_count;
  return has_all_keys;
}

ProgramRunner::Outcome ProgramRunner::run_statements(const DecodedProgram& program, const RunContext& run,
                                                     RecordingPageAccess& recorder) {
  clear_buffer(results_, kMaxRetainedResultSize);
  clear_buffer(messages_, kMaxRetainedResultSize);
  const ProgramHeader& header = program.header;
  sql::ExecutionContext context{.transaction_time = header.transaction_time, .origin = header.origin};
  Decoder decoder(program.statements);
  Outcome outcome{ProgramStatus::kCompleted};
  for (uint32_t index = 0; index < header.statement_count; ++index) {
    ProgramStatement statement;
    if (!read_statement(program, decoder, statement, context)) return {ProgramStatus::kMalformed};
    const ParameterRange range = statement.parameters;
    outcome.statement_index = index;
    outcome.status = ProgramStatus::kNeedsSession;
    sql::PlanPointer plan;
    outcome.error = capture_statement_error([&] {
      plan = plans_.get_plan(statement.text, get_types(statement.parameter_types), run);
      if (!has_signature(*plan, statement.signature)) return;
      outcome.status = statement.action == StatementAction::kDescribe
                           ? ProgramStatus::kCompleted
                           : run_plan(statement, *plan, program.parameters.substr(range.offset, range.size),
                                      recorder.start_statement(statement, *plan), context);
    });
    // A planning error belongs to the Parse message, which only the session can answer again.
    if (outcome.error && (plan || statement.signature.empty()))
      outcome.status = ProgramStatus::kStatementFailed;
    if (outcome.status == ProgramStatus::kCompleted) {
      recorder.finish_statement();
      outcome.result_count += statement.action == StatementAction::kReport ? 1 : 0;
    } else if (!run.control.is_incomplete()) {
      // While pages are missing a failure means nothing, and later statements reveal more missing pages.
      if (statement.action == StatementAction::kVerify) outcome.status = ProgramStatus::kConflict;
      if (outcome.status != ProgramStatus::kStatementFailed && outcome.error && !is_conflict(*outcome.error))
        outcome.status = ProgramStatus::kAborted;
      break;
    }
  }
  outcome.row_sequence = context.row_sequence;
  return outcome;
}

bool ProgramRunner::read_statement(const DecodedProgram& program, Decoder& decoder,
                                   ProgramStatement& statement, sql::ExecutionContext& context) {
  decoder.read_value(statement);
  const ParameterRange range = statement.parameters;
  if (decoder.is_truncated() || uint64_t{range.offset} + range.size > program.parameters.size()) return false;
  context.time_zone = select_time_zone(statement);
  return true;
}

sql::TimeZone ProgramRunner::select_time_zone(const ProgramStatement& statement) {
  if (statement.time_zone != time_zone_.name || statement.time_zone_checksum != time_zone_.checksum) {
    const auto zone = sql::find_time_zone_version(statement.time_zone, statement.time_zone_checksum);
    if (!zone)
      return sql::TimeZone::make_unavailable(unavailable_time_zone_name_.assign(statement.time_zone));
    time_zone_ = {*zone, std::string(statement.time_zone), statement.time_zone_checksum};
  }
  return time_zone_.zone;
}

bool ProgramRunner::has_signature(const sql::Plan& plan, ByteSpan signature) {
  if (signature.empty()) return true;
  messages_.clear();
  append_plan_signature(plan, messages_);
  return messages_ == signature;
}

ProgramStatus ProgramRunner::run_plan(const ProgramStatement& statement, const sql::Plan& plan,
                                      ByteSpan parameters, const RunContext& run,
                                      sql::ExecutionContext& context) {
  if (plan.uses_session_functions && statement.session_answers.empty()) return ProgramStatus::kNeedsSession;
  messages_.clear();
  if (statement.signature.empty() && plan.returns_rows) append_row_description(plan.columns, {}, messages_);
  ResultCollector collector(statement, plan, context.time_zone,
                            kMaxProgramOutputSize - std::min(results_.size(), kMaxProgramOutputSize),
                            messages_);
  context.session = &collector;
  uint64_t row_count = 0;
  try {
    row_count = executor_.execute_plan(plan, parameters, run, context, collector);
  } catch (const StatementStopped& stop) {
    if (stop.status != ProgramStatus::kCompleted) return stop.status;
    row_count = statement.row_limit;
  }
  if (statement.row_limit != 0) row_count = std::min(row_count, statement.row_limit);
  if (statement.action == StatementAction::kVerify) {
    return collector.finish_digest(row_count) == statement.digest ? ProgramStatus::kCompleted
                                                                  : ProgramStatus::kConflict;
  }
  Encoder(results_).write_value(StatementResult{row_count, messages_});
  return ProgramStatus::kCompleted;
}

}  // namespace redoguard
