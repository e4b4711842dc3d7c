#include "query/program/accessed_rows.h"

#include "query/program/backend_messages.h"
#include "query/program/statement_error.h"
#include "query/sql/access/plan_access.h"
#include "query/sql/planner/plan_body.h"
#include "query/tree/stored_value.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

constexpr size_t kMaxWorkCount = 256;  // Only a lookup may yield.

struct WriterRequired {};

auto find_row(std::vector<AccessedRow>& rows, const TreeId& tree, ByteSpan key) {
  return std::ranges::find_if(rows,
                              [&](const AccessedRow& row) { return row.tree == tree && row.key == key; });
}

class NoTimeZones final : public sql::TimeZoneResolver {
  std::optional<sql::TimeZone> resolve_time_zone(std::string_view /*name*/) override {
    throw WriterRequired{};
  }
};

// A run on a table that consists of one row. Whatever needs more throws WriterRequired.
class SingleRowRun final : PageAccess, ValueAccess, RunControl {
 public:
  SingleRowRun(const AccessedRow& row, Page& root, const LookupAccess* lookup)
      : lookup_(lookup), root_id_(row.tree.root), root_(root) {
    format_tree_page(*this, root_id_, PageType::kNode, row.tree);
    if (row.value) TreeStore(context_).put_row(row.tree, row.key, *row.value);
  }

  [[nodiscard]] const RunContext& get_context() const { return context_; }

 private:
  const Page* read_page(PageId page_id) override {
    return page_id == root_id_ ? &root_ : throw WriterRequired{};
  }
  const Page* read_hint(PageId page_id) override { return read_page(page_id); }
  const Page* open_page_for_write(PageId page_id) override { return read_page(page_id); }
  const Page* format_page(PageId page_id) override {
    root_ = {};
    return read_page(page_id);
  }
  void write_bytes(PageId /*page_id*/, size_t offset, ByteSpan bytes) override {
    if (!bytes.empty()) std::memmove(root_.body + offset, bytes.data(), bytes.size());
  }
  void prefetch_pages(std::span<const PageId> /*page_ids*/) override {}
  std::optional<ByteSpan> read_value(const ValueReference& reference) override {
    const auto value = lookup_ != nullptr ? lookup_->values.read_value(reference) : std::nullopt;
    return value ? value : throw WriterRequired{};
  }
  void prefetch_values(std::span<const ValueReference> references) override {
    if (lookup_ != nullptr) lookup_->values.prefetch_values(references);
  }
  [[nodiscard]] bool is_incomplete() const override { return false; }
  [[nodiscard]] uint64_t generate_random() override { throw WriterRequired{}; }
  void count_work(size_t unit_count) override {
    if (lookup_ != nullptr) return lookup_->check_for_interrupt();
    work_count_ += unit_count;
    if (work_count_ > kMaxWorkCount) throw WriterRequired{};
  }
  void defer_action(std::optional<PageId> /*page_id*/, Action /*action*/) override { throw WriterRequired{}; }

  const LookupAccess* lookup_;
  PageId root_id_;
  Page& root_;
  size_t work_count_ = 0;
  ChangeReporter changes_;
  RunContext context_{*this, *this, changes_, *this, 0, 1};
};

class MessageWriter final : public sql::RowSink {
 public:
  MessageWriter(const LoggedStatement& logged, const sql::Plan& plan) : logged_(logged), plan_(plan) {
    if (logged.plan == nullptr && plan.returns_rows) append_row_description(plan.columns, {}, messages);
  }

  void write_row(std::span<const sql::Value> values) override {
    append_result_row(plan_, logged_.result_formats, logged_.time_zone.zone, values, messages,
                      [](size_t row_size) {
                        if (row_size > kMaxProgramOutputSize) throw WriterRequired{};
                      });
  }

  Bytes messages;

 private:
  const LoggedStatement& logged_;
  const sql::Plan& plan_;
};

// Whether a table that is newer than `plan` may precede its table in the search path.
bool may_be_shadowed(const sql::Statement& statement, const sql::Plan& plan) {
  if (sql::get_search_path_prefix(statement.text).empty()) return false;
  const std::vector<std::string> schemas = sql::get_search_path(statement.text).schemas;
  return schemas.size() > 1 && std::ranges::any_of(plan.body->tables, [&](const sql::PlanTable& used) {
           return used.table->schema != schemas.front();
         });
}

