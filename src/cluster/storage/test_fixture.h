#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cluster/storage/test_site.h"

namespace redoguard::storage {

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// A standby site whose only member writes both streams and the pages.
class StandbyTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    site.settings.eviction_timeout = 1h;
    ASSERT_TRUE(site.start_storage());
    ASSERT_TRUE(site.set_role(SiteRole::kStandby));
    join_and_open();
  }
  void join_and_open() {
    view = site.join_site(1).value().view;
    for (StreamIndex stream = 0; stream < 2; ++stream) {
      tails[stream] = site.send_request(OpenStream{stream, view.stream_writers[stream].token}).value();
    }
  }
  void restart_and_open() {
    ASSERT_TRUE(site.restart_storage()) << site.process->get_termination_reason();
    join_and_open();
  }
  Result<StreamPosition> send_frames(const Bytes& frames, StreamIndex stream = 0, int connection = 0) {
    return site.send_request(AppendFrames{stream, view.stream_writers[stream].token, SharedBytes(frames)},
                             connection);
  }
  // Appends to stream 0, one request per frame, and returns the new tail.
  StreamPosition append_frames(size_t frame_count, size_t records_size = 6000) {
    for (size_t index = 0; index < frame_count; ++index) {
      Bytes frame;
      append_test_frame(frame, 0, tails[0], records_size);
      EXPECT_EQ(send_frames(frame).value(), tails[0]);
      expected_frames += frame;
    }
    return tails[0];
  }
  Result<EmptyResponse> write_checkpoint(const StreamPosition& start) {
    return site.send_request(WriteCheckpoint{view.applier.token, {start.scn, {start, {}}, start.scn}});
  }
  WritePages make_page_write(const std::vector<PageId>& page_ids, uint8_t version, bool may_tear = false) {
    Bytes pages;
    for (const PageId page_id : page_ids) pages += make_test_page(page_id, version);
    return {view.applier.token, may_tear, page_ids, SharedBytes(pages)};
  }
  Bytes read_page(PageId page_id) {
    return Bytes(site.send_request(ReadPages{{page_id}}).value().pages.get_span());
  }

  TestSite site;
  SiteView view;
  std::array<StreamPosition, 2> tails;
  Bytes expected_frames;
};

}  // namespace redoguard::storage
