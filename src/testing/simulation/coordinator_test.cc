// The choice of the instance that keeps the row locks.

#include "cluster/log/messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

TEST(CoordinatorTest, LockingReadsAvoidALowestInstanceThatIsTheApplier) {
  check_scenario(
      [](Scenario& scenario) {
        const Host lowest{"a", {1}};
        const Host other{"a", {2}};
        scenario.cluster.stop_host(other);
        scenario.run_for(1s);
        scenario.cluster.start_host(other);
        scenario.run_until_all_writable("a");
        ASSERT_EQ(scenario.cluster.get_node(lowest).instance->get_view()->applier.instance, lowest.instance);
        scenario.run_for(1s);

        const auto executors = std::make_shared<std::set<Host>>();
        scenario.environment.get_network().add_observer(
            [executors](const Host&, const Host& destination, const Message& message) {
              if (message.type != ForwardedPrograms::kType) return;
              const ForwardedPrograms programs = decode_message<ForwardedPrograms>(message).value();
              for (const TaskHeader& header : programs.headers) {
                if (header.routing_key.needs_coordinator) executors->insert(destination);
              }
            });
        for (const Host& origin : {lowest, other}) {
          Program program = scenario.workload.draw_payment(0);
          program.kind = Program::Kind::kLockAccounts;
          scenario.workload.submit_program(origin, program, [&scenario](const CommitAttempt& attempt) {
            Program payment = attempt.program;
            payment.kind = Program::Kind::kPay;
            payment.argument = payment.attempt_index;
            scenario.workload.submit_program(attempt.host, payment, [](const CommitAttempt&) {});
          });
          scenario.run_for(500ms);
        }
        EXPECT_TRUE(*executors == std::set{other});
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 2}, {"b", 2}, {"c", 1}};
      }});
}

}  // namespace
}  // namespace redoguard
