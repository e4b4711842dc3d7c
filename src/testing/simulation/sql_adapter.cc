#include "testing/simulation/sql_adapter.h"

#include "common/base/serialization.h"
#include "query/pgwire/field_reader.h"
#include "query/program/backend_messages.h"
#include "query/program/program_executor.h"
#include "query/program/program_submission.h"
#include "query/program/statement_error.h"
#include "query/sql/executor.h"
#include "query/sql/value_codec.h"

namespace redoguard {
namespace {

constexpr Duration kReservationDuration = 100ms;

std::vector<sql::TypeId> list_parameter_types(const SqlStatement& statement) {
  std::vector<sql::TypeId> types;
  std::ranges::transform(statement.parameters, std::back_inserter(types), [](const auto& parameter) {
    return std::holds_alternative<uint64_t>(parameter) ? sql::TypeId::kBigint : sql::TypeId::kText;
  });
  return types;
}

void append_parameters(const SqlStatement& statement, Bytes& block) {
  for (const auto& parameter : statement.parameters) {
    if (const uint64_t* number = std::get_if<uint64_t>(&parameter)) {
      sql::append_parameter(sql::TypeId::kBigint, sql::WireFormat::kText,
                            std::to_string(static_cast<int64_t>(*number)), {}, block);
    } else {
      sql::append_parameter(sql::TypeId::kText, sql::WireFormat::kText, std::get<std::string>(parameter), {},
                            block);
    }
  }
}

std::vector<SqlRow> parse_data_rows(ByteSpan messages) {
  std::vector<SqlRow> rows;
  while (!messages.empty()) {
    FieldReader fields(messages);
    const auto type = static_cast<BackendMessage>(fields.read_byte());
    messages.remove_prefix(1 + fields.read_uint32());
    if (type != BackendMessage::kDataRow) continue;
    for (std::string& value : rows.emplace_back(fields.read_uint16()))
      value = fields.read_bytes(fields.read_uint32());
  }
  return rows;
}

class RowCollector final : public sql::RowSink {
 public:
  explicit RowCollector(const sql::Plan& plan) : plan_(plan) {}

  void write_row(std::span<const sql::Value> values) override {
    append_result_row(plan_, {}, {}, values, messages_);
  }
  [[nodiscard]] std::vector<SqlRow> get_rows() const { return parse_data_rows(messages_); }

 private:
  const sql::Plan& plan_;
  Bytes messages_;
};

struct PendingTransaction {
  std::shared_ptr<StatementCache> cache;
  ReservationRequest reservation;
  RequestSender send_request;
  CommitCallback callback;
  bool is_short_read = false;
  ProgramBuilder builder{64 * kMebibyte};
  ProgramSubmission submission{*cache, builder, reservation.priority, 0};
};

void send_next_request(const std::shared_ptr<PendingTransaction>& pending) {
  CommitRequest request = pending->submission.build_request(pending->reservation, [] {});
  request.placement.is_short_read = pending->is_short_read;
  pending->send_request(std::move(request), [pending](CommitResult result) {
    pending->submission.handle_result(result) ? send_next_request(pending)
                                              : pending->callback(std::move(result));
  });
}

}  // namespace

std::unique_ptr<ProgramExecutor> create_sql_executor() { return make_sql_program_executor(); }

SqlSubmitter create_sql_submitter() {
  return [cache = std::make_shared<StatementCache>()](const SqlTransaction& transaction, WallTime time,
                                                      RequestSender send_request, CommitCallback callback) {
    static sql::QueryParser parser;
    const ReservationRequest reservation{
        .kind = transaction.is_preview ? ProgramKind::kPreview : ProgramKind::kCommit,
        .has_reservations = transaction.has_reservations,
        .is_retry = transaction.has_reservations,
        .ignores_reservations = transaction.is_short_read,
        .owner_id = transaction.owner_id,
        .priority = time,
        .duration = kReservationDuration};
    const std::shared_ptr<PendingTransaction> pending(
        new PendingTransaction{cache, reservation, std::move(send_request), std::move(callback)});
    pending->is_short_read = transaction.is_short_read;
    ProgramBuilder& builder = pending->builder;
    for (const SqlStatement& statement : transaction.statements) {
      builder.add_statement({.reserves_rows = transaction.is_preview,
                             .statement = parser.parse_prepared_statement(statement.text),
                             .parameter_types = Bytes(get_type_bytes(list_parameter_types(statement))),
                             .parameters = builder.append_parameters(
                                 [&](Bytes& block) { append_parameters(statement, block); }),
                             .allows_pending_change = transaction.allows_pending_change});
    }
    send_next_request(pending);
  };
}

SqlResult decode_sql_output(ByteSpan output) {
  Decoder decoder(output);
  OutputHeader header;
  decoder.read_value(header);
  SqlResult result{.is_queued = header.status == ProgramStatus::kQueued};
  for (uint32_t index = 0; index < header.result_count; ++index) {
    const StatementResult statement_result = read_statement_result(decoder);
    result.statement_rows.push_back(parse_data_rows(statement_result.messages));
    result.last_row_count = statement_result.row_count;
  }
  if (header.status == ProgramStatus::kStatementFailed) {
    StatementFailure failure;
    decoder.read_value(failure);
    result.error = fmt::format("{} {}", failure.code, failure.message);
  } else if (header.status != ProgramStatus::kCompleted && !result.is_queued) {
    result.error = fmt::format("unexpected program status={}", static_cast<int>(header.status));
  }
  return result;
}

SqlReader create_sql_reader() {
  return [plans = std::make_shared<sql::PlanCache>(), executor = std::make_shared<sql::Executor>()](
             const std::vector<SqlStatement>& statements, const RunContext& run) {
    SqlResult result;
    sql::ExecutionContext context;
    for (const SqlStatement& statement : statements) {
      const std::optional<sql::SqlError> error = capture_statement_error([&] {
        const sql::PlanPointer plan = plans->get_plan(statement.text, list_parameter_types(statement), run);
        Bytes parameters;
        append_parameters(statement, parameters);
        RowCollector collector(*plan);
        executor->execute_plan(*plan, parameters, run, context, collector);
        result.statement_rows.push_back(collector.get_rows());
      });
      if (!error || run.control.is_incomplete()) continue;
      result.error = fmt::format("{} {}", error->code, error->what());
      break;
    }
    return result;
  };
}

}  // namespace redoguard
