# Bulk inserts and scans beside PostgreSQL

## Problem

The target is twice PostgreSQL's rate in five cases. **All five are still missed.** These are single runs, in rows/s, on an idle virtual machine of 8 cores that ran all sites and the client.
"Before" also lacks other work of that hour, including the bit packing of random text, which these values use.

| Case | Before | After | PostgreSQL | Ratio |
|---|---|---|---|---|
| `parallel-copy` | 1,068,787 | 995,398 | 679,416 | 1.47 |
| `multi-row-inserts` | 258,200 | 267,800 | 271,400 | 0.99 |
| `wide-scans`, `sum` | 4,415,961 | 9,569,943 | 9,472,110 | 1.01 |
| `wide-scans`, COPY TO | 73,509 | 96,431 | 63,160 | 1.53 |
| `cold-inserts`; PostgreSQL also had the kernel's page cache | | 6,868 | 16,942 | 0.41 |

The profiles below are from tmpfs on 32 cores at a load average of 55 to 130, so their times are high and only their proportions count.

## Profiles and designs

| Case | Profile | Tried | Considered only |
|---|---|---|---|
| Parallel COPY | All servers use about 7.4 µs per row, and the writers a tenth of it: slot search, decoding whole leaves for splits, three writes per row | Appending a run of rows per leaf, and splits at the end of a leaf without decoding it. Together they took the writers from about 770 to 360 ns per row. The rate did not rise, probably because storage and apply of three sites use the cores | Compressed records |
| 150-row inserts | Per row and site: storage 5 µs, mostly the handoff log and new memory, and apply 4.5 µs; the writer 3.2 µs. By arithmetic a row costs 590 bytes of redo, half of it for splits, and 270 of early page writes. So three sites on a disk of 1.3 GB/s cannot exceed 500,000 rows/s | Nothing that addresses these costs | Moving only some entries of a split leaf would save 11% of the redo, but the export needs moved rows in whole leaves. A redo operation that copies within a page would save 23%, and changes every reader of page changes |
| `sum` | Cold, the session, the snapshot thread and apply each took 100 to 180 ns per row, almost in sequence: a scan waited for whole batches, and stopped at every parent | Read-ahead across parents in batches of 64, with one pass over the slots per leaf: the gain above. A slot lookup without branches was slower (178 against 140 ns per row) and was removed before its commit | Several threads for one aggregate |
| COPY TO | Zstandard took 6.5 of the session's 17.5 µs per row. Storage takes 22 µs over its threads, for one read per value | Decompression on two other threads: 8.4 to 10 µs in the session. Zstandard without its assembly loops took 10.7 µs | Reading whole ranges of a segment |
| Cold inserts | Flat, and led by context switches. Each insert runs twice, and its page passes from the disk through storage and the applier to the writer | Nothing | Letting the writer read clean pages from storage |

## Sweep

The figures are the largest rise of the CPU time per row (per byte for values) between neighboring points, on 4 instances and the saturated machine. Other instance counts were not run.

| Sweep | Largest rise |
|---|---|
| 1 to 100,000 rows, ascending; scattered | 1.12; 1.00 |
| Values of 10 bytes to 1 MiB | 1.47, at 1 MiB. From 250 to 260 bytes the cost falls, from 22.8 to 13.2 µs |
| 100 to 15,000 rows of 4 KB | **3.15,** at 16 MiB; see [record-parts.md](../decisions/record-parts.md#what-remains) |
