# Bug 2.5: a stale read on an instance that has left

| | |
|---|---|
| Found by | The transactions tester, a model. The voluntary leave was a lead from reading the code |
| Symptom | A client read a commit on the standby, and then the older row on a primary instance that had just been evicted |
| Cause | The survivors waited for the evicted lease only before their own replies. The adopter's heartbeats let the standby publish at once. On a voluntary leave, the agent released the lease before the log's thread had closed the read gate |
| Fix | A stream that changes its writer gets no heartbeat until the leases of evicted members have expired. The agent sends `LeaveSite` only when the log has ended its role, or the lease has expired |
| Tests | Without the fix, `LagTest.StandbyShowsNoCommitThatAnEvictedInstanceWithALeaseLacks` failed in 6 of 8 seeds, and `LagTest.InstanceClosesItsReadGateBeforeItReleasesItsLease` in 8 |
| Cost | After the crash of an instance, the survivors reload their pages after the wait of at most 0.24 s, not during it. Standbys pause for that wait too. A graceful stop takes one more local request |

Lowering the apply limit instead was rejected: a survivor that has not yet seen the eviction would still report a higher one.
