# Messages and threads of the commit path

All figures are from 32 virtual AMD EPYC cores on a shared host, with TLS and **volumes in memory**. The host's load moved rates by up to 30% between runs.

## Problem

With TLS, the rate ended at 84,000 to 96,000 payments/s, with the executor's log loop 88 to 95% busy. But at 60,000/s the four log loops already took 3.0 cores, against 3.3 at the peak, and each storage loop 70%.
So most of their time was per message, not per payment. A flush of 0.1 ms makes that worse than a slow disk does, because every frame gets its own flush, and each flush sent four durable vectors on a,
four acknowledgements and a notification to the receiver on b, and a report from the log. On these machines a send that wakes a thread also exits to the host.

## Each change by itself

An experimental build had switches in shared memory. A driver changed them once per second at 90,000/s, four times per variant, with three session threads per instance. Latencies are medians of the p50 and p99 of 100 ms intervals, so they hide rare stalls.
The load was close to saturation and one variant's backlog reaches the next, so **latency differences below about 5 ms are noise**.

| Variant | p50/p99, ms | Logs; storage; writers, µs per payment | Decision |
|---|---|---|---|
| All changes | 11.0/19.5 | 32.9; 24.5; 8.8 | |
| Without pacing of durable vectors, acknowledgements and `FramesStored` | 35.9/46.4, at 86,000/s | 34.3; 25.5; 12.6 | Pacing kept |
| With a report after every flush | 15.4/25.3 | 31.6; 24.0; 9.8 | Pacing kept, although its gain is within the noise |
| With hints to all instances | 15.6/25.6 | 31.6; 23.9; 11.0 | Hints only to instances that take pages |
| Redo sent on the log loop (another run) | 16.3/26.1 | 34.8; 23.0; 8.2 | Shipping loops kept |
| Neither of the four (that run) | 114/133, at 86,000/s | 37.3; 24.5; 13.0 | |
| Group commits of all instances at the same time; staggered | 10.2/16.6; 10.0/16.4 | Unchanged | Opposites gain the same, so it is noise |
| Group commits every 1,000 µs instead of 700 | 12.5/21.0 | 30.7; 24.0; 9.8 | Rejected at this rate. Saturated and pinned it gave 127,000/s against 108,000/s, so an interval that grows with the backlog is worth a try |
| No halved interval on the executor | 15.0/26.3 | 31.3; 23.7; 9.8 | Rejected |
| Log, storage and writer spin for 50 µs | 9.6/15.9 | 36.2; 25.6; 8.9 | Rejected |
| Every thread above 8% pinned from outside | 7.8/12.7 | 35.3; 24.5; 8.6 | See below |

The shipping loops cost CPU time: 11 µs per payment, of which the log loops lost only 2, because a loop with spare time runs smaller batches. At the peak the busiest log loop fell from 80 to 86% to 68 to 74%.
LZ4 instead of zstd for page traffic took the three `apply` loops from 10.2 to 8.4 to 8.7 µs, and `storage-pages` from 7.9 to 6.8 to 6.9 µs, in whole runs with all other changes.

Whole runs of 7 s at an offered 120,000/s, alternating, with four session threads: 89,391, 69,946 and 89,432/s before; 97,636, 84,960 and 103,744/s after. Server CPU time went from 192, 209 and 183 to 174, 189 and 171 µs.

**Against 0.6.0, on a quiet host and with two session threads, the whole release gains only 2%:** 120,067, 115,261 and 118,135/s against 117,437, 115,032 and 115,595/s, at the same CPU time. The session threads and the writer limit both versions there,
and the log loops' 5 µs less are spent twice over on the shipping threads. What remains of the gain is 0.9 ms of p50 at 60,000/s and 5 to 8 ms of the synchronous standby's lag.
So the peak of 84,000 to 96,000/s above was mostly the host's load and a client with four threads. I should have measured the base on a quiet host before choosing what to change.
The executing writer costs 7.7 to 8.0 µs against 7.2 to 7.6 in 0.6.0, although it sends no hints; which other change of the release added that is not known.

A table rotation delays the commits of one interval of 100 ms by 40 to 78 ms, and decides the p99 of a run. Its cause is not traced.

## Binding threads automatically failed

Pinning from outside, with a plan for all processes, helps: 123,000/s against 103,000/s in one pair. A later build tried it without coordination: a thread that is 30% busy and waits for a core moves to one that is 70% idle, and leaves it when contended.
One paired run showed 14/27 ms against 30/57 ms, and I merged it. Whole runs then showed nothing:

| Session threads | Peak with it; without | p99 at 80,000/s with it; without, ms | The busiest log loop's wait for a core at the peak |
|---|---|---|---|
| 2 | 113,794; 116,221 | 28.8; 36.7 | 9%; not among the busiest |
| 3 | 111,463; 103,109 | 30.0; 17.0 | 17%; 18% |

With 22 cores busy, probably no core is idle enough, and a thread cannot push others off its core. It is removed. A next attempt needs one plan for the machine, for example by the storage process for all local processes.
Fewer threads had the same effect more cheaply: with two session threads per instance, the log loops waited 1% of the time at 80,000/s, and with four 8%.

## Idle cost

A writer without programs now ticks every 50 ms and a log without work every 25 ms, instead of 5 ms. Thread runs per second of an idle cluster fell from 18,116 and 18,201 to 16,618 and 16,879, including the new shipping threads.
CPU time was 1.68 and 1.79 cores before and 1.68 and 1.46 after, on an overloaded machine. What remains is failure detection: etcd has 19% of the runs, the agents 12%, the logs' probes and reports 10%, the proxy 10%, the appliers' tick of 10 ms 13% and the session monitors 5%.

## What limits the rate now

| At 114,000 to 116,000/s | µs per payment | Busy | Floor |
|---|---|---|---|
| Session threads | 62 | 90% of eight threads | 10 to 14 without TLS |
| Executing writer | 7.4 to 8.0 | 86 to 91% | 2 to 3; a third is the search for leaves, which waits for memory |
| Executor's log loop | 7.9 | 90% | 3 |
| Storage loop of a, and of b | 7.2 | 82% | About 3.5: one kernel copy, decryption, one copy and the checksum of 3.4 KB |
| All servers; client; proxy | 165 to 170; 36; 11 | 25 of 32 cores | |

Four stages saturate within 20% of each other, so no single change reaches 120,000/s with room for a p99 of 10 ms.

## Not built

- **`submit_batch`.** `CallbackRegistry`, the dispatcher's table and waking fibers are under 5% of the log loops' samples, against 42% in the kernel.
- **Sealing on a second loop.** Copying values and compressing records are 17% of the log loops' samples. A frame's offset and checksum would be known only later, so `Dispatcher::record_appended_values` must become asynchronous.
- **Fewer copies in storage.** `memmove` is 14% of its loops' samples. Site b also validates each frame twice.
- **One serial hop fewer.** Forward a program when its frame is sealed, with the probe's number. Storage sends ACCEPTED to the executor too, and the peers answer the origin's probe to the executor. The executor holds the program in `WriterProxy` until it has both,
  and drops it when the origin leaves. That saves half a LAN round trip. The other half needs the primary's storage to release accepted frames to the standby. The mutation `kForwardBeforeAccepted` must move to that hold.
- **300 ms for a paused instance.** Storage could evict when the lease of 200 ms has ended and every other member reports that peer as silent. A starved instance looks the same, and false evictions under overload are an open problem, so the timeouts are unchanged.
- **Signed ISO 20022 messages,** and dictionaries for them.
