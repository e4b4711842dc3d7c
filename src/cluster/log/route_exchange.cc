#include "cluster/log/route_exchange.h"

#include <spdlog/spdlog.h>

#include <set>

namespace redoguard {
namespace {

// A plan must see the samples of all members, so they report several times for each.
constexpr Duration kReportInterval = 25ms;

}  // namespace

RouteExchange::RouteExchange(LogContext& context, EventLoop& planner_loop)
    : context_(context),
      planner_loop_(planner_loop),
      planner_(std::make_shared<RoutePlanner>(context.settings.min_placement_access_count)) {}

void RouteExchange::add_samples(std::vector<AccessSample> samples) {
  std::ranges::move(samples, std::back_inserter(samples_));
}

void RouteExchange::adopt_routes(AnnounceRoutes announcement) {
  if (announcement.version > current_.version) current_ = std::move(announcement);
}

void RouteExchange::broadcast_routes() {
  if (current_.version != 0) context_.links.broadcast_message(current_);
}

void RouteExchange::update_origin(InstanceId origin, uint64_t routes_version) {
  if (routes_version < current_.version) context_.links.send_message(origin, current_);
}

void RouteExchange::deliver_samples(TimePoint now) {
  if (samples_.empty() || now < next_delivery_time_) return;
  const PeerGroup::InstanceList instances = context_.peers.list_available_instances();
  if (instances.empty()) return;
  if (instances.front() != context_.identity.instance) {
    next_delivery_time_ = now + kReportInterval;
    context_.links.send_message(instances.front(), ReportSamples{.samples = std::move(samples_)});
  } else if (!is_planning_) {
    next_delivery_time_ = now + RoutePlanner::kPlanningInterval;
    start_planning(instances);
  }
  samples_.clear();
}

void RouteExchange::start_planning(const PeerGroup::InstanceList& instances) {
  is_planning_ = true;
  // The instances ran these concurrently. In the order of their reports, a shared leaf would seem to move
  // rarely.
  for (size_t index = 1; index < samples_.size(); ++index)
    std::swap(samples_[index], samples_[context_.loop.generate_random() % index]);
  planner_loop_.post_task([&loop = context_.loop, weak_self = std::weak_ptr(self_), planner = planner_,
                           instances, late_instances = context_.peers.get_lagging_instances(),
                           applier = context_.state.view->applier.instance, current_routes = current_.routes,
                           samples = std::move(samples_)]() mutable {
    planner->add_samples(std::move(samples), loop.get_time());
    loop.post_task(
        [weak_self, routes = planner->plan_routes(current_routes, instances, late_instances, applier)] {
          const auto self = weak_self.lock();
          if (!self) return;
          (*self)->is_planning_ = false;
          if (routes) (*self)->install_routes(*routes);
        });
  });
}

void RouteExchange::install_routes(const RouteTable& routes) {
  std::set<InstanceId> executors;
  for (const KeyRoute& route : routes) executors.insert(route.instance);
  spdlog::info("transaction placement changed: range_count={} instances={}", routes.size(),
               fmt::join(executors, ","));
  // The low bits keep the versions of two coordinators apart.
  current_.version = (current_.version / kMaxStreamCount + 1) * kMaxStreamCount + context_.own_stream;
  current_.routes = routes;
  broadcast_routes();
}

}  // namespace redoguard
