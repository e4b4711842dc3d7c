#include "query/tree/annotation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "common/base/serialization.h"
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

// The keys of consecutive entries with this operation, concatenated, are the old value of the next change.
constexpr RowOperation kOldValueOperation{6};
// The key of an entry with this operation is an EncodedRelocation, or empty. The values of those without a
// key, concatenated, are encoded CatalogRowChanges. Release 0.7.0 skips these, whereas it refuses a new
// operation.
constexpr RowOperation kRelocationOperation{7};
// An entry with this operation has no AnnotationHeader: only a size byte and the name of the user follow.
constexpr RowOperation kUserOperation{8};
// The keys of the entries with this operation, concatenated, are statement texts that each end with a zero
// byte.
constexpr RowOperation kStatementOperation{9};

struct EncodedRelocation {
  RedoOffset old_offset;
  RedoOffset new_offset;
  StreamIndex old_stream;
  StreamIndex new_stream;
};
static_assert(sizeof(EncodedRelocation) == 24);

struct AnnotationEntry {
  RowOperation operation;
  uint64_t tree_stamp;
  ByteSpan key;
  ByteSpan stored_value;
};

// Removes the first entry from `input`. Empty if there is none, or if it is malformed.
std::optional<AnnotationEntry> take_entry(ByteSpan& input) {
  if (input.size() >= 2 && input.starts_with(static_cast<char>(kUserOperation))) {
    const size_t name_size = static_cast<uint8_t>(input[1]);
    if (2 + name_size > input.size()) return std::nullopt;
    const AnnotationEntry entry{kUserOperation, 0, input.substr(2, name_size), {}};
    input.remove_prefix(2 + name_size);
    return entry;
  }
  if (input.size() < sizeof(AnnotationHeader)) return std::nullopt;
  const auto header = load_unaligned<AnnotationHeader>(input.data());
  const size_t size = sizeof(header) + header.key_size + header.value_size;
  if (size > input.size() || header.operation < RowOperation::kInsert ||
      header.operation > kStatementOperation)
    return std::nullopt;
  const AnnotationEntry entry{header.operation, header.tree_stamp,
                              input.substr(sizeof(header), header.key_size),
                              input.substr(size - header.value_size, header.value_size)};
  input.remove_prefix(size);
  return entry;
}

// Takes the place of an insert's stored value, whose first byte is a depth and so never equals kTag.
struct [[gnu::packed]] EntryPosition {
  static constexpr char kTag = '\xFF';

  char tag = kTag;
  uint16_t offset;
  uint64_t page;
};
static_assert(sizeof(EntryPosition) == 11);

// The bytes that one record writes, laid over zero pages.
class WrittenPages {
 public:
  explicit WrittenPages(const Record& record) {
    for (ByteSpan changes = record.changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      changes_[change.header.page_id].push_back(change);
    }
  }

  const Page* find_page(PageId page_id) {
    const auto found = changes_.find(page_id);
    if (found == changes_.end()) return nullptr;
    std::unique_ptr<Page>& page = pages_[page_id];
    if (page == nullptr) {
      page = std::make_unique<Page>();
      for (PageChange& change : found->second) {
        change.header.previous_scn = {};
        std::ignore = apply_page_change(*page, change, Scn{});
      }
    }
    return page.get();
  }

  // Empty if the record lacks a page of the value.
  std::optional<Bytes> resolve_stored_value(ByteSpan stored_value) {
    Bytes buffer;
    return std::optional<Bytes>(resolve_value(
        stored_value, buffer, [this](PageId page_id) { return find_page(page_id); }, [](auto) {}));
  }

  // The stored value of an inserted row. `position` is its EntryPosition, or empty. The row is still there
  // unless a compaction, split or merge has moved it, and those write all of the leaf that it moves to.
  ByteSpan get_stored_value(uint64_t tree_stamp, ByteSpan key, ByteSpan position) {
    if (!std::exchange(has_collected_rows_, true)) {
      for (const auto& [page_id, change] : changes_) collect_rows(*find_page(page_id));
    }
    if (const auto found = rows_.find(std::pair(tree_stamp, key)); found != rows_.end()) return found->second;
    const std::optional<Entry> entry = position.size() == sizeof(EntryPosition)
                                           ? find_entry(load_unaligned<EntryPosition>(position.data()))
                                           : std::nullopt;
    if (!entry || entry->key != key)
      throw TreeError(ErrorCode::kCorruption, "the record lacks an inserted row");
    return entry->value;
  }

