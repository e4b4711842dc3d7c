# The tail of commit latency

Figures are from 32 virtual AMD EPYC cores on a quiet host, with TLS and **volumes in memory**, unless they say "busy machine".

## Problem

The p99 at 60,000 payments/s was 11 to 22 ms against a limit of 10. Most intervals of 100 ms had 7 to 12 ms, and the one with a table rotation 40 to 78 ms.

## A schema change made every session plan again

A profile of a busy machine, in steps of 50 ms, showed the session threads in the parser for 140 ms per rotation, with 400 connections. Every request in flight returned `kOutdatedPlan`,
and each result discarded the tables and plans that an earlier one had just rebuilt. Each session then parsed its three statements to learn which tables were missing, and decoded the catalog rows again.
In one of two rotations the writer parsed for 13 ms too: each payment that waited for the catalog's leaf parsed its statements before it noticed the missing page.

`StatementCache` now has a version. A statement is planned once per version, and only the first outdated result of a version discards anything. The writer looks for the catalog rows of the old plan before it parses.
**By itself this took a rotation's worst interval to 15 to 21 ms** in twelve rotations. What remains is two more round trips for the requests in flight. Returning the catalog rows with `kOutdatedPlan` would save one.

## The first rotation after a parallel load

The same runs had 149 to 183 ms at the first rotation of every new cluster. The log of a local run had the cause: the loader had left the accounts with routes to four instances. Payments follow the route of their first table, so
a plan that corrected the accounts moved no run, and the planner refused it. The next table had no route, so the old ones applied and the hot pages moved around until the next plan.
A plan that moves no run is now accepted if it corrects a quarter of the accesses. The published runs had not shown this, because 60,000/s came second on their cluster.

## Time slices and the group commit interval

The commit "Experiment: switch the group commit interval and time slices under load" has a driver that changes both once per second. Six runs; latencies are medians of the intervals' p50 and p99 in ms,
and CPU time is that of the whole machine, with client and proxy. The table has the four runs with two session threads per instance.

| Offered/s | Interval, µs | Slices | p50 | p99 | µs per payment |
|---|---|---|---|---|---|
| 60,000 | 700 | Default | 5.8; 5.8; 5.6; 5.5 | 10.0; 9.2; 8.7; 8.3 | 279 to 294 |
| | 700 | Short | 5.7; 5.7; 5.5; 5.5 | 7.9; 8.6; 7.8; 7.7 | 283 to 294 |
| | 1,000 | Short | 6.0; 6.0; 5.7; 5.7 | 8.6; 8.5; 8.1; 8.0 | 270 to 283 |
| 100,000 | 700 | Default | 12.2; 10.0; 9.3; 10.2 | 19.7; 15.8; 13.6; 15.4 | 234 to 240 |
| | 700 | Short | 10.6; 9.1; 8.2; 8.1 | 15.5; 14.3; 11.4; 11.8 | 228 to 237 |
| | 1,400 | Default | 14.6; 10.9; 9.0; 9.5 | 28.1; 16.7; 13.0; 14.1 | 226 to 232 |
| | 2,000 | Default | 10.4; 10.2; 8.9; 8.9 | 17.3; 16.0; 12.9; 12.2 | 209 to 227 |

