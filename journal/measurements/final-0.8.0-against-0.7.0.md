# The final build of 0.8.0 against 0.7.0

5b61de96 and 429e927c alternated three times each on an otherwise idle machine with 32 AMD EPYC cores: TLS, default settings, maximum protection, and **storage in memory**. Each build ran its own client, and every run passed the benchmark's verification.
The only later change of the product is in `backup`.

```sh
benchmarks/measure_headline.py results --rest 0 --warmup 4 --shared-cluster --bench-options "--max-queue-delay 200ms" zipf@60000x8 zipf@120000x4 zipf@170000x4
```

| Figure | 0.7.0 | 0.8.0 |
|---|---|---|
| p99 at 60,000/s, ms | 9.0; 9.3; 8.7 | 8.4; 8.6; 8.3 |
| Payments/s with 120,000 offered | 106,094; 102,132; 111,360 | 119,331; 110,508; 115,600 |
| Their p99, ms | 287; 340; 267 | 101; 270; 233 |
| Payments/s with 170,000 offered | 109,730; 108,353; 107,397 | 118,342; 120,874; 126,246 |
| Server CPU time per payment there, µs | 174; 176; 176 | 162; 159; 154 |

The median peak is 12% higher. The goal of 120,000/s at a p99 of 10 ms is missed.

An earlier series, with 9ac4ea7b, met a busy host. Its virtual cores waited for the host for 1 to 42 s per measurement, against at most 0.4 s above, so it compares nothing.

| Figure | 0.7.0 | 0.8.0 |
|---|---|---|
| p99 at 60,000/s, ms | 87.8; 19.9; 17.7 | 64.5; 26.7; 11.0 |
| Payments/s with 120,000 offered | 90,771; 101,590; 102,588 | 87,174; 81,399; 102,224 |
| Payments/s with 170,000 offered | 82,025; 90,210; 95,591 | 99,221; 98,652; 107,880 |

## What the last fixes cost

The main job shows no cost: [e208b99a](cost-of-the-outage-fixes.md) reached 119,792 to 123,437/s and a p99 of 8.5 to 9.2 ms, in another series.
Other work pays: a `nextval` in a later round trip of a block [waits for a validation](../bugs/forward-setval-repeats-values.md), and a new etcd cluster [can wait for a site](../bugs/outdated-primary-on-a-new-etcd.md).
