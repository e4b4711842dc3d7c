# The brief's failures at 60,000 payments/s

0.7.0 (5b61de96) and 571d3b9d alternated on an otherwise idle machine with 32 cores, three times each. Storage was in memory. Every run's results were correct.

```sh
benchmarks/measure_headline.py results --rest 0 link-late@60000x10 unsent-to-b-killed@60000x10 unsent-to-c-killed@60000x10 receiver-killed@60000x10 backlog@60000x10
```

| Case | Figure | 0.7.0 | 571d3b9d |
|---|---|---|---|
| `link-late` | p99, ms | 52.5; 27.3; 38.7 | 25.6; 41.7; 20.2 |
| `unsent-to-b-killed` | p99, ms | 520; 396; 354 | 254; 312; 274 |
| | Refused payments | 97; 0; 70 | 40; 54; 33 |
| `unsent-to-c-killed` | p99, ms | 593; 416; 407 | 303; 291; 301 |
| | Refused payments | 158; 46; 37 | 18; 34; 30 |
| `receiver-killed` | p99, ms | 23.8; 31.2; 14.1 | 30.2; 27.3; 27.1 |
| `backlog` | Size, MB | 399; 387; 387 | 274; 269; 269 |
| | Applied payments/s | 171,422; 187,546; 188,464 | 264,048; 260,969; 254,246 |

The host took 25 and 13 s of CPU time from the first run of 0.7.0 in the two `unsent` cases, and 5 to 12 s from four other runs. The backlog is applied at the same 114 to 121 MB/s; it is smaller because a payment's redo is.
No case keeps a p99 of 10 ms over a run that includes its fault.
