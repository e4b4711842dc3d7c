# Bug 1.6: a program outlived its origin's interest

| | |
|---|---|
| Found by | The transactions tester and the tester of open leads, both models |
| Symptom | A forwarded transaction committed seconds after its client had received 08007 or lost its instance, and overwrote that client's next, acknowledged commit |
| Cause | The origin reported an unknown outcome after its own deadline and 300 ms of silence, although the executor had extended the deadline. The executor also kept the programs of an origin that had left |
| Fix | The origin waits until the executor answers or one of the two loses its membership. A writer cancels the programs of departed origins before it reports the new membership, and nothing runs in that membership before all writers have reported it |
| Tests | `CommitPathTest.OriginWaitsPastItsDeadlineForAnExecutorThatIsStillAMember` and `PrimaryWriterTest.MembershipChangeCancelsOnlyTheProgramsOfDepartedOrigins` failed without the fix |
| Cost | A client waits for a silent executor until its eviction, normally less than 1.5 s |

Sending `CancelProgram` when the origin's role ends was rejected: the connection is destroyed in the same step, and a killed origin sends nothing.
[A later fix](1.6-commit-after-origin-died.md) closed the interval before the executor receives the new view.
