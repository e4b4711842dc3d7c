#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "cluster/apply/shard_protocol.h"

namespace redoguard {

// Tells storage which damaged pages of one shard lack changes, so that they stay invalid if they become
// readable again. Failed requests are repeated.
class SkipReporter {
 public:
  // `on_response` runs after each request, whether or not it succeeded.
  SkipReporter(EventLoop& loop, const ShardContext& context, std::function<void()> on_response);

  // Only the first change of a page is reported, until record_format.
  void add_change(PageId page_id, Scn scn);
  void record_format(PageId page_id) { page_ids_.erase(page_id); }
  void stop_requests() { is_stopped_ = true; }
  [[nodiscard]] bool has_unrecorded_changes() const { return !changes_.empty(); }
  [[nodiscard]] bool is_request_in_flight() const { return is_request_in_flight_; }

 private:
  void send_changes();

  const ShardContext& context_;
  std::function<void()> on_response_;
  RpcClient storage_;
  std::unique_ptr<Timer> retry_timer_;
  absl::flat_hash_set<PageId> page_ids_;
  std::deque<SkippedChange> changes_;
  bool is_request_in_flight_ = false;
  bool is_stopped_ = false;
};

}  // namespace redoguard
