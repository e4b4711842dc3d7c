# Version 0.5.0 on real disks and separate machines

The published figures of that release.

## Method

The figures are from builds up to `ce4c048`. [A comparison with later builds](cost-of-the-fixes.md) covers only payments, read-then-write transactions, lookups and an instance crash, on one machine.
Those builds add a round trip between the instances to each commit. Reads on the primary now take one too, which costs about a third of its lookups per second.

Except in [Separate machines](#separate-machines), one virtual machine (32 AMD EPYC cores, 125 GiB, one disk with ext4, Linux 6.18) ran the load generator and all sites: 4 + 4 + 1 instances,
round trips of 2 ms and 30 ms, maximum protection, and the defaults of `dev up`, which dedicates cores
to polling threads. The load is [the payment workload](../../benchmarks/README.md), and latency counts from each payment's scheduled start.

**A rate meets the limits only if three consecutive runs keep it at a commit p99 of at most 10 ms and a lag p99 of at most 100 ms.**
The host has other tenants. "Steal" is the time that the virtual CPUs waited for it. "Probe" is the disk's rate of durable appends directly after a run.
Each command first waited, for at most about 30 s, until a CPU load of 1 s saw little steal. No run was dropped or repeated because of its result.
[journal/measurements/measurements-0.5.0.md](measurements-0.5.0.md) has every command, commit and result.

```sh
scripts/install-packages test && scripts/build
benchmarks/measure_costs.py results --disk-probe zipf@60000
benchmarks/measure_costs.py results --disk-probe --binary old=../0.3.0/build/redoguard old:zipf@60000
benchmarks/run_suite.py results --accounts 1000000 --warmup 3 --duration 5 storage-killed@60000 tls@60000
benchmarks/run_suite.py results --shared-cluster --warmup 2 --duration 3 {,postgresql:}status-updates@0
```

## Throughput and latency

Each run has a new cluster with 10,000,000 Zipf accounts, a warm-up of 3 s and 10 measured seconds. Every run is listed, and the worst p99 of three is bold.
The rows marked † ran on one machine, where the two versions alternated at 60,000/s. Their 0.5.0 is a development build that gave the commit path shorter time slices.
A latency of seconds is the client's queue, which drops a payment after 5 s.

| Version | Offered/s | Committed/s | p50, ms | p99, ms | Lag p99, ms | Steal, s | Probe, MB/s | Limits |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 60,000 | 60,107; 59,884; 60,123 | 5.1; 5.0; 4.8 | **9.3**; 9.2; 8.6 | 51; 50; 50 | 6.6; 4.5; 3.2 | 1,174; 1,316; 1,223 | Met |
| 0.5.0 † | 60,000 | 59,965; 59,851; 60,134 | 4.6; 4.6; 4.9 | 8.2; 7.3; **9.0** | 48; 49; 51 | 0.8; 1.3; 4.8 | 1,379; 1,116; 1,169 | Met |
| 0.3.0 † | 60,000 | 60,332; 60,010; 59,986 | 7.7; 9.1; 12.6 | **86.2**; 20.7; 57.6 | 64; 61; 78 | 5.9; 0.8; 14.2 | 659; 1,740; 657 | Missed |
| 0.5.0 † | 70,000 | 74,259; 59,114; 67,704 | 7.3; 20.1; 11.7 | 744; **1,768**; 351 | 174; 437; 213 | 26.8; 42.3; 47.8 | 1,382; 697; 953 | Missed |
| 0.5.0 † | 80,000 | 70,625; 79,985; 80,127 | 183; 5.0; 4.8 | **1,340**; 10.3; 7.8 | 179; 48; 46 | 70.3; 0.4; 0.1 | 960; 673; 922 | Missed |
| 0.5.0 | 100,000 | 91,493 | 5.5 | 1,924 | 180 | 0.5 | 1,658 | Missed |
| 0.5.0 | 120,000 (the target) | 99,229 | 6.6 | 4,764 | 157 | 0.2 | 198 | Missed |
| 0.5.0 | 60,000, no dedicated cores | 59,950; 59,978; 59,922 | 5.9; 5.8; 5.7 | **10.4**; 10.1; 10.4 | 49; 49; 48 | 0.9; 0.4; 0.2 | 1,594; 1,416; 1,621 | Missed |

| Cost at 60,000/s | Target | 0.5.0 | 0.3.0 | Result |
|---|---|---|---|---|
| Disk writes per payment, three sites | 13 KB | 11.6 to 11.8 KB | 21.6 to 23.9 KB | Met |
| Each stream's share of the redo | 15 to 40% | 22 to 34% | 100% in one | Met |
| Server CPU time per payment, without polling | 100 µs | 150 to 156 µs | | Missed |
| Of that, the executing thread | 4 µs | 7.7 to 8.1 µs | | Missed |

## Backups and indexes

These runs have 10,000,000 accounts. The backup cases add 2 GB of large values, and `during-backup` limits the base backup to 100 MiB/s.

| Case | Target | Measured | Steal, s | Result |
|---|---|---|---|---|
| Backup | 500 MB/s | 628 †; 935; 754 MB/s | 11.6; 0.2; 0.3 | Met |
| Restore | 500 MB/s | 641 †; 793; 844 MB/s | The same runs | Met |
| `during-backup@60000`, to the sites' disk | p99 10 ms | 5,409 †; 37.9; 5,052; 1,427 ms | 59.1; 1.1; 1.4; 6.9 | **Missed**; two runs committed only 34,001 and 44,319/s |
| The same to memory, as a diagnosis | p99 10 ms | 21.3; 25.4; 25.7 ms | 1.2; 1.7; 5.0 | **Missed**, at the full rate |
| `zipf@0x5`: a closed loop of 5 s on 1,000 connections | | 136,561; 138,268; 127,775/s | 0.1; 0.0; 0.4 | |
| `indexes@0x5`, alternating with it | 60% of that rate | 99,325; 95,228; 82,611/s | 0.1; 0.1; 1.0 | Met: 73; 69; 65% |

## Other payment loads

These are single runs of 3 to 5 s with at most 3 s of steal, on 1,000,000 accounts (`mixed`: 10,000,000). Latencies are p50 / p99.

| Case | Target | Measured | Result |
|---|---|---|---|
| `uniform@60000` | 100,000/s within the limits | 60,116/s; 4.6 / 6.1 ms | Not run at the target rate |
| `uuid-keys@60000` | The same | 59,962/s; 4.7 / 6.1 ms | Not run at the target rate |
| `tls@60000` | The same | 59,889/s; 6.3 / 18.0 ms | Missed |
| `mixed@60000` | 60,000/s within the limits | 60,076/s beside 29,895 status updates/s; 8.4 / 26.7 ms; lag p99 81 ms | Missed |
| `large-copy@60000` | p99 20 ms | 59,829/s; 5.1 / 14.1 ms | Met |
| `large-copy-payments@60000` | The same | 60,046/s; 64.4 / 705 ms | **Missed** |
| `small-messages@0`, 3,000 connections | 250,000/s | 170,575/s; 17.6 / 24.4 ms | Missed |
| `one-client@0` | p50 2.8 ms | 3.1 / 4.1 ms | Missed |

## Comparison with PostgreSQL

PostgreSQL 15 had the same machine, client, links and durability. These are single runs of 3 s or of a fixed row count, on 1,000,000 accounts, with at most 3 s of steal.
Its Zipf payments were last measured beside version 0.4.0, at 2,088/s in a closed loop.

| Case | Measure | RedoGuard | PostgreSQL | Target | Result |
|---|---|---|---|---|---|
| `beside-batches@5000` | Payment p99, ms | 4.9 | 7.4 | 10 | Met |
| `beside-deletes@5000` | Payment p99, ms | 4.8 | 7.3 | 10 | Met |
| `multi-row-inserts@0` | Rows/s | 551,200 | 350,200 | Twice PostgreSQL | Missed: 1.57 times |
| `parallel-copy@0` | Rows/s | 950,243 | 777,600 | Twice | Missed: 1.22 |
| `wide-scans@0` | `sum`, rows/s | 11,321,609 | 7,593,223 | Twice | Missed: 1.49 |
| | `COPY TO`, rows/s | 109,943 | 60,221 | Twice | Missed: 1.83 |
| `status-updates@0` | Updates/s | 69,476 | 28,920 | Twice | Met: 2.40 |
| | Redo bytes each | 216 | 215 | 300 | Met |
| `primary-lookups@5000` | Lookups/s | 193,321 | 201,784 | Twice | Missed: **0.96** |
| `standby-lookups@5000` | Lookups/s | 201,040 | 167,668 | Twice | Missed: 1.20 |
| `read-then-write@2000` | p50 / p99, ms | 4.4 / 7.4 | 4.5 / 6.2 | No slower | Met for the p50; missed for the p99 |
| `pipeline@0` | Transactions/s | 13,545 | 308 | 10,000 | Met |

In the lookup cases, the payment load had one client thread on both systems.

## Faults

These are single runs of 5 s at 60,000/s, on 1,000,000 accounts, with less than 1 s of steal. A gap is the longest time without an acknowledged commit, detection included.
For a fault of one instance or its link, it is that of the worst running instance.

| Case | Target gap, ms | Gap, ms | Full rate after, s | p99 in the last second, ms | Result |
|---|---|---|---|---|---|
| `storage-killed` | 300 | 213 | 0.3 | 40 | Met |
| `site-paused` | 1,200 | 1,435 | 1.5 | 184 | Missed |
| `site-cut` | 1,200 | 1,464 | 1.6 | 297 | Missed |
| `switchover` | 200 | 82 | 0.3 | 6.1 | Met |
| `link-late` | 30 | 21 | | | Met, with a p99 of 8.3 to 9.1 ms on each instance |
| `instance-killed` | 250 | 216 | 0.3 | 5.5 | Met |
| `applier-killed` | 250 | 211 | 0.3 | 5.5 | Met |
| `receiver-killed` | 100 | 9 | 0.1 | 6.0 | Met |

After a failover, commits wait for site c, which is 30 ms away. In `site-paused` and `site-cut`, the client's backlog was not gone within the target of 2 s.

## Separate machines

Each instance and storage service of sites a and b had a virtual machine of 8 cores. Site c had one machine and the clients two. The runs used TLS, default settings and
bench's default workload. The round trip was 1 to 3 ms, and 30 ms to c. Traffic passed through tunnels that use the machines' cores. A plain TCP connection carried about 80 MB/s
between some machines and 200 MB/s between others. Three machines with links as slow as 20 MB/s served only in the runs with eight instances. Speeds varied between runs.

Each figure is one run of 5 s after 2 to 3 s of warm-up, and bench verified every run. Those marked † are from a development build with the same changes to shipping and compression.

| Instances | Offered/s | Committed/s | p50, ms | p99, ms | Limit or note |
|---|---|---|---|---|---|
| 1 | Closed loop | 26,027 †; 26,805 † | 57; 55 | 78; 93 | Its machine sends 276 MB/s: three copies of each payment |
| 2 | Closed loop | 38,340 †; 37,973 † | 76; 77 | 140; 127 | The executor's link to site b |
| 4 | Closed loop | 60,262 †; 51,886; 53,165; 52,202 | 87; 92; 89; 107 | 249; 355; 599; 269 | Probably the executor's machine, which sends up to 250 MB/s |
| 8 | Closed loop | 68,998 †; 69,939 † | 78; 89 | 441; 355 | Probably storage's machine, which receives up to 270 MB/s |
| 4 | 120,000 | 61,204 †; 53,400 | 587; 580 | 766; 1,002 | No refusal or unknown outcome; the client dropped payments that had waited 500 ms |
| 4 | 30,000 | 29,989 | 21 | 57 | |
| 4, four ledgers | Closed loop | 42,558; 42,962 | 83; 81 | 1,122; 1,087 | Not identified |
| 4 | One client, 3 s | 87 | 11.6 | 18.7 | The p50 is 8.0 ms on the executing instance |

**Four instances miss the target of 60,000/s** in most runs, and reach 2.0 to 2.3 times the rate of one instead of 2.5. Site c fell up to 4 s behind in the saturated runs.
In the run with 53,165/s, one instance's link to storage stalled for almost 3 s, and 1,541 payments were refused.

The faults were injected under `scripts/check-history`, with one client machine, which could send little more than the 42,000/s that it offered. **No history had a violation,**
in 5.9 million payments. Gaps include detection.

| Fault | Target gap, s | Gap in commits, s |
|---|---|---|
| Power loss on the primary site | 1.2 | 1.81; 1.75 |
| The primary site is cut off | 1.2 | 1.79; 1.88 at 30,000/s |
| The same with four ledgers, at 30,000/s | 1.2 | **2.32** |
| The same while the only other standby is still catching up | 1.2 | **3.11** |
| Power loss on the primary's storage | 0.3 | 1.27 |
| Power loss on an instance | 0.25 | 0.72; 0.52 with four ledgers at 30,000/s |
| Power loss on the applier's instance | 0.25 | 0.68, and 0.93 just afterwards |
| Power loss on the receiver | 0.1 | 0.31 |
| Two instances of the primary are cut off from each other | | 0.20 |
| One instance is cut off from site b | | Under 0.1 |

**Every target gap is missed, and two of the six takeovers missed the limit of 2 s.** A new primary commits only once another site has all its redo, so that site's lag adds to the takeover.
A machine without power closes no connection, so its loss shows only after a timeout. No backlog was gone within 2 s; after a takeover at 30,000/s, that took 10 s.
The old primary always rejoined by itself. In five of seven cases, it became the synchronous standby only after the load had ended, or not before the next fault.
[journal/measurements/separate-machines.md](separate-machines.md#runs-with-early-shipping) has the details.

## Not measured

Version 0.5.0 has no figure for a run of 10 minutes, data larger than the cache (`cold-inserts`), memory use, the apply rate (`backlog`), `primary-reader`, `idle`,
a COPY of 1 GiB, the gap at the old primary's return on one machine, or the suite's other cases.
Because of the disk's throttling, a run of 10 s does not show that this machine sustains its rate.

## Limits

- **The shared disk limits the rate.** 120,000/s needs 1,370 MB/s, and the host throttles the disk after about 14 GB of new blocks. The closed loops of 5 s
  end before that, at 128,000 to 138,000/s and a p99 of 9.7 to 11.4 ms. After the run at 120,000/s, the probe gave 198 MB/s.
- **The latency limit needs a quiet host.** Every run with more than 20 s of steal missed it by far.
- **The link and the standby's durable append set the latency.** They take 2 ms and about 1.2 ms under load. The primary's append runs at the same time.
- **One instance executes all payments that share accounts.** The others serve sessions, and store and ship their clients' messages.

[journal/measurements/commit-latency-by-stage.md](commit-latency-by-stage.md) has the profile and the experiments.
