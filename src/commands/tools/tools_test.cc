#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/apply/test_redo.h"
#include "cluster/storage/storage_service.h"
#include "commands/tools/page_verifier.h"
#include "commands/tools/redo_export.h"
#include "commands/tools/redo_reader.h"
#include "commands/tools/row_export.h"
#include "common/protocol/applier_messages.h"
#include "platform/disk/uring_disk.h"
#include "platform/io/test_cluster.h"
#include "query/sql/catalog.h"
#include "query/sql/row_codec.h"
#include "query/tree/descent.h"
#include "query/tree/testing/memory_pages.h"

namespace redoguard {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr DatabaseId kDatabaseId{5};
constexpr StreamIndex kStreamCount = 2;
constexpr uint64_t kPageCount = 10000;

// A real storage service, and an applier that serves `digests` as of any SCN from `oldest_scn`. Its first
// status has at most `initial_scn`.
struct SiteProcesses {
  SiteProcesses(const Config& config, const std::string& site, std::map<PageId, PageDigest> changed_digests,
                Scn published_scn, Scn oldest_scn, Scn initial_scn,
                const std::function<void()>& on_digest_request)
      : storage_runtime(IoRuntime::create_for_process(config, {site}).value()),
        disk(open_uring_disk(config.credentials.directory.parent_path() / site).value()),
        storage(*storage_runtime, *disk,
                [] {
                  StorageSettings settings = StorageSettings::make_small();
                  settings.eviction_timeout = 1h;
                  return settings;
                }()),
        applier_runtime(IoRuntime::create_for_process(config, {site, {1}}).value()),
        applier(applier_runtime->create_loop("applier"), Service::kApplier) {
    applier.handle_request<GetApplierStatus>([=, this](GetApplierStatus, auto responder) {
      const Scn scn =
          std::exchange(has_sent_status, true) ? published_scn : std::min(published_scn, initial_scn);
      applier.send_response(responder, ApplierStatus{{.published_scn = scn}});
    });
    applier.handle_request<GetPageDigests>([=, this](GetPageDigests request, auto responder) {
      if (on_digest_request) on_digest_request();
      if (request.scn < oldest_scn && request.ranges.front().start != PageId{}) {
        return applier.send_response(responder, make_error(ErrorCode::kSnapshotTooOld, "expired"));
      }
      PageDigests response{{}, {kPageCount}};
      for (const PageRange& range : request.ranges) {
        for (PageId page_id = range.start; page_id < range.end; ++page_id.value) {
          const PageDigest digest = page_id.value < kPageCount ? PageDigest{request.scn, 7} : PageDigest{};
          response.digests.push_back(changed_digests.contains(page_id) ? changed_digests.at(page_id)
                                                                       : digest);
        }
      }
      applier.send_response(responder, response);
    });
    applier.handle_request<GetPagesAsOf>([this](const GetPagesAsOf& request, auto responder) {
      const size_t page_count = request.pages.size();
      applier.send_response(responder, DescribedVersions{std::vector<VersionDescription>(page_count),
                                                         SharedBytes(Bytes(page_count * kPageSize, '\0'))});
    });
    storage_runtime->start_threads();
    applier_runtime->start_threads();
  }
  ~SiteProcesses() {
    storage_runtime->stop_threads();
    applier_runtime->stop_threads();
  }

  std::unique_ptr<IoRuntime> storage_runtime;
  std::unique_ptr<Disk> disk;
  StorageService storage;
  std::unique_ptr<IoRuntime> applier_runtime;
  RpcServer applier;
  bool has_sent_status = false;
};

class ToolsTest : public testing::Test {
 protected:
  ToolsTest() {
    config.sites.push_back(
        {"b", {"127.0.0.1", cluster.reserve_port()}, {{"127.0.0.1", cluster.reserve_port()}}});
    client = BlockingClient::create_client(config).value();
  }

