// Runs large SQL programs in slices beside small ones, on one writer without I/O.

#include <gtest/gtest.h>

#include <random>

#include "cluster/writer/commit_scheduler.h"
#include "common/redo/frame.h"
#include "query/sql/test_database.h"
#include "query/tree/annotation.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

constexpr std::string_view kReadAllQuery = "SELECT * FROM t; SELECT * FROM u";

// A program is a simple query, and its output is the rows of all its statements.
class QueryExecutor final : public ProgramExecutor {
 public:
  ProgramOutcome execute_program(ByteSpan program, std::optional<size_t> /*batch_index*/,
                                 const RunContext& run, Bytes& output) override try {
    sql::TestDatabase& runner = run.control.is_sliced() ? sliced_runner_ : runner_;
    sql::ExecutionContext context;
    for (const sql::ParsedStatement& parsed : runner.parser.parse_simple_query(program)) {
      for (const std::string& row : runner.run_statement(parsed, {}, run, context)) output += row + '\n';
    }
    return {true};
  } catch (const sql::SqlError& error) {
    EXPECT_TRUE(run.control.is_incomplete() || error.code == sql::sqlstate::kDivisionByZero) << error.what();
    return {};
  }

 private:
  sql::TestDatabase runner_;
  sql::TestDatabase sliced_runner_;
};

class SlicedExecutionTest : public testing::TestWithParam<uint32_t> {
 protected:
  struct Commit {
    std::string query;
    Bytes output;
  };

  SlicedExecutionTest() {
    settings_.max_unsliced_work_count = 300;
    settings_.slice_work_count = 64;
    view_.members = view_.stream_writers = {{{1}, {1}}};
    peers_.change_membership(view_);
    for (uint64_t page_number = 0; page_number < kExtentPageCount; ++page_number)
      stored_pages_[{page_number}];
    change_membership();
  }

  // The new cache is loaded with the pages that redo has built.
  void change_membership() {
    scheduler_.change_membership();
    ownership_.emplace(loop_, "a", view_, settings_, peers_, nullptr, nullptr);
    for (const auto& [page_id, page] : stored_pages_)
      ownership_->claim_page(page_id)->content = std::make_shared<Page>(page);
  }

  void submit_query(const std::string& query) {
    scheduler_.submit_program(SharedBytes(Bytes(query)), {}, [this, query](CommitResult result) {
      last_output_ = result.output;
      if (result.scn != Scn{}) commits_[result.scn] = {query, std::move(result.output)};
    });
  }

  void run_batch() {
    scheduler_.run_transactions(*ownership_, stream_);
    const Bytes frame = std::exchange(stream_.reserve_record(0), {});
    ByteSpan records = ByteSpan(frame).substr(sizeof(FrameHeader));
    ASSERT_TRUE(validate_records(records));
    while (!records.empty()) apply_record(take_record(records));
    scheduler_.release_replies(ScnVector::make_uniform(clock_.get_scn(), 1));
  }

  void apply_record(const Record& record) {
    const Result<std::vector<RowChange>> row_changes = decode_row_changes(record);
    ASSERT_TRUE(row_changes) << row_changes.error().message;
    for (ByteSpan changes = record.changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      ASSERT_EQ(apply_page_change(stored_pages_[change.header.page_id], change, record.header.scn),
                ChangeOutcome::kApplied);
    }
  }

