#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

#include "query/tree/tree_id.h"

namespace redoguard {

// A part of a run whose changes reach the base run only through commit_changes. Destruction discards them,
// and leaves the dependencies and locks of the pages that it has used. The base run must not write meanwhile.
class Subtransaction final : PageAccess, ChangeReporter, RunControl {
 public:
  explicit Subtransaction(const RunContext& base);
  Subtransaction(const Subtransaction&) = delete;
  Subtransaction& operator=(const Subtransaction&) = delete;
  ~Subtransaction() override;

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  [[nodiscard]] const RunContext& get_base() const { return base_; }
  // Only destruction may follow. It invalidates page pointers, and may suspend the run or end it.
  void commit_changes();

 private:
  struct ChangedPage {
    // Returns kPageBodySize if no byte from `offset` on has that state.
    [[nodiscard]] size_t find_byte(size_t offset, bool is_written) const;

    Page content;
    // One bit per byte. An annotation can point to written bytes, even if they equal the previous ones.
    std::array<uint64_t, kPageBodySize / 64 + 1> written_bits{};
    PageId page_id;
    bool is_open_in_base = false;
    bool is_formatted = false;
    std::optional<size_t> withheld_size;  // From report_unused_page.
  };

  [[nodiscard]] ChangedPage* find_page(PageId page_id) const;
  ChangedPage& add_page(PageId page_id, const Page& content);
  // Releases `page`, or returns false if the base run lacks it.
  bool commit_page(std::unique_ptr<ChangedPage>& page);
  void add_memory_size(int64_t size_delta);

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> page_ids) override;

  void append_annotation(ByteSpan bytes) override;
  [[nodiscard]] bool is_new_page(PageId page_id) const override;
  void report_changed_hint(PageId page_id) override { changed_hints_.push_back(page_id); }
  void report_unused_page(PageId page_id, size_t withheld_size) override {
    unused_page_ = {page_id, withheld_size};
  }

  [[nodiscard]] bool is_incomplete() const override { return base_.control.is_incomplete(); }
  [[nodiscard]] uint64_t generate_random() override { return base_.control.generate_random(); }
  void count_work(size_t unit_count) override { base_.control.count_work(unit_count); }
  void count_memory(int64_t size_delta) override { base_.control.count_memory(size_delta); }
  bool release_memory() override { return base_.control.release_memory(); }
  [[nodiscard]] bool should_skip_optional_page(PageId page_id) override {
    return find_page(page_id) == nullptr && base_.control.should_skip_optional_page(page_id);
  }
  [[nodiscard]] size_t get_max_plain_leaf_count() const override {
    return base_.control.get_max_plain_leaf_count();
  }
  [[nodiscard]] bool is_sliced() const override { return is_sliced_; }
  void defer_action(std::optional<PageId> page_id, Action action) override;
  bool commit_separately(const Action& action) override { return base_.control.commit_separately(action); }

  const RunContext& base_;
  RunContext context_;
  bool is_sliced_;
  std::vector<std::unique_ptr<ChangedPage>> pages_;  // In the order of their first use.
  absl::flat_hash_map<PageId, ChangedPage*> page_index_;
  ChangedPage* last_written_ = nullptr;
  std::optional<std::pair<PageId, size_t>> unused_page_;  // The arguments of the last report_unused_page.
  std::vector<Bytes> annotation_chunks_;
  std::vector<PageId> changed_hints_;
  std::vector<std::pair<std::optional<PageId>, Action>> deferred_actions_;
  int64_t memory_size_ = 0;  // Counted in the base run.
};

}  // namespace redoguard
