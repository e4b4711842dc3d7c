# Backup and point-in-time restore

A trial as a user dropped a table. The drop reached every site in 30 ms, and the redo of its rows was already recycled.

## Design options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What a directory is | A storage directory, filled by a seed. It holds one point in time, and cannot share files | Append-only files and one catalog. Expiry edits the catalog and deletes what is unreferenced, so it cannot remove a needed value |
| The size of files | 64 MiB: 340,000 catalog entries a day at 250 MB/s | 1 GiB. One live segment could then keep a whole file, so a base backup reuses a file only if it needs half of it |
| Finding changed pages | The page SCN index, which gives only a lower bound after a crash | Storage reads every page, and omits those that are not newer than the parent's checkpoint |
| Pages that an increment lacks | Taking all from the parent. A dropped table's allocation page, deleted since, would be valid again | The increment lists its unchanged pages |
| Stopping at an SCN | A limit in the applier | A cut that keeps exactly that SCN, as a promotion of an asynchronous standby makes |
| The new identity | Only new credentials, which an operator can copy | A new database identifier in every page and frame |
| Retention | In memory: a restart of storage would silence the alert of a dead command | A durable claim on every site |
| Commits that a forced promotion drops | Deleting them, although the archive may be their only copy | An abandoned series that must be named |

## Speed

The source and the target were one site each. Other jobs kept the load average between 33 and 84 on 32 cores, and shared the disk, on which `dd` with
direct I/O wrote 680 to 1,000 MB/s. Each figure is the backup's size over the time of the whole command, in MB/s. The versions were not run alternately.

| Version | Directory | Data | Backup | Restore |
|---|---|---|---|---|
| Page cache | Same disk | 2.5 GB of values | 238, 261 | 424, 435 |
| Page cache | Same disk | 1.9 GB of pages | 386, 304 | 341, 347 |
| Direct I/O | Same disk | Values | 481, 513, 467 | 363, 368, 286 |
| Direct I/O | Same disk | Pages | 377, 433, 437 | 347, 330, 360 |
| Also segment writes of 8 instead of 16 MiB | Memory, in place of a second disk | Values | 676, 400, 517 | 595, 462, 591 |
| The same | Memory | Pages | 491, 578, 614 | 394, 667, 539 |

The first guess was that buffered writes with early writeback would do. They took 7 to 8 s of system time for 2.5 GB, against 1.5 s with direct I/O. Direct reads
did not help a restore on the same disk, which reads and writes every byte there. The last two rows change two things at once, so the gain of the smaller writes is unknown.
500 MB/s is thus missed when one busy disk does both sides. The latency limit at 60,000 payments/s during a backup needs a quiet machine, and was not measured.
