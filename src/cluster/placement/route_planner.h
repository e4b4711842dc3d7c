#pragma once

#include <deque>

#include "cluster/placement/route_table.h"

namespace redoguard {

// Plans routes from the samples of all instances. A plan takes effect only if it beats the current routes on
// later samples, which it was not fitted to. So neither noise nor keys that keep increasing move any work.
class RoutePlanner {
 public:
  struct Candidates {
    RouteTable complete;
    // Moves only the groups whose clients are on one instance, so the cost of other moves cannot block that.
    RouteTable partial;
  };

  // The caller adds samples and plans at most once in this time.
  static constexpr Duration kPlanningInterval = 100ms;

  // Each decision needs at least `min_access_count` leaves in new samples.
  explicit RoutePlanner(size_t min_access_count) : min_access_count_(min_access_count) {}

  void add_samples(std::vector<AccessSample> samples, TimePoint now);
  // Returns the routes that should replace `current_routes`. `available_instances` is ascending and not
  // empty. See select_executor for `late_instances`. `applier` is the instance that applies the redo.
  [[nodiscard]] std::optional<RouteTable> plan_routes(const RouteTable& current_routes,
                                                      std::span<const InstanceId> available_instances,
                                                      std::span<const InstanceId> late_instances,
                                                      InstanceId applier);

 private:
  size_t min_access_count_;
  std::deque<AccessSample> samples_;
  std::deque<TimePoint> sample_times_;
  size_t access_count_ = 0;
  size_t fitted_sample_count_ = 0;  // The candidates were planned from this many of the oldest samples.
  std::optional<Candidates> candidates_;
};

}  // namespace redoguard
