#include <gtest/gtest.h>

#include "cluster/shipping/test_sites.h"

namespace redoguard::shipping_test {
namespace {

class ShipperTest : public testing::Test {
 protected:
  explicit ShipperTest(const ShippingSettings& settings = {}) : settings_(settings) {
    for (uint32_t index = 0; index < kInstanceCount; ++index)
      instances_.emplace_back(environment_, InstanceId{index + 1}, settings_, primary_storage_);
    network_.add_observer([this](const Host&, const Host& destination, const Message& message) {
      if (message.type == RedoChunk::kType)
        (destination == Host{"b"} ? delivered_size_ : relayed_size_) += message.payload.size();
    });
    set_round_trip(2ms);
    scheduler_.run_for(1s);
  }

  // From `instance` of site a, or from all, to both processes of site b.
  static std::vector<std::pair<Host, Host>> list_links(std::optional<uint32_t> instance = std::nullopt) {
    std::vector<std::pair<Host, Host>> links;
    for (uint32_t source = instance.value_or(1); source <= instance.value_or(kInstanceCount); ++source) {
      for (const uint32_t destination : {0, 1}) links.push_back({{"a", {source}}, {"b", {destination}}});
    }
    return links;
  }

  void set_round_trip(Duration round_trip, std::optional<uint32_t> instance = std::nullopt) {
    for (const auto& [primary, standby] : list_links(instance))
      network_.get_link(primary, standby).delay = network_.get_link(standby, primary).delay = round_trip / 2;
  }

  void limit_bandwidth(uint64_t bandwidth, std::optional<uint32_t> instance = std::nullopt) {
    bottleneck_->bandwidth = bandwidth;
    for (const auto& [primary, standby] : list_links(instance))
      network_.get_link(primary, standby).bottleneck = bottleneck_;
  }

  // Each instance offers a frame every 4 ms. Returns the bytes per second that the standby has stored.
  double run_load(Duration duration, uint64_t frame_size = kFrameAlignment) {
    const uint64_t initial_size = standby_storage_.get_stored_size();
    max_queue_time_ = {};
    for (Duration elapsed{}; elapsed < duration; elapsed += 4ms) {
      for (PrimaryInstance& instance : instances_) instance.write_frame(frame_size, needs_credit_);
      scheduler_.run_for(4ms);
      max_queue_time_ = std::max(max_queue_time_, bottleneck_->idle_time - scheduler_.get_time());
    }
    return static_cast<double>(standby_storage_.get_stored_size() - initial_size) / (duration / 1.0s);
  }

  int64_t take_max_latency_ms() {
    Duration latency{};
    for (PrimaryInstance& instance : instances_) latency = std::max(latency, instance.take_max_latency());
    return latency / 1ms;
  }

  // Makes site b asynchronous, and writes `size` bytes per stream that are no longer in memory.
  void create_backlog(uint64_t size) {
    standby_.set_synchronous(needs_credit_ = false);
    for (uint64_t written_size = 0; written_size < size; written_size += 96 * kKibibyte) {
      for (PrimaryInstance& instance : instances_) instance.write_frame(96 * kKibibyte, false);
    }
  }

  void expect_each_byte_shipped_once_and_directly() {
    scheduler_.run_for(5s);
    EXPECT_EQ(standby_storage_.get_stored_size(), primary_storage_.get_stored_size());
    EXPECT_EQ(delivered_size_, primary_storage_.get_stored_size());
    EXPECT_EQ(relayed_size_, 0);
  }

  void check_overload(uint64_t capacity) {
    const uint64_t frame_size = round_up(2 * capacity / 250 / kInstanceCount, kFrameAlignment);
    run_load(3s, frame_size);
    std::ignore = take_max_latency_ms();
    EXPECT_GT(run_load(5s, frame_size), 0.9 * capacity);
    EXPECT_LT(take_max_latency_ms(), 1000);
    run_load(2s);
    std::ignore = take_max_latency_ms();
    run_load(200ms);
    EXPECT_LT(take_max_latency_ms(), 10);
    expect_each_byte_shipped_once_and_directly();
  }

  uint32_t get_relay_instance() { return instances_[0].get_shipper().get_status().relay_instance.value; }

