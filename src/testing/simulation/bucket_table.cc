#include "testing/simulation/bucket_table.h"

#include <spdlog/spdlog.h>

#include "query/collector/reference_scan.h"
#include "query/tree/bucket_directory.h"
#include "query/tree/descent.h"
#include "testing/simulation/history.h"

namespace redoguard {
namespace {

constexpr uint64_t kIdCount = 1'000'000;
constexpr uint64_t kCategoryCount = 50;
// About 7 keys fit into a leaf.
constexpr size_t kKeySize = 800;
constexpr const char* kColumns = "id, category, length(content)";
constexpr const char* kCopyName = "scattered_row_sizes";
constexpr const char* kCopyColumns = "id, category, size";

// `format` has placeholders for the table, the key column and the result columns.
void add_statement_pair(SqlTransaction& transaction, std::string_view format, SqlStatement statement = {},
                        SqlStatement copy_statement = {}) {
  statement.text = fmt::format(fmt::runtime(format), BucketTable::kName, "key", kColumns);
  copy_statement.text = fmt::format(fmt::runtime(format), kCopyName, "id", kCopyColumns);
  transaction.statements.push_back(std::move(statement));
  transaction.statements.push_back(std::move(copy_statement));
}

void log_bucket_pages(const RunContext& run, const TreeId& tree) {
  for (Bytes key;;) {
    const Node leaf(*find_node(run, tree, {key}).page);
    if (leaf.is_bucket_head()) {
      const bool has_sections =
          !read_directory(run, tree, leaf.get_directory_id()).value().decode_directory().sections.empty();
      spdlog::info("the run formed a bucket {} sections", has_sections ? "with" : "without");
    }
    const std::optional<ByteSpan> upper_fence = leaf.get_upper_fence();
    if (!upper_fence) return;
    key = *upper_fence;
  }
}

}  // namespace

BucketTable::BucketTable(Scheduler& scheduler)
    : scheduler_(scheduler), prefix_size_(scheduler.draw_element({0, 100, 300})) {}

SqlTransaction BucketTable::make_creation() {
  return {
      {{"CREATE TABLE IF NOT EXISTS scattered_rows (key text PRIMARY KEY, id bigint, reference text UNIQUE, "
        "category bigint, content text)"},
       {"CREATE TABLE IF NOT EXISTS scattered_row_sizes (id bigint PRIMARY KEY, category bigint, size "
        "bigint)"}}};
}

std::string BucketTable::make_key(uint64_t id) const {
  return fmt::format("{:k<{}}{:07}{:k<{}}", "", prefix_size_, id, "", kKeySize - prefix_size_);
}

uint64_t BucketTable::draw_known_id() { return ids_.empty() ? 0 : scheduler_.draw_element(ids_); }

std::string BucketTable::draw_content() {
  std::string content(scheduler_.draw_below(scheduler_.draw_element({20, 300, 300, 3000})), '\0');
  std::minstd_rand random(scheduler_.generate_random());
  std::ranges::generate(content, [&] { return static_cast<char>('0' + random() % 64); });
  return content;
}

void BucketTable::add_insert(SqlTransaction& transaction, uint64_t id) {
  const std::string content = draw_content();
  const uint64_t category = scheduler_.draw_below(kCategoryCount);
  // The factor is coprime to kIdCount, so equal references imply equal keys.
  const std::string reference = make_key(id * 7919 % kIdCount);
  constexpr std::string_view kFormat = "INSERT INTO {} VALUES ({}) ON CONFLICT DO NOTHING RETURNING {}";
  transaction.statements.push_back({fmt::format(kFormat, kName, "$1, $2, $3, $4, $5", kColumns),
                                    {make_key(id), id, reference, category, content}});
  transaction.statements.push_back(
      {fmt::format(kFormat, kCopyName, "$1, $2, $3", kCopyColumns), {id, category, content.size()}});
  ids_.push_back(id);
}

void BucketTable::add_update(SqlTransaction& transaction, uint64_t id) {
  const std::string content = draw_content();
  constexpr std::string_view kFormat = "UPDATE {} SET {} = $2 WHERE {} = $1 RETURNING {}";
  transaction.statements.push_back(
      {fmt::format(kFormat, kName, "content", "key", kColumns), {make_key(id), content}});
  transaction.statements.push_back(
      {fmt::format(kFormat, kCopyName, "size", "id", kCopyColumns), {id, content.size()}});
}

void BucketTable::add_range_statement(SqlTransaction& transaction, std::string_view format,
                                      uint64_t max_id_count) {
  const uint64_t first_id = draw_known_id();
  const uint64_t last_id = first_id + scheduler_.draw_below(max_id_count);
  add_statement_pair(transaction, format, {.parameters = {make_key(first_id), make_key(last_id)}},
                     {.parameters = {first_id, last_id}});
}

SqlTransaction BucketTable::draw_write() {
  SqlTransaction transaction;
  const uint64_t percentile = scheduler_.draw_below(100);
  const uint64_t row_count = scheduler_.draw_element({1, 1, 5, 40});
  if (percentile < 60) {
    for (uint64_t index = 0; index < row_count; ++index)
      add_insert(transaction,
                 scheduler_.draw_percent(10) ? draw_known_id() : scheduler_.draw_below(kIdCount));
  } else if (percentile < 65) {
    // Ascending keys divide a bucket.
    for (uint64_t index = 0, first_id = draw_known_id(); index < row_count; ++index)
      add_insert(transaction, (first_id + index) % kIdCount);
  } else if (percentile < 85) {
    for (uint64_t index = 0; index < row_count; ++index) add_update(transaction, draw_known_id());
  } else if (percentile < 90) {
    add_range_statement(transaction,
                        "UPDATE {0} SET category = category + 1 WHERE {1} BETWEEN $1 AND $2 RETURNING {2}",
                        kIdCount / 50);
  } else {
    add_range_statement(transaction, "DELETE FROM {0} WHERE {1} BETWEEN $1 AND $2 RETURNING {2}",
                        scheduler_.draw_element({uint64_t{1}, kIdCount / 100, kIdCount / 10}));
  }
  return transaction;
}

SqlTransaction BucketTable::draw_read() {
  SqlTransaction transaction;
  add_range_statement(transaction,
                      "SELECT {2} FROM {0} WHERE {1} BETWEEN $1 AND $2 ORDER BY {1} DESC LIMIT 30",
                      kIdCount / 10);
  const SqlStatement category{.parameters = {scheduler_.draw_below(kCategoryCount)}};
  add_statement_pair(transaction, "SELECT {2} FROM {0} WHERE category = $1 ORDER BY id", category, category);
  return transaction;
}

void BucketTable::compare_results(const SqlResult& result) {
  const std::vector<std::vector<SqlRow>>& rows = result.statement_rows;
  for (size_t index = 0; index < rows.size(); index += 2) {
    if (rows[index] == rows.at(index + 1)) continue;
    throw Violation("a table with buckets differs from its copy: statement={} row_count={} copy_row_count={}",
                    index, rows[index].size(), rows[index + 1].size());
  }
}

void BucketTable::check_rows(const RunContext& run) {
  for (const sql::TableRecord& record : list_table_records(run)) {
    if (sql::build_table(record).name != kName) continue;
    // `run` cannot read values.
    const SqlResult result =
        create_sql_reader()({{"SELECT id, category FROM scattered_rows ORDER BY key"},
                             {"SELECT id, category FROM scattered_row_sizes ORDER BY id"}},
                            run);
    if (!result.error.empty()) throw TreeError(ErrorCode::kUnavailable, result.error);
    compare_results(result);
    log_bucket_pages(run, record.tree);
  }
}

}  // namespace redoguard
