# Bug 5.4: untraced seeds of the runs for 0.4.0

**Found by** the [simulator](../measurements/simulation-runs.md#runs-for-release-040). The numbers of most failed seeds had not been kept. Of those runs, only `728adeb` and `dda517d` are in the
history. The seeds of `dda517d` [were traced](../measurements/simulation-runs.md#failures-that-release-040-left-open), and the runs of the other five commits cannot be repeated.

## The run at `728adeb`

It had 11 failures in 24,000 seeds with unknown gaps. That commit was built again and ran 12,300 seeds, with gaps, from 21130000, of which seven failed. The rest was not repeated, for lack of CPU time.
Each later fix was then applied alone to that commit.

| Seeds | Cause | With the fix alone | Test today |
|---|---|---|---|
| 21130664, 21130915, 21142679 | An instance left its site after a broken connection, and still reported a leased time. The others committed 10 to 30 ms later, so site c understated its lag | `4633baf`: the same run until the instance leaves, and it passes | `InstanceThatHasLeftReportsNoLeasedTime` |
| 21134597, 21136717 | The primary's disk hung under maximum availability. It degraded, which ruled out the failover | `9ff8eb9`: the same run until the degradation, which no longer happens, and it passes | `MaximumAvailabilityFailsOverFromAHangingDisk` |
| 21138885 | Seeds kept failing for 17 s after the load had stopped, because a relocation of 430 segments exceeded the retention limit | `513af49`: it passes, but differs before the first seed, so that proves nothing | `RelocationPausesDuringASeed` |
| 21140678 | Site b deleted the pages of a dropped table during a read, which got XX001 instead of 72000 | `9d2341d` was not tried | `ALongReadKeepsADroppedTableUnlessTheDiskIsNearlyFull` |

No seed had a new cause, so the product was not changed.

## Two seeds that had been blamed on the simulator

**41600467, "snapshot is no prefix".** A read at a void SCN was compared with a fork that kept the commit of that SCN. The correction left such a read unjudged if its epoch was dropped later.
After an exact cut it must now equal the snapshot at that cut: `HistoryCheckerTest.JudgesAReadAtAVoidScnByItsLastKeptScn`.

**42321593, 120 s of CPU time.** Seeds under a heavy load kept failing with 4 MiB of retention. The operator had then been changed to stop the load early, which
[is undone](6-simulator-checks.md). Such a run does end, because every wait has a limit in simulated time. But it can still exceed the CPU limit, as 1 of 92,150 seeds did.