 private:
  std::optional<Entry> find_entry(const EntryPosition& position) {
    const Page* page = find_page({position.page});
    const size_t key_offset = position.offset + sizeof(EntryHeader);
    if (page == nullptr || key_offset > kPageBodySize) return std::nullopt;
    const auto header = load_field<EntryHeader>(*page, position.offset);
    if (key_offset + header.key_size + header.value_size > kPageBodySize) return std::nullopt;
    const char* key = page->body + key_offset;
    return Entry{{key, header.key_size}, {key + header.key_size, header.value_size}};
  }

  // Only a write of the whole node sets the page type.
  void collect_rows(const Page& page) {
    const Node leaf(page);
    if (!is_page_with_rows(page)) return;
    if (!leaf.are_entries_in_bounds())
      throw TreeError(ErrorCode::kCorruption, "the record has a malformed leaf");
    for (size_t index = 0; index < leaf.get_entry_count(); ++index) {
      const Entry entry = leaf.get_entry(index);
      rows_[{load_field<uint64_t>(page, kTreeStampOffset), entry.key}] = entry.value;
    }
  }

  absl::flat_hash_map<std::pair<uint64_t, ByteSpan>, ByteSpan> rows_;
  bool has_collected_rows_ = false;
  // A page has two changes if a part has formatted it and the final record changes it again.
  absl::flat_hash_map<PageId, absl::InlinedVector<PageChange, 1>> changes_;
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> pages_;
};

// Replaces each stored value with the value. The record holds only the final bytes of each page, so an
// omitted value or an overflow value is known only if no later change touches its row.
void resolve_values(const Record& record, std::vector<RowChange>& changes) {
  const auto pages = std::make_shared<WrittenPages>(record);
  absl::flat_hash_set<std::pair<uint64_t, ByteSpan>> changed_rows;
  absl::flat_hash_set<uint64_t> dropped_trees;
  for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
    if (change->operation == RowOperation::kDropTree) dropped_trees.insert(change->tree_stamp);
    const bool is_final = changed_rows.emplace(change->tree_stamp, change->key).second &&
                          !dropped_trees.contains(change->tree_stamp);
    if (change->operation == RowOperation::kInsert &&
        (!change->value || change->value->starts_with(EntryPosition::kTag))) {
      const Bytes position = std::exchange(change->value, std::nullopt).value_or("");
      if (is_final) change->value = pages->get_stored_value(change->tree_stamp, change->key, position);
    }
    if (change->value && !is_final && !is_inline_value(*change->value)) change->value.reset();
    if (!change->value) continue;
    change->value = pages->resolve_stored_value(*change->value);
    if (!change->value) throw TreeError(ErrorCode::kCorruption, "the record lacks an overflow page");
    change->read_overflow_value = [pages](ByteSpan stored_value) -> std::optional<Bytes> {
      try {
        return pages->resolve_stored_value(stored_value);
      } catch (const TreeError&) {
        return std::nullopt;
      }
    };
  }
}

}  // namespace

void annotate_row_change(const RunContext& run, RowOperation operation, const TreeId& tree, ByteSpan key,
                         ByteSpan stored_value) {
  char encoded[sizeof(AnnotationHeader) + kMaxKeySize + 1 + kMaxInlineValueSize];
  store_unaligned(encoded, AnnotationHeader{operation, tree.stamp, static_cast<uint16_t>(key.size()),
                                            static_cast<uint16_t>(stored_value.size())});
  char* end = encoded + sizeof(AnnotationHeader);
  end += key.copy(end, key.size());
  end += stored_value.copy(end, stored_value.size());
  run.changes.append_annotation({encoded, end});
}

void annotate_user_name(const RunContext& run, ByteSpan user_name) {
  if (user_name.empty()) return;
  char encoded[2 + UINT8_MAX];
  const size_t name_size = user_name.copy(encoded + 2, UINT8_MAX);
  encoded[0] = static_cast<char>(kUserOperation);
  encoded[1] = static_cast<char>(name_size);
  run.changes.append_annotation({encoded, 2 + name_size});
}

ByteSpan find_user_name(const Record& record) {
  ByteSpan input = record.annotation;
  while (const std::optional<AnnotationEntry> entry = take_entry(input)) {
    if (entry->operation == kUserOperation) return entry->key;
  }
  return {};
}

void annotate_statement(const RunContext& run, std::string_view text) {
  const Bytes terminated_text = Bytes(text) + '\0';
  for (size_t offset = 0; offset < terminated_text.size(); offset += kMaxKeySize)
    annotate_row_change(run, kStatementOperation, kCatalogTree,
                        ByteSpan(terminated_text).substr(offset, kMaxKeySize));
}

