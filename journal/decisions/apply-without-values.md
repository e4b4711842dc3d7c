# Apply of records without values

## Problem

A payment now reaches the applier as about 400 bytes of its 3,400 stored bytes. The backlog, the checkpoint age and the steps of the checkpoint counted stream
offsets, which no longer measure the applier's work. The handoff log was designed for 3% of the redo and now gets most of each record. Backpressure
was a flag, whose shortest pause was one tick of 10 ms.

Unless stated, figures are from `apply_benchmark`: no disk, Zipf over 10,000,000 accounts, 1,000 appending connections. The 32 cores were shared with builds, so **runs at
different load averages do not compare,** and none of the rates below is a result for an idle machine.

## The serial part

**Wrong guess:** that the single merging thread caused the 160,000 payments/s. Given small records, the unchanged applier did 361,000, 898,000, 1,153,000
and 1,150,000/s with 1, 2, 4 and 8 workers (load average 20). The earlier limit was [writing the values as pages](cold-pages-and-backlog.md). So the merge was not
parallelized. It is the likely limit beyond 4 workers; page faults were about a quarter of its profile, so batches now reuse their lists. That was not timed by itself.

The new applier did 506,000, 528,000, 647,000 and 438,000/s at a load average of 46. Scaling with workers is therefore not shown for it.

## Handoff

A successor needed 1.4 to 3.3 s to its first page after 4,000,000 payments. A full log is 256 MiB with about 4,000,000 changes, which one thread received into fresh memory.

| Option | Result |
|---|---|
| A shorter period | Not built. Writing 300 MB of accounts within 600 bytes per payment needs at least 700,000 payments per period |
| Combine the changes within each segment | Not built. By estimate it saves 40% with Zipf keys and nothing with random ones |
| Each worker loads its part | Not built. The time still grows with the log |
| Workers sort changes into buckets, and storage indexes nothing | Not built. The first commit needs the counter's bucket, about 44 MB |
| **Storage indexes the log by page; a successor fetches a page's changes with the page** | 369 and 392 ms after 20 s at 120,000/s, including the start of the process's threads (load average 41) |

**The target of 250 ms is missed in that setting,** and the remaining time was not profiled.

The index costs storage's page loop CPU: that loop took 2.0 µs per payment in all, and indexing was the largest part of its profile. So a backlog beyond
`max_backlog_size` now suspends the log on every site. At a load average of 180, with that suspension disabled, neither version kept the rate. The old one then took 8 s for the handoff and **the new one 27 s,**
after writing only a third of the old one's page bytes. Probably its page loop fell behind, a segment was dropped, and the successor replayed from an old checkpoint. If a starved page loop is seen in
practice, the index should get its own loop.

## Page writes

The period is now 512 MiB of records or 4 GiB of stored bytes, about 1,200,000 payments, unless the handoff log ends it earlier. A format of less than 2 KiB counts as an ordinary
change. With one key range per connection a new leaf takes seconds to fill, so the short period of formatted pages would write it twice.

| At 120,000/s with 4 workers, two runs | Per payment |
|---|---|
| Pages and changed lines sent to storage | 410 and 403 bytes |
| CPU of the coordinator | 1.14 and 1.10 µs |
| CPU of the workers | 2.69 and 2.94 µs |

These threads were scheduled 1,700 and 2,200 times per second. From a backlog the old applier wrote 369 to 426 bytes and the new one 381 to 391, so the rule for small formats has no measured
gain in bytes. It stays because such pages no longer hold back the end of the handoff log.

## In a cluster

One run each at 20,000 payments/s with 2,000,000 accounts, on memory-backed storage at a load average of 75 to 114. The apply threads took 4.9 to 6.3 µs per payment and site,
and storage's page loop 1.2. Lag p99 was 55 ms on b and 79 ms on c. With the applier killed, commit p99 was 320 ms and the full rate returned after 0.4 s.

## Credit

| Unit | Result |
|---|---|
| An SCN up to which writers may commit | Not built: one SCN can be a gigabyte |
| Stream offsets | Not built: they count values and padding |
| **Record bytes after the last frame that the applier has seen** | Chosen. Each credit replaces the last, so reports may be lost |

In the unit test's model, a primary that offers twice the apply rate gets at least 99% of that rate and never pauses for a whole tick. The flag's test allowed 95% and pauses of 15 ticks.
The effect on commit latency in a real cluster was not measured.
