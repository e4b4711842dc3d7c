#include "testing/simulation/clock_steps.h"

#include <spdlog/spdlog.h>

#include <random>

#include "testing/simulation/simulated_operator.h"

namespace redoguard {
namespace {

// One process, one site, the operator, or all of them.
std::vector<Host> draw_hosts(const ScenarioContext& context, std::mt19937_64& random) {
  std::vector<Host> all_hosts{context.cluster_operator.get_host()};
  const std::vector<std::string> sites = context.cluster.list_sites();
  for (const std::string& site : sites)
    std::ranges::copy(context.cluster.list_processes(site), std::back_inserter(all_hosts));
  const std::array<std::vector<Host>, 5> choices{
      {{all_hosts[random() % all_hosts.size()]},
       context.cluster.list_processes(sites[random() % sites.size()]),
       context.cluster.list_instances(sites.front()),
       {all_hosts.front()},
       all_hosts}};
  return choices[random() % choices.size()];
}

}  // namespace

std::function<void()> step_wall_clocks(const ScenarioContext& context, const std::vector<Host>& hosts,
                                       Duration offset) {
  spdlog::info("fault wall clock step: first_host={} host_count={} offset_ms={}", hosts.front().get_name(),
               hosts.size(), offset / 1ms);
  for (const Host& host : hosts) context.environment.get_wall_clock_offset(host) += offset;
  ClockStep& step = context.history.clocks.add_step(context.environment.get_scheduler().get_time(), offset);
  return [&environment = context.environment, &step, hosts] {
    for (const Host& host : hosts) environment.get_wall_clock_offset(host) -= step.offset;
    step.end_time = environment.get_scheduler().get_time();
  };
}

void schedule_clock_steps(const ScenarioContext& context, uint64_t seed, Duration duration) {
  constexpr std::array<Duration, 4> kMaxOffsets{1s, 10s, 1h, 24h * 365};
  std::mt19937_64 random(~seed);
  const auto draw_duration = [&](Duration limit) { return Duration(random() % limit.count()); };
  Scheduler& scheduler = context.environment.get_scheduler();
  for (Duration delay = draw_duration(1s); delay < duration; delay += draw_duration(3s)) {
    const Duration max_offset = kMaxOffsets[random() % kMaxOffsets.size()];
    const Duration offset = draw_duration(2 * max_offset) - max_offset;
    const Duration step_duration = std::min(draw_duration(3s), duration - delay);
    scheduler.schedule_after(
        delay, [&scheduler, context, hosts = draw_hosts(context, random), offset, step_duration] {
          scheduler.schedule_after(step_duration, step_wall_clocks(context, hosts, offset));
        });
    delay += step_duration;
  }
}

}  // namespace redoguard
