#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "cluster/apply/applier.h"
#include "cluster/apply/test_storage.h"
#include "common/protocol/applier_messages.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {

// For tests: a simulated site with two instances that run appliers, and a model of every page version. The
// test plays the writers and the agents.
class TestSite {
 public:
  static constexpr StreamIndex kStreamCount = 3;
  static constexpr Duration kTimeout = 20s;

  struct Version {
    Page page{};
    ScnVector dependencies;
  };

  static ApplierSettings make_small_settings() {
    return {.worker_count = 2,
            .cache_size = 64 * kPageSize,
            .version_history_size = 32 * kMebibyte,
            .frame_queue_size = 256 * kKibibyte,
            .redo_read_size = 16 * kKibibyte,
            .batch_size = 4 * kKibibyte,
            .max_batch_count = 4,
            .merge_interval = 2ms,
            .slice_change_count = 4,
            .io_page_count = 8,
            .min_bulk_format_size = 0,
            .checkpoint_redo_size = 64 * kKibibyte,
            .checkpoint_interval = 2s,
            .idle_checkpoint_interval = 200ms};
  }

  explicit TestSite(SiteRole role, const ApplierSettings& settings = make_small_settings(), uint64_t seed = 1)
      : environment(seed) {
    spdlog::set_level(spdlog::level::off);
    view.record.role = role;
    view.record.configuration = {.database_id = kTestDatabaseId, .stream_count = kStreamCount, .epoch = {1}};
    view.verification.protection_term = 1;
    for (const uint32_t instance : {1, 2}) {
      appliers_.push_back(std::make_unique<Applier>(environment.create_process({"a", {instance}}),
                                                    InstanceIdentity{.site = "a", .instance = {instance}},
                                                    settings));
    }
    assign_applier({1});
  }

  void distribute_view() {
    for (const auto& applier : appliers_) applier->update_state({view});
    if (on_view_changed) on_view_changed();
    scheduler.run_for(1ms);
  }

  void assign_applier(InstanceId instance) {
    storage.applier_token = {storage.applier_token.value + 1};
    view.applier = {instance, storage.applier_token};
    client_ = std::make_unique<RpcClient>(client_loop_, Address{"a", instance, Service::kApplier});
    distribute_view();
  }

  // Loses the handoff log and tears pages. The caller assigns a new applier.
  void simulate_storage_crash() {
    storage.applier_token = {storage.applier_token.value + 1};
    storage.handoff_log.open_log({}, {});
    // A write during which the checkpoint has not moved could have been the one that the crash interrupted.
    for (const auto& [page_id, checkpoint_scn] : storage.tearable_writes) {
      if (checkpoint_scn == storage.checkpoint.scn) storage.pages[page_id].header.checksum = 0;
    }
  }

  // Closes the site, cuts its streams at `ends`, and opens the next epoch in `role`.
  void change_epoch(SiteRole role, const std::vector<StreamPosition>& ends) {
    view.record.role = SiteRole::kClosed;
    distribute_view();
    EpochCut cut{get_epoch(), ends};
    for (StreamIndex stream = 0; stream < kStreamCount; ++stream) cut.kept[stream] = ends[stream].scn;
    storage.truncate_streams(ends);
    for (auto& [page_id, versions] : versions_) {
      std::erase_if(versions, [&](const auto& version) {
        return version.first > view.record.configuration.get_epoch_base_scn() &&
               !version.second.dependencies.is_covered_by(cut.kept);
      });
    }
    last_scn = cut.get_last_scn();
    protected_scn = {};
    view.record.configuration.cuts.push_back(cut);
    ++view.record.configuration.epoch.value;
    view.record.role = role;
    distribute_view();
  }

  // Commits random bytes to `page_ids` on `stream`. Formats the pages that are new or in
  // `formatted_page_ids`.
  Scn commit_pages(StreamIndex stream, const std::set<uint64_t>& page_ids,
                   const std::set<uint64_t>& formatted_page_ids = {}) {
    const Scn scn{++last_scn.value};
    ScnVector dependencies;
    dependencies[stream] = scn;
    for (const uint64_t page_id : page_ids) dependencies.merge_from(get_version({page_id}, scn).dependencies);
    RecordBuilder builder(scn, dependencies);
    for (const uint64_t page_id : page_ids) {
      const Scn previous_scn = get_version({page_id}, scn).page.header.scn;
      const bool is_format = previous_scn == Scn{} || formatted_page_ids.contains(page_id);
      const Bytes bytes(1 + scheduler.draw_below(200), static_cast<char>(1 + scheduler.draw_below(255)));
      const auto draw_range = [&] {
        return ByteRange{static_cast<uint16_t>(scheduler.draw_below(kPageBodySize - 199)), bytes};
      };
      builder.add_change({page_id}, is_format ? std::nullopt : std::optional(previous_scn),
                         {draw_range(), draw_range()});
    }
    ByteSpan record = builder.get_bytes();
    for (ByteSpan changes = take_record(record).changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      Version version{get_version(change.header.page_id, scn).page, dependencies};
      REDOGUARD_CHECK(apply_page_change(version.page, change, scn) == ChangeOutcome::kApplied);
      versions_[change.header.page_id][scn] = version;
    }
    append_frame(stream, builder.get_bytes());
    return scn;
  }