  void finish_queries() {
    for (int batch_count = 0; scheduler_.has_waiting_transactions(); ++batch_count) {
      ASSERT_LT(batch_count, 100'000);
      run_batch();
    }
  }

  // Random letters, so that a long value needs overflow pages although it is compressed.
  std::string make_literal() {
    std::string text(random_() % 8 == 0 ? random_() % 12'000 : random_() % 300, ' ');
    for (char& letter : text) letter = static_cast<char>('a' + random_() % 26);
    return "'" + text + "'";
  }

  std::string make_statement(uint32_t row_count) {
    const char table = random_() % 2 == 0 ? 't' : 'u';
    const uint32_t first_key = random_() % 2000;
    const std::string range = fmt::format("a >= {} AND a < {}", first_key, first_key + row_count);
    const uint32_t choice = random_() % 40;
    if (choice == 0) return fmt::format("TRUNCATE {};", table);
    if (choice == 1) return "SELECT 1 / 0;";
    if (choice < 10) return fmt::format("DELETE FROM {} WHERE {} RETURNING a;", table, range);
    if (choice < 15) return fmt::format("UPDATE {} SET b = {} WHERE {};", table, make_literal(), range);
    if (choice < 22) return fmt::format("SELECT count(*), max(b) FROM {} WHERE {};", table, range);
    std::vector<std::string> rows;
    for (uint32_t key = first_key; key < first_key + row_count; ++key)
      rows.push_back(fmt::format("({}, {})", key, make_literal()));
    return fmt::format("INSERT INTO {} VALUES {} ON CONFLICT (a) DO UPDATE SET b = excluded.b;", table,
                       fmt::join(rows, ","));
  }

  void submit_random_query(uint32_t row_count) {
    std::string query;
    for (int index = 0; index < 3; ++index) query += make_statement(row_count);
    submit_query(query);
  }

  std::mt19937 random_{GetParam()};
  Environment environment_{1};
  InstanceIdentity identity_{.site = "a", .instance = {1}};
  EventLoop& loop_ = environment_.create_process({"a", {1}}).create_loop("writer");
  WriterSettings settings_;
  SiteView view_;
  ScnClock clock_;
  WriterStatus statistics_;
  PeerGroup peers_{loop_, identity_, settings_, clock_};
  QueryExecutor executor_;
  std::optional<PageOwnership> ownership_;
  StreamWriter stream_{loop_, "a", {}, 0, {1}, settings_, clock_, {}};
  CommitScheduler scheduler_{loop_, settings_, 1, executor_, peers_, clock_, statistics_};
  std::map<PageId, Page> stored_pages_;
  std::map<Scn, Commit> commits_;
  Bytes last_output_;
};

TEST_P(SlicedExecutionTest, MatchesSerialExecutionInScnOrder) {
  submit_query("CREATE TABLE t (a int PRIMARY KEY, b text); CREATE TABLE u (a int PRIMARY KEY, b text)");
  finish_queries();
  for (int round = 0; round < 20; ++round) {
    submit_random_query(600);
    for (uint32_t batch_count = random_() % 100; batch_count > 0; --batch_count) {
      if (random_() % 3 == 0) submit_random_query(2);
      run_batch();
    }
    const uint32_t choice = random_() % 8;
    if (choice == 0) change_membership();
    if (choice == 1) {
      scheduler_.expire_transactions(TimePoint::max(), true, CommitOutcome::kUnavailable, "injected");
      scheduler_.drop_finished_transactions(*ownership_);
    }
    if (choice < 6) finish_queries();
  }
  finish_queries();
  for (const auto& [page_id, stored_page] : stored_pages_) {
    const WriterPage& page = *ownership_->find_page(page_id);
    EXPECT_TRUE(page.pin_count == 0 && page.lock == PageLock::kNone) << page_id.value;
    EXPECT_TRUE(get_object_bytes(page.content->body) == get_object_bytes(stored_page.body)) << page_id.value;
  }
  submit_query(std::string(kReadAllQuery));
  finish_queries();
  commits_[kMaxScn] = {std::string(kReadAllQuery), last_output_};

  MemoryPages serial_pages({});
  for (const auto& entry : commits_) {
    Bytes expected_output;
    serial_pages.run_transaction(0, [&] {
      EXPECT_TRUE(
          executor_.execute_program(entry.second.query, {}, serial_pages.get_context(), expected_output)
              .should_commit);
    });
    ASSERT_TRUE(entry.second.output == expected_output) << "scn=" << entry.first.value;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlicedExecutionTest, testing::Range<uint32_t>(0, 6));

}  // namespace
}  // namespace redoguard
