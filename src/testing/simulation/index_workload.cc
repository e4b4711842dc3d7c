#include "testing/simulation/index_workload.h"

#include <spdlog/spdlog.h>

#include "query/collector/reference_scan.h"
#include "query/sql/table/index_comparison.h"
#include "testing/simulation/history.h"

namespace redoguard {
namespace {

// A build takes three or more transactions.
constexpr uint64_t kInitialRowCount = 1000;
constexpr uint64_t kKeyCount = 2 * kInitialRowCount;
constexpr uint64_t kCategoryCount = 300;
constexpr size_t kMaxBacklogCount = 4;

// May be repeated.
SqlTransaction make_table_transaction() {
  SqlTransaction transaction{
      {{"CREATE TABLE IF NOT EXISTS entries (id bigint PRIMARY KEY, reference bigint UNIQUE, category "
        "bigint)"}}};
  for (uint64_t id = 0; id < kKeyCount; id += 2) {
    transaction.statements.push_back(
        {"INSERT INTO entries VALUES ($1, $1, $2) ON CONFLICT DO NOTHING", {id, id % kCategoryCount}});
  }
  return transaction;
}

}  // namespace

void IndexWorkload::start_clients(bool forms_buckets) {
  if (forms_buckets) bucket_table_.emplace(scheduler_);
  is_running_ = true;
  run_client_step();
}

void IndexWorkload::set_overload_allowed(bool is_allowed) {
  const WriterSettings& writer = cluster_.get_settings().instance.writer;
  is_paused_ =
      !is_allowed && (bucket_table_ || writer.slice_work_count == 1 || writer.cache_size < 64 * kPageSize);
}

void IndexWorkload::run_client_step() {
  if (!is_running_) return;
  scheduler_.schedule_after(scheduler_.draw_duration(100us, 30ms), [this] { run_client_step(); });
  if (is_paused_ || !workload_.is_running() || (bucket_table_ && has_backlog())) return;
  if (scheduler_.draw_percent(8)) return start_change();
  scheduler_.draw_percent(8) ? compare_reads() : write_rows();
}

// The transactions of a BucketTable are too large for an open loop.
bool IndexWorkload::has_backlog() const {
  const auto is_pending = [this](const CommitAttempt& attempt) {
    return attempt.end_time == Duration::zero() && cluster_.get_node(attempt.host).process == attempt.process;
  };
  return std::cmp_greater_equal(std::ranges::count_if(attempts_, is_pending), kMaxBacklogCount);
}

void IndexWorkload::write_rows() {
  if (bucket_table_) {
    if (!has_backlog()) submit_transaction(bucket_table_->draw_write(), BucketTable::compare_results);
    return;
  }
  const uint64_t key = scheduler_.draw_below(kKeyCount);
  const uint64_t other_key = scheduler_.draw_below(kKeyCount);
  const uint64_t category = scheduler_.draw_below(kCategoryCount);
  const std::vector<SqlStatement> statements{
      {"INSERT INTO entries VALUES ($1, $2, $3)", {key, other_key, category}},
      {"INSERT INTO entries VALUES ($1, $2, $3) ON CONFLICT (reference) DO UPDATE SET category = $3",
       {key, other_key, category}},
      {"UPDATE entries SET id = $2 WHERE reference = $1", {key, other_key}},
      {"UPDATE entries SET reference = nullif($2, id % 7 + $2) WHERE id = $1", {key, other_key}},
      {"UPDATE entries SET category = category + 1 WHERE category = $1", {category}},
      {"DELETE FROM entries WHERE reference = $1", {key}}};
  submit_transaction({{scheduler_.draw_element(statements)}});
}

void IndexWorkload::compare_reads() {
  if (bucket_table_) return submit_transaction(bucket_table_->draw_read(), BucketTable::compare_results);
  const char* column = scheduler_.draw_percent(50) ? "reference" : "category";
  SqlTransaction transaction;
  // The addition keeps the second statement from using an index.
  for (const char* suffix : {"", " + 0"}) {
    transaction.statements.push_back({fmt::format(
        "SELECT count(*), coalesce(sum(id * {0}), 0) FROM entries WHERE {0}{1} >= 0", column, suffix)});
  }
  submit_transaction(transaction, [column](const SqlResult& result) {
    if (result.statement_rows.at(0) != result.statement_rows.at(1))
      throw Violation("a read through an index differs from a scan: column={}", column);
    spdlog::info("a read through an index equals a scan");
  });
}

void IndexWorkload::start_change() {
  const std::string text =
      scheduler_.draw_percent(40)
          ? "DROP INDEX IF EXISTS by_category"
          : fmt::format("CREATE INDEX IF NOT EXISTS by_category ON {} (category)", get_table_name());
  submit_transaction({.statements = {{text}}, .allows_pending_change = true},
                     [this](const SqlResult& result) {
                       if (result.last_row_count != 0) advance_change(result.last_row_count, {});
                     });
}

void IndexWorkload::advance_change(uint64_t change_id, const sql::ChangeStatus& status) {
  SimulatedCluster::Node* node = draw_writable_node();
  if (node == nullptr || !is_running_ || scheduler_.draw_percent(3)) return;
  const CommitCallback handle_result = [this, change_id](const CommitResult& result) {
    if (!has_output(result)) return;
    if (!has_status(result, ProgramStatus::kCompleted))
      throw Violation("an index build failed: {}",
                      decode_service_output<StatementFailure>(result.output).message);
    const auto next_status = decode_service_output<sql::ChangeStatus>(result.output);
    if (next_status.state == sql::ChangeState::kCompleted) spdlog::info("an online index build completed");
    if (next_status.state == sql::ChangeState::kPending) advance_change(change_id, next_status);
  };
  node->session_loop->post_task([node, request = build_change_step_request({change_id}, status),
                                 handle_result = record_attempt(*node, handle_result)] {
    node->instance->submit_commit(request, handle_result);
  });
  for (uint64_t count = scheduler_.draw_below(6); count > 0; --count) write_rows();
}

bool IndexWorkload::confirm_no_pending_change() {
  const auto is_confirmed = std::make_shared<bool>();
  submit_transaction(
      {{{fmt::format("ALTER TABLE IF EXISTS {} DROP CONSTRAINT IF EXISTS absent", get_table_name())}}},
      [is_confirmed](const SqlResult&) { *is_confirmed = true; });
  return scheduler_.run_until([&] { return *is_confirmed; }, 500ms);
}

void IndexWorkload::submit_transaction(SqlTransaction transaction, const ResultCallback& callback) {
  SimulatedCluster::Node* node = draw_writable_node();
  if (node == nullptr) return;
  const CommitCallback handle_result = [this, callback](const CommitResult& commit_result) {
    if (!has_output(commit_result)) return;
    const SqlResult result = decode_sql_output(commit_result.output);
    if (result.error.empty()) {
      if (callback && !result.is_queued) callback(result);
    } else if (result.error.starts_with(sql::sqlstate::kUndefinedTable)) {
      // The table is new, or a forced promotion has lost it.
      if (is_running_ && scheduler_.draw_percent(30))
        submit_transaction(bucket_table_ ? BucketTable::make_creation() : make_table_transaction());
    } else if (!result.error.starts_with(sql::sqlstate::kUniqueViolation) &&
               !result.error.starts_with(sql::sqlstate::kLockNotAvailable)) {
      throw Violation("a statement on an indexed table failed: {}", result.error);
    }
  };
  node->session_loop->post_task(
      [node, transaction = std::move(transaction), handle_result = record_attempt(*node, handle_result)] {
        const auto send_request = [instance = node->instance.get(), loop = node->session_loop](
                                      CommitRequest request, CommitCallback on_result) {
          loop->post_task([instance, request = std::move(request), on_result = std::move(on_result)] {
            instance->submit_commit(request, on_result);
          });
        };
        node->submitter(transaction, node->session_loop->get_wall_time(), send_request, handle_result);
      });
}

CommitCallback IndexWorkload::record_attempt(const SimulatedCluster::Node& node, CommitCallback callback) {
  CommitAttempt& attempt = attempts_.emplace_back(
      CommitAttempt{.host = node.host, .start_time = scheduler_.get_time(), .process = node.process});
  return [this, &attempt, callback = std::move(callback)](CommitResult result) {
    attempt.end_time = scheduler_.get_time();
    callback(std::move(result));
  };
}

SimulatedCluster::Node* IndexWorkload::draw_writable_node() {
  std::vector<SimulatedCluster::Node*> nodes;
  for (const Host& host : cluster_.list_instances()) {
    SimulatedCluster::Node& node = cluster_.get_node(host);
    if (node.instance && node.instance->get_access().mode == AccessMode::kReadWrite) nodes.push_back(&node);
  }
  return nodes.empty() ? nullptr : scheduler_.draw_element(nodes);
}

void check_indexes(const std::string& site, const RunContext& run) {
  // The comparison releases pages, so no cursor of the catalog may be open.
  for (const sql::TableRecord& record : list_table_records(run)) {
    const std::vector<std::string> names =
        sql::list_mismatched_indexes(run, sql::build_table(record.definition, record.tree));
    if (!names.empty()) throw Violation("an index differs from its table: site={} index={}", site, names[0]);
  }
}

}  // namespace redoguard
