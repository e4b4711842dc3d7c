#include "cluster/snapshot/snapshot_reader.h"

#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

using Pages = Result<std::vector<SnapshotPagePointer>>;

const Host kReaderHost{"a", {3}};
const Host kFirstApplierHost{"a", {1}};
const Host kSecondApplierHost{"a", {2}};

struct ReaderSite : TestSite {
  explicit ReaderSite(SiteRole role, uint64_t seed = 1, const SnapshotSettings& settings = {},
                      const ApplierSettings& applier_settings = make_small_settings())
      : TestSite(role, applier_settings, seed),
        reader(reader_process, {.site = "a", .instance = kReaderHost.instance}, settings) {
    view.members = {{kReaderHost.instance, {1}}};
    on_view_changed = [this] { reader.update_state({view}); };
    distribute_view();
  }

  Result<CommitPoint> wait_for_scn(Scn scn, Duration timeout = kTimeout) {
    std::optional<Result<CommitPoint>> result;
    reader.wait_for_commit_point(scn, timeout, [&](Result<CommitPoint> point) { result = std::move(point); });
    REDOGUARD_CHECK(scheduler.run_until([&] { return result.has_value(); }, 2 * timeout));
    return *result;
  }

  Result<CommitPoint> open_snapshot() {
    std::optional<Result<CommitPoint>> result;
    reader.open_snapshot({}, kTimeout, [&](Result<CommitPoint> point) { result = std::move(point); });
    REDOGUARD_CHECK(scheduler.run_until([&] { return result.has_value(); }, 2 * kTimeout));
    return *result;
  }

  CommitPoint commit_and_wait(const std::set<uint64_t>& page_ids) {
    commit_pages(0, page_ids);
    append_heartbeats();
    return wait_for_scn(last_scn).value();
  }

  Pages fetch_pages(const std::vector<PageId>& page_ids, const CommitPoint& snapshot) {
    std::optional<Pages> result;
    reader.fetch_pages(page_ids, snapshot, [&](Pages pages) { result = std::move(pages); });
    REDOGUARD_CHECK(scheduler.run_until([&] { return result.has_value(); }, kTimeout));
    return *result;
  }

  testing::AssertionResult is_expected_version(const SnapshotPagePointer& version, PageId page_id,
                                               Scn scn) const {
    if (version == nullptr) return testing::AssertionFailure() << "no version";
    return is_expected_page(get_object_bytes(version->page).data(), page_id, scn);
  }

  SimulatedProcess& reader_process = environment.create_process(kReaderHost);
  // Responds to probes, like the applier of any instance without that role.
  Applier idle_applier{
      reader_process, {.site = "a", .instance = kReaderHost.instance}, make_small_settings()};
  SnapshotReader reader;
};

TEST(SnapshotReaderTest, PublishesScnZeroOfEmptyDatabase) {
  ReaderSite site(SiteRole::kPrimary);
  EXPECT_EQ(site.wait_for_scn(Scn{})->epoch, Epoch{1});
}

TEST(SnapshotReaderTest, WaitTimesOut) {
  ReaderSite site(SiteRole::kStandby);
  EXPECT_EQ(site.wait_for_scn({1}, 1s).error().code, ErrorCode::kTimeout);
}

TEST(SnapshotReaderTest, HealthProbeFailsWhileTheApplierStaysUnreachable) {
  ReaderSite site(SiteRole::kStandby);
  site.commit_and_wait({1});
  Network& network = site.environment.get_network();
  network.reset_connections(kReaderHost, kFirstApplierHost);
  network.cut_link(kReaderHost, kFirstApplierHost);
  site.scheduler.run_for(4s);
  EXPECT_TRUE(site.reader.probe_health());
  site.scheduler.run_for(10s);
  EXPECT_FALSE(site.reader.probe_health());
  network.heal_link(kReaderHost, kFirstApplierHost);
  site.scheduler.run_for(10s);
  EXPECT_TRUE(site.reader.probe_health());
}

