#include "cluster/writer/contention_tracker.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

class SharingTest : public testing::Test {
 protected:
  // Each transaction uses the guard page and the account page that `select_page` returns for its origin.
  void run_transactions(int rate, auto select_page) {
    for (int index = 0; index < rate; ++index) {
      const InstanceId origin{static_cast<uint32_t>(1 + loop_.generate_random() % kInstanceCount)};
      const std::array pages{&guard_page_, &account_pages_.at(select_page(origin))};
      now_ += Duration(1s) / rate;
      tracker_.record_use(pages, origin, now_);
      tracker_.expire_pages(now_);
    }
  }

  size_t select_any_page() { return loop_.generate_random() % kPageCount; }
  size_t select_local_page(InstanceId origin) {
    return select_any_page() / kInstanceCount * kInstanceCount + origin.value - 1;
  }

  static constexpr size_t kInstanceCount = 4;
  static constexpr size_t kPageCount = 2000;
  Environment environment_{1};
  InstanceIdentity identity_{.site = "a", .instance = {1}};
  EventLoop& loop_ = environment_.create_process({"a", {1}}).create_loop("writer");
  WriterSettings settings_;
  ScnClock clock_;
  PeerGroup peers_{loop_, identity_, settings_, clock_};
  ContentionTracker tracker_{settings_, peers_};
  TimePoint now_ = loop_.get_time();
  WriterPage guard_page_;
  std::vector<WriterPage> account_pages_{kPageCount};
};

TEST_F(SharingTest, ContendsAllPagesOnlyWhileClientsShareThem) {
  run_transactions(20000, [this](InstanceId) { return select_any_page(); });
  EXPECT_TRUE(tracker_.are_all_pages_contended());
  run_transactions(20000, [this](InstanceId origin) { return select_local_page(origin); });
  EXPECT_FALSE(tracker_.are_all_pages_contended());
}

TEST_F(SharingTest, IgnoresALowRate) {
  run_transactions(3000, [this](InstanceId) { return select_any_page(); });
  EXPECT_FALSE(tracker_.are_all_pages_contended());
}

TEST_F(SharingTest, IgnoresASmallShareOfAHighRate) {
  run_transactions(100000, [this](InstanceId origin) {
    return loop_.generate_random() % 10 == 0 ? select_any_page() : select_local_page(origin);
  });
  EXPECT_FALSE(tracker_.are_all_pages_contended());
}

}  // namespace
}  // namespace redoguard
