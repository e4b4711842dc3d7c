// Crashes one workload at each of its disk changes, and again during recovery.

#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

constexpr size_t kPageCount = 12;

// Each step returns false once the storage process has crashed.
class CrashWorkload {
 public:
  explicit CrashWorkload(uint64_t seed) : site_(seed) {
    site_.settings.eviction_timeout = 1h;
    // With short intervals, tail records and recycling overlap the other operations.
    site_.settings.maintenance_interval = site_.scheduler.draw_element({5ms, 50ms});
  }

  // Returns false if the workload has fewer changes than `change_count`.
  bool run_until_crash(uint64_t change_count) {
    schedule_crash(change_count);
    return !(site_.start_storage() && set_role(SiteRole::kStandby) && open_stream() && append_frames(9) &&
             write_pages() && write_checkpoint() && append_frames(12) && write_pages() && rewrite_pages() &&
             truncate_stream() && set_role(SiteRole::kStandby) && open_stream() && append_frames(3) &&
             reset_streams() && set_role(SiteRole::kStandby) && open_stream() && append_frames(3) &&
             write_pages());
  }

  void recover_and_check() {
    // A killed process leaves writes that a later power loss can still drop.
    site_.crash_storage(site_.scheduler.draw_percent(50));
    schedule_crash(site_.scheduler.draw_below(24));
    if (site_.start_storage()) check_state();
    site_.on_disk_request = nullptr;
    ASSERT_TRUE(site_.restart_storage()) << site_.process->get_termination_reason();
    check_state();
    ASSERT_TRUE(set_role(SiteRole::kStandby) && open_stream() && append_frames(2) && write_pages());
    ASSERT_TRUE(site_.restart_storage());
    check_state();
  }

 private:
  struct ExpectedState {
    StreamPosition tail;
    std::array<uint8_t, kPageCount> page_versions{};
    Scn checkpoint_scn;
    uint64_t revision = 0;
  };

  void schedule_crash(uint64_t change_count) {
    site_.on_disk_request = [this, change_count](const DiskRequest& request) mutable {
      if (request.operation == DiskOperation::kRead || request.operation >= DiskOperation::kListFiles) return;
      if (change_count-- != 0) return;
      site_.scheduler.schedule_after(site_.scheduler.draw_duration(0us, 1500us),
                                     [this, process = site_.process] {
                                       if (site_.on_disk_request) process->crash_process();
                                     });
    };
  }

  template <typename T>
  bool confirm_step(const Result<T>& result) {
    EXPECT_TRUE(result || !site_.process->is_alive()) << result.error().message;
    if (result) confirmed_ = attempted_;
    return result.has_value();
  }

  bool set_role(SiteRole role) {
    ++attempted_.revision;
    return confirm_step(site_.set_role(role));
  }

  bool open_stream() {
    const auto membership = site_.join_site(1);
    if (!membership) return false;
    view_ = membership->view;
    const auto tail = site_.send_request(OpenStream{0, view_.stream_writers[0].token});
    EXPECT_EQ(tail.value_or(confirmed_.tail), confirmed_.tail);
    return tail.has_value();
  }

  bool append_frames(size_t request_count) {
    for (size_t index = 0; index < request_count; ++index) {
      frames_.resize(attempted_.tail.offset.value);
      previous_tail_ = attempted_.tail;
      for (int frame = 0; frame < 2; ++frame) {
        append_test_frame(frames_, 0, attempted_.tail, site_.scheduler.draw_below(20000), {1},
                          site_.scheduler.generate_random());
      }
      const SharedBytes frames(frames_.substr(previous_tail_.offset.value));
      if (!confirm_step(site_.send_request(AppendFrames{0, view_.stream_writers[0].token, frames})))
        return false;
    }
    return true;
  }

  bool write_pages() {
    WritePages request{view_.applier.token};
    Bytes pages;
    for (uint64_t index = 0; index < kPageCount; ++index) {
      if (site_.scheduler.draw_percent(20)) continue;
      request.page_ids.push_back(get_page_id(index));
      // Versions differ in the header and in one byte of every other sector.
      auto page = load_unaligned<Page>(make_test_page(get_page_id(index), 1).data());
      page.header.scn = {++attempted_.page_versions[index]};
      LineMask& lines =
          request.changed_lines.emplace_back(page.header.scn == Scn{1} ? LineMask::make_full() : LineMask{});
      for (size_t offset = 0; offset < kPageBodySize; offset += kKibibyte) {
        page.body[offset] = static_cast<char>(page.header.scn.value);
        lines.add_range(sizeof(PageHeader) + offset, 1);
      }
      seal_page(page, kTestDatabaseId, get_page_id(index));
      pages += get_object_bytes(page);
    }
    request.pages = SharedBytes(pages);
    return confirm_step(site_.send_request(request));
  }