TEST(SnapshotReaderTest, CachedPageServesLaterSnapshotsUntilItIsFormatted) {
  ReaderSite site(SiteRole::kStandby);
  const CommitPoint first = site.commit_and_wait({1, 2});
  const Pages pages = site.fetch_pages({{1}, {2}}, first);
  EXPECT_TRUE(site.is_expected_version(pages->at(0), {1}, first.scn));
  const CommitPoint second = site.commit_and_wait({2});
  EXPECT_EQ(site.reader.find_cached_page({1}, second), pages->at(0));
  EXPECT_EQ(site.reader.find_cached_page({2}, first), pages->at(1));
  const SnapshotPagePointer changed = site.reader.find_cached_page({2}, second);
  ASSERT_TRUE(site.is_expected_version(changed, {2}, second.scn));
  EXPECT_EQ(changed->dependencies, site.get_version({2}, second.scn).dependencies);
  site.commit_pages(0, {2}, {2});
  EXPECT_EQ(site.reader.find_cached_page({2}, site.commit_and_wait({1})), nullptr);
}

// A standby whose history holds a small part of the changes that follow the snapshot.
class LongSnapshotTest : public testing::Test {
 protected:
  static constexpr uint64_t kPageCount = 300;

  LongSnapshotTest() { applier_settings.version_history_size = kMebibyte; }

  void open_snapshot(uint64_t version_store_size, const SnapshotSettings& settings = {}, Duration age = 1s,
                     SiteRole role = SiteRole::kStandby) {
    applier_settings.version_store_size = version_store_size;
    site.emplace(role, seed, settings, applier_settings);
    for (uint64_t page_id = 0; page_id < kPageCount; ++page_id) site->commit_pages(0, {page_id});
    site->commit_and_wait({0});
    snapshot = site->open_snapshot().value();
    registration = std::move(snapshot.registration);
    site->scheduler.run_for(age);
  }

  void overwrite_history() {
    for (int round = 0; round < 1500; ++round) {
      site->commit_random_records(2, kPageCount, 3);
      site->scheduler.run_for(4ms);
    }
    ASSERT_TRUE(site->wait_until_checkpointed(site->last_scn));
  }

  uint64_t seed = 1;
  ApplierSettings applier_settings = TestSite::make_small_settings();
  std::optional<ReaderSite> site;
  CommitPoint snapshot;
  std::shared_ptr<const void> registration;
};

TEST_F(LongSnapshotTest, KeepsVersionsThroughPromotionUntilTheSnapshotIsReleased) {
  open_snapshot(kGibibyte);
  overwrite_history();
  EXPECT_EQ(site->get_status().oldest_snapshot_scn, snapshot.scn);
  site->change_epoch(SiteRole::kPrimary, site->storage.tails);
  site->commit_and_wait({1});
  site->scheduler.run_for(30s);
  EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0);
  registration.reset();
  site->scheduler.run_for(1s);
  EXPECT_TRUE(site->storage.version_files.empty());
  EXPECT_EQ(site->get_status().oldest_snapshot_scn, kMaxScn);
  EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), kPageCount);
}

TEST_F(LongSnapshotTest, SurvivesAPartitionOfItsReaderRightAfterItsStart) {
  for (const bool closes_connection : {false, true}) {
    open_snapshot(kGibibyte, {}, 0s);
    Network& network = site->environment.get_network();
    if (closes_connection) network.reset_connections(kReaderHost, kFirstApplierHost);
    network.cut_link(kReaderHost, kFirstApplierHost);
    site->scheduler.run_for(30s);
    overwrite_history();
    network.heal_link(kReaderHost, kFirstApplierHost);
    site->commit_and_wait({0});
    EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0) << "closes_connection=" << closes_connection;
    registration.reset();
    site->scheduler.run_for(6s);
    EXPECT_EQ(site->get_status().oldest_snapshot_scn, kMaxScn);
  }
}

TEST_F(LongSnapshotTest, PromotionEndsOnlyTheRegistrationOfADeadReader) {
  for (const bool is_dead : {false, true}) {
    open_snapshot(kGibibyte);
    if (is_dead) {
      site->reader_process.crash_process();
    } else {
      site->environment.get_network().cut_link(kReaderHost, kFirstApplierHost);
    }
    site->scheduler.run_for(1s);
    site->change_epoch(SiteRole::kPrimary, site->storage.tails);
    site->scheduler.run_for(11s);
    EXPECT_EQ(site->get_status().oldest_snapshot_scn, is_dead ? kMaxScn : snapshot.scn);
  }
}

