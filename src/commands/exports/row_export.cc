#include "commands/exports/row_export.h"

#include <absl/strings/escaping.h>

#include <deque>
#include <set>

#include "cluster/control/site_status.h"
#include "commands/changes/json_descriptions.h"
#include "commands/changes/table_definitions.h"
#include "commands/exports/recovered_pages.h"
#include "query/collector/reference_scan.h"
#include "query/tree/bucket_directory.h"
#include "query/tree/stored_value.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

struct ExportState {
  bool has_copied_pages = false;      // See RecoveredPages.
  std::vector<bool> is_page_visited;  // By page identifier.
  uint64_t lost_value_count = 0;
  std::string first_damage;  // Of a page.
};

std::string describe_damaged_page(PageId page_id) { return fmt::format("damaged page: page_id={}", page_id); }

// By table name. It omits those that cannot be read.
std::map<std::string, TreeId> fetch_primary_trees(BlockingClient& client, const RedoSource& source) {
  const std::optional<ClusterRecord> record =
      decode_site_status(source.status).value_or(SiteStatus{}).control.newest_record;
  if (!record) return {};
  const Result<RedoSource> primary = open_site_redo(client, record->configuration.primary_site);
  if (!primary || primary->name == source.name) return {};
  std::map<std::string, TreeId> trees;
  for (const Bytes& value : read_stored_definitions(*primary)) {
    const sql::TableRecord table = sql::decode_table_record(value);
    trees[table.definition.name] = table.tree;
  }
  return trees;
}

// Prints each run of changed leaves between the unchanged rows around it, which shows the deleted keys too.
class TableExporter {
 public:
  TableExporter(SnapshotPageAccess& pages, const RedoSource& source, Scn kept_scn, ByteSpan catalog_value,
                std::ostream& output, ExportState& state)
      : pages_(pages),
        source_(source),
        kept_scn_(kept_scn),
        record_(sql::decode_table_record(catalog_value)),
        output_(output),
        state_(state) {
    if (const Result<> result = decoder_.add_catalog_row(catalog_value); !result)
      throw TreeError(result.error().code, result.error().message);
  }

  void export_table(Scn scn, const std::map<PageId, SnapshotPagePointer>& diverged_pages) {
    for (const auto& [page_id, version] : diverged_pages) {
      if (is_table_page(version->page, PageType::kRows) || is_table_page(version->page, PageType::kDirectory))
        diverged_bucket_pages_.emplace(page_id, version);
      if (!is_table_page(version->page, PageType::kNode)) continue;
      if (const Node node(version->page); node.get_level() == 0) {
        diverged_leaves_.emplace(node.get_lower_fence(), node);
      } else {
        unvisited_diverged_ids_.insert(page_id);
      }
    }
    Json fields{{"scn", scn.value}, {"definition", describe_definition(record_.definition)}};
    if (state_.has_copied_pages) fields["has_copied_pages"] = true;
    write_line("table", fields);
    visit_node(record_.tree.root, std::nullopt);
    while (!diverged_leaves_.empty()) export_next_diverged_leaf();
    for (const PageId page_id : unvisited_diverged_ids_)
      write_damage(fmt::format("the primary has unlinked an outdated inner node: page_id={}", page_id));
    for (const auto& [page_id, version] : diverged_bucket_pages_) {
      write_damage(fmt::format("the primary has changed an outdated page of a bucket: page_id={}", page_id));
      export_unlinked_page(version->page);
    }
    if (covered_end_) report_key_gap();
    if (is_in_range_) write_line("range_end", Json::object());
  }

  // `page` was not reached from the root, so it is unknown whether its rows are current.
  void export_unlinked_page(const Page& page) {
    const Node leaf(page);
    if (page.header.scn <= kept_scn_ || !is_page_with_rows(page) ||
        !is_table_page(page, load_field<PageType>(page, 0)))
      return;
    for (size_t index = 0; index < leaf.get_entry_count(); ++index) {
      try {
        Scn scn;
        const Entry entry = leaf.get_entry(index);
        write_row("unlinked_row", entry, describe_key(entry, decode_entry(entry, {}, scn)));
      } catch (const TreeError& error) {
        if (error.get_code() != ErrorCode::kCorruption) throw;
        write_line("unreadable", {{"reason", error.what()}});
      }
    }
  }

