#pragma once

#include "common/protocol/commit.h"

namespace redoguard {

// `instance` runs the programs from `start` up to the next route of the same tree.
struct KeyRoute {
  KeyPosition start;
  InstanceId instance;

  friend bool operator==(const KeyRoute&, const KeyRoute&) = default;
};

// Ascending. The first route of each tree starts at the empty key.
using RouteTable = std::vector<KeyRoute>;

// nullptr if the tree of `position` has no route.
[[nodiscard]] inline const KeyRoute* find_route(const RouteTable& routes, const KeyPosition& position) {
  const auto next = std::ranges::upper_bound(routes, position, {}, &KeyRoute::start);
  return next != routes.begin() && next[-1].start.tree_stamp == position.tree_stamp ? &next[-1] : nullptr;
}

// What decides where one program runs.
struct RoutingKey {
  KeyPosition position;
  bool needs_coordinator = false;  // It has row locks, or needs a locked row.
  bool is_batch = false;           // See is_batch_size.
  bool is_contended = false;       // See ContentionDetector.
};

inline constexpr uint64_t kMinBatchSize = 8 * kKibibyte;

// Whether a program of `program_size` bytes uses so many pages that it must not compete for them with other
// instances until its table has a route. A larger one is too rare and too expensive to forward on a guess.
[[nodiscard]] constexpr bool is_batch_size(uint64_t program_size) {
  return program_size >= kMinBatchSize && program_size <= 4 * kMebibyte;
}

// The first of `instances` without a route, so that batches do not delay unrelated work; otherwise the first.
[[nodiscard]] inline InstanceId select_default_batch_executor(const RouteTable& routes,
                                                              std::span<const InstanceId> instances) {
  for (const InstanceId instance : instances) {
    if (std::ranges::find(routes, instance, &KeyRoute::instance) == routes.end()) return instance;
  }
  return instances.front();
}

// The first of `available_instances` is the coordinator. `late_instances` are those of
// them with a late link to the synchronous standby, and run only their own programs. The first other one
// replaces a late or absent instance.
[[nodiscard]] inline InstanceId select_executor(const RouteTable& routes, const RoutingKey& key,
                                                InstanceId origin,
                                                std::span<const InstanceId> available_instances,
                                                std::span<const InstanceId> late_instances = {}) {
  if (available_instances.empty()) return origin;
  if (key.needs_coordinator) return available_instances.front();
  InstanceId executor;
  if (const KeyRoute* route = find_route(routes, key.position)) {
    executor = route->instance;
  } else if (key.is_batch && key.position.tree_stamp != 0) {
    executor = select_default_batch_executor(routes, available_instances);
  } else if (!key.is_contended) {
    return origin;
  }
  const auto is_on_time = [&](InstanceId instance) {
    return std::ranges::count(late_instances, instance) == 0;
  };
  if (std::ranges::count(available_instances, executor) > 0 && (executor == origin || is_on_time(executor)))
    return executor;
  const auto replacement = std::ranges::find_if(available_instances, is_on_time);
  return replacement != available_instances.end() ? *replacement : available_instances.front();
}

// One finished run, which represents all runs of its instance since the previous sample.
struct AccessSample {
  RoutingKey key;
  InstanceId origin;
  uint64_t page_count = 0;          // Used by the represented runs.
  std::vector<KeyPosition> leaves;  // Not empty. Only some, if the run used many.
  bool is_forwarded = false;        // It ran on another instance than `origin`.
};

}  // namespace redoguard
