# Measurements

The commands behind [docs/performance.md](../docs/performance.md), and what it leaves out. `SUITE` is
`benchmarks/run_suite.py results`. The plots were drawn from the printed summaries and series.

## Commit 864099d

Each fault: `SUITE CASE@40000 --series --warmup 6`. The p99 per 100 ms before the faults was 14 to 49 ms.

`site-paused` gave no result: an outer timeout of 70 s ended it. Other cases took 41 to 70 s, so that may be the whole cause.
Its cluster was not stopped and may have idled beside the later cases. The case now kills the paused site when the load ends,
and the script stops its cluster on SIGTERM.

PostgreSQL 18.6: `benchmarks/run_postgresql.py`, each run with `--duration 4s --warmup 1s`, the uniform ones with `--threads 3`.

| Options | Payments/s | p50 / p99, ms |
|---|---|---|
| `--rate 0 --connections 1` | 307 | 3.2 / 4.0 |
| `--rate 500` | 511 | 3.6 / 11.5 |
| `--rate 1000` | 989 | 4.0 / 15.5 |
| `--rate 0 --connections 64` | 2,310 | 4.3 / 528 |
| `--rate 10000 --distribution uniform` | 10,936 | 52 / 387 |
| `--rate 17000 --distribution uniform` | 14,471 | 787 / 1,038 |
| `--rate 0 --distribution uniform` | 14,969 | 16.2 / 35.0 |

These probably understate PostgreSQL. The warm-up was 1 s, the virtual CPUs waited 35 s in total for the host during these
89 s, and an earlier measurement with pgbench on this kind of machine gave a uniform peak of 30,000/s, and p99 <= 10 ms at
19,000/s (uniform) and 1,100/s (Zipf 1.001).

## Commit 3ff25bc

The comparison uses the command of [baseline.md](baseline.md). The virtual CPUs waited 16, 26 and 5 s for the host during the
baseline's runs and 2, 30 and 12 s during this commit's, each about 90 s long. The lowest peak of each side has the longest wait.

`SUITE --shared-cluster --warmup 8 zipf@40000 zipf@30000 zipf@10000 zipf@5000 zipf@2500` (host wait 5 s):

| Offered | Achieved | p50 / p99, ms | Lag p99, worst synchronous / asynchronous, ms |
|---|---|---|---|
| 40,000 | 42,351 | 123.5 / 325.8 | 21.4 / 42.6 |
| 30,000 | 26,647 | 11.4 / 1,595 | 31.0 / 70.0 |
| 10,000 | 9,885 | 6.0 / 9.2 | 6.3 / 35.0 |
| 5,000 | 5,007 | 5.4 / 7.7 | 6.4 / 35.1 |
| 2,500 | 2,501 | 5.1 / 6.9 | 6.7 / 35.1 |

| Measurement | Command |
|---|---|
| Other workloads | `SUITE --shared-cluster --bench-options=--accounts=1000000 --warmup 3 --duration 3 CASE@0 ...` |
| Hot account | `SUITE --warmup 3 --duration 3 hot-account@0` |
| One client | `SUITE --bench-options=--accounts=1000000 --warmup 3 --duration 2 --connections 1 zipf@0` |
| Paused site | `SUITE site-paused@40000 --warmup 3 --series` |
| Apply | `build/apply_benchmark --message-size 100 --workers 1,2,4,8` |

An outer timeout of 150 s ended the series of other workloads during `small-messages`, which followed `interactive`.
`apply_benchmark --message-size 4000` printed nothing within its timeout of 15 s. These cases of the script have never been run:
`sustained`, `storage-paused`, `site-cut`, `composite-keys`, `moving-hot-set`, `bursts`, `lookups`, `simple-protocol`,
`small-cache` and the three instance counts.
