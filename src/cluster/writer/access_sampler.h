#pragma once

#include "cluster/writer/writer_page.h"

namespace redoguard {

// Selects a few runs per interval for the RoutePlanner, each with a probability in proportion to its pages.
class AccessSampler {
 public:
  AccessSampler(const ProgramExecutor& executor, InstanceId instance)
      : executor_(executor), instance_(instance) {}

  void record_run(const TaskHeader& task, std::span<WriterPage* const> pages) {
    if (task.is_background) return;
    interval_page_count_ += pages.size();
    unsampled_page_count_ += pages.size();
    if (unsampled_page_count_ >= pages_per_sample_) add_sample(task, pages);
  }
  // Empty until the interval has ended.
  [[nodiscard]] std::vector<AccessSample> take_samples(TimePoint now);

 private:
  void add_sample(const TaskHeader& task, std::span<WriterPage* const> pages);

  const ProgramExecutor& executor_;
  InstanceId instance_;
  std::vector<AccessSample> samples_;
  uint64_t private_tree_stamp_ = 0;
  uint64_t interval_page_count_ = 0;
  uint64_t unsampled_page_count_ = 0;
  uint64_t pages_per_sample_ = 0;
  TimePoint interval_end_time_;
};

}  // namespace redoguard
