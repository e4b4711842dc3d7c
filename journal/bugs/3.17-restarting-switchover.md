# 3.17: a cancelled switchover restarted itself

**Found by** the roles tester, a model. The starved coordinator was a lead from reading.

**Symptom.** With the link between a.2 and b cut, one `switchover --to b` paused commits nine times for 5 s.

**Cause.** The target needs the status of every writer of the primary, and ignored that its trial request had failed. The command repeated its request every 20 ms, and the coordinator
served all requests before any step. So it started the next switchover before it had stored the cancellation where the command could see it.

**Fix.** A switchover does not start while a writer is silent, and the dry run makes the same trial. The command sends no request while its switchover is pending. A failover request names the promotion that the command
last saw, and does not restart a cancelled one. The coordinator alternates between requests and steps; before, a stream of requests could also prevent an automatic failover.

**Tests.** `RoleCommandsTest.SwitchoverDoesNotStartWhileAPrimaryInstanceIsUnreachable`, `CancelledSwitchoverEndsTheCommand` and `QueuedRequestsDoNotPreventAFailover`.

**Cost.** None.
