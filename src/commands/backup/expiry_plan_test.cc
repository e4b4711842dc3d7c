#include "commands/backup/expiry_plan.h"

#include <gmock/gmock.h>

namespace redoguard::backup {
namespace {

using std::chrono::days;
using testing::ElementsAre;

constexpr int kBaseCount = 4;
constexpr int kCurrentDay = 2 * kBaseCount + 1;

// A clock that is wrong by `offset` from `first_day` to `last_day`.
struct ClockError {
  int first_day = 0;
  int last_day = 0;
  days offset{};

  [[nodiscard]] WallTime read_time(int day) const {
    return WallTime(days(20000 + day)) + (first_day <= day && day <= last_day ? offset : days{});
  }
};

enum class Boundary : uint8_t { kNone, kSeries, kAbandonedSeries, kForeignSeries };
using Layout = std::array<Boundary, kBaseCount>;  // What begins with each base backup.

Bytes encode_record(uint64_t epoch_id) {
  ClusterRecord record{{.version = 1, .database_id = {5}, .stream_count = 1, .epoch = {1}}};
  record.history.push_back({{.id = epoch_id}});
  return encode_control_value(record);
}

// Base backup n ends on day 2n + 2, and its redo one day later. SCNs and file numbers equal the day.
Catalog make_catalog(const Layout& layout, const ClockError& primary_clock = {}) {
  Catalog catalog;
  for (uint64_t day = 2; const Boundary boundary : layout) {
    if (boundary != Boundary::kNone || catalog.series.empty()) {
      catalog.series.push_back(
          {++catalog.last_series_number,
           boundary == Boundary::kAbandonedSeries ? SeriesState::kAbandoned : SeriesState::kClosed,
           encode_record(boundary == Boundary::kForeignSeries ? 2 : 1), std::vector<ArchivedStream>(1)});
    }
    Series& series = catalog.series.back();
    const StreamPosition start{{day}, {day}, 0, primary_clock.read_time(static_cast<int>(day))};
    const StreamPosition end{{day + 1}, {day + 1}, 0, primary_clock.read_time(static_cast<int>(day + 1))};
    series.bases.push_back({.checkpoint = {start.scn, {start}, start.scn},
                            .end_time = start.time,
                            .is_copied = true,
                            .value_files = {{{day, 1}}}});
    auto& [files, tail, time_jumps] = series.streams[0];
    files.push_back({{day + 1, 1}, files.empty() ? start : tail, end});
    tail = end;
    series.last_scn = end.scn;
    series.last_time = end.time;
    day += 2;
  }
  return catalog;
}

// Every layout that uses the values of Boundary up to `max_boundary`.
std::vector<Layout> list_layouts(Boundary max_boundary) {
  std::vector<Layout> layouts(1);
  for (int index = 0; index < kBaseCount; ++index) {
    for (Layout layout : std::exchange(layouts, {})) {
      for (int value = 0; value <= static_cast<int>(max_boundary); ++value) {
        layout[index] = static_cast<Boundary>(value);
        if (layout[0] != Boundary::kNone) layouts.push_back(layout);
      }
    }
  }
  return layouts;
}

std::vector<ClockError> list_clock_errors() {
  std::vector<ClockError> errors;
  for (int first_day = 2; first_day <= kCurrentDay; ++first_day) {
    for (int last_day = first_day; last_day <= kCurrentDay; ++last_day) {
      for (const int offset : {-10000, -3, -1, 1, 3, 10000})
        errors.push_back({first_day, last_day, days(offset)});
    }
  }
  return errors;
}

ExpiryClocks make_clocks(const ClockError& primary_clock = {}, const ClockError& host_clock = {}) {
  return {primary_clock.read_time(kCurrentDay), host_clock.read_time(kCurrentDay),
          [=](uint64_t file_number) { return host_clock.read_time(static_cast<int>(file_number)); }};
}

Catalog expire_catalog(Catalog catalog, days age, const ExpiryClocks& clocks) {
  apply_expiry_plan(catalog, plan_expiry(catalog, age, clocks));
  return catalog;
}

std::vector<uint64_t> list_base_days(const Catalog& catalog) {
  std::vector<uint64_t> base_days;
  for (const Series& series : catalog.series) {
    for (const BaseBackup& base : series.bases) base_days.push_back(base.get_first_scn().value);
  }
  return base_days;
}

// Bit n of `defect_mask` stands for base backup n.
bool is_defective(const BaseBackup& base, unsigned defect_mask) {
  return (defect_mask >> (base.get_first_scn().value / 2 - 1) & 1) != 0;
}

std::set<BaseIndex> list_defective_bases(const Catalog& catalog, unsigned defect_mask) {
  std::set<BaseIndex> indexes;
  for (size_t series_index = 0; series_index < catalog.series.size(); ++series_index) {
    const std::vector<BaseBackup>& bases = catalog.series[series_index].bases;
    for (size_t base_index = 0; base_index < bases.size(); ++base_index) {
      if (is_defective(bases[base_index], defect_mask)) indexes.insert({series_index, base_index});
    }
  }
  return indexes;
}

// Each day from `first_day` on, with its series number, that an intact base backup and its redo reach.
std::set<std::pair<uint64_t, uint64_t>> list_restore_points(const Catalog& catalog, uint64_t first_day,
                                                            unsigned defect_mask) {
  std::set<std::pair<uint64_t, uint64_t>> points;
  for (const Series& series : catalog.series) {
    for (const BaseBackup& base : series.bases) {
      if (!base.is_copied || is_defective(base, defect_mask) ||
          series.streams[0].get_start().scn > base.checkpoint.scn)
        continue;
      for (uint64_t day = std::max(first_day, base.get_first_scn().value); day <= series.last_scn.value;
           ++day)
        points.emplace(day, series.number);
    }
  }
  return points;
}

Catalog select_current_history(Catalog catalog) {
  std::erase_if(catalog.series, [](const Series& series) { return series.state == SeriesState::kAbandoned; });
  if (catalog.series.empty()) return catalog;
  const Bytes record = catalog.series.back().encoded_record;
  std::erase_if(catalog.series, [&](const Series& series) { return series.encoded_record != record; });
  return catalog;
}

void check_replacement(const Catalog& catalog, int age, unsigned defect_mask) {
  const std::set<BaseIndex> defective_bases = list_defective_bases(catalog, defect_mask);
  // As in Expirer, a defect becomes known only when a plan relies on that base backup.
  std::set<BaseIndex> known_defects;
  ExpiryPlan plan;
  do {
    plan = plan_expiry(catalog, days(age), make_clocks(), known_defects);
  } while (std::ranges::any_of(plan.replacing_bases, [&](const BaseIndex& index) {
    return defective_bases.contains(index) && known_defects.insert(index).second;
  }));
  Catalog remaining = catalog;
  apply_expiry_plan(remaining, plan);
  ASSERT_EQ(list_restore_points(remaining, kCurrentDay - age, defect_mask),
            list_restore_points(catalog, kCurrentDay - age, defect_mask));
  std::vector<uint64_t> expired_days;
  std::ranges::set_difference(list_base_days(catalog), list_base_days(remaining),
                              std::back_inserter(expired_days));
  ASSERT_EQ(expired_days.empty(), plan.replacing_bases.empty());
  if (expired_days.empty()) return;
  ASSERT_FALSE(
      list_restore_points(select_current_history(remaining), expired_days.back() + 2, defect_mask).empty());
}

TEST(ExpiryPlanTest, RemovesOnlyWhatAnIntactNewerBaseOfTheCurrentHistoryReplaces) {
  for (const Layout& layout : list_layouts(Boundary::kForeignSeries)) {
    for (const bool is_last_base_copied : {false, true}) {
      Catalog catalog = make_catalog(layout);
      catalog.series.back().bases.back().is_copied = is_last_base_copied;
      for (unsigned defect_mask = 0; defect_mask < 1U << kBaseCount; ++defect_mask) {
        for (int age = 0; age <= kCurrentDay; ++age) {
          ASSERT_NO_FATAL_FAILURE(check_replacement(catalog, age, defect_mask))
              << testing::PrintToString(layout) << " age=" << age << " defect_mask=" << defect_mask;
        }
      }
    }
  }
}

TEST(ExpiryPlanTest, NoErrorOfOneClockRemovesMoreThanCorrectClocksDo) {
  for (const Layout& layout : list_layouts(Boundary::kAbandonedSeries)) {
    const Catalog catalog = make_catalog(layout);
    for (days age{0}; age <= days(kCurrentDay); ++age) {
      const std::vector<uint64_t> expected_days = list_base_days(expire_catalog(catalog, age, make_clocks()));
      for (const ClockError& error : list_clock_errors()) {
        for (const Catalog& remaining :
             {expire_catalog(make_catalog(layout, error), age, make_clocks(error, {})),
              expire_catalog(catalog, age, make_clocks({}, error))}) {
          ASSERT_TRUE(std::ranges::includes(list_base_days(remaining), expected_days))
              << testing::PrintToString(layout) << " age=" << age.count() << " first_day=" << error.first_day
              << " last_day=" << error.last_day << " offset=" << error.offset.count();
        }
      }
    }
  }
}

TEST(ExpiryPlanTest, KeepsOnlyTheNewestBaseBeforeTheCutoffAndItsRedo) {
  const Catalog catalog = make_catalog({});
  EXPECT_THAT(list_base_days(expire_catalog(catalog, days(6), make_clocks())), ElementsAre(2, 4, 6, 8));
  EXPECT_THAT(list_base_days(expire_catalog(catalog, days(5), make_clocks())), ElementsAre(4, 6, 8));
  EXPECT_EQ(list_referenced_files(expire_catalog(catalog, days(0), make_clocks())),
            (FileSizes{{8, 1}, {9, 1}}));
  for (const Boundary boundary : {Boundary::kSeries, Boundary::kAbandonedSeries, Boundary::kForeignSeries}) {
    const Catalog two_series = make_catalog({boundary, Boundary::kNone, Boundary::kSeries});
    EXPECT_THAT(list_base_days(expire_catalog(two_series, days(3), make_clocks())), ElementsAre(6, 8));
  }
}

TEST(ExpiryPlanTest, CorrectedStepDoesNotPreventLaterExpiry) {
  for (const int offset : {-10000, 10000}) {
    const ClockError error{2, 5, days(offset)};
    for (const Boundary boundary : {Boundary::kNone, Boundary::kSeries}) {
      const Catalog catalog = make_catalog({Boundary::kSeries, boundary, boundary}, error);
      EXPECT_THAT(list_base_days(expire_catalog(catalog, days(3), make_clocks(error, error))),
                  ElementsAre(6, 8));
    }
  }
}

TEST(ExpiryPlanTest, BaseIsNotOlderThanItsPredecessorEvenIfBothClocksWereBehind) {
  const ClockError error{6, 8, days(-30)};
  EXPECT_THAT(list_base_days(expire_catalog(make_catalog({}, error), days(6), make_clocks(error, error))),
              ElementsAre(2, 4, 6, 8));
}

}  // namespace
}  // namespace redoguard::backup
