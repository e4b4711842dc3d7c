#include "cluster/writer/value_storage.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

TEST(ValueStorageTest, DefersOnlyReadsOfUnacceptedValuesOfTheOwnStream) {
  Environment environment(1);
  RpcServer server(environment.create_process({"a", {}}).create_loop("storage"), Service::kPageStorage);
  server.handle_request<ReadValues>(
      [&](const ReadValues&, auto responder) { server.send_response(responder, StreamBytes{}); });
  RedoOffset accepted_offset{4096};
  ValueStorage storage(environment.create_process({"a", {1}}).create_loop("writer"), "a", 0,
                       [&] { storage.set_accepted_offset(accepted_offset); });
  int response_count = 0;
  for (const ValuePosition position : {ValuePosition{0, {5000}}, {0, {100}}, {1, {5000}}}) {
    storage.read_values({{{position, 10}}},
                        [&](const Result<StreamBytes>& response) { response_count += response ? 1 : 0; });
  }
  environment.get_scheduler().run_for(100ms);
  EXPECT_EQ(response_count, 2);
  accepted_offset = {8192};
  environment.get_scheduler().run_for(10ms);
  EXPECT_EQ(response_count, 3);
}

}  // namespace
}  // namespace redoguard
