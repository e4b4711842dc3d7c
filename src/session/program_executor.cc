#include "session/program_executor.h"

#include <algorithm>

#include "base/serialization.h"
#include "session/backend_messages.h"
#include "session/errors.h"
#include "session/program.h"
#include "session/reserving_page_access.h"
#include "session/result_digest.h"
#include "sql/executor.h"

namespace redoguard {
namespace {

// Stops a statement whose remaining rows are not needed. `status` is kCompleted at the row limit.
struct StatementStopped {
  ProgramStatus status;
};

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

  [[nodiscard]] const ResultDigest& get_digest() const { return digest_; }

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
    if (statement_.action != StatementAction::kReport) return;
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

class SqlProgramExecutor final : public ProgramExecutor {
 public:
  bool execute_program(ByteSpan program, PageAccess& pages, Bytes& output) override {
    results_.clear();
    result_count_ = 0;
    ReservingPageAccess reserving_pages(pages);
    const ProgramStatus status = run_statements(program, reserving_pages);
    if (pages.is_incomplete()) return false;
    const bool has_results = status == ProgramStatus::kCompleted || status == ProgramStatus::kStatementFailed;
    output.reserve(output.size() + sizeof(OutputHeader) + (has_results ? results_.size() : 0));
    Encoder(output).write_value(OutputHeader{status, has_results ? result_count_ : 0});
    if (has_results) output.append(results_);
    if (status == ProgramStatus::kConflict)
      Encoder(output).write_value(reserving_pages.get_recorded_leaves());
    return status == ProgramStatus::kCompleted || status == ProgramStatus::kQueued;
  }

 private:
  ProgramStatus run_statements(ByteSpan program, ReservingPageAccess& pages) {
    if (program.size() < sizeof(uint32_t)) return ProgramStatus::kMalformed;
    program.remove_suffix(sizeof(uint32_t));
    const auto header_offset = load_unaligned<uint32_t>(program.data() + program.size());
    if (header_offset > program.size()) return ProgramStatus::kMalformed;
    Decoder decoder(program.substr(header_offset));
    ProgramHeader header;
    decoder.read_value(header);
    if (const ProgramStatus status = pages.start_program(header.reservation);
        status != ProgramStatus::kCompleted) {
      return status;
    }
    sql::ExecutionContext context{.transaction_time = header.transaction_time, .origin = header.origin};
    for (uint32_t index = 0; index < header.statement_count; ++index) {
      ProgramStatement statement;
      decoder.read_value(statement);
      if (decoder.is_truncated() ||
          uint64_t{statement.parameters.offset} + statement.parameters.size > header_offset ||
          !select_time_zone(statement.time_zone)) {
        return ProgramStatus::kMalformed;
      }
      context.time_zone = time_zone_;
      pages.restart_recording(statement.action == StatementAction::kVerify);
      const ProgramStatus status = run_statement(
          statement, program.substr(statement.parameters.offset, statement.parameters.size), pages, context);
      // While pages are missing a failure means nothing, and later statements reveal more missing pages.
      if (status == ProgramStatus::kCompleted || pages.is_incomplete()) continue;
      return statement.action == StatementAction::kVerify ? ProgramStatus::kConflict : status;
    }
    return decoder.is_truncated() ? ProgramStatus::kMalformed : pages.finish_program(header.reservation);
  }

  bool select_time_zone(std::string_view name) {
    if (name == time_zone_name_) return true;
    const std::optional<sql::NamedTimeZone> time_zone = sql::find_time_zone(name);
    if (!time_zone) return false;
    time_zone_ = time_zone->zone;
    time_zone_name_ = name;
    return true;
  }

  ProgramStatus run_statement(const ProgramStatement& statement, ByteSpan parameters, PageAccess& pages,
                              sql::ExecutionContext& context) {
    ProgramStatus status = ProgramStatus::kNeedsSession;
    bool is_planned = false;
    const std::optional<sql::SqlError> error = capture_statement_error([&] {
      const sql::PlanPointer plan =
          plans_.get_plan(statement.text, get_types(statement.parameter_types), pages);
      is_planned = true;
      if (!has_signature(*plan, statement.signature)) return;
      status = statement.action == StatementAction::kDescribe
                   ? ProgramStatus::kCompleted
                   : run_plan(statement, *plan, parameters, pages, context);
    });
    if (!error) return status;
    // A planning error belongs to the Parse message, which only the session can answer again.
    if (!is_planned && !statement.signature.empty()) return ProgramStatus::kNeedsSession;
    Encoder(results_).write_value(
        StatementFailure{error->code, error->what(), error->detail, error->context});
    return ProgramStatus::kStatementFailed;
  }

  bool has_signature(const sql::Plan& plan, ByteSpan signature) {
    if (signature.empty()) return true;
    messages_.clear();
    append_plan_signature(plan, messages_);
    return messages_ == signature;
  }

  ProgramStatus run_plan(const ProgramStatement& statement, const sql::Plan& plan, ByteSpan parameters,
                         PageAccess& pages, sql::ExecutionContext& context) {
    if (plan.uses_session_functions && statement.session_answers.empty()) return ProgramStatus::kNeedsSession;
    messages_.clear();
    if (statement.signature.empty() && plan.returns_rows) append_row_description(plan.columns, {}, messages_);
    ResultCollector collector(statement, plan, context.time_zone,
                              kMaxProgramOutputSize - std::min(results_.size(), kMaxProgramOutputSize),
                              messages_);
    context.session = &collector;
    uint64_t row_count = 0;
    try {
      row_count = executor_.execute_plan(plan, parameters, pages, context, collector);
    } catch (const StatementStopped& stop) {
      if (stop.status != ProgramStatus::kCompleted) return stop.status;
      row_count = statement.row_limit;
    }
    if (statement.row_limit != 0) row_count = std::min(row_count, statement.row_limit);
    if (statement.action == StatementAction::kVerify) {
      return collector.get_digest().compute_digest(row_count) == statement.digest ? ProgramStatus::kCompleted
                                                                                  : ProgramStatus::kConflict;
    }
    Encoder(results_).write_value(StatementResult{row_count, messages_});
    ++result_count_;
    return ProgramStatus::kCompleted;
  }

  sql::PlanCache plans_;
  sql::Executor executor_;
  std::string time_zone_name_ = "UTC";
  sql::TimeZone time_zone_;
  Bytes messages_;
  Bytes results_;
  uint32_t result_count_ = 0;
};

}  // namespace

std::unique_ptr<ProgramExecutor> make_sql_program_executor() {
  return std::make_unique<SqlProgramExecutor>();
}

}  // namespace redoguard
