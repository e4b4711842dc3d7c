#pragma once

#include <absl/container/node_hash_map.h>

#include "cluster/writer/writer_context.h"
#include "common/fiber/generator.h"

namespace redoguard {

// One run of a program that only fills the caches of the executor, in slices beside the sliced run. It uses
// copies of the pages, takes no lock or pin, and is always rolled back.
class PlanningRun final : public WriterRun {
 public:
  PlanningRun(WriterContext& writer, const WriterTransaction& transaction);

  // Returns false once the run has ended.
  bool run_slice();

  void roll_back_changes() override {}
  [[nodiscard]] uint64_t prepare_record() override { return 0; }
  void commit_changes(Scn /*scn*/, Bytes& /*frame*/) override {}

  const Page* read_page(PageId page_id) override;
  const Page* read_hint(PageId page_id) override;
  const Page* open_page_for_write(PageId page_id) override;
  const Page* format_page(PageId page_id) override;
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override;
  void prefetch_pages(std::span<const PageId> /*page_ids*/) override {}
  std::optional<ByteSpan> read_value(const ValueReference& reference) override;
  void prefetch_values(std::span<const ValueReference> /*references*/) override {}
  void count_work(size_t unit_count) override;
  void defer_action(std::optional<PageId> /*page_id*/, Action /*action*/) override {}

 private:
  [[nodiscard]] bool is_current(const std::pair<PageId, Scn>& version) const;

  WriterContext& writer_;
  absl::node_hash_map<PageId, Page> copies_;
  absl::node_hash_map<PageId, Page> hints_;
  std::vector<std::pair<PageId, Scn>> read_versions_;  // In the order of the reads.
  bool has_outdated_copy_ = false;
  size_t work_count_ = 0;
  size_t slice_work_count_ = 0;
  Generator generator_;  // Last, so that the program is unwound first.
};

// Runs the transactions in kAwaitingPlans, one at a time, and makes them ready again.
class PlanningRunner {
 public:
  explicit PlanningRunner(WriterContext& context) : context_(context) {}

  // Returns true if it has had work.
  bool run_slice();
  // The next slice starts a new run for the first transaction.
  void abort_run() { run_.reset(); }

 private:
  WriterContext& context_;
  std::unique_ptr<PlanningRun> run_;  // Of the first transaction in kAwaitingPlans.
};

}  // namespace redoguard