// TCP closes a connection whose receive window stays full.
TEST_F(LongSnapshotTest, SurvivesAPauseThatClosesItsConnectionOnAPrimary) {
  for (const SiteRole initial_role : {SiteRole::kPrimary, SiteRole::kStandby}) {
    open_snapshot(kGibibyte, {}, 1s, initial_role);
    site->reader_process.pause_process();
    site->environment.get_network().reset_connections(kReaderHost, kFirstApplierHost);
    site->scheduler.run_for(1s);
    if (initial_role == SiteRole::kStandby) site->change_epoch(SiteRole::kPrimary, site->storage.tails);
    site->scheduler.run_for(30s);
    overwrite_history();
    site->reader_process.resume_process();
    site->commit_and_wait({0});
    site->scheduler.run_for(30s);
    EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0);
    EXPECT_EQ(site->reader.get_reset_count(), 0);
  }
}

TEST_F(LongSnapshotTest, PrimaryEndsTheRegistrationOfAReaderThatDiesDuringItsPause) {
  open_snapshot(kGibibyte, {}, 1s, SiteRole::kPrimary);
  site->reader_process.pause_process();
  site->environment.get_network().reset_connections(kReaderHost, kFirstApplierHost);
  site->scheduler.run_for(30s);
  EXPECT_EQ(site->get_status().oldest_snapshot_scn, snapshot.scn);
  site->reader_process.crash_process();
  site->scheduler.run_for(17s);
  EXPECT_EQ(site->get_status().oldest_snapshot_scn, kMaxScn);
}

TEST_F(LongSnapshotTest, SurvivesHandoffsDuringAPauseOfItsReader) {
  for (const SiteRole role : {SiteRole::kPrimary, SiteRole::kStandby}) {
    open_snapshot(kGibibyte, {}, 6s, role);
    site->reader_process.pause_process();
    // The last handoff changes only the token.
    for (const uint32_t instance : {2, 1, 1}) {
      site->assign_applier({instance});
      overwrite_history();
      site->scheduler.run_for(15s);
      ASSERT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0);
    }
    registration.reset();
    site->reader_process.resume_process();
    site->scheduler.run_for(2s);
    EXPECT_EQ(site->get_status().oldest_snapshot_scn, kMaxScn);
    EXPECT_TRUE(site->storage.registrations.empty());
  }
}

TEST_F(LongSnapshotTest, SuccessorEndsTheRegistrationOfADeadReader) {
  for (const SiteRole role : {SiteRole::kPrimary, SiteRole::kStandby}) {
    open_snapshot(kGibibyte, {}, 6s, role);
    site->reader_process.crash_process();
    site->assign_applier({2});
    site->scheduler.run_for(1s);
    EXPECT_EQ(site->get_status().oldest_snapshot_scn, snapshot.scn);
    site->scheduler.run_for(10s);
    EXPECT_EQ(site->get_status().oldest_snapshot_scn, kMaxScn);
  }
}

TEST_F(LongSnapshotTest, RunningReaderWithoutMembershipKeepsItsRegistrationOnlyOnAStandby) {
  for (const SiteRole role : {SiteRole::kPrimary, SiteRole::kStandby}) {
    open_snapshot(kGibibyte, {}, 6s, role);
    site->on_view_changed = nullptr;
    site->reader.update_state({});
    site->assign_applier({2});
    site->scheduler.run_for(11s);
    EXPECT_EQ(site->get_status().oldest_snapshot_scn, role == SiteRole::kPrimary ? kMaxScn : snapshot.scn);
  }
}

TEST(SnapshotReaderTest, SnapshotDuringAHandoffStartsAtTheFirstCommitPointOfTheSuccessor) {
  for (const bool has_open_snapshot : {false, true}) {
    ReaderSite site(SiteRole::kStandby);
    site.commit_and_wait({1});
    const CommitPoint open_snapshot = has_open_snapshot ? site.open_snapshot().value() : CommitPoint{};
    site.environment.get_network().cut_link(kFirstApplierHost, kReaderHost);
    site.commit_pages(0, {1}, {1});
    site.append_heartbeats();
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    site.environment.get_network().get_link(kSecondApplierHost, {"a"}).extra_delay = 50ms;
    site.assign_applier({2});
    const CommitPoint snapshot = site.open_snapshot().value();
    EXPECT_TRUE(site.fetch_pages({{1}}, snapshot)) << "has_open_snapshot=" << has_open_snapshot;
  }
}

