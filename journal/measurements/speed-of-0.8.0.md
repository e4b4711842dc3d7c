# The speed of 0.8.0

One virtual machine with 32 AMD EPYC cores ran the client and all sites: TLS on every link, maximum protection, and **storage in memory**. The builds of a series alternated three times, and every run passed the benchmark's verification.
The machine ran nothing else, but its host did: *steal* is the number of virtual cores that waited for the host. The client dropped a payment that had waited 200 ms.

```sh
benchmarks/measure_headline.py results --rest 0 --warmup 2 --shared-cluster --bench-options "--max-queue-delay 200ms" \
    --binary old=../0.7.0/build/redoguard_memory {,old:}{zipf@60000x10,zipf@120000x8,zipf@170000x5,wide-accounts@60000x15,mixed@60000x8}
```

## Against 0.7.0

5b61de96 and 240d93c3, with the client of the latter. `dev up` gives them two and three session threads per instance. Later commits change only SQL outside these workloads, except for a clock read in writes to partitioned tables.

On a host with a steal of at most 0.6, after a warm-up of 4 s, in runs of 4 to 10 s:

| Work | 0.7.0 | 0.8.0 | Target |
|---|---|---|---|
| 60,000/s, p99 in ms | 9.5; 9.1; 9.8 | 9.8; 11.8; 8.5 | 10: missed in one run. No gain |
| 120,000/s offered | 110,587; 115,392; 106,689 | 107,373; 118,979; 121,038 | |
| Its p99, ms | 262; 265; 271 | 267; 229; 118 | 10: missed |
| 170,000/s offered | 104,573; 111,876; 108,354 | 111,915; 122,553; 119,495 | 167,000: missed. The median gains 10% |
| Its µs per payment; the writer's | 175, 167, 171; 8.4, 7.7, 7.6 | 158, 152, 162; 7.4, 6.9, 7.2 | |
| `wide-accounts` at 60,000/s, p99 in ms | 9.2; 11.9; 11.1 | 13.3; 11.4; 8.8 | 10: missed in two runs. No gain |
| Its writer, µs | 11.4; 11.7; 11.6 | 10.5; 10.9; 10.8 | |

Every run of `wide-accounts` executed on instance 1, so these runs do not show the effect of keeping a group off the applier.

