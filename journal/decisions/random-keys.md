# Random keys in a tree that exceeds the cache

## Problem

With UUID keys and indexes on `(debtor_id, created_at)` and `(created_at)`, a payment read 20 to 41 KB and wrote 14 KB on the primary once the pages were 10 to 100 times the cache.
Two of its three inserts go to a cold leaf. The writer reads that leaf to check the key and to compute the redo, and the applier reads it again to merge the change.
At 3 TB a checkpoint period has about a million changes for 20 million leaves, so almost none share a write. The target was 4 KB read and 4 KB written at 60 times the cache.

## Options

A model ran the real tree code on pages in memory, with an LRU cache of 5/8 of `cache_size` and a checkpoint period in the proportion of 350,000 payments to 4 GiB. It inserted 8 million payments with
values of 130 bytes, uniform debtors and no account updates, at a cache of 48 MiB, and measured the last quarter. These are bytes per payment, not rates. The model's code was not kept.

| Design | Pages, MiB | Read | Page writes with double writes | Page changes in redo |
|---|---|---|---|---|
| B+trees | 3,028 (63 times the cache) | 29,344 | 17,710 | 957 |
| A change buffer of half of the cache, and free, exact filters | 3,028 | 14,173 | 15,471 | 957 |
| **Buckets: sorted runs with filters under the leaves** | 2,275 | **2,211** | **3,126** | 1,702 |

The larger buffer loses even with that generous model. It holds about one change for every four leaves, so a merge still reads and writes a page per insert. It would also need
logical redo, because physical redo cannot be computed without the leaf.

These were only calculated:

| Design | Why not |
|---|---|
| Rows in arrival order, and a narrow index | The overflow pages offer that almost for free. But every scan in key order, including `count(*)` and the collector's, becomes one random read per row. The two narrow indexes still need merges |
| Levels that are merged into ordinary leaves | From 64 MB to 150 GB takes four steps of 7, which rewrite each byte 28 times: 5.7 KB read and written |
| One run per day, never merged | A debtor's payments would lie in hundreds of runs |
| One log-structured merge tree per table, with a background job | All instances would need its manifest exactly, and pages have no shared ownership. It also needs a job that survives failovers, and throttling |
| One Bloom filter per table, updated by each insert | The filter's pages are then the random writes: 3 KB per payment |

## Why buckets have this shape

- **A bucket is one leaf for its parent.** Hints, fences, ownership, dependency vectors, placement and sliced runs work unchanged, and an old tree is valid as it is.
- **A key is in one page.** The primary key needs the duplicate check anyway, so updates and deletes can work in place. There are no tombstones, and a lookup ends at its first match.
- **The inserting transaction merges.** Two levels of directories bound one step at about 150 pages, which fits a short run. So no merge has a state between transactions.
- **A merge overwrites its input.** A freed page must lose its type, which would cost another write for each page. An old copy of a row in the same record would also confuse the decoder of annotations.
- **Conversion takes in the neighbors.** The first plan turned each full leaf into a bucket of its own. That triples the size of an existing large tree and gains nothing.
- **The number of heads decides the checkpoint's cost,** because each is written in every period. One directory per bucket would have meant 200,000 heads at 3 TB, and 4.6 KB per payment.

Where the bytes of the model go:

| Per payment | Table | Debtor index | Time index |
|---|---|---|---|
| Row pages or leaves written | 968 | 188 | 236 |
| Heads written at checkpoints | 801 | 628 | |
| Directories written | 205 | 64 | |
| Row pages read, by merges and false positives | 1,501 | 131 | |
| Directories read | 514 | 61 | |

## What it costs

| Model, cold | B+trees | Buckets |
|---|---|---|
| Lookup by key, bytes read | 8,595 | 11,399 |
| 20 payments of one debtor through the index, bytes read | 189,471 | 328,590 |
| Full scan, bytes read per row | 236 | 169 |
| Full scan, µs per row in the tree (busy machine) | 0.13 | 0.26 to 0.32 |
| Three inserts, µs with the model's own work (busy machine) | 13.4 | 16.8 |

A sliced transaction locks the head of each bucket that it uses, so it stops more inserts than it did with leaves.

## Keys that increase

