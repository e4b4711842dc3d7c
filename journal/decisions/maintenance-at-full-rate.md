# Verify, seed, increments and collection at size

A review of 20 million rows found that `verify` and `seed` read each value with a random request (8 and 4 hours at 3 TB), that an increment took five times as long as a full backup,
that a backup raised the p99 of payments to between 38 ms and 5 s, and that the collector copied 38 to 70% of the values of a rolling purge.

## Values in sequence

| Option | Result |
|---|---|
| Sort the references by position | Exact, but 16 GB of references at 3 TB need temporary files or 16 scans of the tables |
| Verify all segments first, then the references | Values that arrive during that hour would again be read at random |
| **Verify the frames of a 16 MiB chunk when a reference first points into it** | Chosen. Each referenced chunk is read once, and the tail is followed |

A frame's checksum does not prove the checksum in a reference, so `verify` no longer finds a reference that a bug has made to intact but wrong bytes. A frame of a dropped history is excluded by its epoch.
The check before a seed also skips tables whose value counters are 0. Skipping it for an empty target was rejected: the copy relies on it for frames that begin in a deleted segment.

## Priority of redo

Splitting reads inside storage would copy every byte again, and would need a limit shared by two loops. All reads of copies already pass the main loop, so the limit is there, and clients ask for 1 MiB instead of 4.
A fixed window cannot serve both a fast disk with a high latency and one with a throughput limit, so it follows the latency of redo writes. Before, one command kept 32 MiB in flight.
The page digests of `verify` are read by the applier, and the backup's redo by `ReadFrames`; neither is throttled.

## Increments

Three costs grew with the database: the source read every page, the command read every page of the parent for its SCN, and the comparison with the redo loaded 4 MiB for each SCN. All three now use the page SCN index or block headers.

**Still proportional to the backup:** each base backup verifies every older file that it shares, in one sequential local read. That is a documented guarantee. Verifying an eighth of the files each time, plus those whose
change time has moved, would remove that cost but could leave a damaged file unnoticed for eight backups. It was not built.

## Collector

| Option | Result |
|---|---|
| A minimum age | Space would stay unused for that long after every DELETE |
| The rate of deletions, by Little's law | A single DELETE of half the rows looks like a purge for as long as the window lasts |
| The position of the oldest value | Relocation itself moves it, so the purge never shows |
| **The age at which clients empty whole granules** | Chosen. Random deletions empty none |

It learns nothing before the first purge, and forgets at a change of the applier.

## Storage's main loop

`ListSegments` returns 4,096 segments per request, `ReleaseValues` no longer returns any, `select_deletion` visits only the gaps between referenced ranges, and the control record holds at most 256 boundaries per stream (7 KB instead of up to 1 MiB).
A `ReleaseValues` still grows with the number of those gaps.

## Next steps

- Compare one table's indexes in resumable pieces, and overlap the phases of `verify`, which reads each page up to four times.
- Let `WriteSegment` requests share a flush; they are durable one after another.
- `seed --dry-run` counts holes as pages, and a resumed seed repeats its check of the source.
