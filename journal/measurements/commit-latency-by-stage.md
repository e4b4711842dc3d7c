# Commit latency, stage by stage

## Problem

In 0.4.0 no rate kept a commit p99 of 10 ms in three consecutive runs, and [the last profile](commit-path-limit.md) did not explain the tail.

A temporary build logged the duration of each stage, and changed its settings every 0.3 s within one run, so that variants shared the host's noise.
Each variant got 1.4 to 4.5 s of one run, on 32 cores with one disk, and those runs skipped the final verification. Pairs are p50/p99 in ms.
A *window p99* is the median of the p99s of 0.27 s windows. It ignores rare stalls, so it understates the p99 of a run.

## Where the time goes

At 60,000/s with dedicated cores, before early shipping:

| Stage | ms |
|---|---|
| Waiting for the origin's round; for ACCEPTED | 0.4/0.7; 0.1/0.3 |
| From forwarding to the result | 0.7/1.1 |
| One group's writes; its flush | 0.3/1.1; 0.3/0.9 |
| Durable append on a; on b | 1.1/3.2; 1.2/3.1 |
| Lateness of the link proxy | 0.0/0.2 |
| At the client | 6.0/10.1 |

The file system has no journal, and the device has one queue. A block trace shows four serial requests per group: the data, two metadata blocks for the new
extents, and the flush. The last three take 35 to 50 µs each on an idle device, and each can wait behind another site's data. An append also waits for the group in flight.
At 20,000/s the rounds and forwarding take 1.1 ms, which is about the distance to the p50 of 0.3.0.

**The tail of the appends was mostly not the disk.** All three sites stalled together for 5 to 8 ms several times a second, so I first blamed the host.
But a trace of 4 s had only one device stall above 2 ms. The kernel completes an asynchronous write to new blocks in a worker that is bound to the
core of the disk's interrupt, and that worker waited for whichever thread ran there.

## Each change by itself

At 60,000/s unless stated.

