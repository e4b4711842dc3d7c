#include "cluster/apply/redo_feed.h"

#include <gtest/gtest.h>

#include "cluster/apply/test_redo.h"
#include "common/protocol/value_messages.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

TEST(RedoFeedTest, ReadsAFrameThatTakesLongerThanTheStorageTimeout) {
  Environment environment(1);
  const ApplierSettings settings;
  StreamPosition tail;
  const SharedBytes frame = remove_frame_values(make_test_frame(0, tail, {}, {1}));
  EventLoop& storage_loop = environment.create_process({"a", {0}}).create_loop("storage");
  RpcServer status_server(storage_loop, Service::kStorage);
  RpcServer frame_server(storage_loop, Service::kPageStorage);
  status_server.handle_request<GetStorageStatus>([&](GetStorageStatus /*request*/, auto responder) {
    status_server.send_response(responder, StorageStatus{.streams = {{.tail = tail}}});
  });
  std::unique_ptr<Timer> response_timer;
  frame_server.handle_request<ReadFrames>([&](ReadFrames /*request*/, Responder<ReadFrames> responder) {
    response_timer = storage_loop.create_timer([&, responder] {
      frame_server.send_response(responder, FrameRange{tail, frame});
    });
    response_timer->start_after(3 * settings.storage_timeout);
  });

  const ClusterConfiguration configuration{.database_id = kTestDatabaseId, .stream_count = 1, .epoch = {1}};
  RedoMerger merger(configuration, std::vector<StreamPosition>(1), {});
  const RedoFeed feed(environment.create_process({"a", {1}}).create_loop("apply"), settings, "a", merger, 1,
                      [] {});
  EXPECT_TRUE(environment.get_scheduler().run_until([&] { return merger.get_queue_end(0) == tail; },
                                                    10 * settings.storage_timeout));
}

TEST(RedoFeedTest, KnowsTheSizeOfALargeFrameBeforeItArrives) {
  Environment environment(1);
  const ApplierSettings settings;
  const FrameHeader header{.last_scn = {1}, .records_size = 500 * kMebibyte};
  EventLoop& storage_loop = environment.create_process({"a", {0}}).create_loop("storage");
  RpcServer status_server(storage_loop, Service::kStorage);
  RpcServer frame_server(storage_loop, Service::kPageStorage);
  status_server.handle_request<GetStorageStatus>([&](GetStorageStatus /*request*/, auto responder) {
    status_server.send_response(responder, StorageStatus{.streams = {{.tail = header.get_end_position()}}});
  });
  frame_server.handle_request<ReadFrames>([](ReadFrames /*request*/, auto /*responder*/) {});
  frame_server.handle_request<ReadSegment>([&](ReadSegment /*request*/, auto responder) {
    frame_server.send_response(responder, StreamBytes{SharedBytes(Bytes(get_object_bytes(header)))});
  });

  const ClusterConfiguration configuration{.database_id = kTestDatabaseId, .stream_count = 1, .epoch = {1}};
  RedoMerger merger(configuration, std::vector<StreamPosition>(1), {});
  RedoFeed feed(environment.create_process({"a", {1}}).create_loop("apply"), settings, "a", merger, 1, [] {});
  environment.get_scheduler().run_for(10ms);
  EXPECT_GE(feed.get_unmerged_size(), header.records_size);
  EXPECT_EQ(feed.find_largest_frame_size({}), header.records_size);
}

}  // namespace
}  // namespace redoguard
