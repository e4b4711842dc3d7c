#pragma once

#include <nlohmann/json.hpp>

#include "commands/changes/redo_dump.h"
#include "commands/changes/test_sites.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/table/row_codec.h"
#include "query/tree/testing/memory_pages.h"

namespace redoguard {

// SCN 1 creates a table on stream 1. SCN n from 2 to 5 inserts row n on stream n % 2 + 1.
class TransactionTest : public SiteTest {
 protected:
  using json = nlohmann::json;

  TransactionTest() : view(start_site("a")) {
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
    ends[header.scn.value] = seal_frame(frame,
                                        {.database_id = kDatabaseId,
                                         .epoch = {1},
                                         .last_scn = header.scn,
                                         .time = frame_time,
                                         .stream = stream},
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
    EXPECT_TRUE(dump_redo(open_site_redo(*client, "a").value(), boundary, selection, lines));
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
  ProtectionBoundary boundary = ProtectionBoundary::make_unlimited();
  MemoryPages pages{{.stream_count = kSiteStreamCount}};
  TreeId tree;
  ScnVector dependencies;
  WallTime frame_time;
  std::map<uint64_t, StreamPosition> ends;  // By SCN.
};

}  // namespace redoguard
