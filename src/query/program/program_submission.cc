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

bool changes_schema(const LoggedStatement& logged) {
  return logged.statement->kind >= sql::StatementKind::kCreateTable;
}

bool frees_space(const LoggedStatement& logged) {
  return logged.statement->kind == sql::StatementKind::kDropTable ||
         logged.statement->kind == sql::StatementKind::kDropIndex ||
         logged.statement->kind == sql::StatementKind::kTruncate || logged.statement->drops_only_constraints;
}

bool needs_space(const LoggedStatement& logged) { return logged.statement->is_write && !frees_space(logged); }

// Stops a precomputation that would take a value for a role whose privileges no writer has confirmed.
class CheckedSequences final : public sql::SequenceSource {
 public:
  CheckedSequences(sql::SequenceSource* source, const StatementCache& cache, sql::RoleId role_id)
      : source_(source), cache_(cache), role_id_(role_id) {}

  [[nodiscard]] bool has_refused() const { return has_refused_; }

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override {
    if (cache_.is_sequence_user(role_id_, sequence_id))
      return source_->take_next_value(sequence_id, sequence);
    has_refused_ = true;
    sql::throw_unsupported("nextval before the check of privileges");
  }
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override {
    return source_->find_current_value(sequence_id);
  }
  uint64_t get_last_sequence_id() override { return source_->get_last_sequence_id(); }
  void record_restart(const sql::SequenceRestart& restart) override { source_->record_restart(restart); }

 private:
  sql::SequenceSource* source_;
  const StatementCache& cache_;
  sql::RoleId role_id_;
  bool has_refused_ = false;
};

}  // namespace

CommitRequest ProgramSubmission::build_request(const LockRequest& lock_request,
                                               absl::FunctionRef<void()> check_for_interrupt) {
  builder_.restore_parameters();
  const std::span<const LoggedStatement> logged_statements = builder_.get_statements();
  if (statements_.size() < logged_statements.size()) {
    for (const LoggedStatement& logged : logged_statements.subspan(statements_.size())) {
      if ((statements_.size() + 1) % kInterruptCheckInterval == 0) check_for_interrupt();
      statements_.push_back(cache_.get_statement(logged));
      if (logged.call_plan != nullptr) statements_.back()->plan = logged.call_plan;
    }
    plannable_count_ = std::ranges::find_if(logged_statements, changes_schema) - logged_statements.begin();
    // A schema change could create or restart a sequence.
    are_calls_enabled_ &= plannable_count_ == statements_.size();
    if (sequences_ != nullptr && lock_request.kind == ProgramKind::kCommit &&
        builder_.get_size() <= kMaxPrecomputedSize)
      calls_.emplace(*sequences_, builder_, statements_, are_calls_enabled_);
  }
  const std::vector<std::string> table_names = plan_statements(check_for_interrupt);
  awaits_catalog_ = !table_names.empty() && !std::exchange(has_requested_catalog_, true);
  if (awaits_catalog_) return {build_service_program(ProgramKind::kReadCatalog, encode_value(table_names))};

  reports_digests_ = lock_request.result_mode == ResultMode::kDigests;
  table_version_ = cache_.get_table_version();
  CommitRequest request;
  request.placement.frees_space = std::ranges::none_of(logged_statements, needs_space) &&
                                  std::ranges::any_of(logged_statements, frees_space);
  // A sample of a TRUNCATE would route the new tree, and so all later work on it, to this session's instance.
  request.placement.is_background = request.placement.frees_space;
  request.placement.needs_coordinator = lock_request.needs_coordinator;
  if (builder_.get_size() <= kMaxPrecomputedSize) {
    encode_program(lock_request, check_for_interrupt, request);
  } else {
    request.program = builder_.build_program(transaction_time_, origin_, lock_request, check_for_interrupt);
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
    cache_.plan_statement(*cached);
    for (const std::string& name : cached->missing_table_names) {
      if (std::ranges::count(table_names, name) == 0) table_names.push_back(name);
    }
  }
  return table_names;
}

const sql::Plan* ProgramSubmission::find_plan(size_t index) const {
  const sql::Plan* plan = statements_[index]->plan.get();
  const bool is_executed = builder_.get_statements()[index].action != StatementAction::kDescribe;
  if (index >= plannable_count_ || !is_executed || plan == nullptr) return nullptr;
  // The offer may replace its values.
  if (calls_ && calls_->uses_offer(index) && !builder_.get_statements()[index].sequence_values.empty())
    return nullptr;
  const bool is_call = plan->has_call_arguments && calls_ && are_calls_enabled_ &&
                       builder_.get_statements()[index].action == StatementAction::kReport;
  return is_call || sql::can_precompute(*plan) ? plan : nullptr;
}

