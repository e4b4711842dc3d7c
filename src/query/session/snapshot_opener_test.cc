#include "query/session/snapshot_opener.h"

#include <gmock/gmock.h>

#include <deque>

#include "common/fiber/scheduler.h"

namespace redoguard {
namespace {

using testing::ElementsAre;

constexpr size_t kDirectCount = SnapshotOpener::kMinWaitingCountForGroup;

// Holds each request for a snapshot until the test answers it.
class HoldingEngine final : public Engine, SnapshotSource {
 public:
  struct Request {
    Scn scn;  // `clock` when the request was made.
    std::function<void(Result<CommitPoint>)> callback;
  };

  [[nodiscard]] Access get_access() const override { return {}; }
  [[nodiscard]] SnapshotSource& get_snapshot_source() override { return *this; }
  void open_snapshot(std::function<void(Result<CommitPoint>)> callback) override {
    requests.push_back({clock, std::move(callback)});
  }
  void confirm_read(const CommitPoint& /*snapshot*/, const ScnVector& /*dependencies*/,
                    std::function<void(Result<>)> /*callback*/) override {}
  void submit_commit(CommitRequest /*request*/, CommitCallback /*callback*/) override {}

  Scn clock{1};
  std::deque<Request> requests;
  bool has_damaged_page = false;

 private:
  [[nodiscard]] std::optional<CommitPoint> get_commit_point() const override { return std::nullopt; }
  void wait_for_commit_point(Scn /*minimum_scn*/, Duration /*timeout*/,
                             std::function<void(Result<CommitPoint>)> /*callback*/) override {}
  [[nodiscard]] SnapshotPagePointer find_cached_page(PageId /*page_id*/,
                                                     const CommitPoint& /*snapshot*/) override {
    return nullptr;
  }
  void fetch_values(std::vector<ValueReference> /*references*/, const CommitPoint& /*snapshot*/,
                    std::function<void(Result<std::vector<SharedBytes>>)> /*callback*/) override {}
  void fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                   std::function<void(Result<std::vector<SnapshotPagePointer>>)> callback) override {
    if (has_damaged_page) return callback(make_error(ErrorCode::kCorruption, "injected"));
    auto page = std::make_shared<SnapshotPage>();
    page->page.header.scn = snapshot.scn;
    callback(std::vector<SnapshotPagePointer>(page_ids.size(), page));
  }
};

class SnapshotOpenerTest : public testing::Test {
 protected:
  struct Transaction {
    Scn start_scn;
    bool is_cancelled = false;
    std::optional<Result<OpenedSnapshot>> snapshot;
  };
  struct Cancelled {};

  void run_fiber(const std::function<void()>& body) {
    scheduler_.post_fiber([&] {
      body();
      scheduler_.request_stop();
    });
    scheduler_.run_loop();
  }

  static void wait_until(const std::function<bool()>& condition) {
    while (!condition()) Fiber::get_current().wait_for_wake(TimePoint::clock::now());
  }

  // Each transaction starts after another commit.
  void start_transactions(size_t transaction_count) {
    for (size_t index = 0; index < transaction_count; ++index) {
      scheduler_.post_fiber([this, &transaction = transactions_.emplace_back()] {
        transaction.start_scn = {++engine_.clock.value};
        try {
          transaction.snapshot = opener_.open_snapshot([&] {
            if (transaction.is_cancelled) throw Cancelled{};
            return kNoDeadline;
          });
        } catch (const Cancelled&) {
          transaction.snapshot = make_error(ErrorCode::kTimeout, "cancelled");
        }
      });
    }
  }

  // Answers the last request, which is a group's, and waits for the last transaction.
  void answer_group(size_t request_count, std::optional<ErrorCode> error = std::nullopt) {
    wait_until([&] { return engine_.requests.size() == request_count; });
    const HoldingEngine::Request& request = engine_.requests.back();
    request.callback(error ? make_error(*error, "injected") : Result<CommitPoint>(CommitPoint{request.scn}));
    wait_until([&] { return transactions_.back().snapshot.has_value(); });
  }

  const OpenedSnapshot& get_last_snapshot() { return transactions_.back().snapshot.value().value(); }

  HoldingEngine engine_;
  SnapshotOpener opener_{engine_};
  std::deque<Transaction> transactions_;
  FiberScheduler scheduler_;
};

TEST_F(SnapshotOpenerTest, GroupSharesSnapshotThatIsAsRecentAsEachMembersStart) {
  run_fiber([&] {
    for (size_t group_count = 1; group_count <= 2; ++group_count) {
      start_transactions(group_count == 1 ? kDirectCount + 5 : 5);
      answer_group(kDirectCount + group_count);
    }
  });
  for (size_t index = kDirectCount; index < transactions_.size(); ++index) {
    EXPECT_GE(transactions_[index].snapshot.value()->commit_point.scn, transactions_[index].start_scn);
  }
}

TEST_F(SnapshotOpenerTest, TransactionDoesNotJoinGroupThatHasAskedEngine) {
  run_fiber([&] {
    start_transactions(kDirectCount + 2);
    wait_until([&] { return engine_.requests.size() == kDirectCount + 1; });
    start_transactions(1);
    answer_group(kDirectCount + 2);
    EXPECT_EQ(get_last_snapshot().commit_point.scn, transactions_.back().start_scn);
  });
}

TEST_F(SnapshotOpenerTest, CancellingFirstMemberDoesNotAffectOthers) {
  run_fiber([&] {
    start_transactions(kDirectCount + 2);
    transactions_[kDirectCount].is_cancelled = true;
    answer_group(kDirectCount + 1);
    EXPECT_FALSE(transactions_[kDirectCount].snapshot.value().has_value());
    EXPECT_EQ(get_last_snapshot().commit_point.scn, engine_.clock);
  });
}

TEST_F(SnapshotOpenerTest, EveryMemberGetsErrorOfEngine) {
  run_fiber([&] {
    start_transactions(kDirectCount + 2);
    answer_group(kDirectCount + 1, ErrorCode::kUnavailable);
  });
  for (size_t index = kDirectCount; index < transactions_.size(); ++index) {
    EXPECT_EQ(transactions_[index].snapshot.value().error().code, ErrorCode::kUnavailable);
  }
}

TEST_F(SnapshotOpenerTest, GroupPrefetchesRepeatedlyReadPagesAsOfItsSnapshot) {
  run_fiber([&] {
    for (const uint64_t page_number : {7, 8, 9, 9, 7, 9}) opener_.record_page_read({page_number});
    start_transactions(kDirectCount + 2);
    answer_group(kDirectCount + 1);
    const auto& [commit_point, pages] = get_last_snapshot();
    EXPECT_THAT(pages->get_page_ids(), ElementsAre(PageId{9}, PageId{7}));
    EXPECT_EQ(pages->find_page({7})->page.header.scn, commit_point.scn);
    EXPECT_EQ(pages->find_page({8}), nullptr);
  });
}

TEST_F(SnapshotOpenerTest, FailedPrefetchDoesNotFailSnapshot) {
  run_fiber([&] {
    engine_.has_damaged_page = true;
    opener_.record_page_read({7});
    opener_.record_page_read({7});
    start_transactions(kDirectCount + 2);
    answer_group(kDirectCount + 1);
    EXPECT_EQ(get_last_snapshot().prefetched_pages->find_page({7}), nullptr);
  });
}

}  // namespace
}  // namespace redoguard
