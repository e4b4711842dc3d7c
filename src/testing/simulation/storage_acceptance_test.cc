#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

// The standby's storage accepts the frames of these commits, but cannot make them durable.
void run_load_on_hanging_standby_disk(Scenario& scenario) {
  scenario.run_load(300ms);
  scenario.cluster.get_disk("b").set_hanging(true, "redo-");
  const size_t first_index = scenario.history.attempts.size();
  scenario.run_load(200ms);
  for (size_t index = first_index; index < scenario.history.attempts.size(); ++index) {
    // A read-only transaction needs no flush.
    const CommitAttempt& attempt = scenario.history.attempts[index];
    if (attempt.outcome == CommitOutcome::kCommitted && attempt.program.kind == Program::Kind::kPay)
      throw Violation("a commit was acknowledged before the standby's flush: attempt={}", index);
  }
  scenario.cluster.get_disk("b").set_hanging(false);
}

TEST(StorageAcceptanceMutationTest, StandbyAcknowledgesOnlyDurableFrames) {
  check_scenario_with_mutation(
      run_load_on_hanging_standby_disk,
      {.mutation = Mutation::kStandbyAcknowledgesAccepted, .checks_protection_of_mutation = false},
      "before the standby's flush");
}

}  // namespace
}  // namespace redoguard