void ProgramSubmission::encode_program(const LockRequest& lock_request,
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
      lock_request.kind == ProgramKind::kCommit && !has_inline_values_ && parameter_size <= kMaxForwardedSize;
  const sql::PrecomputationOutput output{program, has_values ? &values : nullptr, kMaxPrecomputedSize,
                                         &workspace->argument_keys};
  // A schema change may be a call of setval.
  bool needs_report = plannable_count_ < statements_.size();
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
      const size_t values_size = values.size();
      const bool takes_values =
          sequences_ != nullptr && logged.is_deferred() && !(calls_ && calls_->uses_offer(index));
      CheckedSequences supplier(sequences_, cache_, builder_.get_role_id(logged));
      StatementSequences sequences(logged.sequence_values, takes_values ? &supplier : nullptr);
      workspace->argument_keys.clear();
      sql::ExecutionContext context{.transaction_time = transaction_time_ + logged.time_offset,
                                    .time_zone = logged.time_zone.zone,
                                    .origin = origin_,
                                    .literal_time_zone = logged.find_literal_time_zone(),
                                    .sequences = &sequences};
      logged.time.apply_to(*plan, context);
      statement.block_kind =
          workspace->executor.precompute_block(*plan, parameters, context, output, check_for_interrupt);
      // With an offer, the statement would keep a demand and never be precomputed.
      if (supplier.has_refused() && calls_) calls_->stop_serving_deferred_statements();
      // Calls outside the inserted rows take their values in an order that only a whole execution repeats.
      if (sequences.has_remaining_values()) {
        statement.block_kind = sql::BlockKind::kParameters;
        program.resize(statement.block.offset);
        values.resize(values_size);
      }
      statement.options.sequence_values = statement.block_kind == sql::BlockKind::kParameters
                                              ? get_sequence_bytes(logged.sequence_values)
                                              : ByteSpan();
      statement.options.reads_current_value = logged.reads_current_value();
      const ByteSpan block = ByteSpan(program).substr(statement.block.offset);
      if (!plan->has_call_arguments) {
        request.placement.add_row(plan->key_tree_stamp,
                                  block.empty() ? block : sql::get_precomputed_key(block));
      } else if (calls_ && !block.empty()) {
        calls_->add_call(index, workspace->argument_keys, request.placement);
      }
    }
    if (statement.block_kind == sql::BlockKind::kParameters) program.append(parameters);
    statement.block.size = program.size() - statement.block.offset;
    needs_report |= !statement.options.sequence_values.empty();
    append_statement(statement, workspace->statements);
  }
  finish_program(
      {transaction_time_, origin_, static_cast<uint32_t>(statements_.size()), lock_request,
       builder_.get_branch(), builder_.get_user(), calls_ ? calls_->build_request(needs_report) : ByteSpan()},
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
  if (calls_ && calls_->handle_result(result, reports_digests_)) return true;
  if (result.outcome == CommitOutcome::kValuesExpired) return !std::exchange(has_inline_values_, true);
  if (has_status(result, ProgramStatus::kUnknownStatement)) {
    ++cache_.registry_generation;
    return !std::exchange(repeats_definitions_, true);
  }
  if (has_status(result, ProgramStatus::kOutdatedPlan)) {
    cache_.discard_plans(statements_, table_version_);
    return_sequence_values();
    has_requested_catalog_ = false;
    if (++outdated_plan_count_ == kMaxOutdatedPlanCount) plannable_count_ = 0;
    return outdated_plan_count_ <= kMaxOutdatedPlanCount;
  }
  if (!has_status(result, ProgramStatus::kCompleted)) return false;
  for (const std::shared_ptr<CachedStatement>& cached : statements_) {
    if (cached->id != StatementId{}) cached->registry_generation = cache_.registry_generation;
  }
  for (const LoggedStatement& logged : builder_.get_statements()) {
    for (const sql::SequenceRange& range : logged.sequence_values) {
      if (!is_current_value(range)) cache_.add_sequence_user(builder_.get_role_id(logged), range.sequence_id);
    }
  }
  return false;
}

void ProgramSubmission::return_sequence_values() {
  if (sequences_ == nullptr) return;
  for (size_t index = 0; index < statements_.size(); ++index) {
    if (LoggedStatement& logged = builder_.get_statement(index); logged.is_deferred())
      logged.sequence_values.clear();
  }
  sequences_->return_values(sequence_position_);
}

bool ProgramSubmission::handle_catalog_result(CommitResult& result) {
  // The transaction itself has not been sent.
  if (result.outcome == CommitOutcome::kUnknown) result.outcome = CommitOutcome::kUnavailable;
  // Another session may have received the same rows first.
  const auto needs_table = [](const auto& cached) { return !cached->missing_table_names.empty(); };
  if (has_status(result, ProgramStatus::kCompleted) && std::ranges::any_of(statements_, needs_table))
    cache_.add_catalog_rows(decode_service_output<std::vector<Bytes>>(result.output));
  return has_output(result);
}

}  // namespace redoguard
