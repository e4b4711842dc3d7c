# A returned program got a new deadline

**Found by** a model, by reading. It was not reproduced on real processes.

**Cause.** Each executor started the timeout of a program anew, and the origin checked its own deadline only while the program was not dispatched. Routes that changed faster
than its pages arrived could repeat it without end.

**Fix.** The origin refuses a returned program after its deadline, and otherwise sends the remaining time. The executor reports by how much it has extended the deadline, so
a program that has waited behind a long sliced run, or that needs the coordinator after its own long run, is not refused for that. It costs 4 bytes for each forwarded program.
A returned program still loses its escalation, because it waits for other pages on the next executor.

**Test.** `ReturnedProgramHasOnlyTheRestOfItsTimeout`.