 private:
  // The rows of a leaf, with those of its bucket. A row can be deleted from any page of a bucket, so they all
  // count as changed if one page has changed.
  struct LeafRows {
    std::deque<Page> pages;
    std::set<PageId> page_ids;
    std::vector<Entry> entries;  // In key order.
    Scn scn;
  };

  const Page& read_intact_page(PageId page_id) {
    const Page* page = pages_.read_page(page_id);
    if (page == nullptr) throw TreeError(ErrorCode::kCorruption, describe_damaged_page(page_id));
    return *page;
  }

  // Rethrows the current exception, which is `error`, unless it reports damage.
  void record_damage(const TreeError& error) {
    if (error.get_code() != ErrorCode::kCorruption) throw;
    write_damage(error.what());
  }

  void write_damage(const std::string& reason) {
    if (state_.first_damage.empty()) state_.first_damage = reason;
    begin_range();
    write_line("unreadable", {{"reason", reason}});
  }

  [[nodiscard]] bool is_table_page(const Page& page, PageType type) const {
    return load_field<PageType>(page, 0) == type &&
           load_field<uint64_t>(page, kTreeStampOffset) == record_.tree.stamp &&
           (type == PageType::kDirectory || Node(page).are_entries_in_bounds());
  }

  void mark_page_visited(PageId page_id) {
    if (page_id.value >= state_.is_page_visited.size()) state_.is_page_visited.resize(2 * page_id.value + 1);
    state_.is_page_visited[page_id.value] = true;
  }

  void read_leaf_rows(const Node& leaf, LeafRows& rows) {
    rows.entries = leaf.get_content().entries;
    rows.scn = leaf.get_page().header.scn;
    if (!leaf.is_bucket_head()) return;
    add_bucket_page(leaf.get_directory_id(), PageType::kDirectory, rows);
    std::ranges::sort(rows.entries, {}, &Entry::key);
    // Pages of two histories can list each other without a visible contradiction.
    if (state_.has_copied_pages && rows.scn > kept_scn_)
      write_damage("an interrupted rewind may have unlinked pages of a bucket");
  }

  void add_bucket_page(PageId page_id, PageType type, LeafRows& rows) try {
    const Page& page = rows.pages.emplace_back(read_intact_page(page_id));
    const bool is_visited = !rows.page_ids.insert(page_id).second;
    if (is_visited || !is_table_page(page, type)) {
      throw TreeError(ErrorCode::kCorruption, fmt::format("page_id={} does not match its bucket in table {}",
                                                          page_id, record_.definition.name));
    }
    mark_page_visited(page_id);
    rows.scn = std::max(rows.scn, page.header.scn);
    if (type == PageType::kRows) {
      std::ranges::copy(Node(page).get_content().entries, std::back_inserter(rows.entries));
      return;
    }
    const BucketDirectory directory = DirectoryPage(page).decode_directory();
    for (const PageLink& section : directory.sections)
      add_bucket_page(section.page_id, PageType::kDirectory, rows);
    std::vector<PageId> page_ids;
    for (const SortedRun& sorted_run : directory.sorted_runs) {
      for (const PageLink& link : sorted_run.pages) page_ids.push_back(link.page_id);
    }
    pages_.prefetch_pages(page_ids);
    for (const PageId row_page_id : page_ids) add_bucket_page(row_page_id, PageType::kRows, rows);
  } catch (const TreeError& error) {
    rows.scn = kMaxScn;
    record_damage(error);
  }

  void visit_node(PageId page_id, std::optional<int> expected_level) try {
    pages_.release_memory();
    const Page page = read_intact_page(page_id);
    const Node node(page);
    unvisited_diverged_ids_.erase(page_id);
    if (!is_table_page(page, PageType::kNode) ||
        node.get_level() != expected_level.value_or(node.get_level())) {
      throw TreeError(ErrorCode::kCorruption,
                      fmt::format("page_id={} is not a node of table {}", page_id, record_.definition.name));
    }
    mark_page_visited(page_id);
    if (node.get_level() == 0) return visit_leaf(node);
    constexpr size_t kPrefetchPageCount = 64;
    for (size_t index = 0; index < node.get_entry_count() && output_;) {
      std::vector<PageId> children;
      while (children.size() < kPrefetchPageCount && index < node.get_entry_count())
        children.push_back(node.get_child(index++));
      pages_.prefetch_pages(children);
      for (const PageId child : children) visit_node(child, node.get_level() - 1);
    }
  } catch (const TreeError& error) {
    record_damage(error);
  }

