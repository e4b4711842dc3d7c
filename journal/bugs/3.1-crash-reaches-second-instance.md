# A program that crashed its executor crashed one more instance

| | |
|---|---|
| Found by | Reading, as the rest of [bug 3.1](3.1-batch-evicts-each-instance.md) |
| Symptom | A batch that exhausts an instance's memory ended its executor and then its origin |
| Cause | The origin dispatched each program of a failed executor once more, unless that executor had reported it as stalled. An online schema change repeated its step for 60 s |
| Fix | Every program without a receipt gets 57P03, and such a step is not repeated. The stall report and its message are deleted |
| Test | `test_program_that_crashes_its_executor_reaches_no_other_instance` failed on 0.5.0. No test covers the step of a schema change |
| Cost | After a crash or an eviction, clients of other instances get 57P03 for the uncommitted transactions that the instance held. An online schema change fails with it. A graceful stop still returns its programs |

The origin still learns every outcome from the redo, and answers neither 08007 nor 40001. Programs that arrive after the failure
[wait for the probe](1.6-commit-after-origin-died.md), so they never reach the failed executor and commit on the next one.

Rejected: dispatching again with the work limit of a short run would spare payments, but a defect that crashes a short run would still spread.
A refused preview or short read still continues on the session's snapshot, as a read must not fail with another instance.

`SurvivorsCommitEachPaymentOfAKilledExecutorOnce` required the second dispatch. Its replacement, `SurvivorsLearnTheOutcomeOfEachPaymentOfAKilledExecutor`, requires
commits and refusals and nothing else within the same time. `ProgramThatHasStalledItsExecutorIsNotDispatchedAgain` no longer injects a report.
