# Storage: append latency on a shared disk

## Problem

A protected commit waits for two appends, and all three sites share one virtio disk (ext4 without a journal, write-back
cache, no FUA, one queue). The goal was an append p99 near 2 ms at 250 to 500 MB/s of redo per site beside as many page
bytes. **It is not met:** p99 is 3.8 to 5.6 ms at 260 + 250 MB/s per site (19.7 ms in the worst run), and 490 + 490 MB/s per
site exceeds the disk.

Other builds and tests were running or winding down during all measurements (load average 5 to 37), so differences below
about 30% are noise. Runs last 2 s, after a warm-up of up to 2 s.

## The device

fio with io_uring and direct I/O, overwriting, one run of 1 s each:

| Writes | Without flush | With O_DSYNC |
|---|---|---|
| 1 × 8 KiB | p50 0.10 ms | 0.24 ms; 0.41 ms after 1 ms of idleness |
| 12 × 8 KiB | 49,900/s, 0.22 ms | 21,200/s, 0.53 ms |
| 12 × 64 KiB | 1,591 MB/s, 0.46 ms | 1,031 MB/s, 0.72 ms |
| 12 × 128 KiB | 1,733 MB/s, 0.93 ms | 1,410 MB/s, 1.03 ms |
| 24 × 8 KiB, random | 65,200/s | |

This fits one serial server that takes about 20 µs per request and 0.5 µs per KB, where a flush is one more request. My guess
that flushes dominate was wrong: the block layer already merges them (7,409 flushes for 16,114 durable writes).

## Options

`storage_benchmark --append-interval-us 1000 --warmup-seconds 1.5 --seconds 2`: three sites, loopback sockets, 263 MB/s of
redo per site. Each figure is one run.

| Variant | Append p50, ms | p99, ms |
|---|---|---|
| Recycled segments, no pages | 1.08, 1.73, 1.00, 0.93, 0.92 | 4.0, 8.6, 10.1, 4.1, 4.5 |
| Fresh `fallocate` segments, no pages | 2.83, 2.57, 2.31, 2.11 | 9.2, 7.4, 5.1, 4.1 |
| No flush at all, no pages (unsafe lower bound) | 0.56 | 1.8 |
| Flush through an unrelated clean file, no pages | 0.99 | 2.7 |
| **250 MB/s of pages, one write of 512 KiB in flight (chosen)** | 1.86, 2.75, 2.09, 1.21, 1.66, 1.85, 1.97 | 4.4, 19.7, 5.6, 3.8, 3.9, 4.8, 4.9 |
| The same with all redo in one thread, which models one log per site | 1.35, 1.32, 1.61 | 2.7, 3.9, 6.2 |
| Pages as 2 × 256 KiB | 3.45, 2.31, 2.17 | 9.7, 6.8, 5.2 |
| Pages as 2 × 256 KiB, flush through a clean file | 2.12 | 6.5 |
| Pages with 8 MiB in flight | 2.66 | 7.4 |
| Pages as 1 × 128 KiB (reaches only 159 MB/s) | 1.98 | 5.1 |
| Chosen, and 4,000 random double-written pages/s, 16 in flight | 3.33, 3.54, 3.50 | 7.7, 9.5, 9.5 |
| 2 × 256 KiB and these random pages, 8 in flight (211 of 283 MB/s) | 3.50 | 9.0 |
| 2 × 256 KiB and these random pages, 32 in flight (256 MB/s) | 4.37 | 9.9 |

With an append every 500 µs, io_uring gave p50 1.71 ms against 2.71 ms for blocking calls in a thread pool, and 2.07 against
2.96 ms with pages. At 490 + 490 MB/s, redo kept up, pages reached 379 MB/s, and p99 was 11 ms. One nearly idle site has
p50 0.64 ms.

## Choices

- **One file sequence and one durable write per thread.** One log per site would gain about 0.4 ms, but needs an index for
  reads and couples the threads' recycling and truncation.
- **No shared flush.** Flushing the device through another file avoids the inode write that `fdatasync` makes on ext4 without
  a journal. No file system promises that this makes the redo durable, and the gain with pages was within the noise.
- **Recycle by renaming; do not pre-write.** A pre-written segment is the same to the disk as a recycled one. Writing zeros
  under load would double the redo bandwidth, and doing it at start-up costs every test cluster gigabytes. Only the first
  checkpoint age of redo, about 1 GiB per site, lands in fresh segments; a benchmark of the steady state should warm up
  past it.
- **Buffers in huge pages** were not measured separately.

## Torn tail or damage

A frame with a bad checksum is a torn write or damage, and only a record written after the flush can tell which. Writing it
before the acknowledgement would double the append latency. So it trails by 10 ms, and doubles as the probe for a hung disk.

## Failures

- The first reset changed the tails in memory before its control record was durable, so the periodic tail record could
  survive a crash beside the old control record. Review found it; the crash test had missed it.
- The crash test showed that a complete frame can have stale padding after a torn write to a recycled segment. Nothing reads
  the padding, so the test now compares frames without it.
- Once, with a load average near 70, every storage process on the machine saw no write complete for 1 to 2.7 s, and withheld its
  leases. The cause is unknown. A stall of the whole device cannot be told from a hang.
