# The thresholds that a database of 3 TB crosses

Small tests crossed few of these. A model listed them from the constants of storage, apply, the tree, the collector and the copies.

| Threshold | How it is crossed | Result |
|---|---|---|
| Redo offset 2^32, and granules above 64 KiB | `SimulationTest.RedoOffsetsCross32Bits` starts all streams 64 KiB below 2^32, under random faults and all checkers | 24 seeds passed; the test runs 10 |
| SCN 2^32 | Every promotion starts 2^32 higher, so each test of a failover crosses it | |
| Page numbers 2^31 and 2^32 | `HighPageIdTest` for storage, and the runs [below](#high-page-numbers) | No fault |
| Buckets, from 512 leaves | `redoguard_simulator --buckets`, and a tenth of the seeds from 10,000 on | See [below](#buckets) |
| Windows of counters, 2,048 leaves | The simulator draws 0 or 16 leaves | Part of every run of seeds |
| Merges of the page SCN log, 1 million writes; its cache | The simulator has a log of 32 KiB and a cache of 8 KiB | The same |
| A second data file, 16 GiB; a second container, 8 TiB | 4 MiB and 32 slots in the simulator | The same |
| The frame index, the handoff log, the change buffer, the version ring | Each is drawn small | The same |
| 700 epochs | `--max-epochs` | Not repeated for this list |
| 4,096 segments per listing, 256 stored boundaries, 4,096 incomplete segments | Not by the simulator | Not run for this list |
| A bucket that splits at 12 sections; a record above 2 GiB; 3 million free extents in one release; a sparse page SCN table | Not by the simulator | Not run. The last two are [leads](../open-leads.md) |

## High page numbers

Extent `e` belongs to stream `e % 8`, so with one writer 3 TB reach page number 3.2 billion, which is above 2^31.

A patched allocator on real processes gave a table of 50,000 indexed rows its extents from a chosen page on. The machine was saturated, and the storage was in memory.

| First page | `verify` | `seed` | `backup` | `restore` |
|---|---|---|---|---|
| 20 million | 12.2 s | 6.8 s | 3.8 s | 2.1 s |
| 2^31 - 2,048, with a second patch that skips the listing of the holes below | 0.6 s | 1.1 s | 1.0 s | 79 s |
| 2^32 - 2,048, the same | 0.6 s | 0.7 s | 0.4 s | 179 s |

Every command succeeded, as did an incremental backup, `backup --verify`, a failover, a rejoin and a second `verify`. The restored copies verified.

So the earlier runs at page 400 million, which had not ended after 40 s, were only scanning holes: at 0.6 µs per page number, `verify` needs 4 minutes for them. That is small beside the time for the pages that a real
database must have had to reach those numbers, so nothing was changed.

## Buckets

`BucketTable` has keys of 800 bytes, a unique index, an index that is rebuilt online, and referenced values. It inserts scattered and ascending keys, updates, deletes ranges and scans in both directions, and a narrow copy must return the same rows.
520 seeds passed. The first 120 had 295 buckets, nearly all with sections, 245 relocations, 38 rewinds, 53 seeds and 3 page repairs, and 58 of them deleted values.

They found one bug, in the checker: `check_indexes` kept a cursor of the catalog open while its scans released pages.
The simulator writes no export file and has no backups. One run on real processes covered them, on a table with 551 row pages in buckets and 7,225 values: a followed backup restored with the right sums, and after a forced promotion two sites exported exactly the 4,000 dropped rows, rewound 873 pages and verified.

**A wrong lead.** One seed restarted its primary for ever. The test had reset eight streams in a database of three, so the cut had too many ends. `init` resets no streams.

**Both slot tables zeroed.** A tester saw storage stay unreachable then. By the code that is the documented end of the process when both copies of an entry are corrupt, which `redo_stream_test.cc` covers.
