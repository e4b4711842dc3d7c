# The limit of the commit path on one machine

## Problem

The targets on one machine with 32 cores and one disk were 120,000 Zipf payments/s at a commit p99 of 10 ms, 60,000/s without dedicated cores, and 100 µs of
server CPU time per payment at 40,000/s. **None is met.** The cluster sustains 120,000/s, at a p99 of 12 ms in its best seconds and 18 ms in its best run. The highest
rate that met the limit is 60,000/s, in one run of 2094498 (p50 6.2 ms, p99 9.3 ms).

The host of the virtual machine took between 0 and 13 cores away, and the disk's probe varied between 540 and 1,865 MB/s. So a temporary build with stage timers
changed its settings every 0.5 to 1.5 s within one run, and the variants alternated. Its client dropped payments that had queued for 40 ms, so that a backlog
did not reach the next variant. Pairs are p50/p99 in milliseconds. The client's figures for a variant are medians over intervals of 100 ms, which understates the p99 of a whole run.

## Where the time goes

| Stage | 120,000/s, dedicated cores | 60,000/s, shared cores | 60,000/s, dedicated cores, tmpfs; p50 |
|---|---|---|---|
| From the origin's round to forwarding | 0.2/0.5 | 0.2/0.9 | 0.1 |
| From that round to the result | 1.2/2.0 | 1.3/2.8 | 0.8 |
| Durable append on the primary | 2.5/4.5 | 2.0/3.8 | 0.3 |
| From shipping to the acknowledgement | 4.9/7.2 | 4.5/6.5 | 2.6 |
| Of that, the durable append on the standby | 2.5/4.7 | 1.9/3.8 | 0.3 |
| From the origin's round to the reply | 8.4/11.6 | 7.6/10.6 | 3.7 |
| At the client | 9.6/12.3 | 8.6/11.9 | 4.4 |

The two appends are half of the latency, and the link is 2 ms of the rest. A site writes a group in 0.6 ms and flushes it in 0.6 ms, and an append waits for the
group in flight and then for its own. At 120,000/s the three sites send the disk 13,000 writes and 2,000 flushes per second. Three runs wrote 1,457, 1,443 and 1,448 MB/s,
and the probes directly after them gave 1,740, 1,634 and 1,865 MB/s. That is 84%, 88% and 78% of the disk's limit. On one host, appends slowed to 30 ms after about 13 GB.

Without polling, at 120,000/s, the eight session threads were 80% busy, the executor's log loop 81%, its writer 76%, the primary's storage loop 55% and the four load threads 87%.
So the threads would saturate near 150,000/s.

## Experiments

| Change | Result | Decision |
|---|---|---|
| Four client cores | The client uses 3.5 cores. With two, p50 at 120,000/s was 283 ms; with four, 10.9 ms | Kept |
| A group waits for its own writes | After one timeout, the completions of each group ended the wait of the next. In four runs, flushes that left a write behind fell from 27, 5, 4 and 9% to 15, 0, 0 and 3%. p50 fell by about 0.5 ms in the two quiet runs, and was higher in the two disturbed ones | Kept |
| Rounds of 400, 700 and 1,000 µs | 174, 161 and 154 µs of CPU time at 60,000/s. Rounds of 400 µs save about 0.3 ms there; at 120,000/s, 350 µs was about 1 ms slower than 700 | 700 µs stays |
| A second thread flushes during the next writes | 10.6/13.6 and 11.0/17.3, against 9.0/12.0 and 9.4/12.5 | Rejected |
| Two or three groups in flight | Appends took 8.0 and 6.0 ms, against 5.7 ms, on a disturbed host | Rejected |
| Site c writes in units of 256 KiB, 2 MiB or 3 MiB | Within the noise | Rejected |
| Site c writes at once and flushes every 10 ms | A fifth fewer flushes, but 11.2/15.3 against 10.3/13.8 | Rejected |
| Separate cores for the durable writes | 9.0/12.0 and 9.4/12.5, against 8.5/12.2 to 9.6/13.0 with longer rounds | Rejected |
| Reno instead of the kernel's BBR, which paces with timers | 162 and 159 µs, against 166 and 163 µs; the same latency | Rejected |
| Loops sleep for 150 µs to 1 ms between iterations | 161 to 163 µs, against 161 µs. A session thread already wakes only 3,000 times per second | Rejected |
| Allocating written extents with `FALLOC_FL_WRITE_ZEROES`, so that a flush writes no metadata | The device does not support it | Not built |
| The first placement plan takes effect without a second sample | The stall at the start stayed at 0.3 to 0.6 s | Rejected |

I expected pipelined flushes and smaller writes on site c to help. They only add requests to a disk that is nearly saturated.

## What remains

- **The two appends are sequential.** Shipping a frame before it is durable would hide one of them, about 2.5 ms at 120,000/s, but it changes the protocol.
- **A new workload stalls for 0.3 to 1 s,** probably while pages move before the first routes exist, and then reads cold pages. At 120,000/s the backlog lasted until the
  fourth second, which is after a warm-up of 3 s.
- **CPU time is 201 µs per payment at 40,000/s:** sessions 74, log loops 45, storage 42, apply 14, writers 11, etcd 6 and the rest 9. At 120,000/s it is 120 µs,
  because most costs of the log and of storage are per round and per flush. Without dedicated cores, 40,000/s gave 7.2/19.8 while the host took 0.2 cores.