TEST(SnapshotReaderTest, NewSnapshotSharesNoRegistrationOfASilentApplier) {
  ReaderSite site(SiteRole::kStandby);
  site.commit_and_wait({1});
  const CommitPoint open_snapshot = site.open_snapshot().value();
  site.environment.get_network().cut_link(kFirstApplierHost, kReaderHost);
  site.commit_pages(0, {1}, {1});
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  site.scheduler.run_for(100ms);
  ASSERT_EQ(site.reader.get_commit_point()->scn, open_snapshot.scn);
  std::optional<CommitPoint> snapshot;
  site.reader.open_snapshot({}, TestSite::kTimeout,
                            [&](const Result<CommitPoint>& point) { snapshot = point.value(); });
  site.assign_applier({2});
  ASSERT_TRUE(site.scheduler.run_until([&] { return snapshot.has_value(); }, TestSite::kTimeout));
  EXPECT_TRUE(site.fetch_pages({{1}}, *snapshot));
}

TEST(SnapshotReaderTest, CutOffReaderOpensOnlyARegisteredSnapshot) {
  ReaderSite site(SiteRole::kStandby);
  site.commit_and_wait({1});
  CommitPoint first = site.open_snapshot().value();
  site.environment.get_network().cut_link(kReaderHost, kFirstApplierHost);
  EXPECT_EQ(site.open_snapshot().value().registration, first.registration);
  first = {};
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.open_snapshot().error().code, ErrorCode::kUnavailable);
}

TEST_F(LongSnapshotTest, SurvivesHandoffsUnderLoad) {
  for (seed = 1; seed <= 10; ++seed) {
    open_snapshot(kGibibyte);
    site->scheduler.run_for(ApplierSettings().long_snapshot_age);
    for (int handoff_count = 1; handoff_count <= 12; ++handoff_count) {
      for (int round = 0; round < 10 * handoff_count; ++round) {
        site->commit_random_records(1, kPageCount, 3);
        site->scheduler.run_for(2ms);
      }
      site->assign_applier({3 - site->view.applier.instance.value});
      site->commit_and_wait({0});
      ASSERT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0)
          << "seed=" << seed << " handoff_count=" << handoff_count;
    }
  }
}

// The successor reads the formats from redo, or from the handoff log if `waits_for_log`.
TEST_F(LongSnapshotTest, SurvivesAHandoffRightAfterFormats) {
  applier_settings.worker_count = 1;
  applier_settings.cache_size = applier_settings.version_history_size = 32 * kMebibyte;
  applier_settings.min_bulk_format_size = kPageSize;
  applier_settings.checkpoint_redo_size = kMebibyte;
  applier_settings.io_page_count = 128;  // No page write is due, which would wait for the copies.
  for (const bool waits_for_log : {false, true}) {
    open_snapshot(kGibibyte, {}, 6s);
    for (uint64_t page_id = 0; page_id < kPageCount; ++page_id) site->commit_pages(0, {page_id}, {page_id});
    site->append_heartbeats();
    const Scn& stored_scn =
        waits_for_log ? site->storage.handoff_scn : site->storage.checkpoint.page_scn_limit;
    ASSERT_TRUE(site->scheduler.run_until(
        [&] { return stored_scn.value > snapshot.scn.value + kPageCount * 2 / 3; }, TestSite::kTimeout));
    site->assign_applier({2});
    site->commit_and_wait({0});
    EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0) << "waits_for_log=" << waits_for_log;
  }
}

TEST_F(LongSnapshotTest, SuccessorCopiesVersionsAtOnceIfNoStoredPageIsNewerThanTheSnapshot) {
  open_snapshot(kGibibyte, {}, 6s);
  site->assign_applier({2});
  ASSERT_TRUE(site->wait_until_checkpointed(site->commit_and_wait({1}).scn));
  site->assign_applier({1});
  site->commit_and_wait({0});
  EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0);
}

// The merge of a buffered change replaces a version and writes the page at once.
TEST_F(LongSnapshotTest, SurvivesAHandoffRightAfterTheWriteOfAColdPage) {
  open_snapshot(kGibibyte);
  site->scheduler.run_for(ApplierSettings().long_snapshot_age);
  for (uint64_t page_id = 0; page_id < kPageCount; ++page_id) site->commit_pages(0, {page_id});
  site->append_heartbeats();
  ASSERT_TRUE(site->scheduler.run_until(
      [&] {
        return std::ranges::all_of(site->storage.pages,
                                   [&](const auto& entry) { return entry.second.header.scn > snapshot.scn; });
      },
      TestSite::kTimeout));
  site->assign_applier({2});
  site->commit_and_wait({0});
  EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 0);
}

