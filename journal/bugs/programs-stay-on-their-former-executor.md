# Programs stayed on their former executor and took its hot pages for seconds

**Found by** CI. In `test_overload_causes_no_eviction_or_failover`, none of the first 1,000 payments was acknowledged within 3 s, and 644 took over 5 s. All had committed.

**Reproduction.** With 16 busy loops on the cluster's core, 2 of 2 runs had CI's figures: a rate of 0, exactly 1,000 payments, and 31 to 35 s for the run, which is mostly logins. An undisturbed run takes 7 s.
The test before it had also taken 21 s instead of 14, so that core was probably slow in CI. The reason is unknown; the machine reported 1% of stolen time over 32 cores.

**Causes.** A trace of each writer's queues showed two in the product.

1. New routes returned only the programs that were waiting for a page at that moment. Those in the ready queue, and those that other origins forwarded before they had the routes, stayed.
   In one trace 195 of them competed with the new executor for over 2 s. Some lost their pins three times and became sliced runs, which wait for one page after the other.
2. `ContentionDetector` needed 16 page transfers within 20 ms. On a starved core an instance received 20 to 100 pages per second, each for up to 250 waiting programs, and never reached that.

The test had a third: it required a commit between 1 and 3 s after a cold start of 1,000 connections, only to compute the rate of the overload. With both fixes, the first commits on the slow core still take 2 to over 3 s.

**Wrong guesses.** A missed wake-up after a lapse of the write lease: the replies were not withheld, the time was `execution_ms`. A plan with 11 ranges on four instances: 8 of them belonged to dropped tables.

**Fix.** A program carries the `PlacementVersion` that chose its executor, and returns when it misses a page under a newer one, also if it is escalated. The detector counts a transfer once for each program that waited for it.
The test's capacity is the larger of the old figure and all commits of the closed loop divided by its 3 s, so the offered rate is never lower. Its assertions on the overload are unchanged.

**Rejected.** The executor could evaluate the routes itself, without a field in the message. But it and the origin can disagree on late instances, and would then pass a program back and forth.

**Measured:** the longest latency of the closed loop on one core, with data in memory.

| Busy loops | Before | Fix 1 alone | Both fixes |
|---|---|---|---|
| 0, not alternated | 0.6 to 3.4 s; 7 of 20 runs above 2 s | | 0.5 to 4.4 s; 2 of 32 runs above 2 s |
| 4, alternated | 1.4, 1.5, 2.5, 2.9 s | 0.8, 1.2, 1.4, 4.1 s | 1.5, 1.6, 2.0, 3.2 s |

The alternated runs are too few to show a gain, and do not separate the two fixes. Other programs used the rest of the machine, and 12 of the first 20 runs had trace output.
With 16 busy loops, the test passes 12 of 12 runs with these fixes and [one of the drain](starvation-counts-as-slow-redo.md). Its former assertion would have failed 4 of them.

**Tests.** `ProgramThatArrivesAfterNewRoutesReturnsIfItsOriginLackedThemAndItMissesAPage`, `NewRoutesReturnAnEscalatedProgramButNoLargeOne` and `TransferCountsOnceForEachWaitingTransaction` fail without the fixes.

**A regression of the first fix**, found by a model's review. An instance drops routes that arrive before it knows that it has joined, and nobody sent them again. Until the next plan, the executor returned each of
its programs that missed a page. With a round trip of 100 ms to storage during the join, a later INSERT of 500 rows went back and forth for 10 s and got 57P03; without that delay it took 20 ms.
An executor now sends its routes to an origin whose programs carry an older version. Repeating the announcement after a join would not cover a coordinator that fails in the middle of one.
`BatchCommitsAlthoughItsOriginHasMissedTheRoutes` fails without this.

**What remains.** In 5 of 32 runs on one core, a few payments of the overload took 5 to 8 s, three times without a change of the routes; that was not traced. The planner also moves the executor when a load starts, probably because the benchmark's
heartbeat is then the largest group, and on a slow core each move costs seconds. With 16 busy loops, one of about 20 closed loops had not ended after 118 s, with repeated expiries of the write lease. The harness's timeout is 120 s.
Both were traced later: [the slow payments](starved-executor-loses-its-programs.md) and [the closed loop](slow-starts-of-load-generators.md).
