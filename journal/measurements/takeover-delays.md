# Slow takeovers

## Problem and results

A one-way partition took 2.36 s on [separate machines](separate-machines.md), the loss of an instance together with its storage took
1.3 to 1.9 s in the [audit](audit.md), and the benchmark case `storage-paused` stalled a second time after its failover.

The table has the longest gap in ms, from `redoguard bench` at 2,000 payments/s with 4 + 4 + 1 instances on 4 cores and tmpfs. Builds ran on the
same machine, so these are not quiet timings. `b7aa78b` and the build with all three fixes ran alternately, and every run passed its verification.

| Fault | Before | After |
|---|---|---|
| Site a sends but does not receive | 1,938, 2,787, 3,598 | 1,392, 1,516, 1,569 |
| Site a receives but does not send | 1,262, 1,290, 1,301 | 1,206, 1,259, 1,305 |
| a.1 and a.storage killed, and started 0.55 s later | 1,992, 2,018, 2,061 | 1,175, 1,321, 1,389 |
| a.1 and a.storage killed | 1,056, 1,136, 1,144 | 1,071, 1,074, 1,162 |
| a.storage killed | 223, 231, 243 | 198, 214, 279 |
| a.storage paused | 884, 911, 939 | 944, 956, 964 |
| The second stall of those runs, in whole intervals of 100 ms | 400, 400, 400 | None |
| etcd's leader paused | 7, 7, 8 | 9, 9, 20 |

Outside that series, the worst gaps of the new build were 1,597 ms for the first row and 1,518 ms for the third. The old build took 910 to 1,025 ms
for paused storage, with second stalls of 600 to 700 ms. Each fix addresses one row; its simulator test fails in all 8 seeds without it.

## A primary that sends but does not receive

Its renewals reached etcd, but the answers were lost. So it had no lease, while each write restarted the standby's wait. The simulator shows
this without any etcd election, which was the other guess. With real etcd the writes end eventually, probably when the open connections are used
up, since each carries one unanswered request and no new handshake can finish.

| Option | Verdict |
|---|---|
| After an unanswered renewal, only read until the store answers | Not built. The hedged copies of that renewal still apply for about 400 ms, and a read that is lost in an election would delay the next renewal |
| Stop renewing when no other site answers | Not built. It has the same 400 ms |
| Make the renewal conditional on the revision of the own key | Chosen. At most one unanswered write applies, and a condition cannot lengthen a lease |

The condition makes all copies of a renewal but one fail, and the failed one may answer first. The holder therefore also accepts its own lease at
a later revision, but only if no earlier renewal required the same revision. Without that restriction, a retry takes an old write for its own, and
`LeaseDoesNotCountFromTheRetryOfAnUnansweredRenewal` finds two writable sites in all 8 seeds.

A batch of renewals has all their conditions, so one outdated revision fails it. The repetition goes to the store directly. A coordinator of version
0.2.0 executes renewals with different conditions separately. With two instances of each version on the primary, under either coordinator, no lease lapsed.

**A test that proved nothing.** The first regression test passed on the old code. It cut the links just after the primary opened, so the unanswered
write of the opening time changed the record, which failed all later renewals. It now waits 1 s first.

## An instance that dies with its storage

The two figures of the audit have different causes.

**With a restart, the lease was waited for twice.** The restarted primary stored its promotion before the standby's failover was due. Its new
coordinator then counted the old lease from its own first read. Now a standby that has seen the leases expire marks them as released. Its mark has holder 0,
because an ordinary release would make the standby start a failover against the restart. With a start 0.8 s after the kill, site b took over first, in 1,146 to 1,176 ms.
Skipping the wait on a restart was rejected: the restarted storage may be a copy on another machine, beside a running original.

The test of this fix first failed in one seed. 30% of the seeds lose store responses, and the simulated store does not hedge, so one lost poll costs 600 ms.
The new tests with a time limit of about one lease switch those anomalies off.

**Without a restart, the takeover needs one lease duration. This is not fixed.** In one run the survivors released their leases after 60 ms, the lease
of a.1 expired after 1,054 ms, the epoch was stored 35 ms later, and the first new lease followed after another 28 ms. The target of 2 s is met, that of 1 s is not.

| Option | Verdict |
|---|---|
| A survivor releases the lease when both processes refuse connections, after one membership lease | Unsafe. A firewall rule on the survivor's machine gives the same errors while a.1 serves reads |
| Start the promotion at the first release | Not built. It overlaps less than those 35 ms |
| A shorter lease | An etcd election takes up to 1 s and would stop commits. All sites must also agree on the duration during an upgrade |
| A short etcd lease, which acknowledgements of the synchronous standby extend | Could meet 1 s, because the standby knows when it last acknowledged. The standby must know that every holder follows that rule, which needs a new lease format |

