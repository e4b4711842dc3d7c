#include "query/program/service_program.h"

#include "query/program/statement_error.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/annotation.h"
#include "query/tree/page_allocator.h"
#include "query/tree/tree_store.h"
#include "query/tree/value_usage.h"

namespace redoguard {
namespace {

template <typename T>
T decode_arguments(const DecodedProgram& program) {
  Result<T> arguments = decode_value<T>(program.blocks);
  if (!arguments) sql::throw_error(sql::sqlstate::kDataCorrupted, "{}", arguments.error().message);
  return std::move(*arguments);
}

std::vector<Bytes> read_catalog_rows(const std::vector<ByteSpan>& table_names, const RunContext& run) {
  TreeStore store(run);
  std::vector<Bytes> rows;
  for (const ByteSpan name : table_names) {
    if (const std::optional<ByteSpan> row = store.find_value(kCatalogTree, name)) rows.emplace_back(*row);
  }
  return rows;
}

sql::ChangeStatus run_change_step(const ChangeStepArguments& arguments, const RunContext& run) {
  const std::string zone_name(arguments.time_zone);
  const sql::TimeZone zone = sql::find_time_zone_version(zone_name, arguments.time_zone_checksum)
                                 .value_or(sql::TimeZone::make_unavailable(zone_name));
  sql::ChangeStatus status =
      sql::run_change_step(run, arguments.change_id, arguments.action, {arguments.transaction_time, zone},
                           read_step_time(), {arguments.index_position, arguments.entries});
  if (status.state == sql::ChangeState::kCompleted) annotate_statement(run, arguments.statement_text);
  annotate_user_name(run, arguments.user_name);
  return status;
}

Bytes compute_result(const DecodedProgram& program, const RunContext& run) {
  if (program.header.lock_request.kind == ProgramKind::kReadCatalog)
    return encode_value(read_catalog_rows(decode_arguments<std::vector<ByteSpan>>(program), run));
  if (program.header.lock_request.kind == ProgramKind::kChangeStep)
    return encode_value(run_change_step(decode_arguments<ChangeStepArguments>(program), run));
  if (program.header.lock_request.kind == ProgramKind::kReserveSequence) {
    const auto arguments = decode_arguments<SequenceArguments>(program);
    TreeStore store(run);
    const auto sequence = sql::decode_record<sql::NamedSequence>(arguments.sequence);
    if (arguments.skipped_value) {
      sql::skip_sequence_values(store, sequence, arguments.may_be_uncommitted, *arguments.skipped_value,
                                arguments.is_skipped_value_used, arguments.branch);
      return {};
    }
    return encode_value(sql::reserve_current_values(store, sequence, arguments.may_be_uncommitted,
                                                    arguments.max_count, arguments.branch));
  }
  if (program.header.lock_request.kind == ProgramKind::kEraseCounters) {
    for (const UsageKey& key : decode_arguments<std::vector<UsageKey>>(program))
      erase_obsolete_counters(run, key);
    return {};
  }
  if (program.header.lock_request.kind == ProgramKind::kFreeSpareExtents) {
    free_spare_extents(run, decode_arguments<StreamIndex>(program));
    return {};
  }
  const auto arguments = decode_arguments<RelocationArguments>(program);
  return encode_value(sql::relocate_values(run, arguments.table_name, arguments.tree, arguments.values));
}

}  // namespace

CommitRequest build_change_step_request(const ChangeStepArguments& arguments,
                                        const sql::ChangeStatus& status) {
  CommitRequest request{build_service_program(ProgramKind::kChangeStep, encode_value(arguments))};
  if (status.tree_stamp != 0) request.placement.add_row(status.tree_stamp, status.next_key);
  request.placement.frees_space =
      arguments.action != sql::ChangeAction::kAdvance && arguments.action != sql::ChangeAction::kLoad;
  request.placement.is_background = true;
  return request;
}

CommitRequest build_sequence_request(const SequenceArguments& arguments) {
  return {build_service_program(ProgramKind::kReserveSequence, encode_value(arguments))};
}

SharedBytes build_service_program(ProgramKind kind, Bytes arguments) {
  finish_program({.lock_request = {.kind = kind}}, {}, arguments);
  return SharedBytes(std::move(arguments));
}

CommitRequest build_lock_request(const LockRequest& request, Bytes arguments) {
  finish_program({.lock_request = request}, {}, arguments);
  return {SharedBytes(std::move(arguments)), {}, {.needs_coordinator = true, .frees_space = true}};
}

bool execute_service_program(const DecodedProgram& program, const RunContext& run, Bytes& output) {
  Bytes result;
  const std::optional<sql::SqlError> error =
      capture_statement_error([&] { result = compute_result(program, run); });
  Encoder(output).write_value(OutputHeader{error ? ProgramStatus::kAborted : ProgramStatus::kCompleted});
  output.append(error ? encode_value(make_statement_failure(*error)) : result);
  return !error && program.header.lock_request.kind != ProgramKind::kReadCatalog;
}

}  // namespace redoguard
