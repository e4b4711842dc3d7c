# A small call whose plan was not cached waited for an unrelated large transaction

**Found by** a model that tested overload.

**Symptom.** A one-row call of a function with 400 statements took 14 s beside a long statement on another table, and milliseconds once its plan was cached.

**Cause.** A long plan is made on a helper thread, for which a short run cannot wait. So the call became a sliced transaction, and an instance runs those one at a time.

**Fix.** A [planning run](../../src/cluster/writer/README.md#planning-runs) beside the sliced run fills the caches. The call then runs as a short one again.

| Rejected option | Objection |
|---|---|
| Plan longer on the writer's thread | It only moves the limit, and stalls all commits meanwhile |
| Plan the statements without running them | A function plans its statements, and the functions that those call, only when it reaches them |
| Two sliced runs at once | Every rule about page locks, parts and spare extents assumes one |

**Tests.** `ShortTransactionWithALongPlanDoesNotWaitForASlicedRun` and `test_first_call_of_a_long_function_does_not_wait_for_a_large_transaction`. Half of the simulated clusters start a planning run
for every program that exceeds a short run.

**Cost.** A large transaction that needs the helper thread and must queue does up to 20 ms of other work, or 3 s of waits for that thread, in vain.

**Still open.** A computation that is never cached, such as a long match of a regular expression, and many small plans that together exceed a short run still make a transaction sliced.