  // Each checkpoint takes a block of the page SCN log, so its files are switched and merged several times.
  bool rewrite_pages() {
    for (int count = 0; count < 5; ++count) {
      if (!write_pages()) return false;
      ++attempted_.checkpoint_scn.value;
      const WriteCheckpoint request{view_.applier.token,
                                    {attempted_.checkpoint_scn, {checkpoint_start_, {}}}};
      if (!confirm_step(site_.send_request(request))) return false;
    }
    return true;
  }

  bool write_checkpoint() {
    checkpoint_start_ = previous_tail_;
    cut_end_ = confirmed_.tail;
    attempted_.checkpoint_scn = checkpoint_start_.scn;
    const bool is_written = confirm_step(site_.send_request(
        WriteCheckpoint{view_.applier.token, {checkpoint_start_.scn, {checkpoint_start_, {}}}}));
    if (!is_written || !site_.send_request(make_standby_hold(cut_end_.offset))) return false;
    site_.scheduler.run_for(150ms);
    return true;
  }

  bool truncate_stream() {
    if (!set_role(SiteRole::kClosed)) return false;
    attempted_.tail = cut_end_;
    return confirm_step(site_.send_request(TruncateStreams{confirmed_.revision, {cut_end_, {}}}));
  }

  bool reset_streams() {
    if (!set_role(SiteRole::kEmpty)) return false;
    attempted_ = {.revision = confirmed_.revision};
    return confirm_step(site_.send_request(ResetStreams{confirmed_.revision, {{}, {{}, {}}}, true}));
  }

  static PageId get_page_id(uint64_t index) { return {index < 8 ? index : index * 200}; }

  // Whatever it finds becomes the confirmed state, because a client has now seen it.
  void check_state() {
    const auto status = site_.send_request(GetStorageStatus{});
    if (!status) return;
    EXPECT_EQ(status->corruptions.get_description(), "");
    const auto check_value = [](auto actual, auto& confirmed, auto& attempted) {
      EXPECT_THAT(actual, testing::AnyOf(confirmed, attempted));
      confirmed = attempted = actual;
    };
    check_value(status->view.record.revision, confirmed_.revision, attempted_.revision);
    check_value(status->checkpoint.scn, confirmed_.checkpoint_scn, attempted_.checkpoint_scn);
    if (status->streams.empty()) return;

    const auto [start, tail] = status->streams[0];
    if (attempted_.tail.offset > confirmed_.tail.offset) {
      ASSERT_GE(tail.offset, confirmed_.tail.offset);
      ASSERT_LE(tail.offset, attempted_.tail.offset);
      attempted_.tail = tail;
    }
    check_value(tail, confirmed_.tail, attempted_.tail);
    EXPECT_LE(start.offset, status->checkpoint.starts[0].offset);
    const Result<Bytes> frames = site_.read_stream(0, start.offset);
    if (!site_.process->is_alive()) return;
    // A torn write may leave other bytes in the padding of a complete frame.
    ByteSpan expected_frames =
        ByteSpan(frames_).substr(start.offset.value, tail.offset.value - start.offset.value);
    ASSERT_EQ(frames.value().size(), expected_frames.size());
    for (ByteSpan actual_frames = *frames; !actual_frames.empty();) {
      const Frame actual = take_frame(actual_frames);
      const Frame expected = take_frame(expected_frames);
      ASSERT_TRUE(actual.header.checksum == expected.header.checksum &&
                  actual.stored_records == expected.stored_records);
    }

    for (uint64_t index = 0; index < kPageCount; ++index) {
      const auto images = site_.send_request(ReadPages{{get_page_id(index)}});
      if (!images) return;
      EXPECT_TRUE(validate_page(images->pages.get_span(), kTestDatabaseId, get_page_id(index)));
      check_value(static_cast<uint8_t>(load_unaligned<PageHeader>(images->pages.data()).scn.value),
                  confirmed_.page_versions[index], attempted_.page_versions[index]);
    }
  }

  TestSite site_;
  SiteView view_;
  Bytes frames_;
  StreamPosition previous_tail_;
  StreamPosition checkpoint_start_;
  StreamPosition cut_end_;
  ExpectedState confirmed_;
  ExpectedState attempted_;
};

TEST(CrashTest, KeepsAcknowledgedStateAtEveryDiskChange) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t round = 0; round < 10; ++round) {
    uint64_t change_count = 0;
    for (bool has_crashed = true; has_crashed && !HasFailure(); ++change_count) {
      SCOPED_TRACE(fmt::format("round={} change_count={}", round, change_count));
      CrashWorkload workload(round * 1000 + change_count);
      has_crashed = workload.run_until_crash(change_count);
      workload.recover_and_check();
    }
    ASSERT_GT(change_count, 100);
  }
}

}  // namespace
}  // namespace redoguard::storage