TEST_F(LongSnapshotTest, SuccessorRemovesVersionsThatNoReaderRegisters) {
  open_snapshot(kGibibyte);
  overwrite_history();
  site->environment.get_network().cut_link(kReaderHost, kFirstApplierHost);
  registration.reset();
  site->scheduler.run_for(1s);
  site->assign_applier({2});
  site->commit_and_wait({0});
  EXPECT_FALSE(site->storage.version_files.empty());
  site->scheduler.run_for(11s);
  EXPECT_TRUE(site->storage.version_files.empty());
}

TEST_F(LongSnapshotTest, SuccessorIgnoresVersionsOfAnEarlierEpoch) {
  open_snapshot(kGibibyte);
  overwrite_history();
  site->change_epoch(SiteRole::kStandby, site->storage.tails);
  site->assign_applier({2});
  site->commit_and_wait({0});
  EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), kPageCount);
}

// Few pages and a long period make the handoff log combine changes.
TEST(SnapshotReaderTest, SuccessorServesOnlyExactVersionsFromItsRecovery) {
  for (const uint64_t page_count : {2, 40}) {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.checkpoint_redo_size = 4 * kMebibyte;
    settings.checkpoint_interval = 60s;
    ReaderSite site(SiteRole::kStandby, 1, {}, settings);
    for (uint64_t page_id = 0; page_id < page_count; ++page_id) site.commit_and_wait({page_id});
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    const Scn first_scn = site.last_scn;
    for (uint64_t index = 0; index < 2000; ++index) site.commit_and_wait({index % page_count});
    site.assign_applier({2});
    site.commit_and_wait({0});
    size_t served_count = 0;
    for (Scn scn = first_scn; scn < site.storage.handoff_scn; scn.value += 7)
      served_count += page_count - site.compare_pages(page_count, scn);
    EXPECT_GT(served_count, 0) << "page_count=" << page_count;
  }
}

TEST_F(LongSnapshotTest, FullStoreAbandonsOnlyTheOldestSnapshot) {
  open_snapshot(kPageCount * kPageSize * 3 / 2);
  overwrite_history();
  const CommitPoint later = site->commit_and_wait({0});
  const auto later_registration = site->reader.register_snapshot(later);
  overwrite_history();
  EXPECT_EQ(site->compare_pages(kPageCount, later.scn), 0);
  EXPECT_GT(site->compare_pages(kPageCount, snapshot.scn), 0);
}

TEST_F(LongSnapshotTest, LostOrDamagedVersionIsTooOld) {
  open_snapshot(kGibibyte);
  overwrite_history();
  std::map<uint32_t, Page>& slots = site->storage.version_files.at(0);
  slots.at(0).body[0] ^= 1;
  slots.at(1) = slots.at(2);
  slots.erase(3);
  EXPECT_EQ(site->compare_pages(kPageCount, snapshot.scn), 3);
}

TEST_F(LongSnapshotTest, RegistrationExpires) {
  open_snapshot(kGibibyte, {.max_snapshot_age = 2s});
  EXPECT_EQ(site->get_status().oldest_snapshot_scn, snapshot.scn);
  site->scheduler.run_for(2s);
  EXPECT_EQ(site->get_status().oldest_snapshot_scn, kMaxScn);
}

TEST(SnapshotReaderTest, ConcurrentFetchesShareOneVersion) {
  ReaderSite site(SiteRole::kStandby);
  const CommitPoint snapshot = site.commit_and_wait({1});
  SnapshotPagePointer first;
  site.reader.fetch_pages({{1}}, snapshot, [&](Pages pages) { first = pages->at(0); });
  const Pages second = site.fetch_pages({{1}, {1}}, snapshot);
  EXPECT_EQ(*second, (std::vector{first, first}));
}

