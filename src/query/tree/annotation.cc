#include "query/tree/annotation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "query/tree/node.h"
#include "query/tree/stored_value.h"

namespace redoguard {
namespace {

// Followed by the key and the stored value.
struct [[gnu::packed]] AnnotationHeader {
  RowOperation operation;
  uint64_t tree_stamp;
  uint16_t key_size;
  uint16_t value_size;
};
static_assert(sizeof(AnnotationHeader) == 13);

// The bytes that one record writes, laid over zero pages.
class WrittenPages {
 public:
  explicit WrittenPages(const Record& record) {
    for (ByteSpan changes = record.changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      changes_[change.header.page_id] = change;
    }
  }

  const Page* find_page(PageId page_id) {
    const auto found = changes_.find(page_id);
    if (found == changes_.end()) return nullptr;
    std::unique_ptr<Page>& page = pages_[page_id];
    if (page == nullptr) {
      page = std::make_unique<Page>();
      found->second.header.is_format = 1;
      std::ignore = apply_page_change(*page, found->second, Scn{});
    }
    return page.get();
  }

  // The stored value of a row in a leaf that the record holds in full. Splits and merges keep a row in such
  // leaves, because they write all of the node that it moves to.
  ByteSpan get_stored_value(uint64_t tree_stamp, ByteSpan key) {
    if (rows_.empty()) {
      for (const auto& [page_id, change] : changes_) collect_rows(*find_page(page_id));
    }
    const auto found = rows_.find(std::pair(tree_stamp, key));
    if (found == rows_.end()) throw TreeError(ErrorCode::kCorruption, "the record lacks an inserted row");
    return found->second;
  }

 private:
  // Only a write of the whole node sets the page type.
  void collect_rows(const Page& page) {
    const Node leaf(page);
    if (load_field<PageType>(page, 0) != PageType::kNode || leaf.get_level() != 0) return;
    if (!leaf.are_entries_in_bounds())
      throw TreeError(ErrorCode::kCorruption, "the record has a malformed leaf");
    for (size_t index = 0; index < leaf.get_entry_count(); ++index) {
      const Entry entry = leaf.get_entry(index);
      rows_[{load_field<uint64_t>(page, kTreeStampOffset), entry.key}] = entry.value;
    }
  }

  absl::flat_hash_map<std::pair<uint64_t, ByteSpan>, ByteSpan> rows_;
  absl::flat_hash_map<PageId, PageChange> changes_;
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> pages_;
};

// Replaces each stored value with the value. The record holds only the final bytes of each page, so an
// omitted value or an overflow value is known only if no later change touches its row.
void resolve_values(const Record& record, std::vector<RowChange>& changes) {
  WrittenPages pages(record);
  absl::flat_hash_set<std::pair<uint64_t, ByteSpan>> changed_rows;
  absl::flat_hash_set<uint64_t> dropped_trees;
  for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
    if (change->operation == RowOperation::kDropTree) dropped_trees.insert(change->tree_stamp);
    const bool is_final = changed_rows.emplace(change->tree_stamp, change->key).second &&
                          !dropped_trees.contains(change->tree_stamp);
    if (is_final && change->operation == RowOperation::kInsert && !change->value) {
      change->value = pages.get_stored_value(change->tree_stamp, change->key);
    }
    if (!change->value) continue;
    std::optional<ByteSpan> value;
    Bytes buffer;
    if (is_final || is_inline_value(*change->value)) {
      value = resolve_value(
          *change->value, buffer, [&](PageId page_id) { return pages.find_page(page_id); }, [](auto) {});
      if (!value) throw TreeError(ErrorCode::kCorruption, "the record lacks an overflow page");
    }
    change->value = std::optional<Bytes>(value);
  }
}

}  // namespace

void annotate_row_change(const RunContext& run, RowOperation operation, const TreeId& tree, ByteSpan key,
                         ByteSpan stored_value) {
  char encoded[sizeof(AnnotationHeader) + kMaxKeySize + 1 + kMaxInlineValueSize];
  store_unaligned(encoded, AnnotationHeader{operation, tree.stamp, static_cast<uint16_t>(key.size()),
                                            static_cast<uint16_t>(stored_value.size())});
  const char* end =
      std::ranges::copy(stored_value, std::ranges::copy(key, encoded + sizeof(AnnotationHeader)).out).out;
  run.changes.append_annotation({encoded, end});
}

Result<std::vector<RowChange>> decode_row_changes(const Record& record) {
  std::vector<RowChange> changes;
  for (ByteSpan input = record.annotation; !input.empty();) {
    const auto header = input.size() < sizeof(AnnotationHeader)
                            ? AnnotationHeader{}
                            : load_unaligned<AnnotationHeader>(input.data());
    const size_t size = sizeof(header) + header.key_size + header.value_size;
    if (size > input.size() || header.operation < RowOperation::kInsert ||
        header.operation > RowOperation::kDropTree) {
      return make_error(ErrorCode::kCorruption, "malformed annotation: scn={} remaining_size={}",
                        record.header.scn, input.size());
    }
    RowChange& change = changes.emplace_back(
        RowChange{header.operation, header.tree_stamp, Bytes(input.substr(sizeof(header), header.key_size))});
    if (header.value_size != 0) change.value = input.substr(size - header.value_size, header.value_size);
    input.remove_prefix(size);
  }
  try {
    resolve_values(record, changes);
  } catch (const TreeError& error) {
    return make_error(error.get_code(), "malformed annotation: scn={}: {}", record.header.scn, error.what());
  }
  return changes;
}

}  // namespace redoguard
