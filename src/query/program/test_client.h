#pragma once

// For the tests of this directory: one session thread and one writer on an in-memory database.

#include "query/program/program_executor.h"
#include "query/program/program_submission.h"
#include "query/sql/test_database.h"

namespace redoguard {

// Adds the statements as a session does that defers a Query message.
inline void add_query(sql::QueryParser& parser, std::string_view query, ProgramBuilder& builder,
                      LoggedStatement logged = {}) {
  for (const sql::ParsedStatement& parsed : parser.parse_simple_query(query)) {
    logged.statement = parsed.statement;
    logged.parameter_types = get_type_bytes(parsed.statement->literal_types);
    logged.parameters = builder.append_parameters([&](Bytes& block) { block += parsed.literals; });
    builder.add_statement(logged);
  }
}

class TestClient {
 public:
  CommitResult run_request(const CommitRequest& request) {
    struct RolledBack {};
    requests.push_back(request);
    if (!request.values.empty() && refuses_values) return {CommitOutcome::kValuesExpired};
    MemoryPages& pages = database.pages;
    stream_ = (stream_ + 1) % pages.get_stream_count();
    CommitResult result{CommitOutcome::kCommitted};
    const auto execute_program = [&] {
      result.output.clear();
      if (!executor->execute_program(request.program.get_span(), {}, pages.get_context(), result.output)
               .should_commit &&
          !pages.is_incomplete()) {
        throw RolledBack{};
      }
    };
    try {
      database.last_record = pages.run_transaction(
          stream_, execute_program,
          request.values.empty() ? std::nullopt
                                 : std::optional(pages.append_values(stream_, request.values)));
    } catch (const RolledBack&) {
      result.outcome = CommitOutcome::kRolledBack;
    }
    return result;
  }

  // Returns the SQLSTATE, or an empty string after a commit.
  std::string commit_query(std::string_view query, const LoggedStatement& logged = {}) {
    requests.clear();
    ProgramBuilder builder(kGibibyte);
    add_query(database.parser, query, builder, logged);
    ProgramSubmission submission(cache, builder, {}, 0);
    CommitResult result;
    do {
      result = run_request(submission.build_request({}, [] {}));
    } while (submission.handle_result(result));
    if (has_status(result, ProgramStatus::kCompleted)) return {};
    Decoder decoder(result.output);
    OutputHeader header;
    decoder.read_value(header);
    for (uint32_t index = 0; index < header.result_count; ++index)
      std::ignore = read_statement_result(decoder);
    StatementFailure failure;
    decoder.read_value(failure);
    return decoder.is_truncated() ? fmt::format("status={}", static_cast<int>(header.status)) : failure.code;
  }

  sql::TestDatabase database;
  StatementCache cache;
  std::unique_ptr<ProgramExecutor> executor = make_sql_program_executor();
  bool refuses_values = false;
  std::vector<CommitRequest> requests;  // Since the last commit_query began.

 private:
  StreamIndex stream_ = 0;
};

}  // namespace redoguard
