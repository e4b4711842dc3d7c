#include "query/program/program_submission.h"

#include "common/base/reused_buffer.h"
#include "query/program/service_program.h"

namespace redoguard {
namespace {

// After this many answers of kOutdatedPlan the tables change too often, and nothing is precomputed.
constexpr uint32_t kMaxOutdatedPlanCount = 2;
// A longer statement is rarely repeated, so only the writer plans it.
constexpr size_t kMaxPlannedTextSize = kMebibyte;
// A program up to this size shares the allocation of the values.
constexpr size_t kMaxCopiedProgramSize = 64 * kKibibyte;
constexpr size_t kExpectedProgramSize = 384;
constexpr size_t kInterruptCheckInterval = 64;  // In statements.
// Covers the time between the announcement of a page and the grant of its reservation.
constexpr Duration kGrantMargin = 1s;

bool changes_schema(const LoggedStatement& logged) {
  return logged.statement->kind >= sql::StatementKind::kCreateTable;
}

bool frees_space(const LoggedStatement& logged) {
  return logged.statement->kind == sql::StatementKind::kDropTable ||
         logged.statement->kind == sql::StatementKind::kDropIndex ||
         logged.statement->kind == sql::StatementKind::kTruncate || logged.statement->drops_only_constraints;
}

bool needs_space(const LoggedStatement& logged) { return logged.statement->is_write && !frees_space(logged); }

}  // namespace

CommitRequest ProgramSubmission::build_request(const ReservationRequest& reservation,
                                               absl::FunctionRef<void()> check_for_interrupt) {
  builder_.restore_parameters();
  const std::span<const LoggedStatement> logged_statements = builder_.get_statements();
  if (statements_.empty()) {
    for (const LoggedStatement& logged : logged_statements)
      statements_.push_back(cache_.get_statement(logged));
    plannable_count_ = std::ranges::find_if(logged_statements, changes_schema) - logged_statements.begin();
  }
  const std::vector<std::string> table_names = plan_statements(check_for_interrupt);
  awaits_catalog_ = !table_names.empty() && !std::exchange(has_requested_catalog_, true);
  if (awaits_catalog_) return {build_service_program(ProgramKind::kReadCatalog, encode_value(table_names))};

  CommitRequest request;
  request.placement.frees_space = std::ranges::none_of(logged_statements, needs_space) &&
                                  std::ranges::any_of(logged_statements, frees_space);
  request.placement.has_reservations = reservation.has_reservations;
  if (reservation.kind == ProgramKind::kPreview && reservation.is_retry)
    request.placement.reservation_lifetime = reservation.duration + kGrantMargin;
  if (builder_.get_size() <= kMaxPrecomputedSize) {
    encode_program(reservation, check_for_interrupt, request);
  } else {
    request.program = builder_.build_program(transaction_time_, origin_, reservation);
  }
  if (request.program.size() > kMaxForwardedSize) {
    request.placement.rows = {};
    request.placement.is_background = true;
  }
  return request;
}

std::vector<std::string> ProgramSubmission::plan_statements(absl::FunctionRef<void()> check_for_interrupt) {
  std::vector<std::string> table_names;
  for (const std::shared_ptr<CachedStatement>& cached : std::span(statements_).first(plannable_count_)) {
    if (cached->plan != nullptr || cached->statement->text.size() > kMaxPlannedTextSize) continue;
    check_for_interrupt();
    auto [plan, table_name] =
        cache_.planner.plan_statement(cached->statement->text, get_types(cached->parameter_types));
    // The parameters, COPY data and result formats are encoded for the described plan.
    if (plan != nullptr && (cached->described_plan == nullptr ||
                            encode_plan_signature(*plan) == encode_plan_signature(*cached->described_plan))) {
      cached->plan = std::move(plan);
    } else if (!table_name.empty() && std::ranges::count(table_names, table_name) == 0) {
      table_names.push_back(std::move(table_name));
    }
  }
  return table_names;
}

const sql::Plan* ProgramSubmission::find_plan(size_t index) const {
  const sql::Plan* plan = statements_[index]->plan.get();
  const bool is_executed = builder_.get_statements()[index].action != StatementAction::kDescribe;
  return index < plannable_count_ && is_executed && plan != nullptr && sql::can_precompute(*plan) ? plan
                                                                                                  : nullptr;
}

void ProgramSubmission::encode_program(const ReservationRequest& reservation,
                                       absl::FunctionRef<void()> check_for_interrupt,
                                       CommitRequest& request) {
  const auto workspace = cache_.borrow_workspace();
  Bytes& program = workspace->blocks;
  Bytes values;
  const size_t parameter_size = builder_.get_position().parameter_size;
  values.reserve(std::min(parameter_size, kMaxForwardedSize) + kExpectedProgramSize);
  // A later reallocation would copy the blocks without yielding.
  if (parameter_size > kMaxCopiedProgramSize) program.reserve(2 * parameter_size);
  const bool has_values =
      reservation.kind == ProgramKind::kCommit && !has_inline_values_ && parameter_size <= kMaxForwardedSize;
  const sql::PrecomputationOutput output{program, has_values ? &values : nullptr, kMaxPrecomputedSize};
  for (size_t index = 0; index < statements_.size(); ++index) {
    if (index % kInterruptCheckInterval == kInterruptCheckInterval - 1) check_for_interrupt();
    LoggedStatement& logged = builder_.get_statement(index);
    const CachedStatement& cached = *statements_[index];
    const ByteSpan parameters = builder_.get_parameters(logged.parameters);
    // Another session may replace the cached plan while this one yields.
    const sql::PlanPointer plan = find_plan(index) != nullptr ? cached.plan : nullptr;
    if (logged.action != StatementAction::kDescribe && (plan == nullptr || plan->random_call_count > 0))
      builder_.assign_random_seed(logged);
    ProgramStatement statement = make_program_statement(logged);
    statement.id = cached.id;
    if (repeats_definitions_ || cached.registry_generation != cache_.registry_generation)
      statement.definition = cached.definition;
    statement.block.offset = program.size();
    if (plan != nullptr) {
      statement.tree = plan->tree;
      statement.definition_stamp = plan->definition_stamp;
      statement.block_kind =
          workspace->executor.precompute_block(*plan, parameters,
                                               {.transaction_time = transaction_time_ + logged.time_offset,
                                                .time_zone = logged.time_zone.zone,
                                                .origin = origin_,
                                                .literal_time_zone = logged.find_literal_time_zone()},
                                               output, check_for_interrupt);
      const ByteSpan block = ByteSpan(program).substr(statement.block.offset);
      request.placement.add_row(plan->key_tree_stamp,
                                block.empty() ? block : sql::get_precomputed_key(block));
    }
    if (statement.block_kind == sql::BlockKind::kParameters) program.append(parameters);
    statement.block.size = program.size() - statement.block.offset;
    append_statement(statement, workspace->statements);
  }
  finish_program({transaction_time_, origin_, static_cast<uint32_t>(statements_.size()), reservation},
                 workspace->statements, program);
  if (program.size() > kMaxCopiedProgramSize) {
    request.program = SharedBytes(std::exchange(program, {}));
    if (!values.empty()) request.values = SharedBytes(std::move(values));
  } else {
    const size_t values_size = values.size();
    const SharedBytes buffer(std::move(values.append(program)));
    request.program = buffer.get_slice(values_size);
    if (values_size != 0) request.values = buffer.get_slice(0, values_size);
  }
}

bool ProgramSubmission::handle_result(CommitResult& result) {
  if (awaits_catalog_) return handle_catalog_result(result);
  if (result.outcome == CommitOutcome::kValuesExpired) return !std::exchange(has_inline_values_, true);
  if (has_status(result, ProgramStatus::kUnknownStatement)) {
    ++cache_.registry_generation;
    return !std::exchange(repeats_definitions_, true);
  }
  if (has_status(result, ProgramStatus::kOutdatedPlan)) {
    cache_.planner = {};
    has_requested_catalog_ = false;
    for (const std::shared_ptr<CachedStatement>& cached : statements_) cached->plan.reset();
    if (++outdated_plan_count_ == kMaxOutdatedPlanCount) plannable_count_ = 0;
    return outdated_plan_count_ <= kMaxOutdatedPlanCount;
  }
  if (!has_status(result, ProgramStatus::kCompleted)) return false;
  for (const std::shared_ptr<CachedStatement>& cached : statements_) {
    if (cached->id != StatementId{}) cached->registry_generation = cache_.registry_generation;
  }
  return false;
}

bool ProgramSubmission::handle_catalog_result(CommitResult& result) {
  // The transaction itself has not been sent.
  if (result.outcome == CommitOutcome::kUnknown) result.outcome = CommitOutcome::kUnavailable;
  if (has_status(result, ProgramStatus::kCompleted)) {
    for (const Bytes& row : decode_service_output<std::vector<Bytes>>(result.output))
      cache_.planner.add_catalog_row(row);
  }
  return has_output(result);
}

}  // namespace redoguard
