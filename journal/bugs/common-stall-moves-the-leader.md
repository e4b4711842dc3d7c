# A stall of all etcd members moved the leader to the distant site

**Found by** a tester, a model, who delayed the flushes of all members for 0.8 s.

**Cause.** The first timeout made the leader count as slow. The transfer completed after the stall, although the leader was healthy again. A stall above 1.5 s also gave two slow probes.

**Fix.** A timeout only makes the leader suspected. It moves on evidence against it alone, which the control README lists. One extra probe starts 200 to 400 ms into the silence and ends at the timeout,
so a leader behind a slow link moves as early as before. Probes in which no member serves a read do not count during the first 5 s of such an outage.

**Rejected.** Sending no transfer once the leader answers again: a member with a stalled disk still reports its status and accepts the request, so it is sent before the stall ends.

**Result.** The leader stayed in 9 of 9 common stalls of 0.6 to 4 s: of etcd's flushes, of all writes, and by SIGSTOP for etcd or for every process.
These are the longest commit gaps when only the leader's flushes are slow, with data in memory, on a saturated machine:

| Delay of each flush | Before, s | After, s |
|---|---|---|
| 0.4 s | 0.76, 0.76 | 0.80, 1.09 |
| 0.55 s | 0.17, 0.19, 1.96 | 0.36, 0.50, 1.26 |
| 0.7 s | 0.03, 0.12, 0.42, 2.46 | 0.30, 0.48, 1.06, 1.98 |
| One stall of 5 s | 0.02, 0.04 | 0.22 |

**Tests.** `StallOfAllMembersMovesNoLeader`, as a unit test and in the simulator.

**Cost.** A leader with a slow disk moves at the second timeout, so the median of those gaps rose from 0.2 s to 0.65 s.
A common stall of more than 5 s can still move the leader, because it looks like a leader whose links are slow only to its followers.

## On saturated cores

With several clusters and simulations on three cores, the leader still reached c in 2 of 11 stalls of 0.8 s. A build that logged every probe, with three clusters on three cores at a load average of up to 290,
showed four transfers away from b, two of them without any injected stall. The times are milliseconds for members a, b and c:

| Probe before the transfer | Rule that moved the leader |
|---|---|
| Reads of 374, 760 and over 660 | Only another member read promptly |
| Statuses after 62, 507 and 265 | The leader's status was the latest |
| Statuses after 258, 70 and 310, and four slow reads in sequence | Lasting slowness during overload |
| A status after 25, and none from b or c | Both other sites were absent |

In each probe, follower c was late too, so none was evidence against the leader alone. The first rule also misjudges reads that end together with a stall: the one that started last can be just below the limit.

**Fix.** Only the first rule is fixed: another member's read counts against the leader only if it ended in the first 200 ms of the probe. `ReadsThatEndTogetherWithAStallMoveNoLeader` failed before.
The expiry of a write lease now logs a warning.

**Withdrawn.** The commit "Keep the etcd leader while its followers are late too" started no transfer while the nearest member was above 20 ms and a follower was newly silent or 200 ms above its minimum round trip.
That covered the other three probes in unit tests. But on saturated cores, `test_a_slow_member_stops_commits_for_less_than_two_seconds[700ms]` then failed 2 of 7 runs, against 0 of 3 without it.
In one, the transfer came 2 s late, which that rule can cause. In the other it was punctual, but went to site a and no election was requested, so commits stopped for 11 s.
The rule does not explain that first missing election, which is open. The samples are too small to blame it, but a late transfer costs more than a needless one.

**Rejected.** Requiring only that the nearest member answers in 20 ms: a slow leader occupies its connections, and one TLS handshake would then delay a needed transfer by seconds.
A fixed limit for the followers: a distant site would always count as late.

**Kept.** After 5 s in which all members report their status promptly but none serves a read, the leader still moves. The probes cannot distinguish that from a leader with slow links to its followers,
which would otherwise stop commits for as long as its fault lasts.

## A stalled disk can block the status

The tester's script failed again in 3 of 16 rounds. The choice of the leader for idle leases was suspected, but the script's cluster has none.

**Cause.** The rule assumed that a member with a stalled disk reports its status. On open connections to etcd 3.4.23, the status of at least one member waited for the end of 9 of 12 common stalls,
probably because that member was committing its database. Members a and b mostly waited together. All three transfers in that run followed a probe that only c had answered, and a silent leader counted as late whatever the others did.

**Attempt.** The leader's status is no evidence if that of the prober's own member is late too, unless that member was absent before. Unlike the withdrawn rule, this ignores the distant follower, whose handshake alone can outlast the probe.
`LateStatusOfTheOwnMemberTooMovesNoLeader` failed before.

If only the leader's status waits, the probe equals that of a leader whose disk alone has stalled, and the leader moves. With that rule, it happened in 2 of 14 stalls, and none of the 3 that blocked only a and b moved the leader.
A request that needs no disk, such as the list of members, would avoid it, but would also delay the transfer from a slow disk. It was not tried.

**Reverted.** A tester, a model, gave the primary's link to its own member 300 ms and then the leader's links 900 ms. The rule discarded the only evidence against the leader for as long as both lasted,
and under maximum performance commits stopped for over 14 s in 3 of 10 runs. A needless transfer costs less, so the rule is gone.
Without it, the longest gap of 15 runs was 9.7 s, and 4 exceeded 8 s, at a load average near 110. That remainder has no known cause, and the samples are too small to prove a difference.
`SilentLeaderMovesWhileTheLinkToTheOwnMemberIsSlow` covers that case, and `LateStatusOfTheOwnMemberTooMovesNoLeader` is an expected failure. Ignoring an own member that was already late in the previous probe was not tried.
