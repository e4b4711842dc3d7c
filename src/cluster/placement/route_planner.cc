#include "cluster/placement/route_planner.h"

#include <numeric>

#include "cluster/placement/row_groups.h"

namespace redoguard {
namespace {

constexpr size_t kMaxAccessCount = 8192;
constexpr Duration kMaxSampleAge = 5s;
constexpr double kMinNewAccessFraction = 0.125;
// Costs per run, where 1 is that of executing all runs on one instance.
constexpr double kTransferCost = 8;  // If all its leaves come from another instance.
constexpr double kForwardingCost = 0.3;
// A plan must save this much for each run that it moves, and move more than a few sampled ones.
constexpr double kMinCostReduction = 0.2;
constexpr double kMinMovedFraction = 0.03;
// A plan that moves no runs must correct the routes of more than this many accesses, and most wrong ones.
constexpr size_t kMinCorrectedAccessCount = 3;
constexpr double kMinFalselyContendedFraction = 0.25;
// Runs return to their origin however small their share is, but this many samples must show the gain.
constexpr size_t kMinReturnedSampleCount = 4;
// The writer beside the applier has a fifth of the cache, and repeats each run that misses a page.
constexpr double kApplierCostFactor = 1.7;
// Pages per second, or about 5,000 payments. A lower load leaves that writer enough time for its misses.
constexpr double kMinBusyPageRate = 50'000;

// Used pages per instance.
class InstanceLoads {
 public:
  void add_load(InstanceId instance, double load) { loads_[get_own_stream(instance)] += load; }
  [[nodiscard]] double get_load(InstanceId instance) const { return loads_[get_own_stream(instance)]; }
  [[nodiscard]] double get_total() const { return std::accumulate(loads_.begin(), loads_.end(), 0.0); }
  [[nodiscard]] double get_maximum() const { return std::ranges::max(loads_); }
  // The one of `instances` that has nearly all the load.
  [[nodiscard]] std::optional<InstanceId> find_dominant_instance(
      std::span<const InstanceId> instances) const {
    constexpr double kMinFraction = 0.9;
    for (const InstanceId instance : instances) {
      if (get_load(instance) > kMinFraction * get_total()) return instance;
    }
    return std::nullopt;
  }

 private:
  std::array<double, kMaxStreamCount> loads_{};
};

struct SampledWorkload {
  const std::deque<AccessSample>& samples;
  std::span<const InstanceId> instances;
  std::span<const InstanceId> late_instances;
  InstanceId applier;
  double min_busy_load = 0;          // kMinBusyPageRate for the duration of the new samples.
  std::vector<LeafAccess> accesses;  // Ascending.

  [[nodiscard]] InstanceId get_executor(const RouteTable& routes, size_t sample_index) const {
    return select_executor(routes, samples[sample_index].key, samples[sample_index].origin, instances,
                           late_instances);
  }
  [[nodiscard]] bool is_late(InstanceId instance) const {
    return std::ranges::count(late_instances, instance) != 0;
  }
  [[nodiscard]] bool has_late_route(const RouteTable& routes, size_t sample_index) const {
    const KeyRoute* route = find_route(routes, samples[sample_index].key.position);
    return route != nullptr && is_late(route->instance);
  }
  // Whether the run would execute on the instance that has the route of this leaf.
  [[nodiscard]] bool is_local(const RouteTable& routes, const LeafAccess& access) const {
    const KeyRoute* route = find_route(routes, access.leaf);
    return route != nullptr && route->instance == get_executor(routes, access.sample_index);
  }
};

struct RunCost {
  double communication = 0;  // Forwarding and page transfers.
  double bottleneck = 0;     // The share of the busiest instance.