  template <typename Request>
  auto send_request(const std::string& site, const Request& request) {
    return client->send_request({site}, request, kToolRequestTimeout);
  }
  SiteView start_site(const std::string& site, std::map<PageId, PageDigest> changed_digests = {},
                      Scn published_scn = {10}, Scn oldest_scn = {}, Scn initial_scn = {10}) {
    sites.emplace_back(config, site, std::move(changed_digests), published_scn, oldest_scn, initial_scn,
                       on_digest_request);
    const auto deadline = std::chrono::steady_clock::now() + kToolRequestTimeout;
    while (!send_request(site, GetStorageStatus{}) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
    SiteRecord record{.role = SiteRole::kStandby, .configuration = {1, kDatabaseId, kStreamCount, {1}}};
    record.configuration.cuts = cuts;
    record.configuration.epoch.value += cuts.size();
    EXPECT_TRUE(send_request(site, UpdateSiteRecord{record}));
    return send_request(site, JoinSite{{1}}).value().view;
  }
  Result<> run_verification() { return verify_pages(*client, config.get_topology(), 30s, output); }

  TestCluster cluster;
  Config& config = cluster.get_config();
  std::deque<SiteProcesses> sites;
  std::unique_ptr<BlockingClient> client;
  std::stringstream output;
  std::vector<EpochCut> cuts;
  std::function<void()> on_digest_request;  // Of the sites that start later, on their threads.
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
      send_request("a", WriteCheckpoint{token, {{8}, std::vector<StreamPosition>(kStreamCount), {8}}}));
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
  EXPECT_EQ(send_request("a", GetStorageStatus{}).value().damage, "");
  EXPECT_THAT(send_request("b", GetStorageStatus{}).value().damage, HasSubstr("page_id=3"));
}

TEST_F(ToolsTest, RecordsAPageWithAVoidScnAsDamageOfItsOwnSite) {
  cuts.push_back({{1}, {{.scn = {10}}, {.scn = {10}}}, ScnVector::make_uniform({10}, kStreamCount)});
  start_site("a");
  start_site("b", {{{3}, {{11}, 8}}});
  EXPECT_FALSE(run_verification());
  EXPECT_EQ(send_request("a", GetStorageStatus{}).value().damage, "");
  EXPECT_THAT(send_request("b", GetStorageStatus{}).value().damage, HasSubstr("page_id=3"));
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

// SCN 1 creates a table on stream 1. SCN n from 2 to 5 inserts row n on stream n % 2 + 1.
class RedoExportTest : public ToolsTest {
 protected:
  RedoExportTest() : view(start_site("a")) {
    sql::TableRecord record{.definition = {.name = "payments",
                                           .columns = {{"id", sql::get_type_oid(sql::TypeId::kBigint)},
                                                       {"message", sql::get_type_oid(sql::TypeId::kText)}},
                                           .key_columns = {0},
                                           .key_name = "payments_pkey"}};
    commit_transaction(0, [&](TreeStore& store) {
      tree = record.tree = store.create_tree();
      sql::replace_table_record(store, nullptr, record);
    });
    const sql::Table table = sql::build_table(record);
    for (int64_t id = 2; id <= 5; ++id) {
      commit_transaction(id % 2, [&](TreeStore& store) {
        const sql::Value row[] = {sql::Value::make_integer(id), sql::Value::make_bytes(message)};
        Bytes key;
        Bytes value;
        sql::encode_row_key(table, row, key);
        sql::encode_row_value(table, row, value);
        store.put_row(table.tree, key, value);
      });
    }
  }

  // Each record depends on the one before it.
  void commit_transaction(StreamIndex stream, const std::function<void(TreeStore&)>& program) {
    Bytes record = pages.run_transaction(stream, [&] {
      TreeStore store(pages.get_context());
      program(store);
    });
    append_record(stream, std::move(record));
  }
  void append_record(StreamIndex stream, Bytes record) {
    auto header = load_unaligned<RecordHeader>(record.data());
    dependencies[stream] = header.scn;
    header.dependencies = dependencies;
    store_unaligned(record.data(), header);
    Bytes frame = Bytes(sizeof(FrameHeader), '\0') + record;
    const FencingToken token = view.stream_writers[stream].token;
    ends[header.scn.value] = seal_frame(
        frame, {.database_id = kDatabaseId, .epoch = {1}, .last_scn = header.scn, .stream = stream},
        send_request("a", OpenStream{stream, token}).value());
    EXPECT_TRUE(send_request("a", AppendFrames{stream, token, SharedBytes(frame)}));
  }
  static std::vector<json> parse_lines(std::istream& input) {
    std::vector<json> transactions;
    for (std::string line; std::getline(input, line);) transactions.push_back(json::parse(line));
    return transactions;
  }
  std::vector<json> dump_transactions(const RedoSelection& selection) {
    std::stringstream lines;
    EXPECT_TRUE(dump_redo(open_site_redo(*client, "a").value(), selection, lines));
    return parse_lines(lines);
  }
  static std::vector<int> get_scns(const std::vector<json>& transactions) {
    std::vector<int> scns;
    scns.reserve(transactions.size());
    for (const json& transaction : transactions) scns.push_back(transaction["scn"]);
    return scns;
  }

  const std::string message = "付款 \"" + std::string(9000, 'm');
  const std::filesystem::path file = config.credentials.directory / "tail.jsonl";
  SiteView view;
  MemoryPages pages{{.stream_count = kStreamCount}};
  TreeId tree;
  ScnVector dependencies;
  std::map<uint64_t, StreamPosition> ends;  // By SCN.
};

TEST_F(RedoExportTest, DumpsMergedOrderWithTableKeyAndValues) {
  const std::vector<json> transactions = dump_transactions({});
  ASSERT_THAT(get_scns(transactions), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(transactions[0]["changes"], json::array({{{"operation", "create"}, {"table", "payments"}}}));
  EXPECT_EQ(transactions[2]["changes"], json::array({{{"operation", "insert"},
                                                      {"table", "payments"},
                                                      {"key", {{"id", "3"}}},
                                                      {"values", {{"id", "3"}, {"message", message}}}}}));
}

TEST_F(RedoExportTest, SelectsStreamAndRange) {
  EXPECT_THAT(get_scns(dump_transactions({.stream = 1})), ElementsAre(3, 5));
  EXPECT_THAT(get_scns(dump_transactions({.first_scn = {2}, .last_scn = {3}})), ElementsAre(2, 3));
  EXPECT_THAT(get_scns(dump_transactions({.max_transaction_count = 1})), ElementsAre(1));
  EXPECT_FALSE(dump_redo(open_site_redo(*client, "a").value(), {.stream = 2}, output));
}

TEST_F(RedoExportTest, ReadsTableDefinitionsFromDataFiles) {
  Page catalog = pages.get_committed_page(kCatalogTree.root)->page;
  seal_page(catalog, kDatabaseId, kCatalogTree.root);
  const SharedBytes image{Bytes(get_object_bytes(catalog))};
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{3}, {ends[2], ends[3]}}}));
  EXPECT_TRUE(dump_transactions({.first_scn = {5}}).at(0)["changes"][0].contains("key_hex"));
  ASSERT_TRUE(send_request("a", WritePages{view.applier.token, false, {kCatalogTree.root}, image}));
  EXPECT_EQ(dump_transactions({.first_scn = {5}}).at(0)["changes"][0]["table"], "payments");
}

