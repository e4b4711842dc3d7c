# Baseline

The tag `baseline` is commit `bbbd0960f7448e8e7faf329bc3757278e38fa188`. Three runs, alternating with `3ff25bc`, on the
machine of [docs/performance.md](../../docs/performance.md). The script is the later commit's:

```sh
REDOGUARD_BINARY=../baseline/build/redoguard benchmarks/run_suite.py results --shared-cluster \
    --warmup 6 --duration 5 zipf@0 zipf@20000 storage-killed@20000
```

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Peak payments/s | 40,114 | 37,257 | 42,491 |
| p50 / p99 at the peak, ms | 24.8 / 48.7 | 26.1 / 49.4 | 23.3 / 42.3 |
| Lag p99 at the peak, worst synchronous / asynchronous, ms | 29.9 / 51.9 | 30.2 / 53.0 | 28.0 / 49.7 |
| p50 / p99 at 20,000/s, ms | 6.9 / 11.8 | 7.8 / 14.1 | 7.3 / 12.4 |
| Lag p99 at 20,000/s, ms | 12.1 / 39.1 | 10.1 / 35.9 | 9.2 / 35.8 |
| Takeover at 20,000/s when storage is killed, ms | 443 | 538 | 490 |

Every run passed verification and lost no payment. The apply rate from a backlog was not measured at the tag;
[parallel-apply.md](../decisions/parallel-apply.md) has figures from before it.