A bucket would rewrite such rows five times without a gain, and a conversion is hard to undo, so any rate of false conversions would catch a stream in the end. Three rules prevent that:
the newest entries of the leaf must be scattered, the last 32 leaves of a tree are exempt, and a bucket whose head gets clustered inserts is split around them.

**Wrong guess.** The exemption first looked only at the last parent. Timestamps with a disorder of a few leaves then formed a bucket after each split of that parent: 316 row pages in a test of 40,000 rows.

**A second wrong guess** showed on a cluster. A second run of the benchmark starts 256 ascending ranges in one leaf of a large tree. They look scattered, and a head that mixes them never looks clustered,
so 993 pages of that table went into buckets. A short transaction now converts only if the parent has had inner splits, and few of the tree's recent allocations are its children. That changed the model by less than 1%; the cluster runs below precede it.

A rule on the age of a leaf would measure the working set directly. It was dropped because a bulk load in narrow key ranges, which is hot while it runs, should leave buckets behind.

## On a cluster

One run each on memory-backed storage, with nine instances on 4 cores of a machine whose load was above 200. The rate was about 560/s and says nothing. A temporary counter in storage gave the bytes.
The table had 2 million payments with messages of 100 characters, in 558 MiB of pages; as B+trees they take about 700 MiB.

| Cache; ratio of the B+trees | Read on a / b, KB | Written per site, KB | Of that: pages, double writes, redo, other |
|---|---|---|---|
| Release 0.6.0 at ratio 10, on a disk | 20 / 11 | 12 to 14 | |
| 36 MiB; 20 | 1.1 / 0.9 | 5.2 | 2.4, 0.5, 1.8, 0.5 |
| 16 MiB; 44, in the first minute after the load | 10 to 15 / 4.1 to 4.5 | 5.0 to 7.0, and 4.6 to 5.7 of versions for slow readers | |

At 16 MiB the minimum of 512 plain leaves per tree no longer scales: the 2,100 plain leaves, heads and directories needed about 20 MiB, and the writer had 10. A fair run at ratio 60 needs a cache of 72 MiB and 12 million rows,
which that machine could not load in time. **So the read target is met in the model, the write target is missed by about a fifth, and the rate is unmeasured.**

## Versions for long snapshots

The archiver is unchanged: it stores a page at its first change after a snapshot. Inserts now change far fewer old pages, so spilling undo records was not built. Bytes per payment in the model, with 6 million rows:

| Payments since the snapshot, as a share of the table | 0.25% | 2% | 20% (an hour at 60,000/s and 3 TB) |
|---|---|---|---|
| B+trees | 14,630 | 7,835 | 1,180 |
| Buckets | 1,244 | 671 | 585 |

Random updates of a large table still cost one page each.

## Tried without a gain

Up to 20 sections per bucket instead of 12 lowered the page writes from 3,119 to 3,003 bytes, but raised the redo from 1,744 to 1,983 and the reads from 2,011 to 2,249.

## A bug on the way

The decoded directory was first named `Directory`, as is a class of the disk layer. The linker kept one destructor for both, and the first test that linked the two crashed.

## Not done

- **Sliced transactions should find existing rows through hints.** By invariant 7, an exact row page of the tree that holds the key proves itself. A large UPDATE or DELETE could then read heads and directories as hints,
  and lock only row pages. `request_leaves` would have to skip heads, and the run would have to know that a leaf is a head before it reads it.
- **Heads are 45% of the page writes.** Only a longer period or more sections per bucket lowers that. The period now grows with caches above 4 GiB.
- **One page cache per process.** An executor that is also the applier has an eighth of `cache_size`, which does not hold the directories at 60 times the cache. It then fetches them from its own applier.
  Placement could avoid that instance; sharing the pages needs immutable buffers in the applier's cache.
- **Keeping the writer's cache across a membership change.** A survivor could keep each page's content as a hint, and send its SCN with `GetCurrentPages`. That saves the transfer, but the applier would still read a cold page to compare, unless it asks storage's page SCN index.
- A restore in key order and an index build produce plain leaves. Later inserts convert them, which reads and writes the tree once.
- The rows export treats a bucket as one leaf, so one changed page exports all its rows.
- The generating disk for 3 TB.
