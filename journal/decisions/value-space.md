# Returning the space of stored values

## Problem

A large value stays in the redo segment to which its origin appended it, so segments are no longer recycled by age. Each site must learn which ones no row
references, at almost no cost to the executing thread, without a migration, and without ever deleting a live value.

## Counting

Only the last option was built. The figures of the others are calculated.

| Option | Verdict |
|---|---|
| Mark and sweep without counters | It must read all leaves on one snapshot before anything is freed: about 75 GB for 3 TB of payments |
| Counters in each table's allocation page | Its two page stacks leave 80 bytes |
| One tree for all streams | Its hot leaf would move between instances, and make all streams depend on each other |
| A fixed granule | 64 KiB, which the simulator needs, is 48 million counters at 3 TB. With 32 MiB the simulator would delete nothing |
| Per executing stream, direct-mapped slots in unused pages of its first extent, and a tree for evicted slots. Granules grow with the offset | Chosen. A payment changes 8 bytes, at most 40 bytes of redo. A stream of 1 TiB has under 40,000 granules |

A drop must not visit its counters. Deciding liveness from the catalog turns an incomplete listing into data loss, and tombstones need their own cleanup.
Instead a drop clears one byte of the tree's first allocation page, and each key names the tree's root.

The first plan for sliced runs was one deferred action per value. The counter pages would then have been locked for a million actions of a large DELETE.
The changes are now summed first.

## The collector

The first design read through the instance's snapshot reader. Any read keeps that reader out of its idle state for 10 s, so the applier would have listed
every page change forever. The collector asks the applier directly.

A release first named only the applier's token and the epoch. A site can leave a fork for another epoch of the same number with the same token, so it now
also names the revision of the site record.

A plain threshold on utilization loops: on an idle or update-heavy stream the copies land between heartbeats and records, and are sparse again. Hence the
minimum gain of two segments, and the comparison with the expected utilization of the copies.

## Measurements

One run each, with three sites on one machine that other work saturated.

| Step | Result |
|---|---|
| 400,000 values of 4,000 bytes | 1,525 MiB live; 1,856 MiB of redo files per site |
| `verify` of them on three sites | 3.5 s |
| Seed over the 30 ms link | 1,829 MiB in 7.5 s, or 255 MB/s; the goal is 500. Storage executes one `WriteSegment` at a time, each with a flush |
| DELETE of seven rows in eight | 190 MiB live; 186 MiB relocated, and nothing more in the next minute. After 43 s each site had 448 MiB, of which 239 MiB was retained redo |

The four writes of one `WriteSegment` now run concurrently. The gain is not known: at a load average near 200, two seeds of 1,042 MiB took 9.9 and 5.9 s, and storage's
disk threads were the busiest.

The cost of a count in time, and the commit p99 during a relocation at 60,000 payments/s, were not measured.

## A small volume

The test of an absent standby writes 1,700 MiB of short-lived values beside payments, on a volume of 2,600 MiB. It filled the volume in one run of two. Every segment holds a few live
payments, so only a relocation frees it. The log showed a relocation every 7 s, of which three intervals of 2 s were waits, and their sizes grew from 5 to 17 segments. With less than 3 GiB
free, the interval is now 0.5 s. In the next run the free space stayed above 1,700 MiB, where 1,024 MiB counts as full.

## Faulty variants

200 random seeds ran 167 relocation scans without a failure. Each faulty variant has a script in `values_test.cc`. Two needed an unusual sequence:

- A rewind below a deletion needs the redo after the cut, but a site overrides a lagging one only by recycling its redo. Both hold when the primary has
  an outdated checkpoint of a standby that is in fact current.
- A commit past the horizon must wait until its segment is filled, recycled and deleted. A row reservation holds it for at most 1 s, which the first
  version of the script overlooked.
