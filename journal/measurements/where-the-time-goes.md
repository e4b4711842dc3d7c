# Where the time goes

The main job is 120,000 Zipf payments/s with messages of 4,000 characters on 10,000,000 accounts, with maximum protection and TLS on every link. **Its goal, a p99 of 10 ms, is missed in both settings.**
All figures are from a development build of 0.7.0 with **storage in memory** (2 GB/s, at least 100 µs per durable write), unless they say otherwise.

## Questions

1. On one 32-core machine: which phase keeps 120,000/s from a p99 of 10 ms over 10 minutes, and what causes the single stalls of 90 to 260 ms?
2. On separate machines: what limits the rate once the sites share no CPU, how many round trips does a commit take, and what does the cascade save?
3. On separate machines: does a history at the highest rate pass through power losses and a partition?

## Settings

- **One machine:** 32 virtual AMD EPYC cores and 64 GiB run the client and all sites: `dev up --share-cores`, so 4 + 4 + 1 instances with two session threads, round trips of 2 and 30 ms, and `--rotate-tables 5s`.
- **15 machines** of 8 virtual cores, with the default configuration and 4 + 4 + 4 instances: one for each storage service and each instance of a and b, one for the instances of c, and three for clients.
  Traffic passes through tunnels that use the machines' cores. Idle, a round trip took 1.2 to 3 ms inside a site and between a and b, and was set to 30 ms to c. One plain TCP link carried about 150 MB/s.

The hosts had other tenants. *Steal* is the number of virtual cores that waited for their host; under load it moved between 0.3 and 8 on the three 32-core machines that I tried.
[A quieter host](measurements-0.7.0.md) gives better latencies. The client drops a payment that has waited 200 ms.

## The table

Times are in ms. A phase has *p50 / p99 (mean among the slowest 1% of payments)*.

