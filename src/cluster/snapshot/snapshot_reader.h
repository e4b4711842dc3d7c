#pragma once

#include <memory>

#include "common/protocol/engine.h"
#include "common/protocol/site_view.h"
#include "common/runtime/runtime.h"

namespace redoguard {

struct SnapshotSettings {
  uint64_t cache_size = 256 * kMebibyte;
  uint32_t fetch_page_count = 256;  // The most pages in one request to the applier.
  // A fetch that no applier has answered within this time fails with kUnavailable.
  Duration fetch_timeout = 5s;
  Duration retry_interval = 20ms;
  // After this time without a read, the reader drops its cache and stops receiving page changes.
  Duration idle_timeout = 2s;
  // A snapshot stays registered for this long, so that a forgotten transaction does not keep values forever.
  Duration max_snapshot_age = 4h;
};

// Follows the site's applier and caches page versions for the sessions of one instance. Exists for the life
// of the process. Creates its own loop.
class SnapshotReader final : public SnapshotSource {
 public:
  SnapshotReader(Runtime& runtime, InstanceIdentity identity, SnapshotSettings settings);
  ~SnapshotReader() override;

  // Thread-safe.
  void update_state(const InstanceState& state);

  [[nodiscard]] std::optional<CommitPoint> get_commit_point() const override;
  void wait_for_commit_point(Scn minimum_scn, Duration timeout,
                             std::function<void(Result<CommitPoint>)> callback) override;
  [[nodiscard]] SnapshotPagePointer find_cached_page(PageId page_id, const CommitPoint& snapshot) override;
  void fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                   std::function<void(Result<std::vector<SnapshotPagePointer>>)> callback) override;
  void fetch_values(std::vector<ValueReference> references, const CommitPoint& snapshot,
                    std::function<void(Result<std::vector<SharedBytes>>)> callback) override;
  [[nodiscard]] std::shared_ptr<const void> register_snapshot(const CommitPoint& snapshot) override;
  // False if the loop has not run the probe of an earlier call within `fetch_timeout`.
  [[nodiscard]] bool probe_loop() override;
  // Like wait_for_commit_point, but the applier has registered the result, so no pause or partition of this
  // instance can lose its versions. Thread-safe.
  void open_snapshot(Scn minimum_scn, Duration timeout, std::function<void(Result<CommitPoint>)> callback);

  // Increases whenever a commit point that this reader had published may have left the history: by a cut, or
  // because a primary instance lost its membership. Thread-safe.
  [[nodiscard]] uint64_t get_reset_count() const;
  // False if subscriptions to the applier have failed for `fetch_timeout`, or if probe_loop fails.
  // Thread-safe.
  [[nodiscard]] bool probe_health();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace redoguard