| Change | Result | Decision |
|---|---|---|
| Early shipping | 6.3/10.8 to 4.9/7.2; shared cores 8.0/15.9 to 6.3/11.4; 20,000/s 5.1/6.6 to 4.2/5.2 | Kept |
| No thread on the interrupt's core | 4.9/7.2 to 4.8/6.3; append p99 3.9 to 2.6; window p99 at 80,000/s 9.3 to 7.0. No gain on shared cores | Kept in `dev up` |
| A blocking write per region, which needs no kernel worker | 4.9/7.2 to 4.9/6.2. On shared cores 5.7/8.0 to 6.0/10.3, and 0.6 cores more | Reverted |
| Those writes on one thread | 5.1/6.7 | Rejected |
| Time slices of 100 and 500 µs for the commit path | Window p99 on shared cores in four runs: 12.9 to 10.6, 10.4 to 8.9, 9.7 to 8.8, 9.2 to 7.8; the same p50 | [Reverted](#short-time-slices-let-the-leases-lapse) |
| 100 µs for all threads; SCHED_BATCH for the background | No better than that | Rejected |
| Rounds of 300 µs on the executor | p50 0.1 to 0.3 ms lower, for 10 MB/s and 0.5 cores | Kept, as 350 µs |
| Rounds of 350 or 150 µs everywhere | Both 0.3 ms lower, for 27 or 100 MB/s; the appends get slower | Rejected |
| The primary delays its writes by 1.2 to 1.5 ms | p50 at most 0.2 ms lower, p99 no lower | Rejected |
| Site c writes 256 KiB or 4 MiB at a time; Reno instead of BBR | Within the noise | Rejected |
| The load generator preallocates its records | Its threads stalled for 5 ms and had the most page faults after etcd. The gain was not measured | Kept |
| Four load threads instead of two | Two were 97% busy on shared cores. One pair of runs: 6.4/21.6 to 6.2/9.9 | Kept |

## Short time slices let the leases lapse

`test_overload_causes_no_eviction_or_failover` confines all sites to one core. At a load average near 200 it began to fail, because leases lapsed and nothing committed.
The variants below mostly ran at the same time, each on its own core. I first suspected the membership lease, which had just been shortened to 200 ms.

| Variant | Runs passed |
|---|---|
| Short time slices | 1 of 7 |
| Also for the agent, which renews the leases | 1 of 2 |
| Short time slices and a lease of 300 ms, with or without the agent | 3 of 4 |
| Default time slices | 4 of 4 |
| Default time slices and a lease of 300 ms | 4 of 4 |
| Release 0.4.0 | 1 of 2 |

The samples are small, but [two-cores.md](two-cores.md) had seen the same effect. Commits on a starved machine matter more than 1 to 2 ms of p99 on shared cores, so the change is reverted.
The complete runs below still had it.

## Compressed records

A payment's record has 524 bytes, which stay beside its message for ever. The disk slows down after about 14 GB of payments, whether they take 11 or 19 s, so bytes bound the rate of a run.

| Codec, on blocks of 10 KiB | Ratio | Compression; decompression, MB/s |
|---|---|---|
| LZ4 | 2.3 | 591; 1,496 |
| zstd -3 | 3.4 | 311; 571 |
| **zstd -1** | 4.4 | 252; 582 |
| zstd 1 | 4.7 | 195; 525 |

In four alternating pairs, disk writes per payment fell from 12.2 to 12.5 KB to 11.5 to 11.7 KB. Server CPU time went from 163 to 166 µs and from 169 to 169 µs.
I expected decompression to slow the merge, but a backlog was applied at 819,000/s against 787,000/s.
The messages alone are 14.2 GB in 13 s at 120,000/s, so no format reaches that rate on such a host.

## The start of a load

After a restart, 100,000/s began with latencies of 248 and 247 ms in the first quarter second. Sending contended programs to the coordinator until the first plan
gave 121 and 131 ms. The backlog still lasts up to 2.5 s, with peaks of 229 and 166 ms, because the executor manages only about 75,000/s while it loads its pages.

## Complete runs

`measure_costs.py` with one case per call, with all kept changes. Every run is listed in order, with its steal time in seconds, and all passed verification.

| Machine | Case | p50/p99 (steal) |
|---|---|---|
| 1, rest of 3 s | `zipf@100000`; `zipf@80000` | 6.0/33.0 (0.9); 5.2/46.7 (3.5) |
| 2 | `zipf@80000` | 7.9/20.7 (28.7); 5.4/20.8 (2.2); 5.0/10.2 (0.3) |
| 2 | `zipf@100000` | 6.9/14.5 (10.6); 5.7/1,054 (0.9; the disk slowed after 12.4 s); saturated (145) |
| 2 | `zipf@120000` | Saturated (126) |
| 2 | `shared-cores@60000` | 9.8/40.4 (42.0); 5.8/8.5 (0.4); saturated (82.1) |
| 3 | `shared-cores@60000` | 6.2/13.2 (2.0); 8.6/25.4 (28.6); 11.2/22.8 (45.2) |
| 3 | `zipf@80000` | 5.0/33.4 (1.9); 7.0/16.0 (19.6); 5.5/11.6 (6.5) |
| 3 | `zipf@60000` | 4.9/9.2 (3.7); 4.7/7.3 (1.6); 6.7/22.8 (29.5) |
| 4 | `zipf@60000` | 7.4/28.7 (33.9); 5.0/9.2 (5.7); 4.5/5.9 (0.4) |
| 4 | `shared-cores@60000` | 5.8/9.1 (0.4); 5.8/8.5 (0.4); 6.4/11.3 (4.0) |

**No rate met the limit in three consecutive runs.** At 60,000/s, four of six runs met it with dedicated cores, and three of nine without. No lower rate had a complete run.

## What remains

- Runs with little steal still miss the limit through a few episodes of 15 to 40 ms. In the instrumented runs, such episodes slowed the writes and flushes of all sites together, which points to the host's disk.
- One client takes 3.3/3.9 ms, against a target of 2.8 ms.
- CPU time at 40,000/s is 204 µs per payment, of which the logs take 53 µs and storage 43 µs. Their profile is flat, led by waking other threads.