// Changes the statement's element of `rows`, and appends its StatementResult. Returns false, which costs less
// than WriterRequired, if it needs another row or stores a large value.
bool run_statement(const LoggedStatement& logged, const sql::Plan& plan, ByteSpan parameters,
                   WallTime transaction_time, StatementCache::Workspace& workspace,
                   std::vector<AccessedRow>& rows, const LookupAccess* lookup, Bytes& output) {
  sql::ExecutionContext context{transaction_time, logged.time_zone.zone};
  context.literal_time_zone = logged.find_literal_time_zone();
  Bytes block;
  if (workspace.executor.precompute_block(plan, parameters, context, {block},
                                          [] { throw WriterRequired{}; }) < sql::BlockKind::kSingleKey) {
    return false;
  }
  // An outdated plan has another tree or definition stamp.
  const auto row = find_row(rows, plan.tree, sql::get_precomputed_key(block));
  if (row == rows.end() || row->definition_stamp != plan.definition_stamp) return false;
  // A DELETE also locks its unique key.
  const bool has_locks =
      row->is_locked && logged.statement->is_write && plan.kind != sql::StatementKind::kDelete;
  if (logged.statement->locks_rows && !has_locks) return false;
  SingleRowRun run(*row, workspace.page, lookup);
  MessageWriter writer(logged, plan);
  Bytes temporary_values;
  NoTimeZones time_zones;
  context.zone_resolver = &time_zones;
  context.temporary_values = &temporary_values;
  const uint64_t row_count =
      workspace.executor.execute_precomputed(plan, block, {}, run.get_context(), context, writer);
  // References to them could not be told from those to the temporary values of the locking read, which are
  // gone.
  if (!temporary_values.empty()) return false;
  if (logged.statement->is_write) row->value = TreeStore(run.get_context()).find_value(row->tree, row->key);
  append_statement_result({row_count, writer.messages}, output);
  return true;
}

}  // namespace

std::optional<Bytes> run_last_statement(const ProgramBuilder& builder, const sql::Plan& plan,
                                        WallTime transaction_time, StatementCache& cache,
                                        const RunContext& run) try {
  const LoggedStatement& logged = builder.get_statements().back();
  NoTimeZones time_zones;
  sql::ExecutionContext context{transaction_time, logged.time_zone.zone};
  context.literal_time_zone = logged.find_literal_time_zone();
  context.zone_resolver = &time_zones;
  context.role_id = builder.get_role_id(logged);
  context.constraint_modes = logged.get_constraint_modes();
  MessageWriter writer(logged, plan);
  const uint64_t row_count = cache.borrow_workspace()->executor.execute_plan(
      plan, builder.get_parameters(logged.parameters), run, context, writer);
  Bytes output;
  output.reserve(writer.messages.size() + 2 * sizeof(StatementResult));
  Encoder(output).write_value(OutputHeader{ProgramStatus::kCompleted, 1});
  append_statement_result({row_count, writer.messages}, output);
  return output;
} catch (const WriterRequired&) {
  return std::nullopt;
}

std::vector<AccessedRow> read_accessed_rows(const DecodedProgram& program, const RunContext& run) {
  std::vector<AccessedRow> rows;
  TreeStore store(run);
  // A statement that needs a damaged row reports that itself.
  std::ignore = capture_statement_error([&] {
    ProgramStatement statement;
    for (ByteSpan statements = program.statements; take_statement(program, statements, statement);) {
      // After an expected planning error, nothing has checked `statement.tree`.
      if (statement.block_kind < sql::BlockKind::kSingleKey ||
          statement.action == StatementAction::kVerifyError)
        continue;
      const ByteSpan key = sql::get_precomputed_key(program.get_block(statement));
      if (find_row(rows, statement.tree, key) != rows.end()) continue;
      const std::optional<ByteSpan> value = store.find_value(statement.tree, key);
      if (!value || value->size() <= kMaxInlineValueSize)
        rows.push_back({statement.tree, statement.definition_stamp, Bytes(key), std::optional<Bytes>(value)});
    }
  });
  return rows;
}

std::optional<Bytes> run_on_accessed_rows(std::vector<AccessedRow> rows, const ProgramBuilder& builder,
                                          size_t first_index, WallTime transaction_time,
                                          StatementCache& cache, const LookupAccess* lookup) try {
  const std::span<const LoggedStatement> statements = builder.get_statements().subspan(first_index);
  std::optional<Bytes> output =
      encode_value(OutputHeader{ProgramStatus::kCompleted, static_cast<uint32_t>(statements.size())});
  const auto workspace = cache.borrow_workspace();
  const std::optional<sql::SqlError> error = capture_statement_error([&] {
    for (const LoggedStatement& logged : statements) {
      // Privileges are in the catalog, which only the writer has read; it has done so for a lookup.
      const sql::PlanPointer plan = cache.get_statement(logged)->plan;
      if (lookup == nullptr &&
          (builder.get_role_id(logged) != sql::kAdministratorRoleId ||
           (plan != nullptr && !plan->access->is_known_to_allow(sql::kAdministratorRoleId))))
        return output.reset();
      if (logged.action != StatementAction::kReport || logged.reserves_rows || plan == nullptr ||
          sql::writes_other_keys(*plan) || plan->random_call_count > 0 ||
          (lookup == nullptr && may_be_shadowed(*logged.statement, *plan)) ||
          !run_statement(logged, *plan, builder.get_parameters(logged.parameters), transaction_time,
                         *workspace, rows, lookup, *output)) {
        return output.reset();
      }
    }
    if (lookup == nullptr) Encoder(*output).write_value(rows);
  });
  return error ? std::nullopt : output;
} catch (const WriterRequired&) {
  return std::nullopt;
}

}  // namespace redoguard
