#pragma once

// For tests: runs SQL programs on the writers of one site, and takes the roles of their logs and the applier.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "cluster/writer/primary_writer.h"
#include "common/redo/frame.h"
#include "common/redo/record_parts.h"
#include "query/sql/test_database.h"
#include "query/tree/annotation.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard::writer_test {

inline constexpr std::string_view kReadAllQuery = "SELECT * FROM t; SELECT * FROM u";

// Reads a stored value, which fails because the site has no storage service.
inline constexpr std::string_view kReadValueProgram = "read value";

// Starts a query that waits for a helper thread until prepare_plans has run it.
inline constexpr std::string_view kLongPlanPrefix = "/* long plan */";

// Any other program is a simple query, and its output is the rows of all its statements.
class QueryExecutor final : public ProgramExecutor {
 public:
  ProgramOutcome execute_program(ByteSpan program, std::optional<size_t> /*batch_index*/,
                                 const RunContext& run, Bytes& output) override {
    if (program == kReadValueProgram) return {run.values.read_value({{.stream = 1}, 1}).has_value()};
    if (program.starts_with(kLongPlanPrefix) && !has_long_plan_)
      run.control.count_work(kInterruptionWorkCount);
    return run_query(run.control.is_sliced() ? sliced_runner_ : runner_, program, run, output);
  }

  void prepare_plans(ByteSpan program, const RunContext& run) override {
    for (int count = 0; count < helper_wait_count; ++count) run.control.count_work(kInterruptionWorkCount);
    Bytes output;
    run_query(planning_runner_, program, run, output);
    has_long_plan_ |= !run.control.is_incomplete();
  }

  int helper_wait_count = 1;  // In each prepare_plans.

 private:
  static ProgramOutcome run_query(sql::TestDatabase& runner, ByteSpan program, const RunContext& run,
                                  Bytes& output) try {
    sql::ExecutionContext context;
    for (const sql::ParsedStatement& parsed : runner.parser.parse_simple_query(program)) {
      for (const std::string& row : runner.run_statement(parsed, {}, run, context)) output += row + '\n';
    }
    return {true};
  } catch (const sql::SqlError& error) {
    EXPECT_TRUE(run.control.is_incomplete() || error.code == sql::sqlstate::kDivisionByZero) << error.what();
    return {};
  }

  sql::TestDatabase runner_;
  sql::TestDatabase sliced_runner_;
  sql::TestDatabase planning_runner_;
  bool has_long_plan_ = false;
};

struct TestWriter {
  TestWriter(Environment& environment, InstanceId instance)
      : identity{.site = "a", .instance = instance},
        loop(environment.create_process({"a", instance}).create_loop("writer")) {
    handle_messages<RequestPage, TransferPage, GrantPage, ReleasePage, ReplaceHint, DemandPage,
                    ReportLongRun>();
    handle_link_messages(server, [this] { return &writer->get_context().links; });
  }

  template <typename... Messages>
  void handle_messages() {
    (server.handle_notification<Messages>(
         [this](const Messages& message, PeerId) { writer->process_message(message); }),
     ...);
  }

  InstanceIdentity identity;
  EventLoop& loop;
  RpcServer server{loop, Service::kWriter};
  QueryExecutor executor;
  WakeupSignal log_signal{loop, [] {}};
  WakeupSignal signal{loop, [this] { writer->schedule_batch(); }};
  std::shared_ptr<WriterChannel> channel =
      std::make_shared<WriterChannel>(get_own_stream(identity.instance), Scn{}, log_signal, signal);
  WriterInput input{.max_records_size = UINT64_MAX};
  Scn appended_scn;
  RecordAssembler assembler;
  std::optional<PrimaryWriter> writer;
};

class PrimaryWriterTest : public testing::Test {
 protected:
  struct Submission {
    std::string query;
    std::optional<ResultHeader> result;
    Bytes output;
  };

