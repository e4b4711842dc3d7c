# A starved instance of the standby refused all commits, or left and joined without end

**Found by** a model, with `StarvationSweepTest`. That test lets each process, each site, and the threads that observe others run for 20 ms between pauses of 100 to 780 ms. Neither bug was reproduced on real processes.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| With pauses of 250 to 600 ms on the standby's receiver, 12 to 42 of 240 payments committed, and the others failed after 1.5 s | Each pause ended the membership lease. The receiver's timer ran before the agent had renewed it, skipped the renewal of the ingest's session, and was next due in the following pause. So the ingest acknowledged nothing | A skipped renewal is sent as soon as the lease returns | `StarvedReceiverDelaysCommitsButRefusesNone` |
| With pauses of 780 ms, the instance was evicted and joined in every period: 20 memberships in 8 s | Only evictions for a loop or a link delayed the next join | After a second eviction for silence within a second of joining, an instance must send its requests without a pause of 300 ms for `kRejoinDelay` | `InstanceThatKeepsMissingItsRenewalsStaysOutUntilItRecovers` |

**Cost.** An instance that is paused twice in close succession returns 1 s later.

## What the sweep leaves

- A process that gets no CPU time for 0.7 s is evicted, and a primary's storage causes a failover. `InstanceWithAFortiethOfACoreStaysAMember` requires otherwise, and stays an expected failure.
  Until its first pause of 780 ms ends, the other processes receive exactly what they would from a stopped instance: nothing. So only a longer `kEvictionTimeout` passes the test, and that would lengthen the
  commit gap after each pause or power loss of an instance, which is documented as 0.8 to 0.9 s. It would also be the worse outcome: with the eviction, payments on the other instances took at most 0.8 s and then their usual time,
  while with pauses of 600 ms and no eviction they took 0.6 to 6.6 s for as long as the starvation lasted.
- If an instance and its storage both pause for over 100 ms at a time, many renewals take longer than the lease of 200 ms. Commits then wait or are refused until the starvation ends, and resume within 1 s of that.
