#include "cluster/storage/control_record.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

constexpr uint64_t kSegmentSize = 64 * kKibibyte;

// A directory as release 0.3.0 leaves it: a spare segment, and frames past the recorded tail.
struct Version1Directory {
  Version1Directory() {
    std::vector<std::vector<StreamPosition>> boundaries(kMaxStreamCount, std::vector<StreamPosition>(1));
    std::vector<StreamPosition> recorded_tails(kMaxStreamCount);
    for (StreamIndex stream = 0; stream < frames.size(); ++stream) {
      for (int index = 0; index < 18; ++index) {
        if (index == 7 && stream == 0) starts[stream] = boundaries[stream].front() = tails[stream];
        if (index == 15) recorded_tails[stream] = tails[stream];
        append_test_frame(frames[stream], stream, tails[stream], 10000);
      }
      for (uint64_t index = 0; index * kSegmentSize < frames[stream].size(); ++index) {
        add_file(fmt::format("redo-{}-{:012}", stream + 1, index),
                 frames[stream].substr(index * kSegmentSize, kSegmentSize));
      }
    }
    const SiteRecord record{1, SiteRole::kStandby, {1, kTestDatabaseId, 2, {1}}};
    const Bytes control = encode_value(kSegmentSize) + encode_value(4 * kMebibyte) + encode_value(record) +
                          encode_value(Checkpoint{{}, {starts[0], starts[1]}}) + encode_value(boundaries) +
                          encode_value(std::optional<Erasure>());
    for (uint64_t copy = 0; copy < 2; ++copy) {
      add_file(fmt::format("control-{}", copy), seal_envelope(kTestDatabaseId, copy, control, 1));
      add_file(fmt::format("tails-{}", copy),
               seal_envelope(kTestDatabaseId, copy, encode_value(recorded_tails), 1));
    }
  }
  void add_file(const std::string& name, const Bytes& content) {
    SimulatedFile& file = image[name];
    file.reserve_space(0, content.size());
    file.write_range(1, 0, content);
    file.make_writes_durable([](uint64_t) { return true; });
  }

  SimulatedDisk::Image image;
  std::array<Bytes, 2> frames;
  std::array<StreamPosition, 2> starts;
  std::array<StreamPosition, 2> tails;
};

// Release 0.3.0 ends if any copy of the control record has a version above 1.
bool is_refused_by_version_1(const SimulatedDisk::Image& image) {
  return std::ranges::any_of(std::array{"control-0", "control-1"}, [&](const char* name) {
    Bytes bytes(kDiskBlockSize, '\0');
    image.at(name).read_range(0, bytes);
    return get_error_code(parse_envelope(bytes, 1)) == ErrorCode::kInvalidArgument;
  });
}

size_t count_segment_files(const SimulatedDisk::Image& image) {
  return std::ranges::count_if(image, [](const auto& file) {
    return file.first.starts_with("redo-1-") || file.first.starts_with("redo-2-");
  });
}

TEST(SegmentMigrationTest, KeepsAllFramesAfterACrashAtEveryDiskChange) {
  spdlog::set_level(spdlog::level::off);
  const Version1Directory directory;
  uint64_t run_index = 0;
  for (bool has_crashed = true; has_crashed; ++run_index) {
    SCOPED_TRACE(fmt::format("run_index={}", run_index));
    TestSite site(run_index);
    site.disk.restore_image(directory.image);
    has_crashed = false;
    site.on_disk_request = [&, change_count = run_index / 4](const DiskRequest& request) mutable {
      if (request.operation == DiskOperation::kRead || request.operation >= DiskOperation::kListFiles ||
          change_count-- != 0)
        return;
      has_crashed = true;
      site.scheduler.schedule_after(site.scheduler.draw_duration(0us, 400us),
                                    [process = site.process] { process->crash_process(); });
    };
    site.start_storage();
    site.on_disk_request = nullptr;
    site.crash_storage(run_index % 2 == 0);
    const SimulatedDisk::Image image = site.disk.copy_image();
    ASSERT_TRUE(is_refused_by_version_1(image) ||
                count_segment_files(image) == count_segment_files(directory.image));

    ASSERT_TRUE(site.start_storage() && site.restart_storage()) << site.process->get_termination_reason();
    for (StreamIndex stream = 0; stream < 2; ++stream) {
      const RedoOffset start = directory.starts[stream].offset;
      ASSERT_EQ(site.get_status().streams[stream].tail, directory.tails[stream]);
      ASSERT_TRUE(site.read_stream(stream, start).value() == directory.frames[stream].substr(start.value));
    }
    ASSERT_EQ(count_segment_files(site.disk.copy_image()), 0);
    ASSERT_TRUE(is_refused_by_version_1(site.disk.copy_image()));
  }
  EXPECT_GT(run_index, 4 * 50);
}

}  // namespace
}  // namespace redoguard::storage
