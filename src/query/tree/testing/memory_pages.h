#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <random>

#include "common/protocol/engine.h"
#include "common/redo/record.h"

namespace redoguard {

// An in-memory database for tests of the layers above RunContext. Committed pages change only by replaying
// the redo of a transaction. Hints can be outdated and pages and values can be missing, as on a writer.
class MemoryPages final : public PageAccess, public ValueAccess, public ChangeReporter, public RunControl {
 public:
  struct Settings {
    StreamIndex stream_count = 4;
    bool has_outdated_hints =
        false;  // Each stream keeps the first version that it saw, until it reads the page.
    double missing_probability = 0;  // That a page or value is missing at its first use.
    uint64_t random_seed = 1;
    bool is_sliced = false;
    std::optional<PageId> skipped_page_id;
    size_t max_plain_leaf_count = SIZE_MAX;
  };

  explicit MemoryPages(const Settings& settings) : settings_(settings), random_(settings.random_seed) {}
  MemoryPages(const MemoryPages&) = delete;
  MemoryPages& operator=(const MemoryPages&) = delete;

  // Stores a block of values in `stream`, permanently, and returns its start.
  ValuePosition append_values(StreamIndex stream, SharedBytes values);
  // Runs `program` on `stream` until an execution is complete, commits it, and returns its record.
  Bytes run_transaction(StreamIndex stream, const std::function<void()>& program,
                        std::optional<ValuePosition> request_values = std::nullopt);
  [[nodiscard]] const RunContext& get_context() const { return context_; }
  [[nodiscard]] size_t get_execution_count() const { return execution_count_; }
  [[nodiscard]] size_t get_committed_page_count() const { return committed_pages_.size(); }
  [[nodiscard]] SnapshotPagePointer get_committed_page(PageId page_id) const;
  // `reference` must match stored bytes.
  [[nodiscard]] SharedBytes get_stored_value(const ValueReference& reference) const;
  [[nodiscard]] StreamIndex get_stream_count() const { return context_.stream_count; }
  Settings& get_settings() { return settings_; }

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> /*page_ids*/) override {}
  std::optional<ByteSpan> read_value(const ValueReference& reference) override;
  void prefetch_values(std::span<const ValueReference> /*references*/) override {}
  void append_annotation(ByteSpan bytes) override { annotation_.append(bytes); }
  [[nodiscard]] bool is_incomplete() const override {
    return !missing_pages_.empty() || !missing_values_.empty();
  }
  [[nodiscard]] bool is_sliced() const override { return settings_.is_sliced; }
  [[nodiscard]] size_t get_max_plain_leaf_count() const override { return settings_.max_plain_leaf_count; }
  [[nodiscard]] bool is_new_page(PageId page_id) const override;
  [[nodiscard]] bool should_skip_optional_page(PageId page_id) override {
    return page_id == settings_.skipped_page_id;
  }
  void defer_action(std::optional<PageId> page_id, Action action) override;
  bool commit_separately(const Action& action) override;
  [[nodiscard]] uint64_t generate_random() override { return random_(); }

 private:
  struct ChangedPage {
    std::unique_ptr<Page> page;
    bool is_format = false;
    Bytes ranges;
  };

  template <typename Key>
  bool acquire_key(const Key& key, absl::flat_hash_set<Key>& acquired_keys,
                   absl::flat_hash_set<Key>& missing_keys);
  bool acquire_page(PageId page_id);
  Bytes commit_changes();

  Settings settings_;
  std::mt19937_64 random_;
  Scn scn_;
  size_t execution_count_ = 0;
  absl::flat_hash_map<PageId, SnapshotPagePointer> committed_pages_;
  std::array<absl::flat_hash_map<PageId, SnapshotPagePointer>, kMaxStreamCount> hints_;
  absl::btree_map<ValuePosition, SharedBytes> value_blocks_;
  std::array<RedoOffset, kMaxStreamCount> stream_ends_{};

  RunContext context_{*this, *this, *this, *this, 0, settings_.stream_count};
  absl::flat_hash_set<ValueReference> acquired_values_;
  absl::flat_hash_set<ValueReference> missing_values_;
  absl::flat_hash_set<PageId> acquired_pages_;
  absl::flat_hash_set<PageId> missing_pages_;
  absl::btree_map<PageId, ChangedPage> changed_pages_;
  std::vector<SnapshotPagePointer> replaced_hints_;
  Bytes annotation_;
  std::vector<Action> deferred_actions_;
};

}  // namespace redoguard
