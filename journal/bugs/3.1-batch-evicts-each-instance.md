# Bug 3.1: one batch evicted every primary instance in turn

| | |
|---|---|
| Found by | The stress and transactions testers, both models |
| Symptom | 2,000 UPDATEs after an unrelated CREATE TABLE caused 55 evictions in 65 s, or a failover |
| Cause | An incomplete run cached no table, so each statement parsed the definition again, and none of that counted as work. The origin dispatched the program again after each eviction |
| Fix | A table is cached with its catalog row, which is valid in any run. Planning counts as work. The executor's log tells the origin in which program its writer has stalled, and that program gets 57P03. Any other program is dispatched again at most once |
| Tests | `PlanningLimitsTest.UnrelatedSchemaChangeDoesNotRebuildATable`, `CommitPathTest.ProgramThatHasStalledItsExecutorIsNotDispatchedAgain` and the tests of [the later fix](3.1-crash-reaches-second-instance.md); `RunningProgramTest` for the detection |
| Cost | Four atomic stores per run, and a new message. An innocent transaction gets 57P03 if two executors fail under it |

A crashed executor reports nothing, so a program that crashed it still reached one more instance. [The next fix](3.1-crash-reaches-second-instance.md) replaced the report.