  // Commits `record_count` records to random streams and pages below `page_count`, and then heartbeats.
  Scn commit_random_records(int record_count, uint64_t page_count, uint64_t format_percent = 0) {
    for (int index = 0; index < record_count; ++index) {
      const std::set<uint64_t> page_ids{0, scheduler.draw_below(page_count),
                                        scheduler.draw_below(page_count)};
      commit_pages(scheduler.draw_below(kStreamCount), page_ids,
                   scheduler.draw_percent(format_percent) ? page_ids : std::set<uint64_t>());
    }
    append_heartbeats();
    return last_scn;
  }

  void append_frame(StreamIndex stream, ByteSpan records) {
    if (protects_commits) protected_scn = last_scn;
    const SharedBytes frame =
        storage.append_frame(stream, records, last_scn, get_epoch(), client_loop_.get_wall_time());
    if (scheduler.draw_percent(offer_percent)) offer_frames(stream, frame);
  }

  void append_heartbeats() {
    for (StreamIndex stream = 0; stream < kStreamCount; ++stream) append_frame(stream, {});
    offer_frames(0, {});
  }

  void offer_frames(StreamIndex stream, const SharedBytes& frames) {
    client_->send_notification(
        OfferFrames{view.applier.token, get_epoch(), stream, protected_scn, remove_frame_values(frames)});
  }

  void offer_leased_time(StreamIndex stream, WallTime time) {
    client_->send_notification(
        OfferLeasedTime{view.applier.token, get_epoch(), stream, storage.tails[stream].scn, time});
  }

  template <typename Request>
  Result<typename Request::Response> call_applier(const Request& request, Duration timeout = kTimeout) {
    std::optional<Result<typename Request::Response>> result;
    client_->send_request(request, timeout, [&](auto response) { result = std::move(response); });
    REDOGUARD_CHECK(scheduler.run_until([&] { return result.has_value(); }, 2 * timeout));
    return *result;
  }

  ApplierStatus get_status() { return call_applier(GetApplierStatus{}).value(); }

  // Polls the status until `condition` holds.
  bool wait_until(const std::function<bool(const ApplierStatus&)>& condition) {
    for (const Duration deadline = scheduler.get_time() + kTimeout; scheduler.get_time() < deadline;
         scheduler.run_for(2ms)) {
      if (condition(get_status())) return true;
    }
    return false;
  }
  bool wait_until_published(Scn scn) {
    return wait_until([&](const ApplierStatus& status) { return status.progress.published_scn >= scn; });
  }
  bool wait_until_checkpointed(Scn scn) {
    return wait_until([&](const ApplierStatus& status) { return status.checkpoint_scn >= scn; });
  }

  Result<DescribedVersions> read_pages(uint64_t first_page_id, uint64_t page_count, Scn scn) {
    GetPagesAsOf request{view.applier.token, get_epoch()};
    for (uint64_t index = 0; index < page_count; ++index)
      request.pages.push_back({{first_page_id + index}, scn});
    return call_applier(request);
  }

  [[nodiscard]] testing::AssertionResult is_expected_page(const char* image, PageId page_id, Scn scn) const {
    const auto actual = load_unaligned<Page>(image);
    const Page& expected = get_version(page_id, scn).page;
    if (actual.header.scn == expected.header.scn &&
        std::memcmp(actual.body, expected.body, kPageBodySize) == 0) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure()
           << fmt::format("page_id={} scn={} expected_page_scn={} actual_page_scn={}", page_id, scn,
                          expected.header.scn, actual.header.scn);
  }

  // Compares the pages below `page_count` with the model, and returns how many were too old.
  size_t compare_pages(uint64_t page_count, Scn scn) {
    const Result<DescribedVersions> versions = read_pages(0, page_count, scn);
    EXPECT_TRUE(versions) << versions.error().message;
    size_t too_old_count = 0;
    for (uint64_t index = 0; versions && index < page_count; ++index) {
      const VersionDescription& description = versions->descriptions[index];
      if (description.error) {
        EXPECT_EQ(description.error->code, ErrorCode::kSnapshotTooOld) << description.error->message;
        ++too_old_count;
        continue;
      }
      EXPECT_TRUE(is_expected_page(versions->pages.data() + index * kPageSize, {index}, scn));
      const Version& expected = get_version({index}, scn);
      EXPECT_TRUE(description.dependencies == expected.dependencies ||
                  description.dependencies ==
                      ScnVector::make_uniform(expected.page.header.scn, kStreamCount));
    }
    return too_old_count;
  }

  [[nodiscard]] const Version& get_version(PageId page_id, Scn scn) const {
    static const Version kUnchanged;
    const auto versions = versions_.find(page_id);
    if (versions == versions_.end()) return kUnchanged;
    const auto next = versions->second.upper_bound(scn);
    return next == versions->second.begin() ? kUnchanged : std::prev(next)->second;
  }

  [[nodiscard]] Epoch get_epoch() const { return view.record.configuration.epoch; }

  Environment environment;
  Scheduler& scheduler = environment.get_scheduler();
  SimulatedProcess& storage_process = environment.create_process({"a", {0}});
  MemoryStorage storage{storage_process.create_loop("redo"), storage_process.create_loop("pages"),
                        kStreamCount};
  SiteView view;
  std::function<void()> on_view_changed;
  Scn last_scn;
  Scn protected_scn;
  bool protects_commits = true;
  uint64_t offer_percent = 100;

 private:
  EventLoop& client_loop_ = environment.create_process({"a", {8}}).create_loop("client");
  std::vector<std::unique_ptr<Applier>> appliers_;
  std::unique_ptr<RpcClient> client_;
  std::map<PageId, std::map<Scn, Version>> versions_;
};

}  // namespace redoguard
