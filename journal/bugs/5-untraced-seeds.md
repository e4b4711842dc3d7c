# Three untraced simulator seeds of 0.4.0

All three reproduce at `d2a738d`, where they were traced.

## 78001321: an unprotected page in a data file

| | |
|---|---|
| Symptom | A rejoin copied pages although every promotion was lossless. No commit was lost, and no client read the pages |
| Cause | Site b took over and then returned with a disk from before its promotion. The isolated old primary shipped its unprotected tail to that disk, with an apply limit that covered it. Site b wrote pages that its own cut had dropped, and could no longer open its epoch |
| Fix | A primary without the write lease limits every standby to the protected SCN |
| Test | `StaleStateTest.PromotedSiteWithAnOldDiskReachesOnlyTheDeposedPrimary` and the fault `form-outdated-majority` had excused this rewind. Without the excuse, the test failed in 7 of 8 seeds |
| Cost | None: such a primary acknowledges no commit |

## 78031039: no progress during a single fault

The simulator was wrong. An earlier fault had queued 1.5 MB at 256 KiB/s, and those messages kept their arrival times after the fault had ended.
The last one arrived 1.2 s into the timed check. That fault now lasts until its queue is empty.

## 78031908: no failover with `--sites-off`

The simulated operator seeded the isolated survivor of `lose-city`, whose copy then lacked the redo to become consistent. The refusal was correct, but the advice to seed
came from a torn page that redo formats. The work for 0.5.0 had [changed both](../measurements/simulation-runs.md).
