#include "cluster/snapshot/value_fetcher.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

using Values = Result<std::vector<SharedBytes>>;

// The value at `offset` repeats the lowest byte of the offset.
ValueReference make_reference(uint64_t offset, uint32_t size = 3) { return {{0, {offset}}, size}; }

class ValueFetcherTest : public testing::Test {
 protected:
  ValueFetcherTest() {
    status_.view.record.role = SiteRole::kStandby;
    status_.view.record.configuration.epoch = {1};
    status_.view.verification.protection_term = 1;
    status_.deletion_scn = {100};
    fetcher_.set_epoch({1});
    status_server_.handle_request<GetStorageStatus>(
        [this](auto /*request*/, auto responder) { status_server_.send_response(responder, status_); });
    storage_.handle_request<ReadValues>([this](const ReadValues& request, auto responder) {
      ++message_count_;
      Bytes values;
      for (const ValueReference& reference : request.references) {
        if (const auto error = errors_.find(reference.position.offset.value); error != errors_.end())
          return storage_.send_response(responder, make_error(error->second, "injected failure"));
        values.append(reference.size, static_cast<char>(reference.position.offset.value));
      }
      storage_.send_response(responder, StreamBytes{SharedBytes(std::move(values))});
    });
  }

  std::optional<Values>& start_fetch(std::vector<ValueReference> references, uint64_t snapshot_scn = 100) {
    std::optional<Values>& result = results_.emplace_back();
    fetcher_.fetch_values(std::move(references), {snapshot_scn},
                          [&result](Values values) { result = std::move(values); });
    return result;
  }

  void run_for(Duration duration) { environment_.get_scheduler().run_for(duration); }

  static std::optional<ErrorCode> get_error_code(const std::optional<Values>& result) {
    return result && !*result ? std::optional(result->error().code) : std::nullopt;
  }

  Environment environment_{1};
  EventLoop& storage_loop_ = environment_.create_process({"a", {0}}).create_loop("redo");
  RpcServer status_server_{storage_loop_, Service::kStorage};
  RpcServer storage_{storage_loop_, Service::kPageStorage};
  EventLoop& loop_ = environment_.create_process({"a", {1}}).create_loop("snapshot");
  SnapshotSettings settings_;
  ValueCache cache_{kMebibyte};
  ValueFetcher fetcher_{loop_, "a", settings_, cache_};
  StorageStatus status_;
  std::map<uint64_t, ErrorCode> errors_;  // By offset.
  int message_count_ = 0;
  std::deque<std::optional<Values>> results_;
};

TEST_F(ValueFetcherTest, ConcurrentFetchesShareOneMessage) {
  const auto& first = start_fetch({make_reference('a'), make_reference('b', 2)});
  const auto& second = start_fetch({make_reference('c')});
  run_for(1s);
  EXPECT_EQ(message_count_, 1);
  EXPECT_EQ(first.value().value().at(1).get_span(), "bb");
  EXPECT_EQ(second.value().value().at(0).get_span(), "ccc");
  EXPECT_EQ(cache_.find_value(make_reference('a')).value().get_span(), "aaa");
}

TEST_F(ValueFetcherTest, UnavailableValueDelaysNoOtherFetch) {
  errors_['a'] = ErrorCode::kUnavailable;
  const auto& first = start_fetch({make_reference('a')});
  const auto& second = start_fetch({make_reference('b')});
  run_for(100ms);
  EXPECT_FALSE(first);
  EXPECT_EQ(second.value().value().at(0).get_span(), "bbb");
}

TEST_F(ValueFetcherTest, FetchesOfOneLargeValueShareOneMessage) {
  for (int count = 0; count < 20; ++count) start_fetch({make_reference('a', 2 * kMebibyte)});
  run_for(1s);
  EXPECT_EQ(message_count_, 1);
  for (const auto& result : results_)
    EXPECT_TRUE(result.value().value().at(0).get_span() == Bytes(2 * kMebibyte, 'a'));
}

TEST_F(ValueFetcherTest, LimitsTheLargeValuesInFlight) {
  std::vector<uint32_t> requested_sizes;
  storage_.handle_request<ReadValues>([&](const ReadValues& request, auto /*responder*/) {
    requested_sizes.push_back(request.references.at(0).size);
  });
  for (uint64_t offset = 0; offset < 20; ++offset) start_fetch({make_reference(offset, 16 * kMebibyte)});
  start_fetch({make_reference('a')});
  run_for(1s);
  EXPECT_EQ(requested_sizes, (std::vector<uint32_t>{16 * kMebibyte, 16 * kMebibyte, 3}));
  run_for(10s);
  for (const auto& result : results_) EXPECT_EQ(get_error_code(result), ErrorCode::kUnavailable);
}

TEST_F(ValueFetcherTest, SplitsLargeFetchAndBoundsCache) {
  constexpr uint32_t kValueSize = 700'000;
  const auto& result = start_fetch({make_reference('a', kValueSize), make_reference('b', kValueSize)});
  run_for(1s);
  EXPECT_EQ(message_count_, 2);
  EXPECT_EQ(result.value().value().at(1).get_span(), Bytes(kValueSize, 'b'));
  EXPECT_FALSE(cache_.find_value(make_reference('a', kValueSize)));
  EXPECT_TRUE(cache_.find_value(make_reference('b', kValueSize)));
}

TEST_F(ValueFetcherTest, MissingValueIsTooOldOnlyBelowDeletionScn) {
  errors_ = {{'a', ErrorCode::kNotFound}, {'b', ErrorCode::kCorruption}};
  const auto& deleted = start_fetch({make_reference('a')}, 99);
  const auto& lost = start_fetch({make_reference('a')}, 100);
  const auto& damaged = start_fetch({make_reference('b')}, 99);
  const auto& intact = start_fetch({make_reference('c')}, 99);
  run_for(1s);
  EXPECT_EQ(get_error_code(deleted), ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(get_error_code(lost), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(damaged), ErrorCode::kCorruption);
  EXPECT_EQ(intact.value().value().at(0).get_span(), "ccc");
}

TEST_F(ValueFetcherTest, RetriesUntilTimeout) {
  errors_ = {{'a', ErrorCode::kIoError}};
  const auto& expired = start_fetch({make_reference('a')});
  run_for(settings_.fetch_timeout + 1s);
  EXPECT_EQ(get_error_code(expired), ErrorCode::kUnavailable);
  const auto& delayed = start_fetch({make_reference('a')});
  run_for(1s);
  errors_.clear();
  run_for(1s);
  EXPECT_EQ(delayed.value().value().at(0).get_span(), "aaa");
}

TEST_F(ValueFetcherTest, ValueRemovedByUnknownCutIsNotReportedAsDamage) {
  errors_ = {{'a', ErrorCode::kNotFound}};
  status_.view.record.configuration.epoch = {2};
  const auto& result = start_fetch({make_reference('a')});
  run_for(1s);
  EXPECT_FALSE(result);
  errors_.clear();
  fetcher_.fail_all_requests({ErrorCode::kSnapshotTooOld});
  run_for(1s);
  EXPECT_EQ(get_error_code(result), ErrorCode::kSnapshotTooOld);
  EXPECT_FALSE(cache_.find_value(make_reference('a')));
}

}  // namespace
}  // namespace redoguard
