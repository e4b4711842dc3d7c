# A lack of CPU time counted as slow redo writes

**Found by** `test_overload_causes_no_eviction_or_failover`, in 1 of 4 runs with 16 busy loops on the cluster's core. The executor left the site "because only this instance's redo writes exceed 200 ms".

**Cause.** An append ends when the log reads the response of storage, so its age includes the log's wait for a core. Peers whose clients all wait for the executor have no append, and look fast.
One round of `DrainController` took up to 370 ms there, so two or three samples spanned the 600 ms that cause a drain.

**Measured** in 7 further runs with 8 to 16 busy loops: 59 samples had an old append. In the 4 that also had fast peers, the own log took 112 to 211 ms to report it. In 42 of the others it took under 5 ms, and a peer was slow too.

**Fix.** A sample counts only if the own log answers within 25 ms.

**Test.** `DrainControllerTest.OldAppendOfALogThatWaitsForACoreCausesNoDrain` fails without it.

**Cost.** An instance that both waits for a core and has a slow link to storage leaves later, or not at all.
