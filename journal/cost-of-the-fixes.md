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

`913f6f6` also has the fixes for expensive statements and large records. Its comparison, of `zipf` only, met a starved host and shows nothing either way. It should be repeated.

| Commit | Committed/s | p50, ms | p99, ms | Steal, s |
|---|---|---|---|---|
| `ce4c048` | 58,621; 69,210; 60,010 | 41; 1,984; 5.3 | 304; 2,907; 10.5 | 87; 73; 13 |
| `913f6f6` | 54,485; 60,090; 60,181 | 1,468; 17; 10.2 | 2,095; 266; 577 | 98; 53; 46 |

Not measured: `FOR UPDATE` and retries, whose previews now repeat all earlier writes; `seed`, which first reads the whole primary; bulk apply under open snapshots.
