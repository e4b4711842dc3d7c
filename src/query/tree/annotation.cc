#include "query/tree/annotation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>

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

// The bytes that one record writes, laid over zero pages. A record can have 3 GiB, so few pages are cached.
class WrittenPages {
 public:
  // With `tree_stamp`, get_stored_value is called only for that tree.
  WrittenPages(const Record& record, std::optional<uint64_t> tree_stamp) : tree_stamp_(tree_stamp) {
    for (ByteSpan changes = record.changes; !changes.empty();) {
      const PageChange change = take_page_change(changes);
      changes_[change.header.page_id].push_back(change);
    }
  }

  // Empty if the record lacks a page of the value.
  std::optional<Bytes> resolve_stored_value(ByteSpan stored_value) {
    limit_cache();
    Bytes buffer;
    return std::optional<Bytes>(resolve_value(
        stored_value, buffer, [this](PageId page_id) { return find_page(page_id); }, [](auto) {}));
  }

  // The stored value of an inserted row. `position` is its EntryPosition, or empty. The row is still there
  // unless a compaction, split or merge has moved it, and those write all of the leaf that it moves to.
  Bytes get_stored_value(uint64_t tree_stamp, ByteSpan key, ByteSpan position) {
    if (!std::exchange(has_collected_rows_, true)) collect_rows();
    limit_cache();
    for (const RowLocation& row :
         std::ranges::equal_range(rows_, hash_row(tree_stamp, key), {}, &RowLocation::hash)) {
      const Page& page = *find_page(row_page_ids_[row.page_index]);
      const Entry entry = Node(page).get_entry(row.entry_index);
      if (entry.key == key && load_field<uint64_t>(page, kTreeStampOffset) == tree_stamp)
        return Bytes(entry.value);
    }
    const std::optional<Entry> entry = position.size() == sizeof(EntryPosition)
                                           ? find_entry(load_unaligned<EntryPosition>(position.data()))
                                           : std::nullopt;
    if (!entry || entry->key != key)
      throw TreeError(ErrorCode::kCorruption, "the record lacks an inserted row");
    return Bytes(entry->value);
  }

 private:
  static constexpr size_t kMaxCachedPageCount = 1024;

  struct RowLocation {
    uint32_t hash;
    uint32_t page_index;  // In `row_page_ids_`.
    uint16_t entry_index;
  };

  static uint32_t hash_row(uint64_t tree_stamp, ByteSpan key) {
    return static_cast<uint32_t>(absl::HashOf(tree_stamp, key));
  }

  // Invalidates the results of find_page.
  void limit_cache() {
    if (pages_.size() > kMaxCachedPageCount) pages_.clear();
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
  void collect_rows() {
    for (const auto& [page_id, change] : changes_) {
      limit_cache();
      const Page& page = *find_page(page_id);
      const auto tree_stamp = load_field<uint64_t>(page, kTreeStampOffset);
      if (!is_page_with_rows(page) || tree_stamp_.value_or(tree_stamp) != tree_stamp) continue;
      const Node leaf(page);
      if (!leaf.are_entries_in_bounds())
        throw TreeError(ErrorCode::kCorruption, "the record has a malformed leaf");
      for (size_t index = 0; index < leaf.get_entry_count(); ++index) {
        rows_.push_back({hash_row(tree_stamp, leaf.get_entry(index).key),
                         static_cast<uint32_t>(row_page_ids_.size()), static_cast<uint16_t>(index)});
      }
      row_page_ids_.push_back(page_id);
    }
    std::ranges::sort(rows_, {}, &RowLocation::hash);
  }

  const std::optional<uint64_t> tree_stamp_;
  std::deque<RowLocation> rows_;
  std::vector<PageId> row_page_ids_;
  bool has_collected_rows_ = false;
  // A page has two changes if a part has formatted it and the final record changes it again.
  absl::flat_hash_map<PageId, absl::InlinedVector<PageChange, 1>> changes_;
  absl::flat_hash_map<PageId, std::unique_ptr<Page>> pages_;
};

// Hashes and compares the entries at offsets of an annotation by their tree and key.
struct RowIdentity {
  ByteSpan annotation;

