// The part of Session that runs PREPARE, EXECUTE and the statements on cursors. A cursor is a named portal.
// One WITH HOLD has all its rows in memory from its DECLARE on.

#include "query/session/errors.h"
#include "query/session/session.h"
#include "query/session/session_commands.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/catalog/partition_store.h"
#include "query/sql/functions/coercion.h"
#include "query/sql/planner/plan_body.h"
#include "query/sql/types/numeric.h"

namespace redoguard {
namespace {

// The memory of a FETCH does not grow with its row count.
constexpr uint64_t kCursorBatchRowCount = 256;

// `formats` are those of a Bind, which override the option BINARY.
FormatCodes select_fetch_formats(const Portal& cursor, std::optional<FormatCodes> formats) {
  if (formats && formats->size() > 1 && formats->size() != cursor.prepared->plan->columns.size()) {
    sql::throw_error(sqlstate::kProtocolViolation,
                     "bind message has {} result formats but query has {} columns", formats->size(),
                     cursor.prepared->plan->columns.size());
  }
  return formats.value_or(cursor.is_binary ? "\1" : "");
}

// A cursor produces its rows as text, because only a FETCH tells which format and time zone the client
// expects.
void append_converted_row(std::vector<sql::ResultColumn> columns, FormatCodes formats,
                          sql::TimeZone time_zone, ByteSpan row, Bytes& output) {
  sql::Arena arena;
  std::vector<sql::Value> values(columns.size());
  row.remove_prefix(1 + sizeof(uint32_t) + sizeof(uint16_t));
  for (size_t index = 0; index < columns.size(); ++index) {
    const uint32_t size = be32toh(load_unaligned<uint32_t>(sql::take_bytes(row, sizeof(uint32_t)).data()));
    if (size == UINT32_MAX) continue;
    sql::TypeId& type = columns[index].type.id;
    if (type == sql::TypeId::kEnum || (get_format(formats, index) == sql::WireFormat::kText &&
                                       sql::get_element_type(type) != sql::TypeId::kTimestampTz))
      type = sql::TypeId::kText;
    if (sql::get_element_type(type) == sql::TypeId::kEnum)
      sql::throw_unsupported("the binary format of an array of an enum");
    values[index] =
        sql::parse_text_value(sql::get_base_type(type), sql::take_bytes(row, size), time_zone, arena);
  }
  append_data_row(columns, formats, time_zone, values, output);
}

// PostgreSQL computes the rows of a cursor WITH HOLD at each fetch, and the remaining ones at the commit.
void check_held_time_zone(const Portal& cursor, const std::string& current_name) {
  const HeldRows& held = *cursor.held_rows;
  const sql::Plan& plan = *cursor.prepared->plan;
  if (held.offset < held.messages.size() &&
      held.commit_time_zone_name.value_or(current_name) != held.time_zone_name &&
      (plan.calls_stored_function || plan.body->converts_timestamptz)) {
    sql::throw_unsupported(
        "fetching from a query that may use the time zone, after a change of TimeZone before its commit,");
  }
}

// Whether `node` has one scan, and no other condition that PostgreSQL could move into it.
bool has_only_scan_conditions(const sql::PlanNode& node) {
  const auto& operation = node.operation;
  if (std::holds_alternative<sql::TableScanNode>(operation)) return true;
  return (std::holds_alternative<sql::ProjectNode>(operation) ||
          std::holds_alternative<sql::SortNode>(operation) ||
          std::holds_alternative<sql::LimitNode>(operation) ||
          std::holds_alternative<sql::LockNode>(operation)) &&
         has_only_scan_conditions(node.inputs[0]);
}

// The text of an argument of EXECUTE after its assignment cast to `target`.
std::optional<std::string> convert_argument(const sql::SessionCommand& command, size_t index,
                                            sql::TypeId target) {
  const std::optional<std::string>& text = command.arguments[index];
  const sql::TypeId type = sql::get_type_by_oid(command.parameter_type_oids[index]);
  if (!text || sql::is_untyped(type)) return text;
  if (!sql::is_castable(type, sql::get_base_type(target), sql::CastContext::kAssignment)) {
    sql::throw_error(sqlstate::kDatatypeMismatch,
                     "parameter ${} of type {} cannot be coerced to the expected type {}", index + 1,
                     sql::get_type_name(type), sql::get_type_name(target));
  }
  if (type != sql::TypeId::kNumeric) return text;
  const Bytes number = sql::parse_numeric(*text);
  if (sql::is_integer_type(target)) return std::to_string(sql::convert_numeric_to_integer(number));
  return sql::format_value(type, sql::Value::make_bytes(number), {});
}

}  // namespace

void Session::run_command(const sql::Statement& statement, const Portal* portal, uint64_t row_limit) {
  switch (statement.kind) {
    case sql::StatementKind::kPrepare:
      add_prepared_statement(statement.name, statement.command.query, statement.command.parameter_type_oids);
      if (!coordinator_.is_rewind_pending()) append_command_complete(statement.command_tag, context_.output);
      return;
    case sql::StatementKind::kExecute:
      sql::throw_unsupported("EXECUTE in the extended query protocol");
    case sql::StatementKind::kDeclareCursor:
      return declare_cursor(statement, portal);
    case sql::StatementKind::kFetch:
    case sql::StatementKind::kMove:
      if (row_limit != 0 && statement.kind == sql::StatementKind::kFetch &&
          row_limit < statement.command.row_count)
        sql::throw_unsupported("a row limit in the Execute message of a FETCH");
      return fetch_from_cursor(statement, portal);
    default:
      run_session_command(statement, portal != nullptr ? FormatCodes(portal->result_formats) : FormatCodes(),
                          row_limit, context_, coordinator_);
  }
}

void Session::describe_command(const sql::Statement& statement, std::optional<FormatCodes> formats) {
  if (statement.kind == sql::StatementKind::kShow)
    return append_row_description(describe_session_command(statement), formats.value_or(""), context_.output);
  // As in PostgreSQL, only the Execute message reports a missing cursor.
  if (formats && !coordinator_.portals.find_entry(statement.name) &&
      !coordinator_.held_cursors.contains(statement.name))
    return append_message(BackendMessage::kNoData, {}, context_.output);
  const Portal& cursor = *get_portal(statement.name);
  if (!cursor.is_cursor) sql::throw_unsupported("FETCH from a portal of the extended query protocol");
  append_row_description(cursor.prepared->plan->columns, select_fetch_formats(cursor, formats),
                         context_.output);
}

void Session::run_prepared_statement(const sql::Statement& command, bool is_last) {
  const std::shared_ptr<PreparedStatement> prepared = get_prepared_statement(command.name);
  if (!prepared->plan) sql::throw_unsupported("EXECUTE of this kind of statement");
  const std::vector<std::optional<std::string>>& arguments = command.command.arguments;
  if (arguments.size() != prepared->parameter_types.size()) {
    sql::throw_error(sqlstate::kSyntaxError, R"(prepared statement "{}" expects {} parameters but got {})",
                     command.name, prepared->parameter_types.size(), arguments.size());
  }
  // It now runs like a statement of a Query message whose literals have become parameters.
  auto statement = std::make_shared<sql::Statement>(*prepared->statement);
  statement->literal_types = prepared->parameter_types;
  Bytes parameters;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const sql::TypeId type = prepared->parameter_types[index];
    sql::append_parameter(type, sql::WireFormat::kText, convert_argument(command.command, index, type),
                          context_.variables.get_values().time_zone.zone, parameters);
  }
  if (has_row_description(*prepared->plan) &&
      plan_for_description(prepared->statement, get_type_bytes(prepared->parameter_types))->columns !=
          prepared->plan->columns)
    throw make_result_type_error();
  run_query_statement({std::move(statement), std::move(parameters)}, is_last, prepared.get());
}