TEST_F(RedoExportTest, ExportsVoidAndTruncatedTransactions) {
  // Stream 1 ends before SCN 4, so SCN 5 lacks a dependency.
  const EpochCut cut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{5}}}};
  const DroppedTail tail = export_dropped_tail(*client, "a", view.record.revision, cut, file).value();
  EXPECT_EQ(tail.transaction_count, 2);
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(4, 5));
}

TEST_F(RedoExportTest, ExportsTheRowsOfAPageWhoseOutdatedVersionThePrimaryChanged) {
  append_record(0, RecordBuilder({6}, {}).add_change(tree.root, Scn{4}, {}).get_bytes());
  std::stringstream lines;
  ASSERT_TRUE(export_changed_rows(*client, "a", open_site_redo(*client, "a").value(), {}, {6}, lines));
  std::vector<std::string> row_ids;
  for (const json& line : parse_lines(lines)) {
    if (line["type"] == "row") row_ids.push_back(line["key"]["id"]);
  }
  EXPECT_THAT(row_ids, ElementsAre("2", "3", "4", "5"));
}

TEST_F(RedoExportTest, ExportsALeafWhoseOutdatedVersionThePrimaryUnlinked) {
  std::vector<Bytes> keys(200);
  commit_transaction(0, [&](TreeStore& store) {
    const sql::Table table = sql::build_table(sql::find_table_record(store, "payments").value());
    const Bytes note(100, 'n');
    for (size_t index = 0; index < keys.size(); ++index) {
      const sql::Value row[] = {sql::Value::make_integer(static_cast<int64_t>(10 + index)),
                                sql::Value::make_bytes(note)};
      Bytes value;
      sql::encode_row_key(table, row, keys[index]);
      sql::encode_row_value(table, row, value);
      store.put_row(tree, keys[index], value);
    }
  });
  PageId leaf_id;
  size_t row_count = 0;
  Bytes record = pages.run_transaction(0, [&] {
    const NodeLocation leaf = find_node(pages.get_context(), tree, {keys.back()});
    leaf_id = leaf.page_id;
    row_count = Node(*leaf.page).get_entry_count();
    TreeStore store(pages.get_context());
    for (const Bytes& key : std::span(keys).last(row_count)) store.erase_row(tree, key);
  });
  ASSERT_LT(row_count, keys.size());
  ByteSpan bytes = record;
  for (ByteSpan changes = take_record(bytes).changes; !changes.empty();) {
    const size_t offset = changes.data() - record.data() + offsetof(PageChangeHeader, previous_scn);
    if (take_page_change(changes).header.page_id == leaf_id) store_unaligned(&record[offset], Scn{1});
  }
  append_record(0, record);
  std::stringstream lines;
  ASSERT_TRUE(export_changed_rows(*client, "a", open_site_redo(*client, "a").value(), {}, {7}, lines));
  const auto is_row = [](const json& line) { return line["type"] == "row"; };
  EXPECT_EQ(std::ranges::count_if(parse_lines(lines), is_row), 204);
}

