#include "cluster/writer/access_sampler.h"

namespace redoguard {
namespace {

constexpr Duration kInterval = 25ms;
constexpr size_t kSamplesPerInterval = 24;
constexpr size_t kMaxSampledPageCount = 24;

}  // namespace

void AccessSampler::add_sample(const TaskHeader& task, std::span<WriterPage* const> pages) {
  AccessSample sample{task.routing_key, task.id.origin, std::exchange(unsampled_page_count_, 0)};
  sample.is_forwarded = sample.origin != instance_;
  const size_t page_count = std::min(pages.size(), kMaxSampledPageCount);
  for (size_t index = 0; index < page_count; ++index) {
    const WriterPage& page = *pages[index * pages.size() / page_count];
    if (page.content == nullptr) continue;
    if (const std::optional<KeyPosition> leaf = executor_.locate_leaf(*page.content)) {
      sample.leaves.push_back(*leaf);
    } else if (const std::optional<uint64_t> stamp =
                   executor_.find_private_tree(page.page_id, *page.content)) {
      private_tree_stamp_ = *stamp;
    }
  }
  // Another executor would use a tree of its own, so these leaves link no runs and never move.
  std::erase_if(sample.leaves,
                [this](const KeyPosition& leaf) { return leaf.tree_stamp == private_tree_stamp_; });
  if (sample.leaves.empty()) return;
  // A single page would not show which ranges belong together.
  if (pages.size() == 1 && sample.key.position.tree_stamp != 0) sample.leaves.push_back(sample.key.position);
  samples_.push_back(std::move(sample));
  // The rate has risen since the previous interval.
  if (samples_.size() > kSamplesPerInterval) pages_per_sample_ = interval_page_count_ / kSamplesPerInterval;
}

std::vector<AccessSample> AccessSampler::take_samples(TimePoint now) {
  if (now < interval_end_time_) return {};
  interval_end_time_ = now + kInterval;
  pages_per_sample_ = std::exchange(interval_page_count_, 0) / kSamplesPerInterval;
  return std::exchange(samples_, {});
}

}  // namespace redoguard