  [[nodiscard]] std::pair<uint64_t, ByteSpan> get_row(uint32_t offset) const {
    ByteSpan input = annotation.substr(offset);
    const AnnotationEntry entry = take_entry(input).value();
    return {entry.tree_stamp, entry.key};
  }
  size_t operator()(uint32_t offset) const { return absl::HashOf(get_row(offset)); }
  bool operator()(uint32_t first, uint32_t second) const { return get_row(first) == get_row(second); }
};

// Replaces the stored value of `change` with the value. The record holds only the final bytes of each page,
// so an omitted value or an overflow value is known only if no later change touches its row.
void resolve_change(const std::shared_ptr<WrittenPages>& pages, bool is_final, RowChange& change) {
  if (change.operation == RowOperation::kInsert &&
      (!change.value || change.value->starts_with(EntryPosition::kTag))) {
    const Bytes position = std::exchange(change.value, std::nullopt).value_or("");
    if (is_final) change.value = pages->get_stored_value(change.tree_stamp, change.key, position);
  }
  if (change.value && !is_final && !is_inline_value(*change.value)) change.value.reset();
  if (!change.value) return;
  change.value = pages->resolve_stored_value(*change.value);
  if (!change.value) throw TreeError(ErrorCode::kCorruption, "the record lacks an overflow page");
  change.read_overflow_value = [pages](ByteSpan stored_value) -> std::optional<Bytes> {
    try {
      return pages->resolve_stored_value(stored_value);
    } catch (const TreeError&) {
      return std::nullopt;
    }
  };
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

struct RowChangeReader::State {
  Record record;
  std::optional<uint64_t> tree_stamp;
  std::shared_ptr<WrittenPages> pages;
  std::vector<bool> is_final;  // For each change, whether no later one touches its row.

  // Passes the entries of changes and of old values, with their offsets.
  Result<> visit_entries(absl::FunctionRef<Result<>(const AnnotationEntry&, uint32_t)> visitor) const {
    for (ByteSpan input = record.annotation; !input.empty();) {
      const auto offset = static_cast<uint32_t>(record.annotation.size() - input.size());
      const std::optional<AnnotationEntry> entry = take_entry(input);
      if (!entry) {
        return make_error(ErrorCode::kCorruption, "malformed annotation: scn={} remaining_size={}",
                          record.header.scn, input.size());
      }
      if (entry->operation >= kRelocationOperation ||
          tree_stamp.value_or(entry->tree_stamp) != entry->tree_stamp)
        continue;
      if (Result<> outcome = visitor(*entry, offset); !outcome) return outcome;
    }
    return {};
  }
};

Result<RowChangeReader> RowChangeReader::open_record(const Record& record,
                                                     std::optional<uint64_t> tree_stamp) {
  State state{record, tree_stamp};
  std::vector<uint32_t> offsets;
  const Result<> validity = state.visit_entries([&](const AnnotationEntry& entry, uint32_t offset) {
    if (entry.operation != kOldValueOperation) offsets.push_back(offset);
    return Result<>();
  });
  if (!validity) return tl::unexpected(validity.error());
  const RowIdentity identity{record.annotation};
  absl::flat_hash_set<uint32_t, RowIdentity, RowIdentity> changed_rows(offsets.size(), identity, identity);
  absl::flat_hash_set<uint64_t> dropped_trees;
  state.is_final.resize(offsets.size());
  for (size_t index = offsets.size(); index-- > 0;) {
    const auto header = load_unaligned<AnnotationHeader>(record.annotation.data() + offsets[index]);
    const uint64_t stamp = header.tree_stamp;
    if (header.operation == RowOperation::kDropTree) dropped_trees.insert(stamp);
    state.is_final[index] = changed_rows.insert(offsets[index]).second && !dropped_trees.contains(stamp);
  }
  if (!offsets.empty()) state.pages = std::make_shared<WrittenPages>(record, tree_stamp);
  RowChangeReader reader;
  reader.state_ = std::make_shared<const State>(std::move(state));
  return reader;
}

Result<> RowChangeReader::visit_changes(absl::FunctionRef<void(RowChange)> visitor) const {
  if (state_ == nullptr) return {};
  std::optional<Bytes> old_value;
  size_t index = 0;
  return state_->visit_entries([&](const AnnotationEntry& entry, uint32_t /*offset*/) -> Result<> {
    if (entry.operation == kOldValueOperation) {
      (old_value ? *old_value : old_value.emplace()).append(entry.key);
      return {};
    }
    RowChange change{entry.operation, entry.tree_stamp, Bytes(entry.key)};
    if (!entry.stored_value.empty()) change.value = entry.stored_value;
    change.old_value.swap(old_value);
    try {
      resolve_change(state_->pages, state_->is_final[index++], change);
    } catch (const TreeError& error) {
      return make_error(error.get_code(), "malformed annotation: scn={}: {}", state_->record.header.scn,
                        error.what());
    }
    visitor(std::move(change));
    return {};
  });
}

Result<std::vector<RowChange>> decode_row_changes(const Record& record, std::optional<uint64_t> tree_stamp) {
  std::vector<RowChange> changes;
  return RowChangeReader::open_record(record, tree_stamp)
      .and_then([&](const RowChangeReader& reader) {
        return reader.visit_changes([&](RowChange change) { changes.push_back(std::move(change)); });
      })
      .map([&] { return std::move(changes); });
}

}  // namespace redoguard