std::shared_ptr<PreparedStatement> Session::plan_cursor_query(const sql::Statement& declaration,
                                                              std::span<const sql::TypeId> parameter_types) {
  auto prepared = std::make_shared<PreparedStatement>();
  prepared->statement = context_.environment.parser.parse_prepared_statement(declaration.command.query);
  if (prepared->statement->kind == sql::StatementKind::kSelect) {
    prepared->planning_types = get_type_bytes(parameter_types);
    plan_prepared_statement(*prepared);
  }
  if (prepared->statement->kind != sql::StatementKind::kSelect)
    sql::throw_unsupported("a cursor for a statement that writes");
  reserve_memory(*prepared, prepared->plan.get());
  return prepared;
}

void Session::declare_cursor(const sql::Statement& statement, const Portal* portal) {
  const sql::SessionCommand& command = statement.command;
  if (!command.is_held && transaction_.state.block != TransactionBlock::kExplicit)
    sql::throw_error(sqlstate::kNoActiveTransaction, "DECLARE CURSOR can only be used in transaction blocks");
  if (!prepare_cursor_step()) return;
  check_new_portal(statement.name);
  auto cursor = std::make_shared<Portal>();
  cursor->is_cursor = true;
  cursor->prepared = plan_cursor_query(
      statement, portal != nullptr ? portal->prepared->parameter_types : std::vector<sql::TypeId>());
  if (portal == nullptr && !cursor->prepared->parameter_types.empty())
    sql::throw_error(sqlstate::kUndefinedParameter, "there is no parameter $1");
  if (command.is_held && cursor->prepared->statement->locks_rows)
    sql::throw_unsupported("a cursor WITH HOLD that locks rows");
  cursor->parameters = portal != nullptr ? portal->parameters
                                         : transaction_.program.append_parameters([](Bytes& /*buffer*/) {});
  cursor->is_binary = command.is_binary;
  cursor->last_savepoint_number = transaction_.last_savepoint_number;
  start_portal(*cursor, 0);
  if (command.is_held) {
    hold_cursor(*cursor);
  } else {
    cursor->suspended_execution->start_without_fetch();
  }
  append_command_complete(statement.command_tag, context_.output);
  finish_cursor_step(*cursor);
  if (command.is_held) {
    coordinator_.held_cursors.emplace(statement.name, std::move(cursor));
  } else {
    coordinator_.portals.set_entry(statement.name, std::move(cursor));
  }
}