  [[nodiscard]] double get_total() const { return communication + bottleneck; }
};

// The mean cost of the samples from `first_index` on. An access counts as a transfer if the preceding one in
// key order ran elsewhere: that finds shared ranges even if no leaf was sampled twice.
RunCost estimate_cost(const SampledWorkload& workload, const RouteTable& routes, size_t first_index) {
  InstanceLoads executed;
  InstanceLoads originated;
  double cost = 0;
  double applier_load = 0;
  const LeafAccess* next_previous = nullptr;
  for (const LeafAccess& access : workload.accesses) {
    const LeafAccess* previous = std::exchange(next_previous, &access);
    if (access.sample_index < first_index) continue;
    const AccessSample& sample = workload.samples[access.sample_index];
    const double load = static_cast<double>(sample.page_count) / sample.leaves.size();
    const InstanceId executor = workload.get_executor(routes, access.sample_index);
    executed.add_load(executor, load);
    originated.add_load(sample.origin, load);
    if (executor == workload.applier) applier_load += load;
    if (executor != sample.origin) cost += kForwardingCost * load;
    if (previous != nullptr && previous->leaf.tree_stamp == access.leaf.tree_stamp &&
        workload.get_executor(routes, previous->sample_index) != executor &&
        (!workload.is_local(routes, access) || !workload.is_local(routes, *previous))) {
      cost += kTransferCost * load;
    }
  }
  const double busy_applier_cost =
      applier_load > workload.min_busy_load ? kApplierCostFactor * applier_load : 0;
  // Sessions cost more than runs, so an instance can execute as much as it originates.
  return {
      cost / executed.get_total(),
      std::max({executed.get_maximum(), originated.get_maximum(), busy_applier_cost}) / executed.get_total()};
}

// The accesses from `first_index` on whose leaf has a route to another instance than the executor. Such a
// route has no cost while the runs start with another table, but applies once that is replaced.
size_t count_misrouted_accesses(const SampledWorkload& workload, const RouteTable& routes,
                                size_t first_index) {
  return std::ranges::count_if(workload.accesses, [&](const LeafAccess& access) {
    return access.sample_index >= first_index && find_route(routes, access.leaf) != nullptr &&
           !workload.is_local(routes, access);
  });
}

// Whether many samples from `first_index` on were forwarded only for lack of a route, and `candidate` returns
// them to their origins. ContentionDetector takes the first move of their pages for contention and sends them
// to the coordinator, which takes the pages back, so without a route they would never stay at their origins.
bool ends_false_contention(const SampledWorkload& workload, const RouteTable& candidate,
                           const RouteTable& current_routes, size_t first_index) {
  double total_load = 0;
  double returned_load = 0;
  for (size_t index = first_index; index < workload.samples.size(); ++index) {
    const AccessSample& sample = workload.samples[index];
    total_load += sample.page_count;
    const KeyRoute* route = find_route(candidate, sample.key.position);
    if (sample.is_forwarded && !sample.key.needs_coordinator && !sample.key.is_batch && route != nullptr &&
        route->instance == sample.origin && find_route(current_routes, sample.key.position) == nullptr)
      returned_load += sample.page_count;
  }
  return returned_load > kMinFalselyContendedFraction * total_load;
}

bool is_improvement(const SampledWorkload& workload, const RouteTable& candidate,
                    const RouteTable& current_routes, size_t first_index) {
  double total_load = 0;
  double moved_load = 0;
  for (size_t index = first_index; index < workload.samples.size(); ++index) {
    // The clients of a late instance have few runs, but each one delays the others that use the same pages.
    if (!workload.is_late(workload.samples[index].origin) && workload.has_late_route(current_routes, index) &&
        !workload.has_late_route(candidate, index))
      return true;
    total_load += workload.samples[index].page_count;
    if (workload.get_executor(candidate, index) != workload.get_executor(current_routes, index))
      moved_load += workload.samples[index].page_count;
  }
  const double moved_fraction = moved_load / total_load;
  if (moved_fraction < kMinMovedFraction) {
    if (ends_false_contention(workload, candidate, current_routes, first_index)) return true;
    return moved_load == 0 &&
           2 * count_misrouted_accesses(workload, candidate, first_index) + kMinCorrectedAccessCount <
               count_misrouted_accesses(workload, current_routes, first_index);
  }
  return estimate_cost(workload, candidate, first_index).get_total() + kMinCostReduction * moved_fraction <
         estimate_cost(workload, current_routes, first_index).get_total();
}

// Whether `candidate` only returns runs to their origins, and saves communication. The bottleneck does not
// count, because an instance can execute as much as it originates.
bool saves_forwarding(const SampledWorkload& workload, const RouteTable& candidate,
                      const RouteTable& current_routes, size_t first_index) {
  double total_load = 0;
  double returned_load = 0;
  size_t returned_count = 0;
  for (size_t index = first_index; index < workload.samples.size(); ++index) {
    const AccessSample& sample = workload.samples[index];
    total_load += sample.page_count;
    const InstanceId executor = workload.get_executor(candidate, index);
    if (executor == workload.get_executor(current_routes, index)) continue;
    if (executor != sample.origin) return false;
    returned_load += sample.page_count;
    ++returned_count;
  }
  return returned_count >= kMinReturnedSampleCount &&
         estimate_cost(workload, candidate, first_index).communication +
                 kMinCostReduction * returned_load / total_load <
             estimate_cost(workload, current_routes, first_index).communication;
}

struct GroupAssignment {
  InstanceId instance;
  bool is_origin = false;  // Nearly all clients of the group are on `instance`.
};

// Returns the assignment of each group. The largest group chooses first, but a busy one on the applier's
// instance chooses last, so that it displaces no other.
std::vector<GroupAssignment> assign_groups(const SampledWorkload& workload, const RowGroups& groups,
                                           const RouteTable& current_routes, size_t first_new_index) {
  struct GroupLoad {
    size_t group = 0;
    InstanceLoads executed;
    InstanceLoads originated;
    double new_load = 0;  // From `first_new_index` on.
    bool needs_coordinator = false;
  };
  std::vector<GroupLoad> loads(groups.group_count);
  for (size_t group = 0; group < loads.size(); ++group) loads[group].group = group;
  double total_load = 0;
  for (size_t index = 0; index < workload.samples.size(); ++index) {
    const AccessSample& sample = workload.samples[index];
    GroupLoad& load = loads[groups.sample_groups[index]];
    load.executed.add_load(workload.get_executor(current_routes, index), sample.page_count);
    // Unweighted, or a bulk load through one instance would decide where the later transactions run.
    load.originated.add_load(sample.origin, 1);
    if (index >= first_new_index) load.new_load += sample.page_count;
    load.needs_coordinator |= sample.key.needs_coordinator;
    total_load += sample.page_count;
  }
  const auto is_on_applier = [&](const GroupLoad& load) {
    return load.executed.find_dominant_instance(workload.instances) == workload.applier;
  };
  // The factor keeps a group whose load is near the limit from moving back and forth.
  const auto is_busy = [&](const GroupLoad& load) {
    return load.new_load > (is_on_applier(load) ? 2 : 1) * workload.min_busy_load;
  };
  std::ranges::stable_sort(loads, {}, [&](const GroupLoad& load) {
    return std::pair(is_on_applier(load) && is_busy(load), -load.executed.get_total());
  });

  std::vector<InstanceId> executors;
  std::ranges::copy_if(workload.instances, std::back_inserter(executors),
                       [&](InstanceId instance) { return !workload.is_late(instance); });
  if (executors.empty()) executors.push_back(workload.instances.front());
  const double tolerated_imbalance = total_load / executors.size() / 2;
  InstanceLoads assigned;
  const auto get_group_cost = [&](const GroupLoad& load, InstanceId instance) {
    return (instance == workload.applier && is_busy(load) ? kApplierCostFactor : 1) *
           load.executed.get_total();
  };
  const auto select_instance = [&](const GroupLoad& load) -> GroupAssignment {
    if (load.needs_coordinator) return {workload.instances.front()};
    const std::optional<InstanceId> origin = load.originated.find_dominant_instance(workload.instances);
    if (origin && (origin != workload.applier || !is_busy(load))) return {*origin, true};
    const auto get_total_cost = [&](InstanceId instance) {
      return assigned.get_load(instance) + get_group_cost(load, instance);
    };
    const InstanceId least_loaded = std::ranges::min(executors, {}, get_total_cost);
    const InstanceId current = load.executed.find_dominant_instance(executors).value_or(least_loaded);
    const InstanceId instance = get_total_cost(current) <= get_total_cost(least_loaded) + tolerated_imbalance
                                    ? current
                                    : least_loaded;
    return {instance, instance == origin};
  };
  std::vector<GroupAssignment> assignments(groups.group_count);
  for (const GroupLoad& load : loads) {
    assignments[load.group] = select_instance(load);
    const InstanceId instance = assignments[load.group].instance;
    assigned.add_load(instance, get_group_cost(load, instance));
  }
  return assignments;
}

void append_route(RouteTable& routes, const KeyRoute& route) {
  const KeyRoute* previous = find_route(routes, route.start);
  if (previous == nullptr || previous->instance != route.instance) routes.push_back(route);
}

RoutePlanner::Candidates fit_routes(const SampledWorkload& workload, const RouteTable& current_routes,
                                    size_t first_new_index) {
  const RowGroups groups = find_row_groups(workload.accesses, workload.samples.size());
  const std::vector<GroupAssignment> assignments =
      assign_groups(workload, groups, current_routes, first_new_index);
  RoutePlanner::Candidates candidates;
  for (size_t index = 0; index < groups.ranges.size(); ++index) {
    const auto& [start, group] = groups.ranges[index];
    append_route(candidates.complete, {start, assignments[group].instance});
    const KeyRoute* current = find_route(current_routes, start);
    if (assignments[group].is_origin || current == nullptr) {
      append_route(candidates.partial, {start, assignments[group].instance});
      continue;
    }
    append_route(candidates.partial, {start, current->instance});
    for (const KeyRoute& route : std::span(current + 1, std::to_address(current_routes.end()))) {
      if (route.start.tree_stamp != start.tree_stamp ||
          (index + 1 < groups.ranges.size() && route.start >= groups.ranges[index + 1].start))
        break;
      append_route(candidates.partial, route);
    }
  }
  return candidates;
}

}  // namespace

void RoutePlanner::add_samples(std::vector<AccessSample> samples, TimePoint now) {
  for (AccessSample& sample : samples) {
    access_count_ += sample.leaves.size();
    samples_.push_back(std::move(sample));
    sample_times_.push_back(now);
  }
  while (access_count_ > kMaxAccessCount ||
         (!samples_.empty() && now - sample_times_.front() > kMaxSampleAge)) {
    access_count_ -= samples_.front().leaves.size();
    samples_.pop_front();
    sample_times_.pop_front();
    if (fitted_sample_count_ > 0) --fitted_sample_count_;
  }
}

std::optional<RouteTable> RoutePlanner::plan_routes(const RouteTable& current_routes,
                                                    std::span<const InstanceId> available_instances,
                                                    std::span<const InstanceId> late_instances,
                                                    InstanceId applier) {
  SampledWorkload workload{samples_, available_instances, late_instances, applier};
  size_t new_access_count = 0;
  for (size_t index = 0; index < samples_.size(); ++index) {
    for (const KeyPosition& leaf : samples_[index].leaves) workload.accesses.push_back({leaf, index});
    if (index >= fitted_sample_count_) new_access_count += samples_[index].leaves.size();
  }
  if (new_access_count < min_access_count_ || new_access_count < kMinNewAccessFraction * access_count_)
    return std::nullopt;
  std::ranges::sort(workload.accesses);

  const size_t first_new_index = std::exchange(fitted_sample_count_, samples_.size());
  const std::chrono::duration<double> new_sample_duration =
      sample_times_.back() - sample_times_[first_new_index] + kPlanningInterval;
  workload.min_busy_load = kMinBusyPageRate * new_sample_duration.count();
  if (std::optional<Candidates> candidates = std::exchange(candidates_, std::nullopt)) {
    if (is_improvement(workload, candidates->complete, current_routes, first_new_index))
      return std::move(candidates->complete);
    if (saves_forwarding(workload, candidates->partial, current_routes, first_new_index))
      return std::move(candidates->partial);
  }
  candidates_ = fit_routes(workload, current_routes, first_new_index);
  return std::nullopt;
}

}  // namespace redoguard
