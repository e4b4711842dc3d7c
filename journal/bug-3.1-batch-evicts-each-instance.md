# Bug 3.1: one batch evicted every primary instance in turn

| | |
|---|---|
| Found by | The stress and transactions testers, both models |
| Symptom | 2,000 UPDATEs after an unrelated CREATE TABLE caused 55 evictions in 65 s, or a failover |
| Cause | An incomplete run cached no table, so each statement parsed the definition again, and none of that counted as work. The origin dispatched the program again after each eviction |
| Fix | A table is cached with its catalog row, which is valid in any run. Planning counts as work. The executor's log tells the origin in which program its writer has stalled, and that program gets 57P03. Any other program is dispatched again at most once |
| Tests | `PlanningLimitsTest.UnrelatedSchemaChangeDoesNotRebuildATable`, `CommitPathTest.ProgramThatHasStalledItsExecutorIsNotDispatchedAgain` and `ProgramIsRefusedAfterItsSecondExecutorHasFailed`; `RunningProgramTest` for the detection |
| Cost | Four atomic stores per run, and a new message. An innocent transaction gets 57P03 if two executors fail under it |

A crashed executor reports nothing, so a program that crashes it can still reach one more instance. Refusing all programs of a crashed executor
would turn every instance failure into errors on the other instances. No test stalls a real writer inside a program: the simulator test injects the report.
`test_program_that_crashes_its_executor_reaches_no_other_instance` shows the crash, as an expected failure. It kills each instance whose memory grows by 96 MiB,
and one batch ends both its executor and then its origin.