On a busy host, with the command above. The ledger is the pgbench load of [0.7.0's runs](measurements-0.7.0.md#a-clearing-ledger-06a41fda), with 512 clients for 10 s.

| Work | 0.7.0 | 0.8.0 |
|---|---|---|
| Steal in the three rows of `zipf` | 0.4 to 9.9 | 0.3 to 2.2 |
| 60,000/s, p99 in ms | 279, at 44,094/s; 60.5; 20.2 | 74.3; 92.2; 17.7 |
| 120,000/s offered | 82,748; 77,381; 107,810 | 106,812; 95,576; 111,475 |
| Its µs per payment; the writer's | 184, 196, 159; 8.6, 11.7, 7.7 | 147, 159, 146; 6.6, 7.2, 7.0 |
| 170,000/s offered | 84,148; 82,635; 95,905 | 106,658; 95,269; 106,858 |
| `wide-accounts` at 60,000/s, p99 in ms | 201; 221; 264, at 43,388/s | 209; 190; 130 |
| `mixed` at 60,000/s offered (steal) | 31,788 (2.2); 24,388 (6.2); 33,268 (0.7) | 18,653 (11.3); 33,633 (2.3); 42,975 (0.1) |
| The ledger, payments/s | 6,065; 8,188; 8,996 | 8,673; 9,615; 9,602 |
| Its p99, ms | 164; 109; 105 | 103; 85; 89 |

`wide-accounts` committed more than was offered in five runs, so they began with a backlog from the short warm-up. The ledger's ranges overlap. `mixed` misses 60,000/s, and the ledger 30,000/s.

## Each change by itself

| Change | Result | Details |
|---|---|---|
| The writer's prefetches, page slots and values | 6.9 to 7.1 µs at saturation, against 8.4 to 8.8 in another series | [The writer](writer-cpu-time.md) |
| Prefetching and packing in the sessions | 63, 64, 64 µs at 100,000/s, against 65, 67, 66 | [Session threads](../decisions/session-threads.md) |
| No LZ4 on fast links; `memcpy` in the handoff log | Apply and page storage 20.2, 19.5 µs, against 22.7, 21.6 | [Cold pages](../decisions/cold-page-traffic.md) |
| Durability reports with the next acceptance | Storage 31.5, 30.1, 30.2 µs at 60,000/s, against 32.9, 32.6, 32.0 | [Messages](../decisions/messages-per-group-commit.md) |
| The executor probes for all origins | 13 µs less, but a p99 of 11 to 19 ms instead of 8 to 10. Reverted | The same |
| Placement, adaptive lookups, skipped rows, later buckets, copies in TLS | Not timed by themselves on a quiet machine | [Placement](../decisions/applier-placement.md), [lookups](../decisions/cached-lookups.md), [queues](../decisions/queue-workers.md) |

### Session threads and the group commit interval

Runs of 3 to 5 s on 95326bdb. The second round had a steal of 2 to 5, the others at most 0.4. Latencies are p50/p99 in ms.

| Threads; µs of interval per queued transaction | 60,000/s | 120,000/s offered | 170,000/s offered |
|---|---|---|---|
| 2; 12 | 5.5/11.2; 13.0/53.5; 6.1/12.7 | 15.1/52.9; 102,071/s; 116,360/s | |
| 3; 12 | 5.8/8.9; 8.8/21.2; 5.9/9.1 | 114/205; 91,324/s; 53.6/124 | 123,270; 98,023; 128,349/s |
| **3; 6** | 5.6/8.6; 12.8/27.4; 5.5/8.1 | 23.0/81.0; 97,030/s; 24.5/70.8 | |

The last row was chosen, on two quiet runs each. The third thread costs 5 to 10 µs per payment. `mixed` committed 44,212, 39,164 and 41,094/s with two threads.

### Compiler options

c8854e96 in a closed loop, 10 s each, without steal. That loop has a fixed number of connections, so its rate follows the latency, not the capacity.

| Build | Payments/s | Writer, µs | Sessions, µs | All servers, µs |
|---|---|---|---|---|
| `-O2` | 105,871; 106,808; 106,862 | 7.7; 7.8; 7.7 | 61; 61; 61 | 162; 160; 161 |
| With `-flto` | 106,742; 106,543; 106,422 | 7.6; 7.8; 7.8 | 61; 61; 61 | 160; 161; 161 |
| With `-flto` and a profile of this very load | 107,579; 108,947; 109,515 | 6.3; 6.2; 6.3 | 57; 56; 56 | 154; 151; 151 |

Neither was adopted. The profile saves 6%, at best, but the package would have to run a cluster during its build, and would differ from the program that the tests run. Part of the writer's 19% may be the prefetches that `-O2` had deleted.

## Where the time goes

The medians of the first series. The limit is [333,000 payments/s](where-the-time-goes.md#the-limit), so at 119,495/s the main job takes 2.8 times as long as it must; 0.7.0 took 3.1 times in the same series.

| Threads | µs per payment at 60,000/s | The busiest thread | At saturation | The busiest thread | Floor, µs |
|---|---|---|---|---|---|
| Sessions | 84 | 47% | 66 | 68% | 14 |
| The executing writer | 8.3 | 50% | 7.2 | 85% | 3 |
| Log loops | 51 | 95% | 19 | 78% | 10 |
| Storage loops | 31 | 79% | 17 | 77% | 8 |
| Apply and page storage | 21 | | 24 | | 4 |
| All servers | 235, or 14 cores | | 158, or 19 cores | | 45 |
| The client | 3.4 cores | | 4.6 cores | | |
| Latency, p50 / p99 | 5.7 / 9.8 ms | | 233 / 255 ms, with 200 in the client's queue | | 2.2 ms |

What stands in the way:

1. **The main job.** At 120,000/s the writer is 85% busy, and two further serial threads nearly 80%; a queue before them has no p99 of 10 ms. 167,000/s needs a writer below 5.5 µs or [a divided one](../decisions/dividing-the-writer.md).
   The servers, the client and the proxy then also exceed the 32 cores, unless the [sessions](../decisions/session-threads.md#what-stands-in-the-way) get cheaper; the kernel alone takes 15 µs of them.
2. **The p99 at 60,000/s** follows the host: 8.1 to 8.6 ms at a steal below 0.1, and 27 to 92 ms above 1. Saving messages [made it worse](../decisions/messages-per-group-commit.md#rejected).
3. **`mixed`** takes 205 µs of session time per payment with its lookups and updates, on threads that are 80% busy. Half of its loss since 0.6.0 was not located.
4. **The ledger** is limited by the one writer, at about 100 µs per payment against the 33 µs that its target allows.
5. **Cold pages** commit [34 to 48%](../decisions/cold-page-traffic.md#on-separate-machines) of the cached rate. The disk, storage's page thread and the writer are each 70 to 80% busy.

The phases of a payment were not traced again; [the earlier trace](where-the-time-goes.md) still describes the protocol, whose round trips are unchanged.
