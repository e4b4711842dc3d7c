# Storage: one file and one flush per site

## Problem

Values now stay in the segment to which they were appended, so nearly every append goes to new blocks. At 120,000 payments/s each
of three sites writes about 430 MB/s to one shared disk. With one file and one durable write per stream ([storage.md](storage.md)), every append
also wrote its file's extent metadata and flushed the device. The target was an append p99 under 2 ms and 6 µs of CPU time per payment and site.

**The CPU target is met. The latency target was not reached in any run here**, and no run had a quiet machine: builds and other clusters kept the load
average between 20 and 60. All figures are from `storage_benchmark`, in runs of 1 to 1.5 s with an append every 500 µs on each of four streams. Variants
alternated, and each figure is one run. The old design's latency covers three sites, and the new one's the two that commits wait for.

## Layout

| Option | Decision |
|---|---|
| Slots of 32 MiB in one sparse file, with a table | Chosen. A stream offset maps to a file offset by one lookup, and a slot is freed by punching a hole |
| Containers of a few GiB, removed when empty | Rejected unbuilt. Reusing freed slots puts the four streams into different files, which needs four flushes again |
| One sequential log for all streams | Not built. In a model program it gave 1,069 and 1,142 MB/s, against 850 and 905 MB/s for four regions, at groups of 448 KiB. It needs a durable index entry per frame for the life of its values |
| Opening old segment files in place | Rejected unbuilt. The file at each tail would receive values and keep a second code path alive for ever |

A start with 100,000 slots, as for 3 TB, took 42 ms of CPU time on the simulated disk. It reads two tables of 3.2 MB.

## Flush designs

At 133 MB/s per site, which the busy disk could sustain for every variant:

| Variant | p50, ms | p99, ms | CPU per 3,600 bytes, µs |
|---|---|---|---|
| A file and a flush per stream (ee3156b) | 4.3, 3.5, 4.0 | 12.1, 7.7, 10.6 | 35, 36, 34 |
| **One group in flight (chosen)** | 1.7, 1.7, 1.8 | 4.6, 7.9, 4.3 | 15, 15, 15 |
| Two independent groups (264d70e) | 1.8, 1.7, 2.1 | 7.8, 3.3, 4.4 | 18, 17, 17 |
| The next group's writes during the flush (264d70e) | 1.7, 1.7, 2.7 | 3.5, 6.2, 16.3 | 18, 17, 17 |

I expected pipelining to hide the flush. It does not, because this disk serves one request at a time, and a second group only adds two metadata writes and a flush.
The first two rows also differ in the lazy flushes of the third site and in the tail record, whose gains were not measured apart.

At 430 MB/s per site the chosen design took every byte at 5.0 to 5.5 µs, with p50 4.4 to 8.4 ms and p99 13 to 29 ms. In the same minute the
model program, which does nothing but write and flush, reached only 850 to 905 of the 1,290 MB/s at groups of 1 ms. So the disk was saturated, and the groups grew until
it kept up. A block trace showed 0.5 to 1.6 ms for a group's data and usually 0.4 to 0.5 ms for its metadata and flush. On reused slots p50 was 2.4 ms and p99 12 ms.
In a worse minute the old design took 69 to 93 MB/s per site, the new one 286 to 297 MB/s, and the new layout with a flush per write 41 to 88 MB/s.
One file therefore gains nothing without the shared flush.

## Smaller choices

- **Grouping happens below the `Disk` interface.** My first design built groups on the storage loop. Then one slow write would have delayed all four streams, which a
  fault scenario forbids, and each group would have waited for a round trip through the loop.
- **32 instead of 4 writes in flight per stream.** The trace showed groups that alternated between about two and five appends per stream, because the fifth append missed its flush. p50 was 8.4 and 5.1 ms
  before, and 4.4 and 5.2 ms after, which is within the noise.
- **The tail record** is flushed 20 instead of 100 times a second.
- **One copy remains,** from the receive buffer to an aligned one. Message headers between the payloads rule out aligned receives.
- **Erasing after a torn frame** overwrites frame headers with zeros. Punching a hole would give up the reservation, and can itself need space on a full file system.

## Returning space

A hole is punched under the file's lock, and this file system also discards the blocks in that call. At 233 MB/s per site, with all three sites punching for a fifth of the time:

| Step | p50, ms | p99, ms |
|---|---|---|
| No punching; slots are reused | 2.5, 1.4 | 22.3, 10.4 |
| **1 MiB (chosen)** | 6.5, 2.3 | 14.7, 10.7 |
| 4 MiB | 4.3, 2.3 | 22.5, 12.3 |
| 32 MiB | 3.4, 3.3 | 30.1, 33.5 |

## Reading a backlog without its values

A frame's size is known only from its header, so skipping values on the disk would make each read wait for the previous one. With the headers in memory, frames without
records need no read, and the others are read in parallel. That gave 1,148,000 and 824,000 payments/s, against 415,000 and 723,000/s for reading whole frames.
The gain is smaller when every stream has records, and absent after a restart of storage.

## A failure: dead values filled the disk

A fault test replaces one value of 1 MiB 1,700 times on a small volume. It failed once values stayed in their segments: so few commits hardly advance the clock, the reference
horizon took its full 28 s, and everything written in that time stayed. Large values now advance the clock by their size, one horizon per 512 MiB. Counting small values too would
have shortened the horizon to about 1.4 s at the target rate, so that a short queue could make commits expire.