  // A copied leaf can have been split or unlinked without its neighbors and its parent.
  void check_fences(const Node& leaf) {
    if (covered_end_ && leaf.get_lower_fence() > *covered_end_) report_key_gap();
    const std::optional<ByteSpan> upper_fence = leaf.get_upper_fence();
    covered_end_ = upper_fence ? std::optional(Bytes(*upper_fence)) : std::nullopt;
  }

  void report_key_gap() {
    if (state_.has_copied_pages) write_damage("an interrupted rewind has unlinked a range of keys");
  }

  void visit_leaf(const Node& leaf) {
    check_fences(leaf);
    LeafRows rows;
    read_leaf_rows(leaf, rows);
    const Scn scn = rows.scn;
    for (const Entry& entry : rows.entries) {
      while (!diverged_leaves_.empty() && diverged_leaves_.begin()->first <= entry.key)
        export_next_diverged_leaf();
      if (diverged_end_ && entry.key >= *diverged_end_) visit_entry(entry, scn);
    }
    if (scn > kept_scn_) begin_range();
  }

  // The primary may have split or unlinked its outdated version, so this one replaces all rows in its fences.
  void export_next_diverged_leaf() {
    const Node leaf = diverged_leaves_.begin()->second;
    diverged_leaves_.erase(diverged_leaves_.begin());
    begin_range();
    LeafRows rows;
    read_leaf_rows(leaf, rows);
    for (const Entry& entry : rows.entries) visit_entry(entry, kMaxScn);
    diverged_end_ = leaf.get_upper_fence();
  }

  // `scn` is that of the leaf, which an update of overflow pages need not change.
  void visit_entry(const Entry& entry, Scn scn) try {
    Json key = describe_key(entry, decode_entry(entry, {}, scn));
    if (scn > kept_scn_) {
      begin_range();
      write_row("row", entry, std::move(key));
    } else {
      if (std::exchange(is_in_range_, false)) write_line("range_end", key);
      unchanged_key_ = std::move(key);
    }
  } catch (const TreeError& error) {
    record_damage(error);
  }

  void begin_range() {
    if (!std::exchange(is_in_range_, true)) write_line("range_start", unchanged_key_);
  }

  void write_row(std::string_view type, const Entry& entry, Json fields) {
    Scn scn;
    const sql::DecodedRow row = decode_entry(entry, std::bind_front(&TableExporter::read_value, this), scn);
    fields["values"] = describe_columns(row.values);
    if (!row.omitted_columns.empty()) fields["omitted_columns"] = row.omitted_columns;
    state_.lost_value_count += row.omitted_columns.size();
    write_line(type, fields);
  }

  [[nodiscard]] std::optional<Bytes> read_value(const ValueReference& reference) const {
    const Result<SharedBytes> value = read_each_value({&reference, 1}, source_.read_values).front();
    return value ? std::optional<Bytes>(value->get_span()) : std::nullopt;
  }

  // Raises `scn` to that of each overflow page of the row.
  sql::DecodedRow decode_entry(const Entry& entry, const sql::ValueReader& value_reader, Scn& scn) {
    const auto read_page = [&](PageId page_id) {
      const Page* page = &read_intact_page(page_id);
      scn = std::max(scn, page->header.scn);
      return page;
    };
    const auto resolve_stored_value = [&](ByteSpan stored_value) {
      Bytes buffer;
      return std::optional<Bytes>(
          resolve_value(stored_value, buffer, read_page,
                        [this](std::span<const PageId> page_ids) { pages_.prefetch_pages(page_ids); }));
    };
    pages_.release_memory();
    const RowChange row{RowOperation::kInsert, record_.tree.stamp, Bytes(entry.key),
                        resolve_stored_value(entry.value), resolve_stored_value};
    return get_value_or_throw(decoder_.decode_row(row, value_reader));
  }

