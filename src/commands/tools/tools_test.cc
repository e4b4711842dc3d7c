#include <fstream>

#include "commands/changes/test_sites.h"
#include "commands/tools/page_verifier.h"
#include "commands/tools/verification_progress.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

class ToolsTest : public SiteTest {
 protected:
  Result<> run_verification() { return verify_pages(*client, config.get_topology(), 30s, output); }
};

TEST_F(ToolsTest, VerifiesAtOneScn) {
  start_site("a", {}, {20});
  start_site("b", {{{9000}, {.is_replaced = true}}});
  EXPECT_TRUE(run_verification());
  EXPECT_THAT(output.str(), HasSubstr("9999 pages are identical on sites a, b, at SCN 10"));
}

TEST_F(ToolsTest, MovesToNewerScnWhenVersionsExpire) {
  start_site("a", {}, {20}, {15});
  start_site("b");
  EXPECT_TRUE(run_verification());
  EXPECT_THAT(output.str(),
              HasSubstr("10000 pages are identical on sites a, b, each at one SCN from 10 to 20"));
}

TEST_F(ToolsTest, ContinuesFromItsProgressFileAndKeepsAForeignOne) {
  start_site("a");
  start_site("b", {{{5}, {{10}, 8}}});
  const std::filesystem::path path = config.credentials.directory / "progress";
  const auto run_with_file = [&] { return verify_pages(*client, config.get_topology(), 30s, output, path); };
  // A finding is no progress.
  for (int run = 0; run < 2; ++run) EXPECT_THAT(run_with_file().error().message, HasSubstr("1 pages differ"));

  ProgressFile file(path);
  ASSERT_FALSE(file.load_progress(kDatabaseId, {"a"}));
  file.store_progress();
  EXPECT_EQ(run_with_file().error().code, ErrorCode::kConflict);
  file.get_progress() = {kDatabaseId, {"a", "b"}, Scn{4}, {kMaxListedPageCount}, 77};
  file.store_progress();
  ASSERT_TRUE(run_with_file());
  EXPECT_THAT(output.str(), HasSubstr("77 pages are identical on sites a, b, each at one SCN from 4 to 10"));
  EXPECT_FALSE(std::filesystem::exists(path));

  std::ofstream(path) << "other content";
  EXPECT_EQ(run_with_file().error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(std::filesystem::file_size(path), 13U);
}

TEST_F(ToolsTest, FailsIfASiteStaysBehind) {
  start_site("a", {}, {20}, {}, {20});
  start_site("b");
  EXPECT_FALSE(verify_pages(*client, config.get_topology(), 3s, output));
  EXPECT_THAT(output.str(), HasSubstr("skipping site b: it does not catch up"));
  EXPECT_THAT(output.str(), HasSubstr("intact on site a, at SCN 20"));
}

TEST_F(ToolsTest, NamesAStoredPageThatIsOlderThanTheCachedOne) {
  std::map<PageId, PageDigest> digests;
  for (PageId page_id; page_id.value < kPageCount; ++page_id.value) digests[page_id] = {};
  digests[{3}] = {{8}, 7};
  const FencingToken token = start_site("a", digests).applier.token;
  Page page{.header = {.scn = {5}}};
  seal_page(page, kDatabaseId, {3});
  ASSERT_TRUE(send_request("a", WritePages{token, false, {{3}}, SharedBytes(Bytes(get_object_bytes(page)))}));
  EXPECT_TRUE(verify_pages(*client, {{"a", 1}}, 30s, output));
  ASSERT_TRUE(
      send_request("a", WriteCheckpoint{token, {{8}, std::vector<StreamPosition>(kSiteStreamCount), {8}}}));
  EXPECT_FALSE(verify_pages(*client, {{"a", 1}}, 30s, output));
  EXPECT_THAT(output.str(), HasSubstr("page 3 differs at SCN 10: a=(damaged)"));
}

TEST_F(ToolsTest, RecordsAnOutdatedPageAsDamageOfItsSite) {
  start_site("a");
  start_site("b", {{{3}, {{4}, 8}}});
  EXPECT_FALSE(run_verification());
  const auto is_page_valid = [&](const std::string& site) {
    const PageImages images = send_request(site, ReadPages{{{3}}}).value();
    return validate_page(images.pages.get_span(), kDatabaseId, {3}).has_value();
  };
  EXPECT_TRUE(is_page_valid("a"));
  EXPECT_FALSE(is_page_valid("b"));
  EXPECT_EQ(send_request("a", GetStorageStatus{}).value().corruptions.get_description(), "");
  EXPECT_THAT(send_request("b", GetStorageStatus{}).value().corruptions.get_description(),
              HasSubstr("page_id=3"));
}

TEST_F(ToolsTest, RecordsAPageWithAVoidScnAsDamageOfItsOwnSite) {
  cuts.push_back({{1}, {{.scn = {10}}, {.scn = {10}}}, ScnVector::make_uniform({10}, kSiteStreamCount)});
  start_site("a");
  start_site("b", {{{3}, {{11}, 8}}});
  EXPECT_FALSE(run_verification());
  EXPECT_EQ(send_request("a", GetStorageStatus{}).value().corruptions.get_description(), "");
  EXPECT_THAT(send_request("b", GetStorageStatus{}).value().corruptions.get_description(),
              HasSubstr("page_id=3"));
}

TEST_F(ToolsTest, RecordsNoDamageIfASiteIsDeposedDuringTheComparison) {
  SiteRecord record = start_site("a").record;
  record.role = SiteRole::kClosed;
  const std::shared_ptr<BlockingClient> other_client = BlockingClient::create_client(config).value();
  on_digest_request = [other_client, record] {
    std::ignore = other_client->send_request({"a"}, UpdateSiteRecord{record}, kToolRequestTimeout);
  };
  start_site("b", {{{3}, {{4}, 8}}});
  EXPECT_FALSE(verify_pages(*client, config.get_topology(), 3s, output));
  const PageImages images = send_request("b", ReadPages{{{3}}}).value();
  EXPECT_TRUE(validate_page(images.pages.get_span(), kDatabaseId, {3}));
}

TEST_F(ToolsTest, NamesDifferingAndDamagedPages) {
  start_site("a");
  start_site("b", {{{3}, {.is_damaged = true}}, {{9999}, {{10}, 8}}});
  EXPECT_THAT(run_verification().error().message, HasSubstr("2 pages differ"));
  EXPECT_THAT(output.str(), HasSubstr("page 3 differs at SCN 10: a=(scn=10 checksum=00000007) b=(damaged)"));
  EXPECT_THAT(output.str(), HasSubstr("page 9999 differs"));
}

TEST_F(ToolsTest, NamesAUsedPageThatOneSiteLacks) {
  start_site("a");
  start_site("b", {{{5000}, {}}});
  EXPECT_THAT(run_verification().error().message, HasSubstr("1 pages differ"));
  EXPECT_THAT(output.str(), HasSubstr("page 5000 differs"));
}

TEST_F(ToolsTest, FailsAfterSkippingASite) {
  EXPECT_FALSE(run_verification());
  start_site("b");
  EXPECT_THAT(run_verification().error().message, HasSubstr("skipped_sites=a"));
  EXPECT_THAT(output.str(), HasSubstr("skipping site a"));
  EXPECT_THAT(output.str(), HasSubstr("intact on site b"));
  EXPECT_TRUE(verify_pages(*client, {{"b", 1}}, 30s, output));
}

}  // namespace
}  // namespace redoguard
