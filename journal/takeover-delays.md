# Three slow takeovers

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
