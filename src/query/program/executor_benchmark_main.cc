// Measures the CPU time and the bytes of the query layer's part of a commit, on pages in one array:
//   executor_benchmark ascending|random|uuid|indexed|batch [ACCOUNT_COUNT] [TRANSACTION_COUNT] [MESSAGE_SIZE]
// A transaction is a payment between uniformly chosen accounts, or for "batch" an INSERT of 150 random keys.
// "indexed" is "ascending" with one unique and one plain index.

#include <sys/mman.h>

#include <ctime>
#include <random>

#include "common/base/check.h"
#include "common/redo/record.h"
#include "query/program/program_executor.h"
#include "query/program/program_submission.h"
#include "query/sql/executor/copy.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

constexpr size_t kBatchRowCount = 150;

// Adds the CPU time of `function`, in microseconds, to `total`.
void measure_time(double& total, absl::FunctionRef<void()> function) {
  const auto read_clock = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
  };
  total -= read_clock();
  function();
  total += read_clock();
}

// Has every page, keeps no undo, and only adds up the size of the records.
class ArrayRun final : public PageAccess, public ValueAccess, public ChangeReporter, public RunControl {
 public:
  ArrayRun() {
    constexpr size_t kMappedSize = 16 * kGibibyte;
    void* memory = mmap(nullptr, kMappedSize, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    REDOGUARD_CHECK(memory != MAP_FAILED);
    madvise(memory, kMappedSize, MADV_HUGEPAGE);
    pages_ = static_cast<Page*>(std::memset(memory, 0, 640 * kMebibyte));
  }

  void finish_record() {
    std::ranges::sort(changed_pages_);
    const size_t page_count =
        std::unique(changed_pages_.begin(), changed_pages_.end()) - changed_pages_.begin();
    redo_size += sizeof(RecordHeader) + page_count * sizeof(PageChangeHeader);
    changed_pages_.clear();
  }

  const Page* read_page(PageId page_id) override { return pages_ + page_id.value; }
  const Page* read_hint(PageId page_id) override { return read_page(page_id); }
  const Page* open_page_for_write(PageId page_id) override {
    return read_page(changed_pages_.emplace_back(page_id));
  }
  const Page* format_page(PageId page_id) override {
    pages_[page_id.value] = {};
    return open_page_for_write(page_id);
  }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override {
    std::memmove(pages_[page_id.value].body + offset, bytes.data(), bytes.size());
    redo_size += sizeof(ByteRangeHeader) + bytes.size();
  }
  void prefetch_pages(std::span<const PageId> /*page_ids*/) override {}
  std::optional<ByteSpan> read_value(const ValueReference& /*reference*/) override { REDOGUARD_CHECK(false); }
  void prefetch_values(std::span<const ValueReference> /*references*/) override {}
  void append_annotation(ByteSpan bytes) override { redo_size += bytes.size(); }
  [[nodiscard]] bool is_incomplete() const override { return false; }
  [[nodiscard]] uint64_t generate_random() override { return std::random_device()(); }
  void defer_action(std::optional<PageId> /*page_id*/, Action action) override { action(context); }

  RunContext context{*this, *this, *this, *this, 0, 1, nullptr, ValuePosition{0, {100 * kGibibyte}}};
  size_t redo_size = 0;

 private:
  Page* pages_;
  std::vector<PageId> changed_pages_;
};

class Benchmark final : sql::RowSink {
 public:
  Benchmark(std::string mode, size_t account_count, size_t message_size)
      : mode_(std::move(mode)), account_count_(account_count), message_(message_size, '\0') {
    for (char& character : message_) character = static_cast<char>('0' + random_() % 64);
    execute_statement(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance > -1000000))");
    execute_statement(fmt::format(
        "CREATE TABLE payments (id {} PRIMARY KEY, debtor bigint NOT NULL, creditor bigint NOT NULL, "
        "amount bigint NOT NULL CHECK (amount > 0), message text NOT NULL, created_at timestamptz DEFAULT "
        "now())",
        mode_ == "uuid" ? "uuid" : "bigint"));
    if (mode_ == "indexed") {
      execute_statement("CREATE UNIQUE INDEX ON payments (debtor, id)");
      execute_statement("CREATE INDEX ON payments (creditor, created_at)");
      mode_ = "ascending";
    }
    load_accounts();
    std::string text = "INSERT INTO payments VALUES ($1, $2, $3, $4, $5)";
    for (size_t index = 1; index < get_rows_per_insert(); ++index)
      text += fmt::format(", (${}, $2, $3, $4, $5)", 5 + index);
    insert_ = prepare_statement(text);
    update_ = prepare_statement("UPDATE accounts SET balance = balance + $2 WHERE id = $1");
  }

  void run_transactions(size_t transaction_count) {
    run_.redo_size = 0;
    for (size_t index = 0; index < transaction_count; index += ProgramExecutor::kMaxBatchProgramCount)
      run_batch();
    const auto count =
        static_cast<double>(round_up(transaction_count, ProgramExecutor::kMaxBatchProgramCount));
    fmt::print("bind_us={:.2f} build_us={:.2f} execute_us={:.2f} program_bytes={:.0f} record_bytes={:.0f}\n",
               bind_time_ / count, build_time_ / count, execute_time_ / count,
               static_cast<double>(program_size_) / count, static_cast<double>(run_.redo_size) / count);
    double scan_time = 0;
    measure_time(scan_time, [&] { execute_statement("SELECT sum(amount)::bigint FROM payments"); });
    REDOGUARD_CHECK(std::cmp_equal(last_result_, key_count_), "sum={}", last_result_);
    execute_statement("SELECT sum(balance)::bigint FROM accounts");
    REDOGUARD_CHECK(last_result_ == 0, "sum={}", last_result_);
    fmt::print("sum_rows_per_s={:.0f}\n", static_cast<double>(key_count_) / scan_time * 1e6);
  }

