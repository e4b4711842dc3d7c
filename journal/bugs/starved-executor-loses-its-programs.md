# Under heavy overload, some payments waited for over 5 s

**Found by** the overload test, and recorded [without a cause](programs-stay-on-their-former-executor.md). A model reproduced it with all sites and 8 busy loops on one core, 1,000 connections and 15,000 payments/s offered.

**Trace.** The slow payments spent their time in `execution`. In each such run, the first instance other than the executor received 15 to 80 pages per second and committed almost nothing, although no route named it.
That instance replaces an absent or late executor. In the runs without those transfers, the longest latency was 3.5 and 4.3 s instead of 9 to 14 s.

**Cause.** An origin chose the replacement whenever the executor's last state had no write lease, or a round trip to the standby 100 ms above twice the shortest. A starved executor, which is the busiest instance, has both for moments.
Its programs then ran on two instances, which passed the hot pages back and forth, each time waiting for a core. Nothing returns such a program, because the routes have not changed. Which of the two conditions applied was not traced.

**Fix.** An instance tells the others when its log's ticks are over 75 ms apart. For the next 2 s it does not count as late, and it stays an executor for up to `kOutageTimeout` after its write lease has ended.
The instance itself decides, so all origins choose alike. No result depends on placement.

**Measured** for 21 s each, with both builds at the same time on different cores of a busy machine. The latency includes up to 1 s in the benchmark's queue, and 1,000 connections at about 900 payments/s add another second.

| | Longest latency, s | Runs with transfers to the replacement |
|---|---|---|
| Before | 8.2; 8.9; 9.1 | 3 of 3 |
| After | 3.1; 3.3; 3.4; 3.6; 4.4; 9.6 | 0 of 6 |

The run with 9.6 s committed only 300 payments/s, at a load average of 500, and had a median of 3.5 s. Its slowest payments were not traced.

**Cost.** If a starved executor has really lost its lease or has a late link, its programs move up to 1.5 s later, or only when the starvation ends.

**Tests.** `StarvedExecutorKeepsItsProgramsDuringLapsesOfItsLease` and `StarvedExecutorDoesNotCountAsLate` fail without it.
