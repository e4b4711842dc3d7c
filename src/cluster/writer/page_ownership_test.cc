#include "cluster/writer/page_ownership.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

constexpr PageId kPageId{5};  // Its home is instance 1.

SiteView make_view() {
  SiteView view;
  view.members = view.stream_writers = {{{1}, {1}}, {{2}, {2}}};
  return view;
}

// The ownership of one instance, which receives only hints.
struct TestInstance {
  TestInstance(Environment& environment, InstanceId instance)
      : identity{.site = "a", .instance = instance},
        loop(environment.create_process({"a", instance}).create_loop("writer")) {
    links.change_membership(make_view());
    ownership.change_membership(make_view());
    server.handle_notification<GrantPage>([](const GrantPage&, PeerId) {});
    server.handle_notification<ReplaceHint>([this](const ReplaceHint& message, PeerId) {
      ++received_count;
      ownership.process_message(message);
    });
  }

  InstanceIdentity identity;
  EventLoop& loop;
  WriterSettings settings{.cache_size = 1024 * kPageSize};
  ScnClock clock;
  MemberLinks links{loop, identity, Service::kWriter, clock};
  PageOwnership ownership{loop, "a", settings, links, {}};
  RpcServer server{loop, Service::kWriter};
  size_t received_count = 0;
};

class HintTest : public testing::Test {
 protected:
  HintTest() {
    owned_page_.content = std::make_shared<Page>();
    transfer_other_page();
  }

  // Shows that the reader runs programs on the owner's pages.
  void transfer_other_page() {
    while (get_home_stream({++other_page_id_.value}, 2) != 0) {
    }
    const WriterPage& page = *owner_.ownership.claim_page(other_page_id_);
    owner_.ownership.process_message(
        TransferPage{.page_id = other_page_id_, .generation = page.generation, .successor = {2}});
    owner_.ownership.send_pages({});
  }

  void publish_version(uint64_t scn) {
    owned_page_.content->header.scn = {scn};
    owner_.ownership.publish_hint(kPageId);
  }

  void advance_accepted_scn(uint64_t scn) {
    owner_.ownership.send_pages({scn});
    environment_.get_scheduler().run_for(200ms);
  }

  static ReplaceHint make_hint(uint64_t scn) {
    return {{}, kPageId, SharedBytes(Bytes(get_object_bytes(Page{{.scn = {scn}}})))};
  }

  Environment environment_{1};
  TestInstance owner_{environment_, {1}};
  TestInstance reader_{environment_, {2}};
  PageId other_page_id_ = kPageId;
  WriterPage& owned_page_ = *owner_.ownership.claim_page(kPageId);
};

TEST_F(HintTest, SendsOnlyTheNewestAcceptedVersion) {
  for (const uint64_t scn : {10, 20, 30}) publish_version(scn);
  advance_accepted_scn(9);
  EXPECT_EQ(reader_.received_count, 0);
  advance_accepted_scn(29);
  ASSERT_EQ(reader_.received_count, 1);
  const WriterPage& hint = *reader_.ownership.find_page(kPageId);
  EXPECT_EQ(hint.content->header.scn, Scn{20});
  EXPECT_FALSE(hint.is_readable());
  advance_accepted_scn(30);
  EXPECT_EQ(hint.content->header.scn, Scn{30});
}

TEST_F(HintTest, AreSentOnlyWhileTheReaderTakesPages) {
  environment_.get_scheduler().run_for(2s);
  publish_version(10);
  advance_accepted_scn(10);
  EXPECT_EQ(reader_.received_count, 0);
  transfer_other_page();
  publish_version(20);
  advance_accepted_scn(20);
  EXPECT_EQ(reader_.received_count, 1);
}

TEST_F(HintTest, ReplacesNeitherANewerHintNorAnOwnedPage) {
  reader_.ownership.process_message(make_hint(20));
  reader_.ownership.process_message(make_hint(10));
  EXPECT_EQ(reader_.ownership.find_page(kPageId)->content->header.scn, Scn{20});
  owner_.ownership.process_message(make_hint(20));
  EXPECT_EQ(owned_page_.content->header.scn, Scn{});
}

TEST(EvictionTest, KeepsReusedPagesBesideAStreamOfFormattedOnes) {
  Environment environment(1);
  TestInstance instance(environment, {1});
  PageId next_page_id;
  const auto format_page = [&] {
    while (get_home_stream(next_page_id, 2) != 0) ++next_page_id.value;
    WriterPage* page = instance.ownership.claim_page({next_page_id.value++});
    page->is_referenced = true;  // Several transactions fill it.
    instance.ownership.evict_pages();
    return page->page_id;
  };
  std::vector<PageId> reused_page_ids(100);
  std::ranges::generate(reused_page_ids, format_page);
  for (int index = 0; index < 100; ++index) format_page();
  for (const PageId page_id : reused_page_ids) instance.ownership.find_page(page_id)->is_referenced = true;
  for (int index = 0; index < 10000; ++index) format_page();
  EXPECT_EQ(instance.ownership.get_page_count(), 1024);
  for (const PageId page_id : reused_page_ids) EXPECT_NE(instance.ownership.find_page(page_id), nullptr);
}

TEST(PlainLeafLimitTest, IsBelowTheCapacityOnlyWhileProgramsMissTheFullCache) {
  Environment environment(1);
  TestInstance instance(environment, {1});
  instance.settings.max_plain_leaf_count = 32;
  PageId next_page_id;
  const auto load_pages = [&](int page_count, int programs_per_page) {
    for (int page_index = 0; page_index < page_count; ++page_index) {
      while (get_home_stream(next_page_id, 2) != 0) ++next_page_id.value;
      instance.ownership.request_page({next_page_id.value++});
      for (int index = 0; index < programs_per_page; ++index) instance.ownership.count_program();
    }
    return instance.ownership.get_max_plain_leaf_count();
  };
  EXPECT_EQ(load_pages(1024, 1), 1024);
  EXPECT_EQ(load_pages(4096, 20), 1024);
  EXPECT_EQ(load_pages(1024, 4), 32);
  EXPECT_EQ(load_pages(128, 100), 1024);
}

}  // namespace
}  // namespace redoguard