std::vector<std::string> list_statements(const Record& record) {
  std::vector<std::string> statements;
  std::string text;
  ByteSpan input = record.annotation;
  while (const std::optional<AnnotationEntry> entry = take_entry(input)) {
    if (entry->operation != kStatementOperation || !text.append(entry->key).ends_with('\0')) continue;
    text.pop_back();
    statements.push_back(std::exchange(text, {}));
  }
  return statements;
}

void annotate_catalog_row_change(const RunContext& run, const CatalogRowChange& change) {
  const Bytes encoded = encode_value(change);
  for (size_t offset = 0; offset < encoded.size(); offset += kMaxInlineValueSize)
    annotate_row_change(run, kRelocationOperation, kCatalogTree, {},
                        ByteSpan(encoded).substr(offset, kMaxInlineValueSize));
}

Result<std::vector<CatalogRowChange>> decode_catalog_row_changes(const Record& record) {
  std::vector<CatalogRowChange> changes;
  Bytes encoded;
  ByteSpan input = record.annotation;
  while (const std::optional<AnnotationEntry> entry = take_entry(input)) {
    if (entry->operation == kRelocationOperation && entry->key.empty()) encoded.append(entry->stored_value);
  }
  for (Decoder decoder(encoded); decoder.get_remaining_size() > 0;) {
    decoder.read_value(changes.emplace_back());
    if (decoder.is_truncated())
      return make_error(ErrorCode::kCorruption, "malformed catalog annotation: scn={}", record.header.scn);
  }
  return changes;
}

void annotate_old_value(const RunContext& run, const TreeId& tree, ByteSpan value) {
  for (size_t offset = 0; offset < value.size(); offset += kMaxKeySize)
    annotate_row_change(run, kOldValueOperation, tree, value.substr(offset, kMaxKeySize));
}

void annotate_value_relocation(const RunContext& run, const TreeId& tree, const RelocationEntry& relocation) {
  const auto& [old_position, new_position] = relocation;
  const EncodedRelocation encoded{old_position.offset, new_position.offset, old_position.stream,
                                  new_position.stream};
  annotate_row_change(run, kRelocationOperation, tree, get_object_bytes(encoded));
}

std::vector<RelocationEntry> list_value_relocations(const Record& record) {
  std::vector<RelocationEntry> relocations;
  ByteSpan input = record.annotation;
  while (const std::optional<AnnotationEntry> entry = take_entry(input)) {
    if (entry->operation != kRelocationOperation || entry->key.size() != sizeof(EncodedRelocation)) continue;
    const auto encoded = load_unaligned<EncodedRelocation>(entry->key.data());
    relocations.push_back(
        {{encoded.old_stream, encoded.old_offset}, {encoded.new_stream, encoded.new_offset}});
  }
  return relocations;
}

void annotate_inserted_entry(const RunContext& run, const TreeId& tree, const NodeEditor& leaf, size_t index,
                             bool is_new_page) {
  const Entry entry = leaf.get_entry(index);
  if (is_new_page) return annotate_row_change(run, RowOperation::kInsert, tree, entry.key);
  const EntryPosition position{.offset = static_cast<uint16_t>(leaf.get_entry_offset(index)),
                               .page = leaf.get_page_id().value};
  annotate_row_change(run, RowOperation::kInsert, tree, entry.key,
                      entry.value.size() > 2 * sizeof(position) ? get_object_bytes(position) : entry.value);
}

Result<std::vector<RowChange>> decode_row_changes(const Record& record, std::optional<uint64_t> tree_stamp) {
  std::vector<RowChange> changes;
  std::optional<Bytes> old_value;
  for (ByteSpan input = record.annotation; !input.empty();) {
    const std::optional<AnnotationEntry> entry = take_entry(input);
    if (!entry) {
      return make_error(ErrorCode::kCorruption, "malformed annotation: scn={} remaining_size={}",
                        record.header.scn, input.size());
    }
    if (entry->operation >= kRelocationOperation ||
        tree_stamp.value_or(entry->tree_stamp) != entry->tree_stamp)
      continue;
    if (entry->operation == kOldValueOperation) {
      (old_value ? *old_value : old_value.emplace()).append(entry->key);
    } else {
      RowChange& change =
          changes.emplace_back(RowChange{entry->operation, entry->tree_stamp, Bytes(entry->key)});
      if (!entry->stored_value.empty()) change.value = entry->stored_value;
      change.old_value.swap(old_value);
    }
  }
  try {
    resolve_values(record, changes);
  } catch (const TreeError& error) {
    return make_error(error.get_code(), "malformed annotation: scn={}: {}", record.header.scn, error.what());
  }
  return changes;
}

}  // namespace redoguard