| | One machine, 60,000/s offered | One machine, 120,000/s offered | 15 machines, 120,000/s offered |
|---|---|---|---|
| **Time taken** | | | |
| Committed/s | 60,000 | 92,491 for 600 s; 23% dropped | 45,543 for 12 s; 62% dropped. [Up to 60,249](#separate-machines) on other hosts |
| Time for the payments of 10 minutes at 120,000/s | | 778 s at that rate | 1,581 s at that rate |
| The limit, [counted below](#the-limit) | | 216 s, so 3.6 times | 620 s, so 2.5 times |
| Latency p50 / p99; its limit | 7.1 / 29.8; 2.2 | 238 / 278; 2.2 | 271 / 381; 6 |
| **Phases of a payment** | | | |
| 1. Waiting in the client for a connection | 0.1 / 3.2 (2.0) | 199 / 201 (199) | 199 / 201 (200) |
| 2. To the session, until it commits | 0.1 / 2.2 (1.2) | 5.2 / 25 (18) | 15 / 59 (39), with 11 |
| 3. Waiting for the origin's group commit | 0.4 / 2.0 (1.5) | 1.0 / 4.9 (1.4) | 1.0 / 6.7 (2.6) |
| 4. Storage accepts the values; all instances answer the probe | 0.7 / 5.3 (6.3) | 4.1 / 15 (7.3) | **21 / 68 (77)** |
| 5. Forwarding to the executor | 0.1 / 1.6 (0.8) | 0.7 / 7.2 (1.4) | 8.2 / 34 (14), with 8 |
| 6. The writer's queue, the run, and the executor's group commit | 1.0 / 5.8 (5.8) | **6.8 / 31 (22)** | 3.4 / 14 (4.4) |
| 7. Storage accepts the record; all instances confirm its SCN | 0.6 / 4.9 (4.5) | 3.9 / 19 (7.4) | **17 / 58 (64)** |
| 8. The result returns to the origin | 0.1 / 1.6 (0.9) | 0.6 / 5.4 (0.7) | See 5 |
| 9. The rest of the wait for both sites' flushes | **2.9 / 8.9 (8.0)** | 4.7 / 16 (6.4) | 0.6 / 22 (3.4) |
| 10. Until the session's thread resumes it | 0.3 / 3.5 (2.3) | **7.4 / 36 (25)** | 0.7 / 6.2 (1.4) |
| 11. To the client | 0.1 / 2.3 (1.1) | 0.4 / 7.7 (1.5) | See 2 |
| **By instance: half; 90%, which is also the last** | | | |
| The whole payment on four origins, p50 | 7.1; 7.2 | 238; 239 | 261; 294 |
| The same, p99 | 28.5; 29.5 | 277; 281 | 354; 399 |
| Phases 2 and 11, p50 | | | 14; 20 |
| Phase 4, p50 | | | 20; 31 |
| Phases 5 and 8, p50 | | | 7.5; 16 |
| Phase 6, p50 | | | 3.1; 3.6 |
| Phase 7, p50 | | | 17; 18 |
| Phase 9, p50 | | | 0.7; 1.0 |
| Visible on the standby instances, p99 | 31; 60 | 66; 140 | 186; 5,478 |
| **Shares of the cores** | Of 32 | Of 32 | Of the primary's 40 |
| Computing | 21% | 31% | 9% |
| Sending: TCP and TLS | 13% | 17% | 5%, and 14% for the tunnels |
| Disk: the volume's thread | 1% | 1% | 0.2% |
| Other kernel time, such as wake-ups | 4% | 4% | 4% |
| The client and the link proxy | 12% | 15% | |
| Waiting for the host (steal) | 1% | 7% | 18% |
| Idle | 48% | 27% | 48% |
| Busiest threads: running + waiting for a core | Executor's log 81 + 7% | Eight sessions 73 + 15%, writer 70 + 11%, its log 66 + 23% | Executor's log 48 + 9%, writer 43 + 4% |
| What a payment waits for | Phase 9, which is mostly the standby's round trip: 37% of the mean | Those threads: phases 2, 6 and 10 are 56% of the time after sending | The network and the slowest instance: phases 2, 4, 5, 7, 8 and 11 are 88% |
| **Why the last were last** | The host: all phases slow down together. None of the slowest 1% was near a table rotation | A full queue. The executor is also an origin, and has 43% of the slowest 1% | Slower machines: the two origins with 2.5 cores of steal have 75% of the slowest 1%. Site c receives less than the primary writes |

The phases are from a temporary build (commit 8192600d has its changes) that logged the times of every 32nd payment, joined with the client's record: 22,383, 32,962 and 5,659 payments, in one run of 12 s each. The left column is the best of three traced runs; the others had
18.7 / 69 and 20.4 / 44. The traced run of the middle column committed 89,186/s. Instances on one machine hardly differ, so their phases are not listed.
The shares are from `perf record -a -g` and `/proc/stat`; on one machine in runs of their own, at 60,022/s and 103,123/s. The threads' times are from `schedstat`.

## The limit

| Resource | Least cost per payment | Payments/s |
|---|---|---|
| The one executing writer | 3 µs, [an estimate](../decisions/commit-tail.md#why-120000s-at-10-ms-and-90-µs-are-still-missed); measured 7.6 | **333,000** |
| A site's volume of 2 GB/s | 4.0 KB, measured | 500,000 |
| 32 cores | 45 µs for the servers and 10 for the client, estimates; measured 168 and 35, and 11 for the proxy | 580,000 |
| 15 machines: the executor's link to one storage service, 150 MB/s | 1.3 KB, a third of its measured output: a quarter of the values, and every record | **116,000** |
| 15 machines: the input of a storage machine, 595 MB/s | 3.8 KB, measured | 157,000 |

The least latency on one machine is the round trip to b, one durable write and the client's loopback. On 15 machines it is that round trip, 3 ms, and 1.5 local ones of 2.1 ms.

## What stands in the way

1. **CPU time on threads that cannot be divided.** At 120,000/s the executing writer would need 7.6 µs × 120,000 = 91% of a core, its log loop 86%, and each of the eight session threads 94%. A queue in front of a thread that busy
   cannot have a p99 of 10 ms. Over the 120 intervals of 5 s in the long run, the rate is 114,000/s minus 5,900/s for each core of steal (r = -0.93), so a host without other tenants would miss the rate too.
   Four session threads per instance did not help: 75,149/s at a steal of 6.4, where that line gives 76,700. The writer and the log loop must get cheaper together with the sessions.
2. **Each phase has a queue and a wake-up.** At 60,000/s they add 4.9 ms to the least latency at the median. A round trip through a pipe took 54 to 75 µs on these hosts, and every phase grows with the steal.
   Dedicated cores did not help on such a host: 87,835/s, and 14.9 / 119 ms at 60,000/s.
3. **On separate machines, four serial local round trips, two of which wait for the slowest instance.** The client's, phase 4, phases 5 and 8, and phase 7 each take one; the standby's overlaps the last.
   At 500/s a commit took 13.0 ms while a local round trip took 2.1 to 2.6 ms. The goal is therefore out of reach on this network at any rate. Under load no thread was more than 63% busy.
   I did not separate the wait for storage from the wait for the other instances in phases 4 and 7.

## One machine

| Offered | Committed/s | p50 / p99, ms | Steal | Note |
|---|---|---|---|---|
| 120,000/s for 600 s | 92,491 | 238 / 278 | 3.7 | 56 million payments; the longest gap was 50 ms. Lag p99 of b 67 ms, of c 140 ms |
| 180,000/s for 60 s | 82,772 | 245 / 287 | 4.4 | No refusal and no collapse: the rate is within 7% of the line above |
| 120,000/s, one account in 45% of the payments | 82,960 | 244 / 282 | 4.0 | |
| 120,000/s on 10,000 connections | 81,497 | 314 / 406 | Not measured | |
| 40,000/s on 10,000 connections; on 1,600 | 39,937; 39,932 | 13.7 / 29; 9.4 / 24 | Not measured; 5.3 | |
| 60,000/s, five runs | 55,542 to 60,126 | 6.6 / 15; 13.6 / 33; 13.3 / 105; 45 / 249; 112 / 276 | 0.3; 4.9; 4.0; 8.2; 8.1 | The third has the stall below. The first and the last ran under `perf` |

### The stalls

The only stall that did not follow the steal came at the first table rotation after a parallel load of the accounts. I started payments right after such a load five times. Three times the first plan under payments kept 19 to 26 of the loader's ranges, on three
or four instances. Those routes cost nothing while the payments table has one. The next table has none, so payments then follow their accounts to several executors until the next plan, which came 94 to 207 ms after the rotation. Two of these runs had a p99 of 149 and 253 ms
for that moment; the third was saturated anyway. In the other two runs a plan removed the ranges within 0.5 s.

The planner [corrects unused routes](../decisions/commit-tail.md#the-first-rotation-after-a-parallel-load) only if they concern a quarter of the accesses. With a Zipf distribution the remaining ones probably concern less; I did not log that share.
It is not fixed. The long run began at least 5 s after its load, and in its 120 rotations no interval's p99 reached three times the median; but a full queue hides a short stall.

## Separate machines

Each figure is one run, of 8 to 15 s unless stated, and bench verified all of them. "Later" runs follow the replacement of the two machines with the most steal.

| Offered | Committed/s | p50 / p99, ms | Lag p99 of c, s | Note |
|---|---|---|---|---|
| 500/s | 494 | 13.0 / 32 | 0.07 | |
| 10,000/s | 9,918 | 30 / 123 | 0.18 | |
| 25,000/s, later | 24,895 | 39 / 168 | 0.33 | |
| 120,000/s on 3,600 connections; later | 45,543; 56,906 | 271 / 381; 254 / 362 | 5.5; 0.8 | In the later run a separate connection had round trips of 3 to 7 ms, and 11 to 19 ms at the p99 |
| 120,000/s on 7,200 connections; later on 9,000 | 30,467; 60,249 | 399 / 956; 331 / 561 | 1.6; 0.6 | In the later run the executor sent 235 MB/s |
| The same on tmpfs, on 3,600 and 9,000 connections | 32,725; 35,416 | 290 / 543; 435 / 680 | 2.4; 8.2 | |
| 120,000/s, one account in 45% of the payments, later | 52,198 | 263 / 345 | 0.6 | |
| 180,000/s of 100 characters, on tmpfs; later in memory | 39,890; 70,232 | 334 / 537; 265 / 421 | 4.2; 0.3 | See findings 3 and 4 |
| **Virtual disks**, UUID keys, 100 million accounts: 3 GB of pages for a `cache_size` of 256 MiB; 40,000/s for 90 s | 11,624 | 435 / 1,041 | 1.0 | See finding 2 |
| The same with 500 million accounts, the most that fitted: 15 GB of pages for 1 GiB; 45 s | 5,821 | 459 / 2,407 | 6.1 | See finding 5 |

### Findings

1. **The cascade gives up when it is needed most.** At 25,000/s it ran: b passed on 91 of the 104 MB/s that it received, and an instance on it sent 1.5 times what it received, against 2.1 at 10,000/s without it. In the saturated runs most attempts ended after 0.3 to 2.3 s with `it is too slow` or `no redo arrives`, so
   the instances mostly sent three copies. The cascade puts all streams on the one link from b to c, where plain TCP carried 71 MB/s on one connection and 130 MB/s on four; the direct route has four links. So this may be a limit of the tunnels alone.
2. **Cold pages cross the network twice, through one instance.** With more pages than cache, the applier's machine received 215 MB/s and sent 167 MB/s, which is what a link carries, and storage read 17 KB per payment. The disk was 73% busy and the writer 63%.
3. **Under overload, some payments waited for seconds.** With small messages, 165 attempts exceeded the client's timeout of 5 s. Their time was in `execution_ms`. The executor was also the applier, sent 236 MB/s, and had the most steal of its site.
   Placement considers neither. The cause was not traced.
4. **An overloaded instance left the site for 2 s**, as designed, because only its redo writes exceeded 200 ms. It was the applier. Its 558 refusals said `this instance is shutting down`, which was misleading; the message now names both causes.
5. **The largest database had several seconds without a commit.** The primary's storage logged `no disk write completes` six times during the load. Afterwards its virtual disk took 146 MB/s of flushed appends, with a worst one of 321 ms, against 1,200 MB/s on the machine of c.
   So the disk is the probable cause, but I have no trace of that time. The applier also left the site once, as in finding 4. Loading took 7.5 minutes, and no instance of the primary used more than 1.6 GB. bench's scan of all balances took 6 minutes,
   at 75 MB/s through the applier, whose busiest thread ran for 18% of the time and the disk for 11%. **This is 0.5% of 3 TB.**

## Histories

`scripts/check-history` ran on the 15 machines with the storage on **virtual disks** and 1,000,000 accounts. bench offered 30,000/s from one machine, which was about the most that this setting committed. A power loss kills the machine's storage service
and etcd member, and drops their unsynchronized writes; it tears no block and loses no direct write. The processes were started again after 2 to 3 s. Each fault was injected once, on a new cluster, and the first a second time.

| Fault | Payments/s before it | Bench payments | Checker commits; reads | Gap in commits | Result |
|---|---|---|---|---|---|
| Power loss on the storage of a, with a failover | 23,000 | 515,398 | 911; 2,531 | 1.7 s | No violation |
| The same at 40,000/s offered, before the checker's first commit | 16,000 to 27,000 | 497,571 | 880; 2,926 | 1.7 s | No violation |
| Power loss on the storage of b | 30,000 | 693,990 | 1,003; 1,662 | 2.8 s | No violation |
| Power loss on both, 0.5 s apart | 30,000 | 323,413 | 791; 1,710 | 7.2 s | No violation |
| Site a is cut off from b and c for 8 s, and still reaches the clients | 25,000 | 609,039 | 1,141; 2,378 | **2.4 s** | No violation |

`verify` found identical pages and intact values on all three sites after each. After every failover, a rejoined by itself and was the synchronous standby again within 9 to 16 s. Until then the rate was about 7,000/s, probably because commits waited for c
and the client had only its 600 spare connections. After the double loss the rate took 10 s to reach half of the offered one, while the client opened about 30 connections per second to each instance.
