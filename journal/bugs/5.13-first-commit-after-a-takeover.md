# 5.13: an open primary commits nothing after a takeover

**Found by** a model, [on separate machines](../measurements/separate-machines.md#takeover), where it lasted up to 2.7 s.

**Cause.** Under maximum protection, the first commit needs site c to hold all earlier redo. The simulator reproduces it with site c 6 MiB behind, in 16 seeds each:

| Link from b to c | Backlog divided by that rate | Further time from the opening to the first commit |
|---|---|---|
| 4 MiB/s | 1.55 s | 0.23 to 0.39 s |
| 64 MiB/s | 0.10 s | 0.14 to 0.23 s |

The second column is the transfer, and the third is a few round trips of 30 ms. So no timeout or idle period remains to remove. Real TCP was not measured again.

| Option | Why it was not built |
|---|---|
| Acknowledge before site c has caught up | It breaks promise 1 |
| Limit site c's backlog | Commits would wait for the asynchronous standby |
| Site b ships while it waits for the old leases | It saves at most 1.2 s, and nothing after a release of the leases. The old primary may still resume, so site c would have two sources in one epoch. Site b also holds frames that the primary has not flushed; on site c they would make an intact disk of site a look old |

**Why no fix is possible in general.** This is an argument; none of the options above was tried.

1. After the loss of site a, the backlog exists only on site b, and site c is the only site that can hold a second copy.
2. A new commit may read any row of the backlog. Promise 1 lets it be acknowledged only when site c holds that redo, which takes at least the backlog divided by the link's rate.
3. Nothing bounds the backlog, because a primary must commit while its asynchronous standby is slow or cut off.

So every design misses 2 s for a backlog above two seconds of the link. Shipping during the wait for the leases would only raise the size at which that happens, although it might pass the test below, whose transfer takes 1.55 s.
Maximum availability avoids the wait by giving up the second copy.

**Not fixed.** The wait is a limit of maximum protection. `OpenPrimaryWaitsOnlyForTheBacklogOfItsNewStandby` keeps anything else from adding to it. `CommitsResumeInTimeWithABacklogOfTheRemainingStandby` is expected to fail: at 4 MiB/s, the whole takeover takes 2.9 to 3.1 s in 8 seeds, against the promised 2 s.
