# The lease thread waited for a core behind its own process

**Found by** CI, where `test_overload_causes_no_eviction_or_failover` saw one eviction. All three sites share one core in that test.

**Cause.** The agent's thread had the priority of the busy threads of its instance. Sampled every 30 ms on a contended core, it was runnable without running for up to
0.53 s, and never blocked. Storage evicts after 0.7 s without a renewal, and peers report a link after 0.45 s without an answer. Both evictions were reproduced; CI's log did not say which it had.

**Wrong guesses.** A lock of the address space or the logger, held by a starved thread; and a member that stops renewing because storage answers late.

**Fix.** The thread takes the highest nice priority. That needs root or `LimitNICE`, which the systemd unit sets.

**Measured** within the same two runs of that test, on a busy machine, by giving the agents of different instances different priorities:

| Niceness | Agents | Waits per agent of at least 150 ms | 210 ms | 300 ms |
|---|---|---|---|---|
| 0 | 10 | 4.7 | 1.9 | 0.2 |
| -10 | 4 | 2.0 | 0.5 | 0.25 |
| -20 | 4 | 1.0 | 0.25 | 0 |

The first group includes the coordinators, which have more work. Beside other programs on the same core, evictions still occurred at -15, because Linux gives each process an equal share first.

**Not chosen.** A timeout that grows after late renewals. It could reach only 1.25 s within the promised recovery time, and does not help against reports of a failed link.

**What remains.** On a busy machine, `test_cpu_starvation_causes_no_eviction_or_failover[a]` saw an eviction for missed renewals in 7 of 10 runs of a build from before this fix and the write grants,
and in 1 of 18 runs of one with both. The runs were not alternated, and other programs used the same cores in some of them. The scheduling delay of that one eviction was not traced.