  void start_writers(uint32_t writer_count) {
    view_.record.configuration.stream_count = writer_count;
    view_.applier = {{1}, {1}};
    for (uint32_t number = 1; number <= writer_count; ++number) {
      view_.stream_writers.push_back({{number}, {number}});
      writers_.emplace_back(environment_, InstanceId{number});
    }
    applier_.emplace(writers_.front().loop, Service::kApplier);
    applier_->handle_request<GetCurrentPages>([this](const GetCurrentPages& request, auto responder) {
      if (std::ranges::find_first_of(request.page_ids, damaged_page_ids_) != request.page_ids.end())
        return applier_->send_response(responder, make_error(ErrorCode::kCorruption, "damaged page"));
      Bytes pages;
      for (const PageId page_id : request.page_ids) pages += get_object_bytes(stored_pages_[page_id]);
      applier_->send_response(
          responder, PageVersions{std::vector<ScnVector>(request.page_ids.size()), SharedBytes(pages)});
    });
    send_new_membership();
    for (TestWriter& writer : writers_) {
      writer.writer.emplace(PrimaryWriter::Dependencies{writer.loop, writer.identity, settings_,
                                                        log_settings_, writer.executor, writer.signal,
                                                        writer.channel});
    }
    run_query("CREATE TABLE t (a int PRIMARY KEY, b text); CREATE TABLE u (a int PRIMARY KEY, b text)");
  }

  void send_new_membership() {
    ++view_.membership_id;
    for (TestWriter& writer : writers_) {
      writer.input.control.view = std::make_shared<SiteView>(view_);
      writer.channel->send_input(writer.input);
    }
  }

  TransactionId submit_query(const std::string& query, size_t writer_index = 0,
                             std::optional<StoredValues> values = {}) {
    return submit_task(query, writer_index,
                       {.id = {writers_[writer_index].identity.instance}, .values = values});
  }

  // Assigns header.id.number.
  TransactionId submit_task(const std::string& query, size_t writer_index, TaskHeader header) {
    TestWriter& writer = writers_[writer_index];
    header.id.number = submissions_.size();
    submissions_.push_back({query});
    ++pending_count_;
    writer.input.tasks.push_back({header, SharedBytes(query)});
    writer.channel->send_input(writer.input);
    return header.id;
  }

  const Submission& run_query(const std::string& query, std::optional<StoredValues> values = {}) {
    submit_query(query, 0, values);
    finish_queries();
    return submissions_.back();
  }

  // Runs one event of the simulation, and applies the records that it has made.
  void run_event() {
    int call_count = 0;
    environment_.get_scheduler().run_until([&] { return ++call_count > 1; }, 1s);
    for (TestWriter& writer : writers_) {
      for (RecordBatch& batch : writer.channel->take_output(false).batches) {
        apply_batch(batch, writer.assembler);
        writer.appended_scn = std::max(writer.appended_scn, batch.last_scn);
      }
      ReadBatch reads = writer.channel->take_reads();
      apply_batch({.results = std::move(reads.results), .outputs = std::move(reads.outputs)},
                  writer.assembler);
      if (accepts_redo_) writer.input.control.accepted_scn = writer.appended_scn;
      if (protects_redo_) writer.input.protected_scn = writer.appended_scn;
    }
    for (TestWriter& writer : writers_) {
      writer.input.published_scn = writer.channel->get_clock().get_scn();
      writer.channel->send_input(writer.input);
    }
  }

  void apply_batch(const RecordBatch& batch, RecordAssembler& assembler) {
    visit_parts(batch.results, SharedBytes(batch.outputs),
                [this](const ResultHeader& result, const SharedBytes& output) {
                  submissions_[result.id.number].result = result;
                  submissions_[result.id.number].output = output.get_span();
                  --pending_count_;
                });
    ByteSpan records = ByteSpan(batch.frame).substr(sizeof(FrameHeader));
    ASSERT_TRUE(validate_records(records));
    while (!records.empty()) {
      const char* start = records.data();
      const Record record = take_record(records);
      apply_record(record);
      if (std::optional<ByteSpan> transaction = assembler.add_record({start, record.header.size}))
        export_transaction(take_record(*transaction));
    }
  }

