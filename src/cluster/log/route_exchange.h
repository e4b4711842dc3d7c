#pragma once

#include "cluster/log/log_context.h"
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
  // Call it every tick.
  void deliver_samples(TimePoint now);
  [[nodiscard]] const RouteTable& get_routes() const { return current_.routes; }
  [[nodiscard]] uint64_t get_version() const { return current_.version; }

 private:
  void start_planning(const PeerGroup::InstanceList& instances);
  void install_routes(const RouteTable& routes);

  LogContext& context_;
  EventLoop& planner_loop_;
  std::shared_ptr<RoutePlanner> planner_;
  // The planner's tasks hold it weakly, so a plan that outlasts this object is dropped.
  std::shared_ptr<RouteExchange*> self_ = std::make_shared<RouteExchange*>(this);
  AnnounceRoutes current_;
  std::vector<AccessSample> samples_;
  TimePoint next_delivery_time_;
  bool is_planning_ = false;
};

}  // namespace redoguard