 private:
  [[nodiscard]] size_t get_rows_per_insert() const { return mode_ == "batch" ? kBatchRowCount : 1; }
  void write_row(std::span<const sql::Value> values) override { last_result_ = values[0].get_integer(); }

  LoggedStatement prepare_statement(std::string_view text) {
    return {.statement = parser_.parse_prepared_statement(text),
            .plan = plans_.get_plan(text, {}, run_.context)};
  }

  void execute_statement(std::string_view text, ByteSpan parameters = {}) {
    sql::ExecutionContext context;
    sql::Executor().execute_plan(*prepare_statement(text).plan, parameters, run_.context, context, *this);
  }

  void load_accounts() {
    constexpr std::string_view kCopyText = "COPY accounts FROM STDIN";
    sql::CopyParser parser(prepare_statement(kCopyText).plan, {});
    Bytes batch;
    for (size_t id = 0; id < account_count_; ++id) parser.parse_data(fmt::format("{}\t0\n", id), batch);
    execute_statement(kCopyText, batch);
  }

  std::string generate_key() {
    ++key_count_;
    if (mode_ == "uuid") return fmt::format("{:016x}{:016x}", random_(), random_());
    return std::to_string(mode_ == "ascending" ? random_() % 256 << 32 | key_count_ : random_() >> 1);
  }

  static void bind_statement(LoggedStatement logged, std::span<const std::string> parameters,
                             ProgramBuilder& builder) {
    logged.parameters = builder.append_parameters([&](Bytes& block) {
      for (size_t index = 0; index < parameters.size(); ++index)
        sql::append_parameter(logged.plan->parameter_types[index], sql::WireFormat::kText, parameters[index],
                              {}, block);
    });
    builder.add_statement(std::move(logged));
  }

  void bind_transaction(ProgramBuilder& builder) {
    builder.clear_program();
    const std::string debtor = std::to_string(random_() % account_count_);
    const std::string creditor = std::to_string(random_() % account_count_);
    std::vector<std::string> parameters{generate_key(), debtor, creditor, "1", message_};
    while (parameters.size() < 4 + get_rows_per_insert()) parameters.push_back(generate_key());
    bind_statement(insert_, parameters, builder);
    if (mode_ == "batch") return;
    bind_statement(update_, std::array<std::string, 2>{debtor, "-1"}, builder);
    bind_statement(update_, std::array<std::string, 2>{creditor, "1"}, builder);
  }

  void run_batch() {
    constexpr size_t kCount = ProgramExecutor::kMaxBatchProgramCount;
    std::array<std::optional<ProgramSubmission>, kCount> submissions;
    std::array<CommitRequest, kCount> requests;
    std::array<ByteSpan, kCount> programs;
    std::array<CommitResult, kCount> results;
    measure_time(bind_time_, [&] {
      for (ProgramBuilder& builder : builders_) bind_transaction(builder);
    });
    measure_time(build_time_, [&] {
      for (size_t index = 0; index < kCount; ++index) {
        requests[index] =
            submissions[index].emplace(cache_, builders_[index], WallTime{}, 0).build_request({}, [] {});
        programs[index] = requests[index].program.get_span();
      }
    });
    measure_time(execute_time_, [&] {
      executor_->prepare_batch(programs, run_.context);
      for (size_t index = 0; index < kCount; ++index) {
        REDOGUARD_CHECK(
            executor_->execute_program(programs[index], index, run_.context, results[index].output)
                .should_commit);
        run_.finish_record();
        run_.context.request_values->offset.value += requests[index].values.size();
      }
    });
    for (size_t index = 0; index < kCount; ++index) {
      results[index].outcome = CommitOutcome::kCommitted;
      REDOGUARD_CHECK(!submissions[index]->handle_result(results[index]));
      program_size_ += programs[index].size();
    }
  }

  std::string mode_;
  size_t account_count_;
  std::string message_;
  std::mt19937_64 random_{std::random_device()()};
  ArrayRun run_;
  sql::QueryParser parser_;
  sql::PlanCache plans_;
  StatementCache cache_;
  std::unique_ptr<ProgramExecutor> executor_ = make_sql_program_executor();
  std::vector<ProgramBuilder> builders_{ProgramExecutor::kMaxBatchProgramCount, ProgramBuilder(kGibibyte)};
  LoggedStatement insert_;
  LoggedStatement update_;
  uint64_t key_count_ = 0;
  int64_t last_result_ = 0;
  size_t program_size_ = 0;
  double bind_time_ = 0;
  double build_time_ = 0;
  double execute_time_ = 0;
};

}  // namespace
}  // namespace redoguard

int main(int argc, char** argv) try {
  const auto get_number = [&](int index, size_t default_value) {
    return index < argc ? std::stoul(argv[index]) : default_value;
  };
  redoguard::Benchmark(argc > 1 ? argv[1] : "ascending", get_number(2, 10'000'000), get_number(4, 4000))
      .run_transactions(get_number(3, 200'000));
} catch (const std::exception& error) {
  std::ignore = std::fputs(error.what(), stderr);
  return 1;
}
