# Page writes, replacement and old versions

## Problem

Payments make two kinds of dirty pages: a stream of row pages that are filled once, and about 300 MB of account pages that
are all dirty all the time. Disk bandwidth is scarce, and on a primary a hot page is always newer than the protected SCN.

## Page writes

| Option | Result |
|---|---|
| Write all dirty pages at each checkpoint | Not built: 300 MB at once would queue in front of redo writes |
| One FIFO by first change, drained once per period | Not built: a whole period of row pages (1 GiB) would stay dirty for no gain |
| Two FIFOs, formatted pages with an eighth of the period | Chosen. Each request also holds one kind, and formatted pages need no double write |

Each list is written at the rate of its length per period, so the rate is even and the recovery start moves continuously.
A unit test counts one write per appended page and one per period for a hot page. A hot page is copied, and the copy waits
until the protected SCN and then `page_scn_limit` have passed it.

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
