#include "commands/backup/expirer.h"

#include "commands/backup/test_backup.h"

namespace redoguard::backup {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ExpirerTest : public PageChangeTest {
 protected:
  ExpirerTest() { add_change(Scn{5}); }

  // Adds a full base backup at the last SCN and a change of its page. Returns the path of its page file.
  std::filesystem::path add_full_base(std::optional<Scn> outdated_page_scn = {}) {
    const Scn scn = get_series().last_scn;
    begin_base(catalog, record, {.checkpoint = {scn, get_series().get_tails(), scn}}, true);
    get_base().is_copied = true;
    get_base().end_time = get_last_frame_time(catalog);
    add_page(outdated_page_scn.value_or(scn));
    add_change(scn);
    return path / fmt::format("blocks-{:010}", get_base().page_layers.back().back().file.number);
  }
  std::string expire_all() { return expire_directory(directory, 0s, get_last_frame_time(catalog)); }
  WallTime get_host_time() { return directory.get_modification_time(catalog.last_file_number); }
};

TEST_F(ExpirerTest, KeepsTheLastBaseWithoutAnOutdatedPage) {
  add_full_base(Scn{5});
  EXPECT_THAT([&] { expire_all(); },
              ThrowsMessage<BackupError>(HasSubstr("page_scn=5 expected_page_scn=20")));
  EXPECT_EQ(get_series().bases.size(), 2);
  add_full_base();
  EXPECT_THAT(expire_all(), HasSubstr("covers SCN 30 "));
}

TEST_F(ExpirerTest, KeepsEverythingIfAFileOfTheNewestBaseIsMissing) {
  add_full_base();
  std::filesystem::remove(add_full_base());
  EXPECT_THAT([&] { expire_all(); }, ThrowsMessage<BackupError>(HasSubstr("nothing has expired")));
  EXPECT_EQ(get_series().bases.size(), 3);
}

TEST_F(ExpirerTest, KeepsThePredecessorOfADamagedBaseAtTheCutoff) {
  add_full_base();
  std::filesystem::resize_file(add_full_base(), 100);
  add_full_base();
  const ExpiryOutcome outcome =
      Expirer(directory, 2s).continue_expiry(make_position(5).time, get_host_time() + 1h);
  EXPECT_THAT(outcome.summary, HasSubstr("covers SCN 20 "));
}

TEST_F(ExpirerTest, DeletesNothingBeforeThePagesAreCompared) {
  add_full_base();
  Expirer expirer(directory, 0s);
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(
        expirer.continue_expiry(get_last_frame_time(catalog), get_host_time(), TimePoint::min()).summary, "");
    EXPECT_TRUE(expirer.is_verifying());
  }
  EXPECT_THAT(expirer.continue_expiry(get_last_frame_time(catalog), get_host_time()).summary,
              HasSubstr("covers SCN 20 "));
  EXPECT_FALSE(std::filesystem::exists(path / "blocks-0000000001"));
}

TEST_F(ExpirerTest, IgnoresAStepOfEitherClockAndOfBothWhileItRuns) {
  add_full_base();
  const WallTime primary_time = get_last_frame_time(catalog);
  const WallTime host_time = get_host_time();
  EXPECT_EQ(Expirer(directory, 168h).continue_expiry(primary_time + 720h, host_time).summary, "");
  EXPECT_EQ(Expirer(directory, 168h).continue_expiry(primary_time, host_time + 720h).summary, "");
  Expirer expirer(directory, 168h);
  for (const auto offset : {0h, 720h})
    EXPECT_EQ(expirer.continue_expiry(primary_time + offset, host_time + offset).summary, "");
  EXPECT_NE(Expirer(directory, 168h).continue_expiry(primary_time + 720h, host_time + 720h).summary, "");
}

}  // namespace
}  // namespace redoguard::backup