  Environment environment_{1};
  Scheduler& scheduler_ = environment_.get_scheduler();
  Network& network_ = environment_.get_network();
  ShippingSettings settings_;
  MemoryStorage primary_storage_{environment_.create_process({"a"}).create_loop("storage"),
                                 Service::kPageStorage};
  SimulatedProcess& ingest_process_ = environment_.create_process({"b"});
  EventLoop& ingest_loop_ = ingest_process_.create_loop("storage");
  MemoryStorage standby_storage_{ingest_loop_, Service::kStorage};
  RedoIngest ingest_{ingest_loop_, ingest_loop_, "b"};
  SimulatedProcess& standby_process_ = environment_.create_process({"b", {1}});
  StandbyInstance standby_{standby_process_.create_loop("receiver")};
  std::deque<PrimaryInstance> instances_;
  std::shared_ptr<Bottleneck> bottleneck_ = std::make_shared<Bottleneck>();
  bool needs_credit_ = true;
  uint64_t delivered_size_ = 0;
  uint64_t relayed_size_ = 0;
  Duration max_queue_time_{};  // During the last run_load.
};

TEST_F(ShipperTest, RoutesAroundALateLinkWithin30MillisecondsAndReturns) {
  run_load(100ms);
  set_round_trip(300ms, 1);
  run_load(5s);
  EXPECT_LT(take_max_latency_ms(), 30);
  EXPECT_NE(get_relay_instance(), 0);
  set_round_trip(2ms, 1);
  run_load(1s);
  EXPECT_NE(get_relay_instance(), 0);
  run_load(2s);
  EXPECT_EQ(get_relay_instance(), 0);
  EXPECT_LT(take_max_latency_ms(), 10);
}

TEST_F(ShipperTest, ReplacesAPausedRelayInstance) {
  set_round_trip(300ms, 1);
  run_load(500ms);
  const uint32_t relay_instance = get_relay_instance();
  ASSERT_NE(relay_instance, 0);
  std::ignore = take_max_latency_ms();
  instances_[relay_instance - 1].get_process().pause_process();
  run_load(500ms);
  EXPECT_LT(instances_[0].take_max_latency(), 30ms);
}

class UnassistedShipperTest : public ShipperTest {
 protected:
  UnassistedShipperTest() : ShipperTest({.is_assistance_enabled = false}) {}
};

TEST_F(UnassistedShipperTest, KeepsALateAndCongestedLink) {
  set_round_trip(300ms, 1);
  limit_bandwidth(2 * kMebibyte, 1);
  instances_[0].write_frame(4 * kMebibyte, true);
  expect_each_byte_shipped_once_and_directly();
}

TEST_F(UnassistedShipperTest, UsesAPeerOnlyUntilTheFailedLinkAnswers) {
  for (const auto& [primary, standby] : list_links(1)) network_.cut_link(primary, standby);
  run_load(1s);
  EXPECT_NE(get_relay_instance(), 0);
  set_round_trip(300ms, 1);
  for (const auto& [primary, standby] : list_links(1)) network_.heal_link(primary, standby);
  run_load(1s);
  EXPECT_EQ(get_relay_instance(), 0);
  scheduler_.run_for(5s);
  EXPECT_EQ(standby_storage_.get_stored_size(), primary_storage_.get_stored_size());
}

TEST_F(ShipperTest, ShipsThroughTheReceiverIfNoInstanceReachesTheStorage) {
  for (uint32_t instance = 1; instance <= kInstanceCount; ++instance)
    network_.cut_link({"a", {instance}}, {"b"});
  run_load(5s);
  EXPECT_LT(take_max_latency_ms(), 30);
}

TEST_F(ShipperTest, StallsOfEitherEndAndADelayOfAllLinksChangeNoRoute) {
  for (int index = 0; index < 40; ++index) {
    SimulatedProcess& process = index % 2 == 0 ? ingest_process_ : instances_[0].get_process();
    process.pause_process();
    run_load(scheduler_.draw_duration(1ms, 200ms));
    process.resume_process();
    run_load(scheduler_.draw_duration(1ms, 20ms));
  }
  set_round_trip(60ms);
  run_load(1s);
  expect_each_byte_shipped_once_and_directly();
}

TEST_F(ShipperTest, CreditBoundsTheBacklogOfAnOverloadedLink) {
  limit_bandwidth(6 * kMebibyte);
  check_overload(6 * kMebibyte);
}

TEST_F(ShipperTest, CreditBoundsTheBacklogOfAnOverloadedDisk) {
  standby_storage_.set_bandwidth(6 * kMebibyte);
  check_overload(6 * kMebibyte);
}

TEST_F(ShipperTest, LargeFrameOnOneCongestedLinkChangesNoRoute) {
  limit_bandwidth(100 * kMebibyte, 1);
  instances_[0].write_frame(30 * kMebibyte, true);
  run_load(1s);
  EXPECT_LT(take_max_latency_ms(), 400);
  expect_each_byte_shipped_once_and_directly();
}

TEST_F(ShipperTest, DistantStandbyCatchesUpAtTheBandwidthWithAShortQueue) {
  constexpr uint64_t kBandwidth = 20 * kMebibyte;
  set_round_trip(30ms);
  limit_bandwidth(kBandwidth);
  create_backlog(36 * kMebibyte);
  EXPECT_GT(run_load(2s), 0.9 * kBandwidth);
  EXPECT_GT(run_load(4s), 0.95 * kBandwidth);
  EXPECT_LT(max_queue_time_ / 1ms, 100);
  expect_each_byte_shipped_once_and_directly();
}

TEST_F(ShipperTest, RouteChangeOnSaturatedLinksCausesNoSeriesOfChanges) {
  constexpr uint64_t kBandwidth = 2 * kMebibyte;
  set_round_trip(30ms);
  for (uint32_t instance = 1; instance <= kInstanceCount; ++instance) {
    bottleneck_ = std::make_shared<Bottleneck>();
    limit_bandwidth(kBandwidth, instance);
  }
  standby_.set_synchronous(needs_credit_ = false);
  run_load(1s);
  // The first window of one instance delays its probes, so it changes to the link of a peer.
  instances_[0].write_frame(2 * kMebibyte, false);
  run_load(300ms);
  const double rate = run_load(10s, 12 * kKibibyte);
  EXPECT_GT(rate, 0.8 * kInstanceCount * kBandwidth);
}

TEST_F(ShipperTest, WindowGrowsWhenThePathBecomesLonger) {
  run_load(100ms);
  set_round_trip(100ms);
  create_backlog(24 * kMebibyte);
  scheduler_.run_for(1500ms);
  EXPECT_EQ(standby_storage_.get_stored_size(), primary_storage_.get_stored_size());
}

TEST_F(ShipperTest, ResumesFromStorageAfterARefusedFrame) {
  for (const uint64_t frame_size : {uint64_t{kFrameAlignment}, kMebibyte}) {
    instances_[0].corrupt_next_frame();
    instances_[0].write_frame(frame_size, false);
    run_load(1s);
    scheduler_.run_for(1s);
    EXPECT_EQ(standby_storage_.get_stored_size(), primary_storage_.get_stored_size());
    EXPECT_LT(take_max_latency_ms(), 500);
  }
}

TEST_F(ShipperTest, ResumesAfterResetConnections) {
  for (int index = 0; index < 10; ++index) {
    instances_[0].write_frame(kMebibyte, true);
    scheduler_.run_for(500us);
    network_.reset_connections({"a", {1}}, {"b"});
    run_load(100ms);
    EXPECT_LT(take_max_latency_ms(), 50);
  }
}

// The control connection, the data connections and the read from storage time out one after the other.
TEST_F(ShipperTest, ResumesAfterAllConnectionsAreDroppedSilently) {
  for (int index = 0; index < 4; ++index) {
    network_.stall_connections({"a", {1}}, 100, 1h);
    run_load(8s);
    EXPECT_LT(take_max_latency_ms(), 5000);
  }
}

TEST_F(ShipperTest, AcknowledgementsEndWithTheLeaseOfAPausedReceiver) {
  standby_process_.pause_process();
  run_load(1s);
  EXPECT_GT(instances_[0].get_shipper().get_status().silence, 650ms);
  standby_process_.resume_process();
  run_load(20ms);
  EXPECT_LT(instances_[0].get_shipper().get_status().silence, 10ms);
}

}  // namespace
}  // namespace redoguard::shipping_test