**Short slices** gain 0.6 to 2.1 ms of p99 at 60,000/s and 1.5 to 4.2 ms at 100,000/s. They had been [reverted](../measurements/commit-latency-by-stage.md#short-time-slices-let-the-leases-lapse) because leases lapsed on one core.
They now apply only while no thread of the commit path has waited for a core for a third of 250 ms within the last 2 s, and these threads together use 0.6 cores. So a starved or idle process has the default slices, as before.
The first version lacked the second condition. With it, `test_overload_causes_no_eviction_or_failover` committed nothing in one of two runs, at a load average above 100. That does not show the cause: at a load average above 250
the test failed in 5 of 5 runs without any of these changes, and in 6 of 6 with both conditions. But an idle cluster had entered the starvation with short slices, so I closed that gap.

**A longer interval** costs 0.2 to 0.3 ms at 60,000/s. At 100,000/s, 2 ms saves 3 to 11% of the CPU time and is no slower. At saturation it gave 120,400 and 121,000/s against 102,200 and 117,400/s with three session threads, and at most 3% with two.
So the interval grows with the backlog, by 12 µs per transaction. The rate alone would be the wrong signal on a machine with idle cores, and the latency alone on a slow network.
Transactions with row locks do not count, because their queue says nothing about CPU time.

## All changes together

`measure_headline.py`, alternating, with the three rates on one cluster. The slices had only their first condition.

| Offered/s | Version | Committed/s | p50, ms | p99, ms | Server µs per payment |
|---|---|---|---|---|---|
| 60,000 | Before | 60,007; 59,973; 60,034 | 5.7; 5.8; 5.6 | 17.3; 12.9; 23.8 | 226; 230; 224 |
| | After | 59,965; 59,960; 60,213 | 5.6; 5.8; 5.5 | 8.8; 9.8; 8.7 | 229; 231; 222 |
| 100,000 | Before | 100,095; 99,328; 100,054 | 8.0; 9.5; 7.9 | 44.6; 219; 29.3 | 177; 182; 177 |
| | After | 99,965; 100,017; 100,053 | 9.3; 8.3; 9.0 | 211; 14.2; 92.6 | 170; 167; 172 |
| 130,000 | Before | 117,479; 114,329; 118,287 | 225; 226; 224 | 237; 238; 237 | 166; 169; 163 |
| | After | 116,769; 119,830; 115,146 | 226; 225; 227 | 237; 235; 238 | 162; 157; 164 |

The peak is unchanged: the log loops save 4 µs, but the writer and the session threads are 92 to 95% busy.

A second series, on a slower host, compared the same old build with a later build, which also has all other features of the release. The later build had a p99 of 262, 9.9 and 10.2 ms at 60,000/s, and of 79.7, 46.8 and 59.5 ms at 100,000/s. Its peak was 108,987, 109,184 and 104,982/s, at 173, 172 and 182 µs.
The old build had a p99 of 14.5, 12.5 and 41.6 ms at 60,000/s for 60 s, and of 118, 70.9 and 182 ms at 100,000/s. Its peak was 105,887, 104,472 and 101,012/s, at 179, 186 and 193 µs.
Ten or eleven of its twelve rotations per minute had an interval above 35 ms; two runs of the new build had none.

**The third had a p99 of 262 ms.** Its executor was instance 3, and the routes changed about 0.6 s after each rotation that its log excerpt shows. By reading, not by a trace: the one sample of a `TRUNCATE` gives the new tree a route to that session's instance,
so the next rotation moves the executor, and the plan that follows contains the next such sample. All other runs executed on instance 1, which is also where `bench` truncates. The rule that corrects unused routes may have made that cycle more likely.
`TRUNCATE` and `DROP` are no longer sampled. `CREATE TABLE` still is; a general fix would give no route to a tree with only a few samples.

To provoke it, `bench` then got the primary's endpoints in reverse order, at 60,000/s for 20 s, alternating. That later build had stalls above 85 ms in four of four runs, and the cycle in one; its p99 was 135, 10.4, 15.6 and 246 ms.
With that change it had 11.4, 9.4, 10.7 and 14.8 ms, the last with 14 s of steal. One of its runs still stalled for 114 ms at the first rotation, with the loader's routes.

## No gain

| Attempt | Result |
|---|---|
| `--param=inline-unit-growth=300 -fno-plt`, since unity builds leave `shared_ptr` copies and `string::append` out of line | 279 to 298 µs against 287 to 300 at 60,000/s, and 236 to 239 against 234 to 240 at 100,000/s. Rejected. LTO was not tried |
| Three session threads per instance | p50 12.7 and 14.3 ms at 100,000/s, against 9.3 to 12.2. The default stays |
| Counting instructions | These virtual machines have no hardware counters |

## Why 120,000/s at 10 ms and 90 µs are still missed

Server CPU time is about 7 cores that do not depend on the rate, for messages and wake-ups, plus 105 µs per payment. With client and proxy, 120,000/s keeps 25 of 32 virtual cores busy, and three serial threads above 85%.
No single function is large. These shares are from a busy machine:

| Threads | µs per payment | Largest shares | Floor, µs |
|---|---|---|---|
| Sessions | 61 | Kernel 28%, TLS libraries about 15%, packing the message 5%, and own code with no function above 3% | 10 to 14 without TLS |
| Executing writer | 8 | Cache misses of the search for leaves 25%, INSERT 17%, both UPDATEs 13% | 2 to 3 |
| Log loops and shipping | 35 | Kernel 35%, copies 7 to 22%; with small messages zstd 16% | 10 |
| Storage loops | 20 | Kernel 34%, copies 13% | 8 |
| Apply and page storage | 25 | LZ4 and zstd 14% of apply; `PageHandoffLog::add_change` 29% of page storage, in cache misses | 4 |

The floors sum to 35 to 40 µs, so 90 µs is possible, but only by changing all five. The next steps, by estimated gain:

1. The [cached template](tls-cost.md#the-cached-template-not-built), up to 20 µs. It was not built, because roles, privileges and stored functions were changing the rules that it must repeat.
2. Fewer messages per group commit, up to 20 µs: each origin's probe takes six, and could ride on the forwarded programs and results.
3. Prefetching the end of each page's list in `PageHandoffLog::add_changes`, and reserving the frame in `WriterChannel::publish_batch`: about 1 µs together.

Small messages are limited by the same writer, at about 125,000/s, so 300,000/s needs parallel execution. Lookups on the primary were not worked on.
