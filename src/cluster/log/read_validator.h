#pragma once

#include <absl/container/inlined_vector.h>

#include <mutex>

#include "cluster/log/changed_pages.h"
#include "common/protocol/engine.h"
#include "common/protocol/site_view.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// To Service::kReadValidator. It fails unless the addressee is open in that membership.
struct GetChangeScns {
  static constexpr uint16_t kType = 340;
  struct Response {
    std::vector<Scn> scns;  // ChangedPages::get_change_scn of each page.
  };

  Epoch epoch;
  uint64_t membership_id = 0;
  std::vector<PageId> page_ids;
};

// Proves that pages of a commit point are still current, by asking every member of the primary whether it has
// changed them since. That request is also the probe which a dead origin cannot answer. It has its own loop,
// so that reads delay no commit. All public methods are thread-safe.
class ReadValidator {
 public:
  struct Membership {
    Epoch epoch;
    uint64_t id = 0;
    Scn start_scn;  // All changes of earlier memberships are at or below it.
    std::vector<InstanceId> peers;
  };

  ReadValidator(EventLoop& loop, std::string site);

  // The log records each frame before it appends that frame.
  [[nodiscard]] ChangedPages& get_changed_pages() { return changed_pages_; }
  // With nullopt, all validations that need this instance fail.
  void set_membership(std::optional<Membership> membership);
  // The same effect, for as long as the log holds programs whose clients have been answered.
  void set_suspended(bool is_suspended);
  // See Engine::validate_pages.
  void validate_pages(const CommitPoint& commit_point, std::span<const PageId> page_ids,
                      std::function<void(bool)> callback);

 private:
  struct Validation {
    Scn scn;
    absl::InlinedVector<PageId, 4> page_ids;
    std::function<void(bool)> callback;
  };
  // One request to each peer. A validation joins only a batch that starts after its arrival.
  struct Batch {
    std::shared_ptr<const Membership> membership;
    std::vector<Validation> validations;
    std::vector<PageId> page_ids;
    size_t pending_count = 0;
    uint64_t number = 0;
  };

  // nullptr unless validations can succeed.
  [[nodiscard]] std::shared_ptr<const Membership> find_membership() const;
  [[nodiscard]] bool are_unchanged(std::span<const PageId> page_ids, Scn scn) const;
  void answer_request(const GetChangeScns& request, const Responder<GetChangeScns>& responder);
  void start_batch();
  void process_response(const Result<GetChangeScns::Response>& response);
  void finish_batch(bool is_answered);

  EventLoop& loop_;
  const std::string site_;
  ChangedPages changed_pages_;  // Also has the answers of the peers.
  RpcServer server_;
  std::map<InstanceId, RpcClient> clients_;
  Batch batch_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Membership> membership_;
  bool is_suspended_ = false;
  std::vector<Validation> queue_;
  std::optional<TimePoint> batch_start_time_;  // Set while a batch runs or is scheduled.
};

}  // namespace redoguard
