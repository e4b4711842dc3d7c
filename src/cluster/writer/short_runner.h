#pragma once

#include "cluster/writer/row_lock_waits.h"
#include "cluster/writer/short_run.h"

namespace redoguard {

inline constexpr const char* kPointLookupLimitReason = "the read exceeds the limits of a short run";

// Runs the ready transactions in batches, and decides what each one that is incomplete waits for.
class ShortRunner {
 public:
  ShortRunner(WriterContext& context, ShortRun& run, RowLockWaits& lock_waits)
      : context_(context), run_(run), lock_waits_(lock_waits) {}

  // Starts no further program after `max_work_count` units of work. Returns the units that it has used.
  size_t run_batch(size_t max_work_count);

 private:
  struct BatchEntry {
    WriterTransaction* transaction = nullptr;
    std::optional<size_t> prepared_index;
  };
  using Batch = absl::InlinedVector<BatchEntry, ProgramExecutor::kMaxBatchProgramCount>;

  [[nodiscard]] Batch take_ready_transactions();
  void prepare_batch(Batch& batch);
  void run_transaction(WriterTransaction& transaction, std::optional<size_t> prepared_index);
  [[nodiscard]] bool needs_planning_run(const WriterTransaction& transaction) const;
  [[nodiscard]] bool needs_escalation(const WriterTransaction& transaction) const;
  void handle_locked_page(WriterTransaction& transaction);
  void wait_for_values(WriterTransaction& transaction);
  void queue_for_slices(WriterTransaction& transaction);

  WriterContext& context_;
  ShortRun& run_;
  RowLockWaits& lock_waits_;
  Bytes output_;
};

}  // namespace redoguard
