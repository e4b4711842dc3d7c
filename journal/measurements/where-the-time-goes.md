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

The hosts had other tenants. *Steal* is the number of virtual cores that waited for their host; all three 32-core machines that I tried had 4 to 8 under load. The client drops a payment that has waited 200 ms.

## The table

Times are in ms. A phase has *p50 / p99 (mean among the slowest 1% of payments)*.

| | One machine, 60,000/s offered | One machine, 120,000/s offered | 15 machines, 120,000/s offered |
|---|---|---|---|
| **Time taken** | | | |
| Committed/s | 60,000 | 92,491 for 600 s; 23% dropped | 45,543 for 12 s; 62% dropped |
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
| Phase 2 with 11; 4; 5 with 8, p50 | | | 14; 20 and 20; 31 and 7.5; 16 |
| Phase 6; 7; 9, p50 | | | 3.1; 3.6 and 17; 18 and 0.7; 1.0 |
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
| What a payment waits for | The standby's round trip, 40%; then group commits | Those threads: phases 2, 6 and 10 are 56% of the time after sending | The network and the slowest instance: phases 2, 4, 5, 7, 8 and 11 are 88% |
| **Why the last were last** | The host: all phases slow down together. None of the slowest 1% was near a table rotation | A full queue. The executor is also an origin, and has 43% of the slowest 1% | Slower machines: the two origins with 2.5 cores of steal have 75% of the slowest 1%. Site c receives less than the primary writes |

The phases are from a temporary build that logged the times of every 32nd payment, joined with the client's record: 22,383, 32,962 and 5,659 payments, in one run of 12 s each. The traced run of the middle column committed 89,186/s.
The shares are from `perf record -a -g` and `/proc/stat`; on one machine in runs of their own, at 60,022/s and 103,123/s. The threads' times are from `schedstat`.

## The limit

| Resource | Least cost per payment | Payments/s |
|---|---|---|
| The one executing writer | 3 µs, [an estimate](../decisions/commit-tail.md#why-120000s-at-10-ms-and-90-µs-are-still-missed); measured 8.1 | **333,000** |
| A site's volume of 2 GB/s | 4.0 KB, measured | 500,000 |
| 32 cores | 45 µs for the servers and 10 for the client, estimates; measured 168 and 35, and 11 for the proxy | 580,000 |
| 15 machines: the executor's link to one storage service, 150 MB/s | 1.3 KB: a quarter of the values, and every record | **116,000** |
| 15 machines: the input of a storage machine, 595 MB/s | 3.8 KB, measured | 157,000 |

The least latency on one machine is the round trip to b, one durable write and the client's loopback. On 15 machines it is that round trip, 3 ms, and 1.5 local ones of 2.1 ms.
