# An outdated primary on a new etcd cluster deposes its successor

**Found by** a model, while it reran the script of [a related regression](sequence-repeats-after-destroyed-successor.md). The script failed once more after that fix, and then passed twice, as did 571d3b9d.

**Trigger.** Site a is paused, and b takes over and commits with c. Both lose power, and etcd is founded anew although the runbook requires running sites. Site a resumes, fills the store with its record, gets a lease, and serves outdated reads.

**Cause, by reading.** In the failing run a was paused 0.7 s after its opening, probably before it had stored `opened_time`; its log was not kept. Any such write makes its record a fork of the successor's instead of an ancestor.
A serving primary supersedes every fork whose primary is not serving, so b and c were `deposed`. Their disks kept the commits.

The root is earlier: any site wrote its record to an empty store, and a record in the store is all that a lease needs. A failed poll of another site counted like an answer.

**Fix.** An empty store counts as no store. It receives a record only from a primary that holds a write lease, after every site has answered, or as the detached record of a forced promotion;
the [README of the component](../../src/cluster/control/README.md#order-of-records) has the argument. The rule adds no version of the record, so it cannot cause a fork, and it changes no format.
For a site that is gone, `failover --accept-data-loss --sites-off` takes the existing path without etcd. That begins a branch and marks the generations as unknown,
so it also ends the [repeated sequence values](sequence-repeats-after-destroyed-successor.md) beside an unreachable site.

| Option | Why not |
|---|---|
| A primary without an epoch or term of its own does not supersede a lossless later epoch | It still serves outdated reads, and under maximum performance it has acknowledged commits of its own by then |
| Reuse `check_record_current`, which accepts "only the primary is missing" | That relies on the store for a degradation or a lowered mode, which no standby has to store |
| Always wait for every site | The loss of the distant site would keep a serving primary from refilling etcd |

**My first version failed in the simulator.** It accepted `is_serving`, which also counts a renewal that the coordinator has read. A late read of the lost store showed one, and the outdated primary filled the new store in 3 of 8 seeds.
Only the instance's own lease counts now.

**Wrong advice.** A tester, a model, found two mistakes in the command that `status` named. It chose a standby beside a restarted primary, which the command refuses while the primary runs.
And it skipped a synchronous standby without a running instance, so the advised promotion of the distant site dropped commits. The choice now depends only on the disks,
and a primary with an old or empty disk is among the sites to switch off. The two `StatusAdvises` tests cover them.
Its third find was a new synchronous standby before its barrier, whose promotion dropped commits of the replaced one (`IsAdvisedUntilItsSuccessorHasPassedTheBarrier`).

**The advice needed another correction.** A second tester, a model, restarted the storage of a new synchronous standby after its barrier. `status` then named the replaced standby, whose promotion dropped 40 of 120 commits.
A replaced standby now ranks higher only while no reachable site has passed the barrier. The extended `IsAdvisedUntilItsSuccessorHasPassedTheBarrier` failed before, and the scripts of both testers pass. No tester has seen this last change.

**Cost.** After the loss of etcd together with the primary or its synchronous standby, or with any site while commits wait for no standby, the cluster stays closed until that site returns or the operator forces a promotion.
`history` then reports a possible loss, and sequences jump: the tester saw a `serial` column continue at 1,644,167,168. A site with 0.7.0 still fills the store without evidence.

**Tests.** `NewStoreTest` and `tests/faults/test_new_etcd.py`. They replace two expected failures that called `can_supersede_fork` and `begin_epoch` with records that a new store no longer produces.
The fault is not among the simulator's random ones, because a further kind changes the draws of every fixed seed; `RandomSitesMissTheNewStore` draws the sites and times instead.
