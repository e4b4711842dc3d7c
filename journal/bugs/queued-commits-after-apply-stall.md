# Commits stopped again after an apply stall

**Found by** the simulator: `StatusReportsCommitsThatWaitForAStalledApplier` failed with 1 or 2 of 40 seeds in several builds.

**Symptom.** Three seconds after a hanging disk had returned, `status` reported `redo apply is slower than the commits`, and apply was 2 s behind.

**Cause.** Once apply had caught up, the window became unlimited. The primary then ran all transactions that had queued during the stall:
2.5 MB within 75 ms, for an applier that handled about 1.5 MB/s. Commits stopped until most of that was applied.

**Fix.** After a lag of 1 s, the window grows only by what is applied, from at least 64 KiB, until the time limit has recovered. Only admission changes, so no safety rule depends on it.

**Test.** `AdmitsCommitsThatQueuedDuringAStallGradually`: without the fix, the backlog is 4.9 MB, and its limit is 225 KB. The scenario is unchanged.
With its heavy seeds 1 and 23, and its start shifted by some milliseconds, 13 of 38 runs failed without the fix, and 0 of 37 with it.

**Wrong guess.** The scenario passed 160 seeds in one build, which suggested that the bound on the lists of due pages had fixed it. The shifted runs showed that it had not.

**Cost.** For about 4 s after such a lag, a sudden rise of the load waits for the window to grow, and redo beyond the watermark also counts against it. This was not measured on real processes.

**Open.** Each stream may still exceed its credit by the transactions that it has admitted. With transactions that are large for the applier,
some of the shifted runs still paused for 1.5 to 3 s, although not at the time that the scenario checks.
`LargeTransactionsThatQueuedDuringAStallCauseNoSecondPause` is the expected failure: in the model of the controller, three streams whose transactions take 0.4 s to apply pause for 2 s.