TEST(SnapshotReaderTest, IdleReaderDropsCacheAndKeepsFollowing) {
  ReaderSite site(SiteRole::kStandby);
  const CommitPoint snapshot = site.commit_and_wait({1});
  const std::weak_ptr<const SnapshotPage> version = site.fetch_pages({{1}}, snapshot)->at(0);
  EXPECT_TRUE(site.scheduler.run_until([&] { return version.expired(); }, 10s));
  site.commit_random_records(1, 2);
  EXPECT_TRUE(
      site.scheduler.run_until([&] { return site.reader.get_commit_point()->scn == site.last_scn; }, 10s));
}

TEST(SnapshotReaderTest, CommitPointDoesNotDecreaseAcrossHandoff) {
  ReaderSite site(SiteRole::kStandby);
  const CommitPoint snapshot = site.commit_and_wait({1});
  site.environment.get_network().cut_link(kReaderHost, kSecondApplierHost);
  site.assign_applier({2});  // Publishes SCN 0 until it is told what is protected.
  site.scheduler.run_for(100ms);
  ASSERT_EQ(site.get_status().progress.published_scn, Scn{});
  site.environment.get_network().heal_link(kReaderHost, kSecondApplierHost);
  EXPECT_FALSE(
      site.scheduler.run_until([&] { return site.reader.get_commit_point()->scn != snapshot.scn; }, 10s));
  site.append_heartbeats();
  EXPECT_TRUE(site.is_expected_version(site.fetch_pages({{1}}, snapshot)->at(0), {1}, snapshot.scn));
}

TEST(SnapshotReaderTest, KeepsOldTimeAndFailsFetchesWhileCutOff) {
  ReaderSite site(SiteRole::kStandby);
  const CommitPoint snapshot = site.commit_and_wait({1});
  site.environment.get_network().cut_link(kFirstApplierHost, kReaderHost);
  EXPECT_EQ(site.fetch_pages({{1}}, snapshot).error().code, ErrorCode::kUnavailable);
  site.commit_random_records(1, 2);
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.reader.get_commit_point()->time, snapshot.time);
  site.environment.get_network().heal_link(kFirstApplierHost, kReaderHost);
  EXPECT_GT(site.wait_for_scn(site.last_scn)->time, snapshot.time);
}

TEST(SnapshotReaderTest, WithholdsCommitPointUntilVerified) {
  ReaderSite site(SiteRole::kStandby);
  site.commit_and_wait({1});
  for (const SiteVerification verification : {SiteVerification{}, SiteVerification{1, {2}}}) {
    site.view.verification = verification;
    site.distribute_view();
    EXPECT_FALSE(site.reader.get_commit_point());
  }
  EXPECT_EQ(site.commit_and_wait({1}).scn, Scn{2});
}

TEST(SnapshotReaderTest, SnapshotSurvivesPromotion) {
  ReaderSite site(SiteRole::kStandby);
  const CommitPoint snapshot = site.commit_and_wait({1});
  site.change_epoch(SiteRole::kPrimary, site.storage.tails);
  EXPECT_EQ(site.commit_and_wait({1}).epoch, Epoch{2});
  EXPECT_TRUE(site.is_expected_version(site.fetch_pages({{1}}, snapshot)->at(0), {1}, snapshot.scn));
  EXPECT_EQ(site.reader.get_reset_count(), 0);
}

// Checks that the first commit point of a new reader includes a backlog that a new applier has to recover.
void check_first_read_after_restart(SiteRole initial_role, SiteRole final_role) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.checkpoint_redo_size = kGibibyte;
  TestSite site(initial_role, settings);
  site.protects_commits = false;
  const Scn watermark = site.commit_random_records(2000, 8);
  site.simulate_storage_crash();
  SnapshotReader reader(site.environment.create_process(kReaderHost),
                        {.site = "a", .instance = kReaderHost.instance}, {});
  std::optional<Result<CommitPoint>> snapshot;
  reader.wait_for_commit_point({}, TestSite::kTimeout, [&](auto point) { snapshot = std::move(point); });
  site.on_view_changed = [&] { reader.update_state({site.view}); };
  site.assign_applier({2});
  if (final_role != initial_role) site.change_epoch(final_role, site.storage.tails);
  site.protects_commits = true;
  site.append_heartbeats();
  ASSERT_TRUE(site.scheduler.run_until([&] { return snapshot.has_value(); }, 2 * TestSite::kTimeout));
  EXPECT_EQ(snapshot->value().scn, watermark);
}

