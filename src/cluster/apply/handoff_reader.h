#pragma once

#include <absl/container/flat_hash_set.h>

#include "cluster/apply/shard_protocol.h"

namespace redoguard {

// Moves one shard's changes out of the predecessor's handoff log: those of a page before the page is read,
// and the others in the background. Each page is delivered at most once. Failed requests are repeated.
class HandoffReader {
 public:
  using PageHandler = std::function<void(const HandoffPage& page, ByteSpan changes)>;

  HandoffReader(EventLoop& loop, const ShardContext& context, uint32_t worker_index, PageHandler on_page);

  [[nodiscard]] bool is_complete() const { return next_bucket_ >= end_bucket_; }
  // `on_finished` runs, possibly inside this call, when the changes of `page_ids` have been delivered.
  void read_pages(const std::vector<PageId>& page_ids, std::function<void()> on_finished);
  // Starts to read the next bucket, unless one is in flight or none is left.
  void read_next_bucket(std::function<void()> on_finished);

 private:
  void send_request(ReadHandoffChanges request, std::function<void()> on_finished);
  void deliver_pages(const HandoffChanges& response);

  const ShardContext& context_;
  const uint32_t worker_index_;
  PageHandler on_page_;
  RpcClient storage_;
  uint32_t next_bucket_;
  const uint32_t end_bucket_;
  bool is_reading_bucket_ = false;
  absl::flat_hash_set<PageId> delivered_page_ids_;
  std::vector<std::function<void()>> retries_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace redoguard
