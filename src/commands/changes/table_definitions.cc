#include "commands/changes/table_definitions.h"

#include <spdlog/spdlog.h>

#include "commands/changes/transaction_assembler.h"
#include "query/sql/catalog/catalog.h"
#include "query/tree/annotation.h"
#include "query/tree/page_allocator.h"
#include "query/tree/snapshot_page_access.h"

namespace redoguard {
namespace {

// The pages of the catalog tree, to which redo can be applied as in a recovery.
class CatalogPages {
 public:
  explicit CatalogPages(const RedoSource& source) : source_(source) {}

  // Ends at the first page that is damaged or does not match its parent.
  void read_catalog(absl::FunctionRef<void(TreeStore&)> read_rows) {
    const auto fetch_pages = [this](std::span<const PageId> page_ids) {
      std::vector<SnapshotPagePointer> pages;
      for (const PageId page_id : page_ids) {
        const auto [entry, is_new] = pages_.try_emplace(page_id);
        std::optional<Page>& page = entry->second;
        if (is_new) page = source_.read_page(page_id);
        pages.push_back(page ? std::make_shared<SnapshotPage>(SnapshotPage{*page}) : nullptr);
      }
      return pages;
    };
    try {
      SnapshotPageAccess pages(fetch_pages, source_.status.view.record.configuration.stream_count, 0);
      TreeStore store(pages.get_context());
      read_rows(store);
    } catch (const TreeError& error) {
      spdlog::debug("the catalog is incomplete: {}", error.what());
    }
  }

  std::vector<Bytes> list_rows() {
    std::vector<Bytes> rows;
    read_catalog([&](TreeStore& store) {
      sql::visit_table_records(store, [&](ByteSpan value) { rows.emplace_back(value); });
    });
    return rows;
  }

  // Changes the pages that have been read, and those that the record formats for the catalog.
  void apply_record(Record record) {
    while (!record.changes.empty()) {
      const PageChange change = take_page_change(record.changes);
      const auto entry = pages_.find(change.header.page_id);
      if (change.header.is_format != 0) {
        Page page{};
        std::ignore = apply_page_change(page, change, record.header.scn);
        if (entry != pages_.end() || load_field<uint64_t>(page, kTreeStampOffset) == kCatalogTree.stamp)
          pages_[change.header.page_id] = page;
      } else if (entry != pages_.end() && entry->second) {
        std::ignore = apply_page_change(*entry->second, change, record.header.scn);
      }
    }
  }

  [[nodiscard]] size_t get_page_count() const { return pages_.size(); }

 private:
  const RedoSource& source_;
  std::map<PageId, std::optional<Page>> pages_;  // Empty if damaged.
};

void append_old_definitions(ByteSpan record, std::vector<Bytes>& definitions) {
  for (RowChange& change :
       decode_row_changes(take_record(record), kCatalogTree.stamp).value_or(std::vector<RowChange>())) {
    if (change.old_value) definitions.push_back(std::move(*change.old_value));
  }
}

}  // namespace

std::vector<Bytes> read_stored_definitions(const RedoSource& source) {
  return CatalogPages(source).list_rows();
}

RoleNameHistory::Names read_stored_role_names(const RedoSource& source) try {
  RoleNameHistory::Names names;
  CatalogPages(source).read_catalog([&](TreeStore& store) { names = list_role_names(store); });
  return names;
} catch (const sql::SqlError& error) {
  // A long row can have overflow pages of different ages.
  spdlog::debug("the stored roles are unreadable: {}", error.what());
  return {};
}

Result<std::vector<Bytes>> recover_definitions(const RedoSource& source, std::vector<StreamExtent> ranges) {
  CatalogPages catalog(source);
  std::vector<Bytes> old_definitions;
  // A recovered page can lead to a further stored page, which needs the redo too.
  while (true) {
    const size_t recovered_page_count = catalog.get_page_count();
    std::vector<Bytes> definitions = catalog.list_rows();
    if (catalog.get_page_count() == recovered_page_count) {
      definitions.insert(definitions.end(), old_definitions.rbegin(), old_definitions.rend());
      return definitions;
    }
    // An open site may have written the pages after `source.status` was taken.
    const Result<StorageStatus> status = source.fetch_status ? source.fetch_status() : source.status;
    if (!status) return tl::unexpected(status.error());
    for (StreamIndex stream = 0; stream < std::min(ranges.size(), status->streams.size()); ++stream)
      ranges[stream].tail = status->streams[stream].tail;
    old_definitions.clear();
    TransactionAssembler assembler(source);
    const auto visit_record = [&](const MergedRecord& record) -> Result<bool> {
      if (record.scn > std::max(status->checkpoint.scn, status->checkpoint.page_scn_limit)) return false;
      if (ByteSpan bytes = record.bytes; !record.is_void && record.scn > source.status.checkpoint.scn)
        catalog.apply_record(take_record(bytes));
      if (!assembler.add_record(record) || !is_schema_change(record.bytes)) return true;
      return assembler.assemble_record(record).map([&](const MergedRecord& transaction) {
        append_old_definitions(transaction.bytes, old_definitions);
        return true;
      });
    };
    const Result<> outcome = read_merged_redo(source, ranges, visit_record, [](const auto&...) {});
    if (!outcome) return tl::unexpected(outcome.error());
  }
}

}  // namespace redoguard