TEST(SnapshotReaderTest, FirstReadAfterRestartReachesWatermarkInEveryRole) {
  for (const SiteRole initial_role : {SiteRole::kStandby, SiteRole::kPrimary}) {
    for (const SiteRole final_role : {SiteRole::kStandby, SiteRole::kPrimary}) {
      check_first_read_after_restart(initial_role, final_role);
    }
  }
}

TEST(SnapshotReaderTest, FirstReadAfterResetReachesWatermark) {
  ReaderSite site(SiteRole::kPrimary);
  site.protects_commits = false;
  const Scn served_scn = site.wait_for_scn(site.commit_random_records(200, 8))->scn;
  site.reader.update_state({});
  site.scheduler.run_for(1ms);
  std::optional<Result<CommitPoint>> snapshot;
  site.reader.wait_for_commit_point({}, TestSite::kTimeout, [&](auto point) { snapshot = std::move(point); });
  site.simulate_storage_crash();
  site.assign_applier({2});
  ASSERT_TRUE(site.scheduler.run_until([&] { return snapshot.has_value(); }, 2 * TestSite::kTimeout));
  EXPECT_EQ(snapshot->value().scn, served_scn);
}

TEST(SnapshotReaderTest, CutBelowCommitPointResetsReader) {
  ReaderSite site(SiteRole::kPrimary);
  site.commit_and_wait({1});
  const std::vector<StreamPosition> ends = site.storage.tails;
  site.protects_commits = false;
  const CommitPoint abandoned = site.commit_and_wait({1});
  ASSERT_TRUE(site.fetch_pages({{1}}, abandoned));
  site.change_epoch(SiteRole::kStandby, ends);
  site.protects_commits = true;
  const CommitPoint current = site.commit_and_wait({1});
  ASSERT_EQ(current.scn, abandoned.scn);
  EXPECT_TRUE(site.is_expected_version(site.fetch_pages({{1}}, current)->at(0), {1}, current.scn));
  EXPECT_EQ(site.reader.find_cached_page({1}, abandoned), nullptr);
  EXPECT_EQ(site.fetch_pages({{1}}, abandoned).error().code, ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(site.reader.get_reset_count(), 1);
}

TEST(SnapshotReaderTest, ReplacedEarlierCutResetsReader) {
  ReaderSite site(SiteRole::kStandby);
  site.commit_and_wait({1});
  site.change_epoch(SiteRole::kStandby, site.storage.tails);
  site.commit_and_wait({1});
  site.view.record.configuration.cuts[0].kept = ScnVector::make_uniform({9}, TestSite::kStreamCount);
  site.view.record.role = SiteRole::kClosed;
  site.distribute_view();
  EXPECT_FALSE(site.reader.get_commit_point());
  EXPECT_EQ(site.reader.get_reset_count(), 1);
}

TEST(SnapshotReaderTest, DroppedCutResetsOnlyAReaderThatNeedsIt) {
  ReaderSite site(SiteRole::kStandby);
  for (int count = 0; count < 2; ++count) site.change_epoch(SiteRole::kStandby, site.storage.tails);
  site.commit_and_wait({1});
  site.change_epoch(SiteRole::kClosed, site.storage.tails);
  std::vector<EpochCut>& cuts = site.view.record.configuration.cuts;
  for (const int expected_reset_count : {0, 1}) {
    cuts.erase(cuts.begin());
    site.distribute_view();
    EXPECT_EQ(site.reader.get_reset_count(), expected_reset_count);
  }
}

// Storage has not restarted, so the history is unchanged.
TEST(SnapshotReaderTest, SnapshotOfAPrimarySurvivesTheEvictionOfItsInstance) {
  ReaderSite site(SiteRole::kPrimary);
  const CommitPoint point = site.commit_and_wait({1});
  site.reader.update_state({.is_rejoining = true});
  site.commit_pages(0, {1});
  site.view.members = {{kReaderHost.instance, {2}}};
  site.distribute_view();
  ASSERT_EQ(site.reader.get_reset_count(), 0);
  EXPECT_TRUE(site.is_expected_version(site.fetch_pages({{1}}, point)->at(0), {1}, point.scn));
}

TEST(SnapshotReaderTest, RejoinAfterAStorageRestartOrARoleChangeResetsPrimaryReader) {
  const std::vector<std::function<void(SiteView&)>> view_changes = {
      [](SiteView& view) { ++view.storage_start_id; },
      [](SiteView& view) { view.record.role = SiteRole::kClosed; },
      [](SiteView& view) { ++view.record.configuration.epoch.value; }};
  for (const auto& change_view : view_changes) {
    ReaderSite site(SiteRole::kPrimary);
    site.commit_and_wait({1});
    site.reader.update_state({.is_rejoining = true});
    SiteView view = site.view;
    view.members = {{kReaderHost.instance, {2}}};
    change_view(view);
    site.reader.update_state({view});
    site.scheduler.run_for(1ms);
    EXPECT_EQ(site.reader.get_reset_count(), 1);
  }
}

TEST(SnapshotReaderTest, LostMembershipResetsOnlyPrimaryReader) {
  for (const SiteRole role : {SiteRole::kPrimary, SiteRole::kStandby}) {
    ReaderSite site(role);
    site.commit_and_wait({1});
    site.reader.update_state({});
    site.scheduler.run_for(1ms);
    EXPECT_EQ(site.reader.get_commit_point().has_value(), role == SiteRole::kStandby);
    EXPECT_EQ(site.reader.get_reset_count(), role == SiteRole::kPrimary);
  }
}

// Without offers, only the reader can tell the successor which SCN is protected.
TEST(SnapshotReaderTest, CutOffStandbyServesItsCommitPointAfterAHandoff) {
  ReaderSite site(SiteRole::kStandby);
  site.commit_and_wait({1});
  const CommitPoint point = site.commit_and_wait({2});
  site.assign_applier({2});
  const Pages pages = site.fetch_pages({{1}}, point);
  ASSERT_TRUE(pages) << pages.error().message;
  EXPECT_TRUE(site.is_expected_version(pages->at(0), {1}, point.scn));
}

// Fetches race with commits, handoffs, connection resets and idle periods.
TEST(SnapshotReaderTest, EveryVersionMatchesModel) {
  constexpr uint64_t kPageCount = 40;
  size_t hit_count = 0;
  size_t fetched_count = 0;
  for (uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ReaderSite site(SiteRole::kStandby, seed,
                    {.cache_size = kMebibyte, .retry_interval = 1ms, .idle_timeout = 8ms});
    site.environment.set_thread_stalls(20, 1ms);
    std::vector<CommitPoint> snapshots{site.wait_for_scn(Scn{}).value()};
    size_t pending_count = 0;
    for (int round = 0; round < 1000; ++round) {
      site.commit_random_records(1, kPageCount);
      site.scheduler.run_for(site.scheduler.draw_duration(0us, site.scheduler.draw_percent(2) ? 30ms : 1ms));
      if (site.scheduler.draw_below(200) == 0) site.assign_applier({3 - site.view.applier.instance.value});
      if (site.scheduler.draw_percent(1))
        site.environment.get_network().reset_connections(kReaderHost, kFirstApplierHost);
      ASSERT_GE(site.reader.get_commit_point()->scn, snapshots.back().scn);
      snapshots.push_back(*site.reader.get_commit_point());
      for (int read = 0; read < 5; ++read) {
        const CommitPoint snapshot =
            snapshots[snapshots.size() - 1 -
                      site.scheduler.draw_below(std::min<size_t>(snapshots.size(), 4))];
        const PageId page_id{site.scheduler.draw_below(kPageCount)};
        if (const SnapshotPagePointer version = site.reader.find_cached_page(page_id, snapshot)) {
          ++hit_count;
          ASSERT_TRUE(site.is_expected_version(version, page_id, snapshot.scn));
          continue;
        }
        ++pending_count;
        site.reader.fetch_pages({page_id}, snapshot, [&, page_id, snapshot](Pages pages) {
          --pending_count;
          if (!pages && pages.error().code == ErrorCode::kSnapshotTooOld) return;
          ++fetched_count;
          ASSERT_TRUE(pages) << pages.error().message;
          EXPECT_TRUE(site.is_expected_version(pages->at(0), page_id, snapshot.scn));
        });
      }
    }
    // As a connected receiver does, tell an applier from the last round which SCN is protected.
    site.offer_frames(0, {});
    EXPECT_TRUE(site.scheduler.run_until([&] { return pending_count == 0; }, 10s));
  }
  EXPECT_GT(hit_count, 10000);
  EXPECT_GT(fetched_count, 5000);
}

}  // namespace
}  // namespace redoguard
