# What the fixes of 0.8.0 cost

0.7.0 (5b61de96) and 7d3a5b0f ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores, three times each: TLS, defaults, maximum protection, and **storage in memory**. Every run passed the benchmark's verification.

```sh
benchmarks/measure_headline.py results --shared-cluster --bench-options "--max-queue-delay 200ms" zipf@60000x15 zipf@0x15
```

| Measure | 0.7.0 | With the fixes |
|---|---|---|
| Closed loop, payments/s | 91,164; 102,041; 97,719 | 93,531; 101,606; 104,003 |
| Its p99, ms | 17.1; 14.6; 15.2 | 16.4; 14.7; 14.1 |
| Its CPU time per payment, µs | 179; 162; 168 | 173; 164; 160 |
| Of that the busiest writer | 7.7; 7.1; 7.4 | 8.1; 7.8; 7.8 |
| p99 at 60,000/s, ms | 15.2; 10.2; 15.0 | 13.6; 10.7; 11.6 |
| The busiest writer at 60,000/s, µs per payment | 8.8; 8.3; 8.7 | 9.4; 9.1; 9.1 |

The rates and latencies of the two overlap, and follow the host's steal time. The writer takes about 0.5 µs, or 7%, more per payment in every pair of runs, and is 76 to 81% busy in the closed loop.
Which fix costs that was not measured; the check of each encoded row and the nested work meters are the candidates. Neither build meets 120,000/s, or a p99 of 10 ms at 60,000/s.
