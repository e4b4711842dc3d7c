#pragma once

#include "cluster/snapshot/snapshot_reader.h"
#include "cluster/snapshot/value_cache.h"
#include "common/protocol/value_messages.h"

namespace redoguard {

// Reads referenced values from the site's storage. The fetches of one loop iteration share messages. Used on
// the reader's loop.
class ValueFetcher {
 public:
  using Callback = std::function<void(Result<std::vector<SharedBytes>>)>;

  ValueFetcher(EventLoop& loop, std::string site, const SnapshotSettings& settings, ValueCache& cache);

  // `references` must not be empty.
  void fetch_values(std::vector<ValueReference> references, Scn snapshot_scn, Callback callback);
  [[nodiscard]] bool awaits_response() const { return !sent_parts_.empty(); }
  // The newest epoch whose cuts the reader has compared with its commit point.
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  // No response to an earlier fetch reaches the cache after this call.
  void fail_all_requests(const Error& error);

 private:
  struct Request {
    std::vector<ValueReference> references;
    std::vector<SharedBytes> values;
    size_t missing_count = 0;
    Scn snapshot_scn;
    TimePoint deadline;  // Moves with each part that arrives.
    Callback callback;   // Empty after it has run.
  };
  // Consecutive references of one request.
  struct Part {
    std::shared_ptr<Request> request;
    size_t first_index = 0;
    size_t reference_count = 0;
    uint64_t size = 0;
    bool is_isolated = false;  // A shared message has failed, so this part gets its own.

    // It then has one reference, and shares a message only with parts of that same reference.
    [[nodiscard]] bool is_large() const;
    [[nodiscard]] std::span<const ValueReference> get_references() const {
      return std::span(request->references).subspan(first_index, reference_count);
    }
  };
  using Parts = std::vector<Part>;

  void create_clients();
  void enqueue_parts(const Parts& parts, Duration delay);
  void send_parts();
  // Adds a large part to the message that already reads its value. Returns false if there is none.
  bool join_message(const Part& part);
  void send_message(Parts parts);
  void handle_values(uint64_t message_id, std::vector<ValueReference> references, const SharedBytes& values);
  void handle_failure(uint64_t message_id, const Error& error);
  void classify_failure(const Part& part, const Error& error, const Result<StorageStatus>& status);
  Parts take_sent_parts(uint64_t message_id);
  static void fail_request(Request& request, const Error& error);

  EventLoop& loop_;
  const std::string site_;
  const SnapshotSettings& settings_;
  ValueCache& cache_;
  Epoch epoch_;
  std::optional<RpcClient> client_;
  std::optional<RpcClient> status_client_;
  Parts unsent_parts_;
  absl::btree_map<uint64_t, Parts> sent_parts_;  // By message identifier.
  uint64_t last_message_id_ = 0;
  std::unique_ptr<Timer> send_timer_;
};

}  // namespace redoguard