void Session::hold_cursor(Portal& cursor) {
  cursor.held_rows = std::make_unique<HeldRows>(context_.memory, transaction_.state.monotonic_start_time);
  HeldRows& held = *cursor.held_rows;
  held.time_zone_name = context_.variables.get_values().time_zone.name;
  const uint64_t max_size = context_.environment.settings.max_buffered_result_size;
  const std::unique_ptr<SnapshotExecution> execution = std::move(cursor.suspended_execution);
  execution->fetch_cursor_rows(0, [&](ByteSpan row) {
    if (held.messages.size() + row.size() > max_size)
      sql::throw_error(sqlstate::kProgramLimitExceeded, "the rows of a cursor WITH HOLD exceed {} bytes",
                       max_size);
    held.memory.set_size(held.messages.size() + row.size());
    held.messages.append(row);
  });
}

std::map<std::string, bool> Session::list_cursor_tables(const sql::Statement& statement) {
  std::map<std::string, bool> names;
  if (statement.kind != sql::StatementKind::kTruncate && statement.kind != sql::StatementKind::kDropTable)
    return names;
  coordinator_.portals.visit_entries([&names](const Portal& portal) {
    if (!portal.is_cursor || portal.has_failed) return;
    const sql::PlanBody& body = *portal.prepared->plan->body;
    const auto* query = std::get_if<sql::QueryPlan>(&body.operation);
    const bool is_single_scan =
        query != nullptr && body.subqueries.empty() && has_only_scan_conditions(query->root);
    for (const sql::PlanTable& used : body.tables)
      names[used.table->name] |= is_single_scan && used.opens_all_partitions;
  });
  return names;
}

void Session::run_with_cursor_check(const sql::Statement& statement, absl::FunctionRef<void()> execute) {
  const auto find_tree = [this](const std::string& name) {
    TreeStore store(transaction_.snapshot.get_run());
    const std::optional<sql::TableRecord> record = sql::find_table_record(store, name);
    return record ? record->tree : TreeId();
  };
  std::vector<std::pair<std::string, TreeId>> trees;
  for (const auto& [name, opens_all_partitions] : list_cursor_tables(statement)) {
    trees.emplace_back(name, find_tree(name));
    if (!opens_all_partitions) continue;
    TreeStore store(transaction_.snapshot.get_run());
    const std::optional<sql::TableRecord> record = sql::find_table_record(store, name);
    if (!record) continue;
    for (const std::string& partition : sql::list_partition_names(store, record->definition))
      trees.emplace_back(partition, find_tree(partition));
  }
  execute();
  for (const auto& [name, tree] : trees) {
    if (find_tree(name) == tree) continue;
    sql::throw_error(sqlstate::kObjectInUse,
                     R"(cannot {} "{}" because it is being used by active queries in this session)",
                     statement.kind == sql::StatementKind::kTruncate ? "TRUNCATE" : "DROP TABLE", name);
  }
}

