#pragma once

#include "common/base/serialization.h"
#include "query/program/recording_page_access.h"
#include "query/sql/executor.h"
#include "query/sql/sql_error.h"
#include "query/tree/leaf_request.h"

namespace redoguard {

// Runs the statements of programs, one program at a time.
class ProgramRunner {
 public:
  struct Outcome {
    ProgramStatus status = ProgramStatus::kMalformed;
    uint32_t result_count = 0;
    uint32_t statement_index = 0;        // Of the last statement that ran.
    uint32_t row_sequence = 0;           // See sql::ExecutionContext.
    std::optional<sql::SqlError> error;  // What that statement threw.
  };

  explicit ProgramRunner(sql::PlanCache& plans) : plans_(plans) {}

  // Plans the statements of a short program. If each accesses one row by its key, adds those rows to the next
  // request_row_leaves and returns true.
  [[nodiscard]] bool add_rows(const DecodedProgram& program, const RunContext& run);
  // Reads the leaves of the added rows, which costs a fraction of run_statements. Returns true if that would
  // probably find no other missing page.
  bool request_row_leaves(PageAccess& pages);
  // `recorder` wraps `run`. The outcome is meaningless if the run is incomplete.
  [[nodiscard]] Outcome run_statements(const DecodedProgram& program, const RunContext& run,
                                       RecordingPageAccess& recorder);
  // The encoded StatementResults of the last run.
  [[nodiscard]] ByteSpan get_results() const { return results_; }

 private:
  // Returns false if the statement is malformed. Sets the time zone of `context`.
  bool read_statement(const DecodedProgram& program, Decoder& decoder, ProgramStatement& statement,
                      sql::ExecutionContext& context);
  sql::TimeZone select_time_zone(const ProgramStatement& statement);
  bool has_signature(const sql::Plan& plan, ByteSpan signature);
  ProgramStatus run_plan(const ProgramStatement& statement, const sql::Plan& plan, ByteSpan parameters,
                         const RunContext& run, sql::ExecutionContext& context);

  sql::PlanCache& plans_;
  sql::Executor executor_;
  sql::NamedTimeZone time_zone_;  // The last one that was available.
  std::string unavailable_time_zone_name_;
  Bytes messages_;
  Bytes results_;
  std::array<Bytes, kMaxRequestedRowCount> row_keys_;
  std::array<RowAddress, kMaxRequestedRowCount> rows_;
  size_t row_count_ = 0;
};

}  // namespace redoguard