TEST_F(RedoExportTest, OmitsTheRedoAfterAnAdoptedCut) {
  const EpochCut cut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{2}}}};
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, cut, file, true));
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(3, 5));
}

TEST_F(RedoExportTest, MarksATransactionWithoutItsDependenciesAsVoid) {
  dependencies[1] = {100};
  commit_transaction(0, [](TreeStore& store) { store.bump_catalog_stamp(); });
  EXPECT_THAT(get_scns(dump_transactions({})), ElementsAre(1, 2, 3, 4, 5));
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, std::nullopt, file));
  std::ifstream input(file);
  const std::vector<json> transactions = parse_lines(input);
  EXPECT_EQ(transactions.at(4)["void"], false);
  EXPECT_EQ(transactions.at(5)["void"], true);
}

TEST_F(RedoExportTest, RepeatsAnExportButNeverReplacesAnotherOne) {
  const EpochCut cut{{1}, {ends[2], ends[5]}, {{Scn{2}, Scn{5}}}};
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, cut, file));
  ASSERT_TRUE(export_dropped_tail(*client, "a", view.record.revision, cut, file));
  const EpochCut other_cut{{1}, {ends[4], ends[5]}, {{Scn{2}, Scn{2}}}};
  const Result<DroppedTail> other_tail =
      export_dropped_tail(*client, "a", view.record.revision, other_cut, file);
  ASSERT_FALSE(other_tail);
  EXPECT_EQ(other_tail.error().code, ErrorCode::kConflict);
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(4, 5));
}

TEST_F(RedoExportTest, ExportsEverythingWithoutLimit) {
  EXPECT_EQ(
      export_dropped_tail(*client, "a", view.record.revision, std::nullopt, file).value().transaction_count,
      5);
}

