# What the correctness fixes cost

`benchmarks/measure_costs.py results --accounts 1000000 --rest 2 zipf@60000 instance-killed@60000x5` ran alternately on two commits, on a 32-core virtual machine with other tenants.
`ce4c048` precedes the first fix. Every run is listed, and each passed the benchmark's verification.

| Commit | Case | Committed/s | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|---|
| `ce4c048` | `zipf` | 31,025; 60,022; 59,931 | 5,028; 4.5; 5.2 | 5,087; 6.3; 13.5 | 131; 0.5; 10.0 |
| `ebaa983` | `zipf` | 59,979; 60,099; 59,991 | 4.6; 4.5; 4.8 | 6.8; 6.4; 9.0 | 1.1; 0.2; 3.9 |
| `ce4c048` | `instance-killed` | 29,833; 59,885; 60,006 | 4,672; 4.6; 4.9 | 5,056; 189; 189 | 55; 0.1; 2.1 |
| `ebaa983` | `instance-killed` | 59,778; 60,105; 60,164 | 4.6; 4.6; 4.8 | 199; 228; 208 | 0.3; 0.5; 1.2 |

Payments show no cost. The p99 of a run with an instance crash rose by 10 to 39 ms, probably because the survivors now reload pages after the lease wait.

`913f6f6` also has the fixes for expensive statements and large records. Its comparison, of `zipf` only, met a starved host and shows nothing either way.

| Commit | Committed/s | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|
| `ce4c048` | 58,621; 69,210; 60,010 | 41; 1,984; 5.3 | 304; 2,907; 10.5 | 87; 73; 13 |
| `913f6f6` | 54,485; 60,090; 60,181 | 1,468; 17; 10.2 | 2,095; 266; 577 | 98; 53; 46 |

`3d06c90` has all of those, and a probe of the other instances before each commit. Its comparison added `read-then-write@2000`.

| Commit | Case | Committed/s | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|---|
| `ce4c048` | `zipf` | 60,032; 59,992; 59,983 | 6.4; 4.8; 4.7 | 12.1; 8.8; 6.5 | 28; 2.9; 0.8 |
| `3d06c90` | `zipf` | 60,051; 60,080; 59,903 | 4.4; 4.6; 6.7 | 5.7; 5.9; 15.8 | 0.0; 0.3; 26 |
| `ce4c048` | `instance-killed` | 60,082; 59,869; 54,972 | 4.8; 4.5; 215 | 179; 210; 483 | 1.2; 0.3; 34 |
| `3d06c90` | `instance-killed` | 59,935; 59,936; 60,046 | 4.5; 4.6; 4.5 | 222; 204; 208 | 0.2; 0.2; 0.1 |
| `ce4c048` | `read-then-write` | 2,038; 2,016; 2,000 | 4.5; 4.4; 4.8 | 7.6; 7.4; 20.9 | 0.8; 0.3; 22 |
| `3d06c90` | `read-then-write` | 2,009; 2,010; 1,979 | 4.4; 4.4; 4.2 | 7.4; 7.8; 7.2 | 0.3; 0.6; 0.2 |

No difference in latency exceeds that between runs, which follows the steal time. An instance crash now refuses 24 to 42 payments with 57P03 that ran again before.

`5262a94` adds the fixes of 5.14, of unprotected reads and of snapshot registration, and a probe before each read on the primary. Its cases were `zipf@60000 read-then-write@2000 primary-lookups@5000`.

| Commit | Case | Per second | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|---|
| `ce4c048` | `zipf` | 60,011; 59,844; 60,015 | 4.5; 4.7; 4.5 | 6.0; 7.8; 5.9 | 0.3; 2.9; 0.5 |
| `5262a94` | `zipf` | 60,081; 59,956; 60,137 | 5.5; 4.6; 4.9 | 11.0; 5.9; 7.7 | 12; 0.3; 2.0 |
| `ce4c048` | `read-then-write` | 2,007; 2,000; 1,994 | 4.3; 4.2; 4.5 | 7.1; 6.8; 7.5 | 0.3; 0.2; 1.9 |
| `5262a94` | `read-then-write` | 1,994; 1,998; 1,990 | 4.9; 4.4; 4.6 | 9.3; 7.3; 7.7 | 13; 0.3; 0.5 |
| `ce4c048` | Lookups | 142,104; 148,812; 71,950 | 0.3; 0.3; 0.3 | 3.5; 3.3; 6.5 | 3.2; 0.2; 51 |
| `5262a94` | Lookups | 74,815; 103,391; 88,314 | 0.5; 0.4; 0.5 | 4.8; 3.5; 3.7 | 22; 0.6; 3.8 |

At similar steal times, payments show no cost, read-then-write transactions take about 0.2 ms more, and the primary serves 31 to 38% fewer lookups.

Build 1 has all fixes of 0.6.1 that payments execute, except a lower memory estimate.

| Commit | Case | Committed/s | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|---|
| `ce4c048` | `zipf` | 60,111; 58,100; 58,519 | 4.4; 4.3; 4.6 | 5.6; 446; 324 | 0.1; 0.0; 0.5 |
| Build 1 | `zipf` | 59,949; 60,201; 59,923 | 4.3; 4.7; 4.7 | 5.6; 7.4; 6.2 | 0.0; 0.9; 0.3 |
| `ce4c048` | `instance-killed` | 60,050; 59,968; 59,980 | 4.0; 4.5; 4.4 | 178; 194; 203 | 0.0; 0.1; 0.1 |
| Build 1 | `instance-killed` | 60,122; 60,011; 59,864 | 4.3; 4.6; 4.6 | 189; 239; 201 | 0.0; 0.2; 0.2 |

Payments show no cost beyond the variation between runs. The crash refused 0, 33 and 34 payments with 57P03, and the p99 at the end of those runs was 5.7, 10.8 and 10.2 ms instead of 5.7 to 6.7 ms.
The two stalls of `ce4c048` are untraced, and their absence is no gain: in an earlier comparison, the p99 of `zipf` was 539, 6.2 and 1,026 ms there, and 6.9, 790 and 6.0 ms with the first fixes of 0.6.1.

Build 2 adds the later fixes of relocation, logins and large transactions. Its case was `zipf@60000`.

| Commit | Committed/s | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|
| `ce4c048` | 60,020; 60,103; 59,965 | 4.8; 4.7; 4.7 | 9.2; 7.3; 7.1 | 3.9; 1.7; 1.3 |
| Build 2 | 60,073; 59,937; 59,986 | 5.5; 4.9; 4.9 | 10.5; 6.9; 8.6 | 9.5; 1.2; 0.9 |

At similar steal times, the median is 0.2 ms higher. The run with the most steal missed the p99 limit of 10 ms.

Not measured: the probe between separate machines; `seed`, which first reads the whole primary; bulk apply under open snapshots.
