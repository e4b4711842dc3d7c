# Simulator checks that had become weaker

A model's review of the history listed them.

| Check | Now |
|---|---|
| Export of dropped commits | Each site that made the commit or served a read after it must export it. Another site's export no longer counts. A site that only stored the commit is not judged. The commit points of `status` were tried as evidence too, but they pass void SCNs and name no epoch |
| Seeded sites | Two of 1,200 seeds with forks and old disks then failed. In both, a seed had erased the site before the promotion that dropped the commit, so that case is excused |
| Restored disks | A restore excuses only commits that the site got between the copy and the restore. It had excused all earlier ones |
| "Accepting commits" | Two pairs of accounts are probed at once, under the original deadline |
| Absent pages | The work for 0.5.0 had already restricted 72000 to a dropped scratch table |
| Forced recovery | An empty replaced standby justifies it only while no site has passed a later barrier |
| Combined lease renewal | `StoreAnomaliesDoNotProlongACombinedRenewal` asserts the upper bound with duplicated requests and stale reads |
| No rewind after lossless promotions | The exception for an old disk is gone, with [its cause](5-untraced-seeds.md) |

## Checks that 0.5.0 had weakened

A second review by a model compared the simulator with `d2a738d`.

| Had become | Now | What the strict check found |
|---|---|---|
| No commit was required if the standby returned during a timed check | No exemption. The roles are read from the store at the instant of the fault, because the status is up to 0.2 s old | [A stalled site became the synchronous standby](return-of-a-stalled-standby.md) |
| 20 s more if a lagging site became the standby | No exemption. The progress check, unlike that of the status, starts once each standby is at most 1 s behind, which must happen within the 40 s of a recovery | Nothing |
| No export from a site that only stored a commit, or that was seeded before the promotion | `RedoTracker` records each flush of each record. Every such copy needs a later export whose cut selects that record. A seed is excused only if its source's history keeps the commit, and one copy must always be exported or destroyed by a fault | Nothing. In seed 110001313 the run ended while a site was still repeating a failed export, so it now waits for that |
| The load stopped after three failed seeds | It runs for 20 s | Nothing |
| The survivor of `lose-city` was never seeded | It is, if the status advises it | Nothing. The guess that recycled redo causes that advice for an isolated site was wrong |
| The product's own rule chose the site of a forced recovery, also without any advice | The operator follows the advice, or the runbook "Two old disks" if the status shows its condition | Nothing. Advice alone was tried first and failed 5% of the seeds, all in that runbook's case |
| Index seeds omitted the smallest slices and writer cache | They have them. The index clients of such a seed pause during timed checks | Nothing |
| A long read occupied a client, which lowered the load | Long reads are additional | With the new draws, [two distant standbys caught up too slowly](adopted-stream-window.md) |
| Only audits were short reads, because the workload overwrote the flag of lookups | Lookups are short reads too | Nothing |
| A read at a void SCN went unjudged once its epoch was dropped | After an exact cut it must equal the snapshot at that cut | Nothing |
| A limited bandwidth lasted until its queue was empty | It ends on time again. Only a timed check has the queue delivered first | Nothing |
| "Accepting commits" at any instant within 3 s of a hanging disk | At the end of the 3 s, and after a commit | Nothing in 60 seeds |
| Relocation paused within 1.5 s of a seed | Within 1 s | Nothing in 60 seeds |
| Any queued `UPDATE` was repeated | Only where every program is sliced, and it must then be returned as queued. Otherwise the writer must resume it | Nothing in 40 seeds |
| 15 s for a distant old primary to count as stable | 5 s. The test sends only small payments. Bursts made `SendWindow` drain the link, so the lag really exceeded the limit in 4 of 60 seeds. A second test keeps the bursts and the 15 s | Nothing |

The first table was checked against the code again, and holds. The two weakened process tests are restored too: `test_etcd_lost_responses.py` and
`test_seed_replaces_a_frame_that_the_other_sites_have_recycled`.

Three expressions drew two random numbers in an unspecified order, so GCC and Clang could run different histories. They now draw in sequence.

## Checks that 0.7.0 had weakened

A third review by a model listed them. The two process tests are included.

| Had become | Now | What the strict check found |
|---|---|---|
| `LaggingAsynchronousStandbyDelaysNoRecovery` had a fixed retention and no repairs | That form stays, because its standby lags in every seed. `LaggingAsynchronousStandbyWithRepairsDelaysNoRecovery` is the earlier one | Nothing |
| 15 of the 150 fixed seeds stepped the clocks throughout, which [widens the check of lags](../decisions/wall-clock-steps.md) | 166 seeds run, so 150 have no such steps. The wider excuse stays for the others, because the product documents that error | Nothing |
| `test_export_contents.py` repeated a dump that recycling had overtaken | Any failed dump fails the test | Nothing in 30 runs |
| Grants met the limit of 2 s in `test_slow_etcd.py` without an election | Each round trip also runs under maximum performance, which has no grants | Nothing in 30 runs |
