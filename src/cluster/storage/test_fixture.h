#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cluster/storage/test_site.h"
#include "common/base/checksum.h"
#include "common/protocol/value_messages.h"

namespace redoguard::storage {

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// The container file of the first slots.
inline constexpr const char* kFirstContainer = "redo-000000";

// A standby site whose only member writes both streams and the pages.
struct TestStandby {
  void start_standby() {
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
  // A frame that continues `tails[stream]` with `values`. Appends their references to `references`.
  Bytes make_value_frame(const std::vector<Bytes>& values, size_t records_size = 0, StreamIndex stream = 0) {
    Bytes frame(sizeof(FrameHeader) + records_size, 'r');
    const std::vector<ByteSpan> blocks(values.begin(), values.end());
    tails[stream] = seal_frame(frame,
                               {.database_id = kTestDatabaseId,
                                .epoch = {1},
                                .last_scn = {tails[stream].scn.value + 1},
                                .stream = stream},
                               tails[stream], blocks);
    RedoOffset offset = load_unaligned<FrameHeader>(frame.data()).get_values_offset();
    for (const Bytes& value : values) {
      references.push_back({{stream, offset}, static_cast<uint32_t>(value.size()), compute_crc32c(value)});
      offset.value += value.size();
    }
    return frame;
  }
  // Appends one frame per value, and adds the values to `expected_values`.
  StreamPosition append_values(size_t count, size_t size, size_t records_size = 0, StreamIndex stream = 0) {
    for (size_t index = 0; index < count; ++index) {
      Bytes& value = expected_values.emplace_back(size, '\0');
      std::ranges::generate(value, std::minstd_rand(expected_values.size()));
      const Bytes frame = make_value_frame({value}, records_size, stream);
      EXPECT_EQ(send_frames(frame, stream).value(), tails[stream]);
      if (stream == 0) expected_frames += frame;
    }
    return tails[stream];
  }
  Result<Bytes> read_value(size_t index) {
    return site.send_request(ReadValues{{references[index]}}, 0, Service::kPageStorage)
        .map([](const StreamBytes& response) { return Bytes(response.bytes.get_span()); });
  }
  [[nodiscard]] uint64_t get_container_size() const {
    uint64_t size = 0;
    for (const auto& [name, file] : site.disk.copy_image())
      size += name.starts_with("redo-") ? file.get_used_size() : 0;
    return size;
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
  // Restarts storage once per block of the page SCN log, with corruption of only that block, and calls
  // `check`.
  void corrupt_each_scn_log_block(const std::function<void()>& check) {
    for (const char* name : {"page-scn-log-0", "page-scn-log-1"}) {
      for (uint64_t offset = 0; offset < site.settings.page_scn_log_size; offset += kDiskBlockSize) {
        SCOPED_TRACE(fmt::format("file={} offset={}", name, offset));
        site.disk.flip_bit(name, offset);
        restart_and_open();
        check();
        site.disk.flip_bit(name, offset);
      }
    }
  }

  TestSite site;
  SiteView view;
  std::array<StreamPosition, 2> tails;
  Bytes expected_frames;
  std::vector<ValueReference> references;
  std::vector<Bytes> expected_values;
};

class StandbyTest : public testing::Test, public TestStandby {
 protected:
  void SetUp() override { start_standby(); }
};

}  // namespace redoguard::storage
