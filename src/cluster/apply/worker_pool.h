#pragma once

#include "cluster/apply/apply_shard.h"

namespace redoguard {

// The workers' loops, which last as long as the process, and their shards, which last as long as an
// ApplySession. Called on the coordinator's loop; each worker handles the calls in order.
class WorkerPool {
 public:
  WorkerPool(Runtime& runtime, uint32_t worker_count);

  void create_shards(const ShardContext& context);
  void destroy_shards();
  // Runs `task` on every worker's loop.
  void visit_shards(const std::function<void(ApplyShard&)>& task);
  void submit_batch(const std::shared_ptr<ApplyBatch>& batch);
  // `query` has at least one request. Allocates its results.
  void submit_query(const std::shared_ptr<PageQuery>& query);
  [[nodiscard]] uint32_t get_worker_count() const { return workers_.size(); }

 private:
  struct Worker {
    EventLoop* loop = nullptr;
    std::unique_ptr<ApplyShard> shard;  // Used only on `loop`.
  };

  std::vector<Worker> workers_;
};

}  // namespace redoguard
