# Page writes, replacement and old versions

## Problem

Payments make two kinds of dirty pages: a stream of row pages that are filled once, and about 300 MB of account pages that
are all dirty all the time. Disk bandwidth is scarce, and on a primary a hot page is always newer than the protected SCN.

## Page writes

| Option | Result |
|---|---|
| Write all dirty pages at each checkpoint | Not built: 300 MB at once would queue in front of redo writes |
| One FIFO by first change, drained once per period | Not built: a whole period of row pages (1 GiB) would stay dirty for no gain |
| Two FIFOs, formatted pages with an eighth of the period (now 1/32) | Chosen. Each request also holds one kind, and formatted pages need no double write |

Each list is written at the rate of its length per period, so the rate is even and the recovery start moves continuously.
A unit test counts one write per appended page and one per period for a hot page. A hot page is copied, and the copy waits
until the protected SCN and then `page_scn_limit` have passed it.

## Fewer bytes

Account pages cost 2.6 KB per payment and site: 300 MB per GiB of redo, written twice.

| Option | Result |
|---|---|
| No double write; redo rebuilds a torn page | Not built. Nothing could verify the rebuilt page if its header sector is old, so a flipped bit would pass as a tear |
| Log only the new checksums | Not built. Pages would stay torn until an applier repairs them, which seed and verify would have to handle |
| **Double-write only the changed 32-byte lines** | Chosen. Storage still repairs by itself and verifies the checksum. A changed balance costs 32 bytes, and a page 76 more |
| **A checkpoint distance of 2 GiB** | Chosen, since [a handoff](applier-handoff.md) no longer replays it |
| Write only the changed 4 KiB half | Not built: it saves 2 µs of a 24 µs request, and splits joined writes |
| Hold page writes for 20 ms so that they share a flush (commit `d2fc0e5`) | Dropped. Append p50 in `storage_benchmark`, alternately on 8 noisy cores: 1.60, 4.16, 7.10 ms without and 1.76, 6.03, 4.34 ms with |
| Page writes of 256 instead of 128 KiB | Dropped: 1.63, 7.11, 6.63 ms in the same series |

By arithmetic the two chosen changes leave about 0.7 KB of the 2.6 KB. The bytes per payment were not measured again.

## Data larger than the cache

Uniform keys, 300 MB of accounts, an applier cache of 32 MiB, three sites on 8 cores and one disk, one run each:

| Version | Workers | Apply from a backlog | Primary meanwhile | Lag p99 in a closed loop | Largest instance |
|---|---|---|---|---|---|
| Prefetch while apply waits | 1 | 2,255/s | 3,072/s | 3,096 ms | 235 MiB |
| Deferred changes | 1 | 2,335/s | 2,310/s | 2,445 ms | 215 MiB |
| And 32 instead of 4 writes in flight when the cache is full | 4 | 9,313/s | 4,162/s | 190 ms | 199 MiB |

The host took far more CPU time from the first two rows (9 to 56 s against at most 3 s), and the last has more workers, so the
gain of the deeper queue is not isolated. Storage used to deepen its queue only above 16 MiB of queued writes, which so small a
cache never sends. In the closed loop the disk served about 48,000 of the 70,000 requests/s that fio reaches.

With a cache of 256 MiB, 4 workers and 2,000 payments/s, one run each:

| Measure | 1,000,000 accounts | 10,000,000 accounts |
|---|---|---|
| Takeover when storage dies, with 105 and 1,018 MiB of data | 283 ms | 369 ms |
| Peak memory of the largest and the median instance in those runs | 330; 171 MiB | 594; 233 MiB |
| Gap when the applier is killed, uniform keys | 298 ms | 382 ms |
| Session start to first commit point in those runs | 51 ms | 296 ms |

The smaller database does not fill the cache. The frame queue could take another 256 MiB whatever the cache; it is now at most an
eighth of `cache_size`, but no less than 32 MiB. The larger database then took 396 and 166 MiB, and 286 ms to take over.

## Replacement

Plain CLOCK let the stream of row pages evict account pages. The benchmark found this by accident: its storage discarded
all page writes, and apply stopped with an SCN mismatch on an account page that should never have been read again. Written
pages that were formatted now enter a probationary queue and are evicted first unless they are used again.

With 10,000,000 accounts, uniform keys and an applier cache of 32 MiB (the data is about 9 times that), a three-site cluster
on one disk, which other clusters were also using, ran 2,575 payments/s with correct results. Storage was the limit: a
read request took about 4 ms and a write request of about 64 pages 125 to 180 ms on the primary. The primary read about
11,000 pages/s for about 5,500 account changes/s, probably because a page fetched for a writer is evicted before its change
arrives in so small a cache. The standby read up to 7,000 pages/s. An idle disk was not measured.

## Old versions

Copying a page per change would cost 40 KB per payment. A byte-range before-image costs 56 bytes with four threads plus the
overwritten bytes, and inserts overwrite zeros, which are stored as a flag. The price is that reading a hot page far in the
past undoes every change since.

A format of an uncached page has no before-image unless it reads the page, which would double the I/O of an insert stream.
The predecessor is instead read on demand, while the data file still has it.

## Mistakes found by reasoning or by others

- A heartbeat that repeats an SCN can be merged and later truncated by a cut. Merge positions and checkpoint starts are
  therefore moved back to the cut.
- A `WriteCheckpoint` in flight could raise `page_scn_limit` after a role change had compared it with the cut. The request
  now names its epoch, and storage refuses it while the site is closed.
- Redo that a successor applies again counted as backlog and would have throttled commits after every handoff.
- The first test suite passed with three of five safeguards removed (the checkpoint waiting for writes in flight, and two
  limits on the range of a fetched version). Each now has a test that fails without it.
- The simulator found wrong rows on a standby: a forced promotion of a deposed site replaces earlier cuts, and the snapshot
  reader, which examined only later cuts, kept its cache. It now resets when an earlier cut changes.
