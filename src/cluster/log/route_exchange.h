#pragma once

#include "cluster/log/log_context.h"
#include "cluster/placement/contention_detector.h"
#include "cluster/placement/route_planner.h"

namespace redoguard {

// Brings the samples of all writers to the coordinator's RoutePlanner, and its routes to all members.
class RouteExchange {
 public:
  // The planner runs on `planner_loop`, because a plan takes milliseconds.
  RouteExchange(LogContext& context, EventLoop& planner_loop);

  void add_samples(std::vector<AccessSample> samples);
  void adopt_routes(AnnounceRoutes announcement);
  // Also informs a member that has just joined.
  void broadcast_routes();
  // Sends the routes to `origin` if its `routes_version` is older. It may have missed the broadcast, and the
  // writer returns its programs until it has them.
  void update_origin(InstanceId origin, uint64_t routes_version);
  // Call both every tick.
  void update_contention(TimePoint now) { contention_count_ += contention_.update_state(now) ? 1 : 0; }
  void deliver_samples(TimePoint now);
  [[nodiscard]] const RouteTable& get_routes() const { return current_.routes; }
  [[nodiscard]] ContentionDetector& get_contention_detector() { return contention_; }
  [[nodiscard]] PlacementVersion get_version() const { return {current_.version, contention_count_}; }

 private:
  void start_planning(const PeerGroup::InstanceList& instances);
  void install_routes(const RouteTable& routes);

  LogContext& context_;
  EventLoop& planner_loop_;
  std::shared_ptr<RoutePlanner> planner_;
  // The planner's tasks hold it weakly, so a plan that outlasts this object is dropped.
  std::shared_ptr<RouteExchange*> self_ = std::make_shared<RouteExchange*>(this);
  AnnounceRoutes current_;
  ContentionDetector contention_;
  uint64_t contention_count_ = 0;
  std::vector<AccessSample> samples_;
  TimePoint next_delivery_time_;
  bool is_planning_ = false;
};

}  // namespace redoguard
