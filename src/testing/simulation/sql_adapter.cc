#include "testing/simulation/sql_adapter.h"

#include "common/base/serialization.h"
#include "query/pgwire/field_reader.h"
#include "query/program/backend_messages.h"
#include "query/program/cached_page_run.h"
#include "query/program/program_executor.h"
#include "query/program/program_submission.h"
#include "query/program/service_program.h"
#include "query/program/statement_error.h"
#include "query/sql/executor/executor.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

constexpr Duration kLockDuration = 100ms;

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
  LockRequest lock_request;
  RequestSender send_request;
  CommitCallback callback;
  bool is_point_lookup = false;
  ProgramBuilder builder{64 * kMebibyte};
  ProgramSubmission submission{*cache, builder, lock_request.priority, 0};
};

void send_next_request(const std::shared_ptr<PendingTransaction>& pending) {
  CommitRequest request = pending->submission.build_request(pending->lock_request, [] {});
  request.placement.is_point_lookup = pending->is_point_lookup;
  pending->send_request(std::move(request), [pending](CommitResult result) {
    if (pending->submission.handle_result(result)) return send_next_request(pending);
    // As a session does after a commit that has not released its locks.
    const LockRequest& lock_request = pending->lock_request;
    if (lock_request.kind == ProgramKind::kCommit &&
        (has_status(result, ProgramStatus::kQueued) ||
         (lock_request.needs_coordinator && !has_output(result)))) {
      pending->send_request(build_lock_request(lock_request), [](const CommitResult&) {});
    }
    pending->callback(std::move(result));
  });
}

}  // namespace

std::unique_ptr<ProgramExecutor> create_sql_executor() { return make_sql_program_executor(); }

SqlSubmitter create_sql_submitter() {
  return [cache = std::make_shared<StatementCache>()](const SqlTransaction& transaction, WallTime time,
                                                      RequestSender send_request, CommitCallback callback) {
    static sql::QueryParser parser;
    const LockRequest lock_request{
        .kind = transaction.is_locking_read ? ProgramKind::kLockingRead : ProgramKind::kCommit,
        .needs_coordinator = transaction.needs_coordinator,
        .ignores_reservations = transaction.is_point_lookup,
        .owner_id = transaction.owner_id,
        .priority = time,
        .reservation_duration = kLockDuration,
        .idle_timeout = kLockDuration};
    const std::shared_ptr<PendingTransaction> pending(
        new PendingTransaction{cache, lock_request, std::move(send_request), std::move(callback)});
    pending->is_point_lookup = transaction.is_point_lookup;
    ProgramBuilder& builder = pending->builder;
    for (const SqlStatement& statement : transaction.statements) {
      // Each pending change needs its own identifier.
      const sql::RandomBlock change_seed{static_cast<uint64_t>(time.time_since_epoch().count()),
                                         std::hash<std::string_view>()(statement.text)};
      builder.add_statement(
          {.reserves_rows = transaction.is_locking_read,
           .statement = parser.parse_prepared_statement(statement.text),
           .parameter_types = Bytes(get_type_bytes(list_parameter_types(statement))),
           .parameters =
               builder.append_parameters([&](Bytes& block) { append_parameters(statement, block); }),
           .random_seed = transaction.allows_pending_change ? change_seed : sql::RandomBlock{},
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

void start_cached_lookup(Engine& engine, const SqlReader& reader, const std::vector<SqlStatement>& statements,
                         const std::function<void(std::optional<SqlResult>)>& callback) {
  const Engine::Access access = engine.get_access();
  const std::optional<CommitPoint> point = engine.get_snapshot_source().get_commit_point();
  if (!point || access.mode != AccessMode::kReadWrite) return callback(std::nullopt);
  CachedPageRun run(engine.get_snapshot_source(), *point, access.stream_count);
  SqlResult result;
  try {
    result = reader(statements, run.get_context());
  } catch (const CachedPageRun::LimitExceeded&) {
    return callback(std::nullopt);
  }
  if (const std::optional<PageId> page_id = run.get_missing_page_id())
    engine.get_snapshot_source().fetch_pages({*page_id}, *point, [](const auto& /*pages*/) {});
  if (run.is_incomplete() || !result.error.empty()) return callback(std::nullopt);
  const auto finish_lookup = [=, &engine](const Result<>& confirmation) {
    const bool is_confirmed = confirmation && engine.get_access().generation == access.generation;
    callback(is_confirmed ? std::optional(result) : std::nullopt);
  };
  engine.validate_pages(*point, run.get_read_page_ids(),
                        [=, &engine, dependencies = run.get_dependencies()](bool is_valid) {
                          if (!is_valid) return callback(std::nullopt);
                          engine.confirm_read(*point, dependencies, finish_lookup);
                        });
}

}  // namespace redoguard