  void export_transaction(const Record& record) {
    const Result<std::vector<RowChange>> row_changes = decode_row_changes(record);
    ASSERT_TRUE(row_changes) << row_changes.error().message;
    exported_values_.clear();
    for (const RowChange& change : *row_changes) exported_values_.push_back(change.value.value_or(""));
  }

  void apply_record(const Record& record) {
    max_record_size_ = std::max<uint64_t>(max_record_size_, record.header.size);
    if (const std::optional<PartMarker> marker = find_part_marker(record)) {
      part_markers_.push_back(*marker);
      part_scns_.push_back(record.header.scn);
    }
    for (ByteSpan changes = record.changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      if (change.header.is_format != 0) damaged_page_ids_.erase(change.header.page_id);
      ASSERT_EQ(apply_page_change(stored_pages_[change.header.page_id], change, record.header.scn),
                ChangeOutcome::kApplied);
    }
  }

  void finish_queries() {
    for (int event_count = 0; pending_count_ > 0; ++event_count) {
      ASSERT_LT(event_count, 1'000'000);
      run_event();
    }
  }

  void run_for(Duration duration) {
    environment_.get_scheduler().run_for(duration);
    run_event();
  }

  static std::string make_insert(char table, uint32_t first_key, uint32_t row_count) {
    std::vector<std::string> rows;
    for (uint32_t key = first_key; key < first_key + row_count; ++key)
      rows.push_back(fmt::format("({}, '{:0100}')", key, key));
    return fmt::format("INSERT INTO {} VALUES {};", table, fmt::join(rows, ","));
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

  TransactionId submit_random_query(uint32_t row_count) {
    std::string query;
    for (int index = 0; index < 3; ++index) query += make_statement(row_count);
    return submit_query(query, random_() % writers_.size());
  }

  void cancel_query(const TransactionId& id) {
    writers_[get_own_stream(id.origin)].input.cancellations.push_back(id);
  }

  void expect_pages_to_match_redo() {
    for (TestWriter& writer : writers_) {
      for (const auto& [page_id, stored_page] : stored_pages_) {
        const WriterPage* page = writer.writer->get_context().ownership.find_page(page_id);
        if (page == nullptr) continue;
        EXPECT_TRUE(page->pin_count == 0 && page->lock == PageLock::kNone && !page->is_retained)
            << page_id.value;
        EXPECT_TRUE(!page->is_readable() || get_object_bytes(*page->content) == get_object_bytes(stored_page))
            << page_id.value;
      }
    }
  }

  void expect_serial_results() {
    std::map<Scn, const Submission*> commits{{kMaxScn, &run_query(std::string(kReadAllQuery))}};
    for (const Submission& submission : submissions_) {
      if (submission.result->scn != Scn{}) commits[submission.result->scn] = &submission;
    }
    MemoryPages serial_pages({});
    QueryExecutor executor;
    for (const auto& entry : commits) {
      Bytes expected_output;
      serial_pages.run_transaction(0, [&] {
        EXPECT_TRUE(
            executor.execute_program(entry.second->query, {}, serial_pages.get_context(), expected_output)
                .should_commit);
      });
      ASSERT_TRUE(entry.second->output == expected_output) << "scn=" << entry.first.value;
    }
  }

  std::mt19937 random_;
  Environment environment_{1};
  WriterSettings settings_{.max_unsliced_work_count = 300,
                           .slice_work_count = 64,
                           .max_undivided_size = 64 * kKibibyte,
                           .record_part_size = 16 * kKibibyte};
  LogSettings log_settings_{.commit_timeout = 1h};
  SiteView view_;
  std::deque<TestWriter> writers_;
  std::optional<RpcServer> applier_;
  std::map<PageId, Page> stored_pages_;
  std::set<PageId> damaged_page_ids_;
  std::deque<Submission> submissions_;
  size_t pending_count_ = 0;
  bool accepts_redo_ = true;
  bool protects_redo_ = true;
  uint64_t max_record_size_ = 0;
  std::vector<PartMarker> part_markers_;
  std::vector<Scn> part_scns_;          // Of the records with `part_markers_`.
  std::vector<Bytes> exported_values_;  // Of the last transaction.
};

}  // namespace redoguard::writer_test
