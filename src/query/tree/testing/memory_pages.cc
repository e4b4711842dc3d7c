#include "query/tree/testing/memory_pages.h"

#include "common/base/check.h"
#include "common/base/checksum.h"

namespace redoguard {

Bytes MemoryPages::run_transaction(StreamIndex stream, const std::function<void()>& program,
                                   std::optional<ValuePosition> request_values) {
  context_.stream = stream;
  context_.request_values = request_values;
  acquired_pages_.clear();
  acquired_values_.clear();
  do {
    missing_pages_.clear();
    missing_values_.clear();
    changed_pages_.clear();
    replaced_hints_.clear();
    annotation_.clear();
    deferred_actions_.clear();
    get_tree_state().reset();
    ++execution_count_;
    program();
    while (!deferred_actions_.empty()) {
      for (const Action& action : std::exchange(deferred_actions_, {})) action(context_);
    }
    acquired_pages_.insert(missing_pages_.begin(), missing_pages_.end());
    acquired_values_.insert(missing_values_.begin(), missing_values_.end());
  } while (is_incomplete());
  return commit_changes();
}

SnapshotPagePointer MemoryPages::get_committed_page(PageId page_id) const {
  static const SnapshotPagePointer kZeroPage = std::make_shared<SnapshotPage>();
  const auto found = committed_pages_.find(page_id);
  return found == committed_pages_.end() ? kZeroPage : found->second;
}

const Page* MemoryPages::read_page(PageId page_id) {
  if (const auto found = changed_pages_.find(page_id); found != changed_pages_.end()) {
    return found->second.page.get();
  }
  if (!acquire_page(page_id)) return nullptr;
  if (auto hint = hints_[context_.stream].extract(page_id))
    replaced_hints_.push_back(std::move(hint.mapped()));
  return &get_committed_page(page_id)->page;
}

const Page* MemoryPages::read_hint(PageId page_id) {
  if (!settings_.has_outdated_hints) return read_page(page_id);
  if (!hints_[context_.stream].contains(page_id) && !acquire_page(page_id)) return nullptr;
  return &hints_[context_.stream].try_emplace(page_id, get_committed_page(page_id)).first->second->page;
}

const Page* MemoryPages::open_page_for_write(PageId page_id) {
  const Page* page = read_page(page_id);
  if (page == nullptr || changed_pages_.contains(page_id)) return page;
  return (changed_pages_[page_id].page = std::make_unique<Page>(*page)).get();
}

const Page* MemoryPages::format_page(PageId page_id) {
  if (!committed_pages_.contains(page_id)) acquired_pages_.insert(page_id);
  if (open_page_for_write(page_id) == nullptr) return nullptr;
  ChangedPage& changed = changed_pages_[page_id];
  std::memset(changed.page->body, 0, kPageBodySize);
  changed.is_format = true;
  changed.ranges.clear();
  return changed.page.get();
}

void MemoryPages::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  const auto found = changed_pages_.find(page_id);
  REDOGUARD_CHECK(found != changed_pages_.end() && offset + bytes.size() <= kPageBodySize,
                  "page_id={} offset={} size={}", page_id, offset, bytes.size());
  const ByteRangeHeader header{static_cast<uint16_t>(offset), static_cast<uint16_t>(bytes.size())};
  found->second.ranges.append(get_object_bytes(header)).append(bytes);
  std::memmove(found->second.page->body + offset, bytes.data(), bytes.size());
}

bool MemoryPages::is_new_page(PageId page_id) const {
  const auto found = changed_pages_.find(page_id);
  return settings_.is_sliced && found != changed_pages_.end() && found->second.is_format;
}

void MemoryPages::defer_action(std::optional<PageId> page_id, Action action) {
  if (!settings_.is_sliced || (page_id && changed_pages_.contains(*page_id))) return action(context_);
  deferred_actions_.push_back(std::move(action));
}

bool MemoryPages::commit_separately(const Action& action) {
  auto outer_pages = std::exchange(changed_pages_, {});
  Bytes outer_annotation = std::exchange(annotation_, {});
  action(context_);
  const bool is_committed = !is_incomplete() && std::ranges::none_of(changed_pages_, [&](const auto& entry) {
    return outer_pages.contains(entry.first);
  });
  if (is_committed) commit_changes();
  changed_pages_ = std::move(outer_pages);
  annotation_ = std::move(outer_annotation);
  return is_committed;
}

template <typename Key>
bool MemoryPages::acquire_key(const Key& key, absl::flat_hash_set<Key>& acquired_keys,
                              absl::flat_hash_set<Key>& missing_keys) {
  if (settings_.missing_probability == 0 || acquired_keys.contains(key)) return true;
  const bool is_missing =
      missing_keys.contains(key) || std::bernoulli_distribution(settings_.missing_probability)(random_);
  (is_missing ? missing_keys : acquired_keys).insert(key);
  return !is_missing;
}

bool MemoryPages::acquire_page(PageId page_id) {
  return acquire_key(page_id, acquired_pages_, missing_pages_);
}

std::optional<ByteSpan> MemoryPages::read_value(const ValueReference& reference) {
  if (!acquire_key(reference, acquired_values_, missing_values_)) return std::nullopt;
  return get_stored_value(reference).get_span();
}

ValuePosition MemoryPages::append_values(StreamIndex stream, SharedBytes values) {
  // As between frames, a gap separates the blocks.
  constexpr size_t kGapSize = 68;
  const ValuePosition position{stream, {stream_ends_[stream].value + kGapSize}};
  stream_ends_[stream] = {position.offset.value + values.size()};
  value_blocks_[position] = std::move(values);
  return position;
}

SharedBytes MemoryPages::get_stored_value(const ValueReference& reference) const {
  const ValuePosition& position = reference.position;
  const auto next_block = value_blocks_.upper_bound(position);
  REDOGUARD_CHECK(next_block != value_blocks_.begin(), "stream={} offset={}", position.stream,
                  position.offset);
  const auto& [start, block] = *std::prev(next_block);
  const uint64_t offset = position.offset.value - start.offset.value;
  REDOGUARD_CHECK(start.stream == position.stream && offset + reference.size <= block.size() &&
                      compute_crc32c(block.get_span().substr(offset, reference.size)) == reference.checksum,
                  "stream={} offset={} size={}", position.stream, position.offset, reference.size);
  return block.get_slice(offset, reference.size);
}

Bytes MemoryPages::commit_changes() {
  RecordHeader header{0, static_cast<uint32_t>(annotation_.size()), {++scn_.value}};
  header.dependencies[context_.stream] = scn_;
  Bytes record(sizeof(header), '\0');
  for (const auto& [page_id, changed] : changed_pages_) {
    auto version = std::make_shared<SnapshotPage>(*get_committed_page(page_id));
    const PageChange change{{page_id, changed.is_format ? Scn{} : version->page.header.scn,
                             static_cast<uint32_t>(changed.ranges.size()), changed.is_format},
                            changed.ranges};
    record.append(get_object_bytes(change.header)).append(change.ranges);
    REDOGUARD_CHECK(apply_page_change(version->page, change, scn_) == ChangeOutcome::kApplied);
    REDOGUARD_CHECK(std::memcmp(version->page.body, changed.page->body, kPageBodySize) == 0,
                    "replay differs from execution: page_id={}", page_id);
    version->dependencies = header.dependencies;
    committed_pages_[page_id] = std::move(version);
  }
  changed_pages_.clear();
  record.append(annotation_);
  header.size = record.size();
  store_unaligned(record.data(), header);
  return record;
}

}  // namespace redoguard