void Session::send_cursor_output() {
  transaction_.snapshot.confirm_reads();
  context_.flush_output();
}

// A cursor may send its output, so the round must not have discarded rows either.
bool Session::prepare_cursor_step() {
  return coordinator_.stop_deferring_and_hold_output() && coordinator_.stop_deferring();
}

// A rewind removes any other cursor, together with its transaction.
void Session::finish_cursor_step(const Portal& cursor) {
  if (cursor.held_rows) return send_cursor_output();
  transaction_.snapshot.confirm_reads();
}

uint64_t Session::advance_cursor(Portal& cursor, uint64_t row_count, std::optional<FormatCodes> formats) {
  const uint64_t first_position = cursor.position;
  SessionMemory::Reservation batch_memory(context_.memory);
  Bytes batch;
  const bool has_other_time_zone =
      cursor.held_rows && cursor.held_rows->time_zone_name != context_.variables.get_values().time_zone.name;
  const auto add_row = [&](ByteSpan row) {
    ++cursor.position;
    if (!formats) return;
    batch_memory.set_size(batch.size() + row.size());
    if (formats->find('\1') == FormatCodes::npos && !has_other_time_zone) {
      batch.append(row);
    } else {
      append_converted_row(cursor.prepared->plan->columns, *formats,
                           context_.variables.get_values().time_zone.zone, row, batch);
    }
  };
  while (!cursor.is_finished && cursor.position - first_position < row_count) {
    const uint64_t batch_count =
        std::min(kCursorBatchRowCount, row_count - (cursor.position - first_position));
    cursor.has_failed = true;  // It stays set if the execution throws.
    if (cursor.held_rows) {
      cursor.is_finished = cursor.held_rows->take_rows(batch_count, add_row);
    } else {
      std::unique_ptr<SnapshotExecution> execution = std::move(cursor.suspended_execution);
      cursor.is_finished = execution->fetch_cursor_rows(batch_count, add_row);
      if (!cursor.is_finished) cursor.suspended_execution = std::move(execution);
    }
    cursor.has_failed = false;
    context_.output.append(batch);
    batch.clear();
    if (context_.is_output_full()) send_cursor_output();
    context_.yield_to_other_sessions();
  }
  return cursor.position - first_position;
}

void Session::fetch_from_cursor(const sql::Statement& statement, const Portal* portal) {
  if (!prepare_cursor_step()) return;
  const std::shared_ptr<Portal> cursor = get_portal(statement.name);
  if (!cursor->is_cursor) sql::throw_unsupported("FETCH from a portal of the extended query protocol");
  if (cursor->has_failed || !(cursor->is_finished || cursor->held_rows || cursor->suspended_execution))
    sql::throw_error(sqlstate::kObjectNotInPrerequisiteState, R"(portal "{}" cannot be run)", statement.name);
  std::optional<FormatCodes> formats;
  if (portal != nullptr) formats = portal->result_formats;
  formats = statement.kind == sql::StatementKind::kFetch
                ? std::optional(select_fetch_formats(*cursor, formats))
                : std::nullopt;
  const sql::SessionCommand& command = statement.command;
  if (command.is_absolute && command.row_count <= cursor->position)
    sql::throw_error(sqlstate::kObjectNotInPrerequisiteState, "cursor can only scan forward");
  if (cursor->suspended_execution) prepare_next_fetch(*cursor);
  if (cursor->held_rows) check_held_time_zone(*cursor, context_.variables.get_values().time_zone.name);
  uint64_t row_count = command.row_count - (command.is_absolute ? cursor->position : 0);
  if (command.selects_last_row) advance_cursor(*cursor, std::exchange(row_count, 1) - 1, std::nullopt);
  row_count = advance_cursor(*cursor, row_count, formats);
  append_command_complete(fmt::format("{} {}", statement.command_tag, row_count), context_.output);
  finish_cursor_step(*cursor);
}

}  // namespace redoguard
