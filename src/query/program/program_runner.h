#pragma once

#include "query/program/recording_page_access.h"
#include "query/program/statement_registry.h"
#include "query/program/writer_calls.h"
#include "query/sql/executor/lock_decisions.h"
#include "query/tree/leaf_cache.h"
#include "query/tree/leaf_request.h"

namespace redoguard {

// Appends one address for each of the first `statement_count` of `statements`, which is no row unless the
// statement accesses exactly one, and then those of the index entries that these rows get. Returns whether
// all statements have a row.
bool append_row_addresses(const DecodedProgram& program, ByteSpan statements, size_t statement_count,
                          std::vector<RowAddress>& rows);

// Gets the messages of verified statements while they run. Methods may wait and throw.
class ResultStream {
 public:
  virtual ~ResultStream() = default;
  virtual void start_statement(size_t statement_index) = 0;
  // Called before a row is built.
  virtual void reserve_row(size_t row_size) = 0;
  virtual void write_messages(ByteSpan messages) = 0;
  virtual void check_for_interrupt() = 0;
};

struct RunOptions {
  std::span<const RowAddress> located_rows;  // Empty, or the requested leaves of append_row_addresses.
  Scn min_current_scn;                       // For ResultMode::kMessagesAtReadScn.
  ResultStream* stream = nullptr;
  bool checks_deferred_keys = true;  // False if later statements of the transaction may still repair them.
  // For SET CONSTRAINTS: the keys that these encoded sql::ConstraintModes defer are not checked at the end.
  ByteSpan final_constraint_modes;
  LeafCache* leaf_cache = nullptr;  // See sql::ExecutionContext.
};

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

  explicit ProgramRunner(StatementRegistry& registry) : registry_(registry) {}

  // `recorder` wraps `run`. The outcome is meaningless if the run is incomplete.
  [[nodiscard]] Outcome run_statements(const DecodedProgram& program, const RunContext& run,
                                       RecordingPageAccess& recorder, const RunOptions& options = {});
  // The encoded StatementResults of the last run.
  [[nodiscard]] ByteSpan get_results() const { return results_; }
  // Of the last run; see StatementConflict.
  [[nodiscard]] const std::optional<std::string>& get_missing_time_zone() const { return missing_time_zone_; }
  [[nodiscard]] const CallServer& get_call_server() const { return call_server_; }

 private:
  // Returns false, and sets `outcome`, if one of `checks` fails.
  bool run_deferred_checks(std::vector<sql::DeferredCheck>& checks, const RunContext& run,
                           sql::ExecutionContext& context, Outcome& outcome, bool can_defer = false);
  // For StatementOptions::verifies_deferred_keys.
  ProgramStatus verify_deferred_checks(const ProgramStatement& statement,
                                       std::vector<sql::DeferredCheck> checks, const RunContext& run,
                                       sql::ExecutionContext& context);
  void plan_statements(const DecodedProgram& program, uint64_t catalog_version_id, const RunContext& run);
  // Fills `rows_` for the first of the remaining statements. Returns false if pages are missing, and running
  // the statements would probably find no others.
  bool locate_rows(const DecodedProgram& program, ByteSpan statements, size_t statement_count,
                   const RunContext& run);
  // `addresses` is from append_row_addresses for the first of the `statement_count` remaining statements.
  // Sets `index_addresses_` and returns the others.
  std::span<const RowAddress> take_index_addresses(std::span<const RowAddress> addresses,
                                                   size_t statement_count);
  sql::TimeZone select_time_zone(const StatementOptions& options);
  ProgramStatus run_plan(const ProgramStatement& statement, const sql::Plan& plan, ByteSpan block,
                         const LeafHint& leaf_hint, const RunContext& run, sql::ExecutionContext& context);

  StatementRegistry& registry_;
  RunOptions options_;  // These three are of the current run.
  bool reports_digests_ = false;
  bool reports_lock_decisions_ = false;
  sql::Executor executor_;
  CallServer call_server_{registry_.placement_stamps};
  sql::LockDecisions lock_decisions_;
  sql::RandomSource random_;
  sql::NamedTimeZone time_zone_;  // The last one that was available.
  std::optional<std::string> missing_time_zone_;
  Bytes messages_;
  Bytes results_;
  Bytes temporary_values_;
  std::vector<RowAddress> rows_;
  std::span<const RowAddress> index_addresses_;  // Of the located statements that have not run.
};

}  // namespace redoguard