TEST_F(RedoExportTest, ExportsReadableTransactionsAndNamesDamagedRange) {
  std::fstream(config.credentials.directory.parent_path() / "a" / "redo-000000")
          .seekp(static_cast<std::streamoff>(ends[2].offset.value))
      << "damage";
  const EpochCut cut{{1}, {ends[2], ends[3]}, {{Scn{2}, Scn{3}}}};
  const DroppedTail tail = export_dropped_tail(*client, "a", view.record.revision, cut, file).value();
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(5));
  EXPECT_THAT(tail.describe_missing_redo(),
              testing::ContainsRegex("thread 1 after SCN 2 .* up to SCN 4 .* damaged"));
}

TEST_F(RedoExportTest, ExportsTheFramesAfterADamagedOne) {
  commit_transaction(0, [](TreeStore& store) { store.bump_catalog_stamp(); });
  std::fstream(config.credentials.directory.parent_path() / "a" / "redo-000000")
          .seekp(static_cast<std::streamoff>(ends[2].offset.value))
      << "damage";
  const DroppedTail tail =
      export_dropped_tail(*client, "a", view.record.revision, std::nullopt, file).value();
  std::ifstream input(file);
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(1, 2, 3, 5, 6));
  EXPECT_THAT(tail.describe_missing_redo(), testing::ContainsRegex("after SCN 2 .* up to SCN 5 .* damaged"));
}

TEST_F(RedoExportTest, RecoversACatalogWhosePagesHaveDifferentAges) {
  const auto store_root = [&] {
    Page root = pages.get_committed_page(kCatalogTree.root)->page;
    seal_page(root, kDatabaseId, kCatalogTree.root);
    const Checkpoint checkpoint{{3}, {ends[2], ends[3]}, root.header.scn};
    ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, checkpoint}));
    const SharedBytes image{Bytes(get_object_bytes(root))};
    ASSERT_TRUE(send_request("a", WritePages{view.applier.token, false, {kCatalogTree.root}, image}));
  };
  // The stored root then leads to leaves that only the redo has.
  commit_transaction(0, [](TreeStore& store) {
    for (char name = 'a'; name < 'p'; ++name)
      ASSERT_TRUE(store.insert_derived_row(kCatalogTree, Bytes{'\0', 'i', name}, Bytes(1000, 'x')));
  });
  store_root();
  EXPECT_EQ(dump_transactions({.first_scn = {5}}).at(0)["changes"][0]["table"], "payments");
}

TEST_F(RedoExportTest, FailsIfADroppedRowHasNoDefinition) {
  ASSERT_TRUE(send_request("a", WriteCheckpoint{view.applier.token, {{3}, {ends[2], ends[3]}}}));
  const EpochCut cut{{1}, {ends[4], ends[3]}, {{Scn{4}, Scn{3}}}};
  const Result<DroppedTail> tail = export_dropped_tail(*client, "a", view.record.revision, cut, file);
  ASSERT_FALSE(tail);
  EXPECT_THAT(tail.error().message, HasSubstr("table definition of 1 dropped rows"));
  EXPECT_FALSE(std::filesystem::exists(file));
  std::ifstream input(file.string() + ".incomplete");
  EXPECT_THAT(get_scns(parse_lines(input)), ElementsAre(5));
}

TEST_F(RedoExportTest, WritesNoFileAfterTheSiteRecordHasChanged) {
  const auto tail = export_dropped_tail(*client, "a", view.record.revision - 1, std::nullopt, file);
  ASSERT_FALSE(tail);
  EXPECT_EQ(tail.error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(std::filesystem::exists(file));
}

TEST_F(RedoExportTest, WritesNoFileWhenNothingIsDropped) {
  const EpochCut cut{{1}, {ends[4], ends[5]}, dependencies};
  EXPECT_EQ(export_dropped_tail(*client, "a", view.record.revision, cut, file).value().transaction_count, 0);
  EXPECT_FALSE(std::filesystem::exists(file));
}

}  // namespace
}  // namespace redoguard
