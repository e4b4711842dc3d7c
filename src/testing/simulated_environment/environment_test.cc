#include "testing/simulated_environment/environment.h"

#include <gtest/gtest.h>

#include "common/runtime/rpc.h"
#include "testing/simulated_environment/simulated_disk.h"

namespace redoguard {
namespace {

struct EchoRequest {
  static constexpr uint16_t kType = 900;
  using Response = uint64_t;
  uint64_t number = 0;
};

const Host kServerHost{"a", {0}};
const Host kClientHost{"b", {1}};

struct EchoSystem {
  explicit EchoSystem(uint64_t seed = 1) : environment(seed) {
    server.handle_request<EchoRequest>([this](EchoRequest request, Responder<EchoRequest> responder) {
      if (request.number == 0) server_process.terminate_process("number=0");
      server.send_response(responder, request.number);
    });
  }

  void send_number(uint64_t number) {
    client.send_request(EchoRequest{number}, 10s, [this](Result<uint64_t> result) {
      responses.push_back(result ? static_cast<int>(*result) : -static_cast<int>(result.error().code));
    });
  }

  std::vector<int> collect_responses() {
    environment.get_scheduler().run_for(1s);
    return std::exchange(responses, {});
  }

  Environment environment;
  SimulatedProcess& server_process = environment.create_process(kServerHost);
  RpcServer server{server_process.create_loop("server"), Service::kStorage};
  RpcClient client{environment.create_process(kClientHost).create_loop("client"),
                   {"a", {0}, Service::kStorage}};
  std::vector<int> responses;
};

constexpr int kUnavailable = -static_cast<int>(ErrorCode::kUnavailable);

TEST(EnvironmentTest, EqualSeedsGiveEqualTraces) {
  const auto compute_trace_hash = [](uint64_t seed) {
    EchoSystem system(seed);
    system.send_number(1);
    EXPECT_EQ(system.collect_responses(), std::vector{1});
    return system.environment.get_scheduler().get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(1), compute_trace_hash(1));
  EXPECT_NE(compute_trace_hash(1), compute_trace_hash(2));
}

TEST(EnvironmentTest, CutLinkHoldsMessagesInOrderUntilHealed) {
  EchoSystem system;
  system.environment.get_network().cut_link(kServerHost, kClientHost);
  for (uint64_t number = 1; number <= 3; ++number) system.send_number(number);
  EXPECT_TRUE(system.collect_responses().empty());
  system.environment.get_network().heal_link(kServerHost, kClientHost);
  EXPECT_EQ(system.collect_responses(), (std::vector{1, 2, 3}));
}

TEST(EnvironmentTest, ResetFailsPendingRequestsAndAllowsReconnecting) {
  EchoSystem system;
  system.server_process.pause_process();
  system.send_number(1);
  EXPECT_TRUE(system.collect_responses().empty());
  system.environment.get_network().reset_connections(kServerHost, kClientHost);
  EXPECT_EQ(system.collect_responses(), std::vector{kUnavailable});
  system.server_process.resume_process();
  system.send_number(2);
  EXPECT_EQ(system.collect_responses(), std::vector{2});
}

TEST(EnvironmentTest, TerminatedProcessClosesAndRefusesConnections) {
  EchoSystem system;
  system.send_number(0);
  EXPECT_EQ(system.collect_responses(), std::vector{kUnavailable});
  EXPECT_EQ(system.server_process.get_termination_reason(), "number=0");
  system.send_number(1);
  EXPECT_EQ(system.collect_responses(), std::vector{kUnavailable});
}

// Overwrites a block of 'a' with 'b', loses power, and returns the distinct bytes of the block.
std::string overwrite_and_lose_power(uint64_t seed, DiskOperation write_operation, bool is_synced) {
  Environment environment(seed);
  SimulatedDisk disk(environment.get_scheduler());
  EventLoop& loop = environment.create_process(kServerHost).create_loop("disk");
  const auto execute_request = [&](DiskOperation operation, char content = 0) {
    const std::shared_ptr<char> buffer = disk.allocate_buffer(kDiskBlockSize);
    std::memset(buffer.get(), content, kDiskBlockSize);
    std::optional<DiskResponse> response;
    disk.submit_request(loop,
                        {operation, "file", 0, kDiskBlockSize, {buffer, {buffer.get(), kDiskBlockSize}}},
                        [&](Result<DiskResponse> result) { response = result.value(); });
    EXPECT_TRUE(environment.get_scheduler().run_until([&] { return response.has_value(); }, 1s));
    return response->data;
  };
  execute_request(DiskOperation::kAllocate);
  execute_request(DiskOperation::kWriteDurable, 'a');
  execute_request(write_operation, 'b');
  if (is_synced) execute_request(DiskOperation::kSync);
  disk.lose_unsynced_writes();
  const SharedBytes block = execute_request(DiskOperation::kRead);
  const std::set<char> distinct_bytes(block.get_span().begin(), block.get_span().end());
  return {distinct_bytes.begin(), distinct_bytes.end()};
}

TEST(SimulatedDiskTest, PowerLossLosesOrTearsOnlyUnsyncedWrites) {
  std::set<std::string> unsynced_outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    unsynced_outcomes.insert(overwrite_and_lose_power(seed, DiskOperation::kWrite, false));
    EXPECT_EQ(overwrite_and_lose_power(seed, DiskOperation::kWrite, true), "b");
    EXPECT_EQ(overwrite_and_lose_power(seed, DiskOperation::kWriteDurable, false), "b");
  }
  EXPECT_EQ(unsynced_outcomes, (std::set<std::string>{"a", "ab", "b"}));
}

}  // namespace
}  // namespace redoguard
