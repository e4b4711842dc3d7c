#include "cluster/apply/worker_pool.h"

#include "common/base/check.h"

namespace redoguard {

WorkerPool::WorkerPool(Runtime& runtime, uint32_t worker_count) : workers_(worker_count) {
  REDOGUARD_CHECK(worker_count > 0);
  for (uint32_t index = 0; index < worker_count; ++index) {
    workers_[index].loop = &runtime.create_monitored_loop(fmt::format("apply-{}", index + 1));
  }
}

void WorkerPool::create_shards(const ShardContext& context) {
  for (uint32_t index = 0; index < workers_.size(); ++index) {
    Worker& worker = workers_[index];
    worker.loop->post_task([&worker, context, index] {
      worker.loop->announce_bulk_work(context.settings.get_worker_memory_size());
      worker.shard = std::make_unique<ApplyShard>(*worker.loop, context, index);
    });
  }
}

void WorkerPool::destroy_shards() {
  for (Worker& worker : workers_) worker.loop->post_task([&worker] { worker.shard.reset(); });
}

void WorkerPool::visit_shards(const std::function<void(ApplyShard&)>& task) {
  for (Worker& worker : workers_) worker.loop->post_task([&worker, task] { task(*worker.shard); });
}

void WorkerPool::submit_batch(const std::shared_ptr<ApplyBatch>& batch) {
  batch->unfinished_worker_count =
      std::ranges::count_if(batch->changes, [](const auto& changes) { return !changes.empty(); });
  for (uint32_t index = 0; index < workers_.size(); ++index) {
    if (batch->changes[index].empty()) continue;
    Worker& worker = workers_[index];
    worker.loop->post_task([&worker, batch] { worker.shard->add_batch(batch); });
  }
}

void WorkerPool::submit_query(const std::shared_ptr<PageQuery>& query) {
  const size_t page_count = query->requests.size();
  query->allocate_results();
  std::vector<std::vector<uint32_t>> indexes(workers_.size());
  for (uint32_t index = 0; index < page_count; ++index) {
    indexes[get_partition_index(query->requests[index].page_id, workers_.size())].push_back(index);
  }
  query->unfinished_worker_count =
      std::ranges::count_if(indexes, [](const auto& part) { return !part.empty(); });
  for (uint32_t index = 0; index < workers_.size(); ++index) {
    if (indexes[index].empty()) continue;
    Worker& worker = workers_[index];
    worker.loop->post_task([&worker, query, part = std::move(indexes[index])]() mutable {
      worker.shard->add_query(query, std::move(part));
    });
  }
}

}  // namespace redoguard
