#pragma once

// An in-memory database for the tests and the fuzzer of this directory.

#include "query/sql/executor/copy.h"
#include "query/sql/executor/executor.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/testing/memory_pages.h"

namespace redoguard::sql {

// Formats each row as its text values joined by "|".
class TextSink final : public RowSink {
 public:
  explicit TextSink(const Plan& plan) : plan_(plan) {}

  void write_row(std::span<const Value> values) override {
    std::string& row = rows.emplace_back();
    if (plan_.kind == StatementKind::kCopyTo) {
      for (size_t index = 0; index < values.size(); ++index)
        append_copy_field(plan_, index, values[index], {}, row);
      return row.push_back('\n');
    }
    for (size_t index = 0; index < values.size(); ++index) {
      if (index > 0) row += '|';
      row += values[index].is_null() ? "NULL" : format_value(plan_.columns[index].type.id, values[index], {});
    }
  }

  std::vector<std::string> rows;

 private:
  const Plan& plan_;
};

class TestDatabase {
 public:
  explicit TestDatabase(const MemoryPages::Settings& settings = {}) : pages(settings) {}

  // Commits `query` as one transaction, as a writer would, and returns the rows of its last statement.
  // `copy_data` is the input of a COPY FROM.
  std::vector<std::string> run_query(std::string_view query, std::string_view copy_data = {}) {
    const std::vector<ParsedStatement> statements = parser.parse_simple_query(query);
    std::vector<std::string> rows;
    transaction_time_ += 1s;
    stream_ = (stream_ + 1) % pages.get_stream_count();
    last_record = pages.run_transaction(stream_, [&] {
      RandomSource random;
      ExecutionContext context{.transaction_time = transaction_time_, .random = &random};
      for (const ParsedStatement& parsed : statements) {
        try {
          rows = run_statement(parsed, copy_data, pages.get_context(), context);
        } catch (const SqlError&) {
          if (!pages.is_incomplete()) throw;
        }
      }
    });
    return rows;
  }

  std::vector<std::string> run_statement(const ParsedStatement& parsed, std::string_view copy_data,
                                         const RunContext& run, ExecutionContext& context) {
    if (parsed.statement->kind == StatementKind::kUnsupported) throw_unsupported(parsed.statement->name);
    PlanPointer plan = plans.get_plan(parsed.statement->text, parsed.statement->literal_types, run);
    if (const auto statement = parser.apply_call_effect(parsed.statement, plan->call_effect);
        statement != parsed.statement)
      plan = plans.get_plan(statement->text, statement->literal_types, run);
    Bytes parameters = parsed.literals;
    if (plan->kind == StatementKind::kCopyFrom) {
      CopyParser copy_parser(plan, context.time_zone);
      copy_parser.parse_data(copy_data, parameters);
      copy_parser.finish_data(parameters);
    }
    TextSink sink(*plan);
    executor.execute_plan(*plan, parameters, run, context, sink);
    return std::move(sink.rows);
  }

  // The SQLSTATE, or an empty string on success.
  std::string get_error_code(std::string_view query, std::string_view copy_data = {}) try {
    run_query(query, copy_data);
    return {};
  } catch (const SqlError& error) {
    return error.code;
  }

  MemoryPages pages;
  QueryParser parser;
  PlanCache plans;
  Executor executor;
  Bytes last_record;

 private:
  WallTime transaction_time_{std::chrono::sys_days(std::chrono::January / 1 / 2025)};
  StreamIndex stream_ = 0;
};

}  // namespace redoguard::sql
