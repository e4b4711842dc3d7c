# The cost of the fixes for outages and limits

571d3b9d and e208b99a alternated on an otherwise idle machine with 32 cores, three times each, with storage in memory. The later fixes of regressions were not timed.

```sh
benchmarks/measure_headline.py results --rest 0 --warmup 4 --shared-cluster --bench-options "--max-queue-delay 200ms" zipf@60000x8 zipf@170000x4
benchmarks/measure_headline.py results --rest 0 city-standby-paused@60000x8
```

| Figure | 571d3b9d | e208b99a |
|---|---|---|
| p99 at 60,000/s, ms | 8.3; 8.1; 8.1 | 9.2; 8.5; 8.8 |
| Payments/s with 170,000 offered | 126,670; 120,350; 125,650 | 119,792; 121,159; 123,437 |
| Server CPU time per payment there, µs | 153; 156; 152 | 159; 157; 154 |
| p99 of a run in which the synchronous standby goes silent, ms | 207; 210; 200 | 209; 209; 209 |
| Payments refused in that run | 0; 0; 0 | 0; 0; 0 |

The median p99 is 0.7 ms higher, outside the earlier range. The median peak is 3.6% lower, inside the earlier range. Neither was traced to a commit.
The 338 refusals of 0.7.0 showed in neither build, so these runs do not confirm their fix; the simulator test does.