## The second stall after paused storage

**Wrong guesses:** the etcd leader transfer and the write of the opening time, which both happen during the stall. The cause was on the old primary.

Its instances refused commits at once after releasing their leases. But 100 ms after the promotion they found their standby silent. That check came first
in the writer's admission, and it queues commits for 1.5 s. So the refusals stopped, the load generator used those endpoints again, and all its
unfinished payments ended up waiting there until the instances lost their membership, 2 s after the pause. Any client with a bounded pool
would do the same. A missing lease now causes refusals whatever the standby's state.

## The serial waits after the loss of a site or an instance

Version 0.4.0 had gaps of 1,409 and 1,466 ms for a paused and an isolated site (target 1,200), and of 341 and 350 ms for a killed instance and applier (target 250).
The runs below had 3,000 payments/s, tmpfs and shared cores at load averages of 47 to 190, so **they are not quiet timings**.

| Step after a pause of site a, in ms, one run each | Before | After |
|---|---|---|
| Site b starts the failover | 1,076 | 970 |
| The promotion and the epoch are stored, each with the vote of site c | 1,113; 1,152 | 1,005; 1,046 |
| Site c has adopted the epoch | 1,219 | 1,102 |
| The old leases have ended on any clock | 1,076 | 1,153 |
| The first new lease | 1,192 | 1,190 |
| The first commit, after the barrier | 1,384 | 1,287 |
| **From the end of the old leases to that commit** | **308** | **134** |

The last 183 ms of the wait cover clocks that slew in opposite directions. Only the first lease of the new epoch needs them, so one change let the promotion and the connections to site c overlap them. The column "After" includes that overlap, which was [reverted](#the-overlap-was-reverted).
The gap after a killed instance was entirely the wait for its membership lease, 306 to 356 ms. That lease now lasts 200 ms instead of 300. A late renewal only delays replies, and the timeouts that evict or refuse are unchanged.

| Gap in ms, alternately, at load averages of 131 to 190 | Before | After |
|---|---|---|
| Site a paused | 2,098; 1,742; 1,671 | 1,837; 1,379; 1,362 |
| a.1 killed | 327; 986; 339 | 172; 537; 219 |

The gap of 986 ms began 2.2 s after the kill. The one of 537 ms began with it and is unexplained.

**The target of 1,200 ms is still missed:** the old leases end 1,033 to 1,183 ms after the fault, which gave 1,170 to 1,320 ms with the overlap, and gives 1,340 to 1,490 ms without it.

| Option | Verdict |
|---|---|
| A write lease of 800 ms | Not built. It would meet the target, but an etcd election would usually stop commits, and leases already lapse [on two cores](two-cores.md) |
| Acquire the new leases during the margin, and hold back only the replies | Not built. It would save about 100 ms, but the new leases overwrite the evidence of the old ones |

**A false failover.** One benchmark cluster failed over while it loaded its accounts, at a load average of 190 with 22 s of steal. Its logs were not kept, and ten repetitions at load averages of 100 to 130 had no failover,
so the cause is unknown. The earlier start may have contributed, because it leaves a stalled machine 183 ms less to recover. A second change therefore started early only if neither the standby nor etcd had stalled meanwhile.

**Site c's catch-up.** With site c 1 s behind at 10,000 payments/s, about 34 MB, the first commit came 285 ms after the end of the old leases instead of 134. No further serial wait appeared.
At 38,000/s, each second of lag is 130 MB, which takes 0.5 to 2 s on the links of the [separate machines](separate-machines.md). That fits their takeovers of 2.6 and 4.2 s, which were not repeated.
Site b could ship that redo while it waits for the leases; this is not built.

## The overlap was reverted

Storing a promotion ends the primary's renewals, so the earlier start also shortened the stall that a primary survives. The [audit](audit-of-0.5.0.md) stopped the instances and the
storage of site a for fixed times, at load averages of 34 to 43.

| Stall | Failovers in 0.4.0 | With both changes |
|---|---|---|
| 1,000 ms | 0 of 6 | 3 of 6 |
| 1,100 ms | 1 of 6 | 6 of 6 |

A site that is starved of CPU time stalls in the same way, and a needless failover closes every client connection. The 170 ms did not reach the target of 1,200 ms reliably, and the limit of 2 s holds without them.
The membership lease stays at 200 ms, because no eviction and no failover depends on it. Whether the overlap caused the false failover above remains unknown: a stall of more than 1.2 s causes one in every version.