  static Json describe_key(const Entry& entry, const sql::DecodedRow& row) {
    Json fields{{"key", describe_columns(row.key)}};
    if (row.key.empty()) fields["row_id"] = absl::BytesToHexString(Bytes(entry.key));
    return fields;
  }

  void write_line(std::string_view type, const Json& fields) {
    Json line{{"type", type}, {"table", record_.definition.name}};
    line.update(fields);
    output_ << format_json(line) << '\n';
  }

  SnapshotPageAccess& pages_;
  const RedoSource& source_;
  const Scn kept_scn_;
  const sql::TableRecord record_;
  std::ostream& output_;
  ExportState& state_;
  sql::RowDecoder decoder_;
  Json unchanged_key_ = Json::object();  // Of the last row that was not printed.
  bool is_in_range_ = false;
  std::optional<Bytes> covered_end_ = Bytes();  // The upper fence of the last visited leaf.
  // From RecoveredPages::fetch_diverged_pages. The leaves that are not exported yet, by lower fence.
  std::multimap<ByteSpan, Node> diverged_leaves_;
  std::optional<ByteSpan> diverged_end_ = ByteSpan();  // The upper fence of the last exported one.
  std::set<PageId> unvisited_diverged_ids_;            // Of inner nodes.
  std::map<PageId, SnapshotPagePointer> diverged_bucket_pages_;
};

}  // namespace

Result<uint64_t> export_changed_rows(BlockingClient& client, const std::string& site,
                                     const RedoSource& source, Scn kept_scn, Scn scn,
                                     std::ostream& output) try {
  const RecoveredPages recovered_pages(client, site, source, scn);
  SnapshotPageAccess pages(std::bind_front(&RecoveredPages::fetch_pages, &recovered_pages),
                           source.status.streams.size(), 0);
  std::vector<Bytes> catalog_values;
  TreeStore store(pages.get_context());
  sql::visit_table_records(store, [&](ByteSpan value) { catalog_values.emplace_back(value); });
  // A dropped object leaves no row, so only the whole list shows what differs from the primary.
  visit_object_descriptions(store, [&](const Json& description) {
    Json line{{"type", "object"}, {"table", nullptr}};
    line.update(description);
    output << format_json(line) << '\n';
  });
  const std::map<PageId, SnapshotPagePointer> diverged_pages = recovered_pages.fetch_diverged_pages();
  ExportState state{recovered_pages.has_copied_pages()};
  if (pages.is_incomplete()) state.first_damage = describe_damaged_page(pages.get_missing_pages().front());
  const std::map<std::string, TreeId> primary_trees = fetch_primary_trees(client, source);
  std::map<uint64_t, TableExporter> exporters;  // By tree stamp.
  for (const Bytes& value : catalog_values) {
    const sql::TableRecord record = sql::decode_table_record(value);
    const auto primary_tree = primary_trees.find(record.definition.name);
    // A rename changes no leaf, so the unchanged rows may not be those that the primary has under this name.
    const bool may_be_renamed = record.definition_stamp != 0 &&
                                (primary_tree == primary_trees.end() || primary_tree->second != record.tree);
    exporters
        .try_emplace(record.tree.stamp, pages, source, may_be_renamed ? Scn{} : kept_scn, value, output,
                     state)
        .first->second.export_table(scn, diverged_pages);
  }
  if (state.first_damage.empty()) return state.lost_value_count;
  recovered_pages.visit_all_pages([&](PageId page_id, const SnapshotPagePointer& version) {
    const bool is_visited =
        page_id.value < state.is_page_visited.size() && state.is_page_visited[page_id.value];
    const auto exporter = exporters.find(load_field<uint64_t>(version->page, kTreeStampOffset));
    if (!is_visited && !diverged_pages.contains(page_id) && exporter != exporters.end())
      exporter->second.export_unlinked_page(version->page);
  });
  return make_error(ErrorCode::kCorruption, "{}", state.first_damage);
} catch (const TreeError& error) {
  return make_error(error.get_code(), "{}", error.what());
} catch (const sql::SqlError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

}  // namespace redoguard
