# An instance's memory

## Problem

With 4,000 connections and a cache of 1 GiB, the largest instance used 1,449 MiB. We suspected the connections.

## Where it was

8 cores, 4 + 4 + 1 instances, 1,000,000 accounts, a closed loop. heaptrack does not apply to mimalloc, so we read `smaps` and recorded
the call stacks of page faults (`perf record -e page-faults -g`).

| Part, on the instance that applies redo | MiB |
|---|---|
| The applier's pages and old versions | 768 |
| The prefaulted heap | 256 |
| Faults outside it, on the snapshot thread (during the final verification) | 127 |
| Faults outside it, on the writer thread | 97 |
| Other faults | 71 |
| The program and its libraries | 24 |

The stacks of 1,000 connections were 8 MiB, so the guess was wrong. The heap is sized for the writer's and the snapshot reader's
caches, yet both took their memory elsewhere. mimalloc gives each thread a segment of 32 MiB, and the first eight threads, such as
the etcd clients and the HTTP listener, took the whole heap and used almost none of it. By the same count, with the default cache 18 to 26 of
32 segments go that way.

The snapshot cache also counted 8.1 KiB per version, which the allocator rounds up to 10 KiB.

## Change

mimalloc does not take a thread's first segment from an arena that is registered as large pages. So the heap is registered that way, and
threads start in a second arena of huge pages, of which only 1/128 of the heap's size is prefaulted for each. The snapshot cache counts 10 KiB.

| Peak, MiB, both changes together | Before (two runs) | After (two runs) |
|---|---|---|
| The instance that applies redo | 1,391; 1,340 | 1,270; 1,216 |
| The forwarding target | 588; 606 | 430; 429 |
| Other primary instances | 521 to 535 | 392 to 400 |
| Standby instances that do not apply, and have no load | 283, 284 | 324 to 327 |
| The standbys' appliers | 1,092 to 1,107 | 1,152 to 1,155 |

The later runs also include other changes, such as the applier's change buffer. Idle instances pay about 40 MiB for the first huge pages of their threads. The storage process got the same layout later; its memory was not measured here.

## Memory and the size of the data

`data-1x` and `data-10x` peaked at 521 and 571 MiB, and at 372 and 554 MiB in another run. The target is no change.

The runs below had 4 cores of a busy machine, data on tmpfs, and 4 apply threads, 2 session threads and 1 network thread per instance.
Sizes are MiB, and a figure is one run unless stated. The heap profile came from a preloaded library that forwards `malloc` and `new` to
mimalloc, records one call stack per 32 KiB, and stores the live allocations at their peak. Mappings are from `smaps`.

### Profile

`data-1x@8000x12` and `data-10x@8000x12` with a cache of 256 MiB, before any change. The second reached only 5,370/s.

| The promoted site's applier | 342 MiB of data | 3,206 MiB | Limit |
|---|---|---|---|
| **Peak resident size** | 335 | 482 | |
| Mapping of cached pages and old versions | 100 | 176 | 192 |
| The prefaulted heap | 64 | 64 | |
| Huge pages of the threads' first segments | 128 | 198 | |
| Program and libraries; the profiler | 16; 14 | 16; 17 | |
| **Live allocations in the two heap arenas** | 74 | 145 | |
| Copies of pages that are being written | 2 | 47 | 8 writes per worker |
| The writer's pages | 8 | 22 | 32 |
| The writer's redo frames, presumably kept for the dead site | 29 | 26 | 96 per thread |
| Receive buffers | 17 | 26 | |
| Changes for the handoff log | 6 | 6 | 32 |
| Cache slots | 4 | 4 | 4 |
| Change buffer; index of evicted pages' histories | Under 1.5 each | 4; 2 | 64; the history's length |

| Its storage process | 342 MiB of data | 3,206 MiB | Limit |
|---|---|---|---|
| **Peak resident size** | 97 | 190 | |
| Receive buffers, which hold the handoff log and queued page writes | 51 | 104 | 64 and the applier's copies |
| Disk buffers | 23 | 32 | |
| Page SCN entries | Under 1.5 | 12 | Two million entries |

**Wrong guess:** we had blamed the change buffer and the history index, which explain 6 of the 147 MiB. The page caches explain 90, because
30 MB of accounts do not fill them, and the page copies 45. Those peak after the load, when the idle checkpoint merges all buffered changes. The cases
read the peak when the verification ended, which was before or after that checkpoint by chance; they now wait for it.

### With full caches

Uniform accounts at 2,000/s, a cache of 64 MiB, 2 instances per site, 0.1 GB of messages, with the profiler and without the changes below.

| Accounts | 1,000,000 | 10,000,000 | 100,000,000 |
|---|---|---|---|
| Data | 107 | 371 | 3,009 |
| Takeover, ms | 214 | 217 | 226 |
| Largest instance: resident; live heap | 161; 70 | **209; 105** | **210; 102** |
| Its change buffer, of at most 16 | 1.5 | 2.8 | 4.8 |
| The asynchronous standby's instance | 110 | 149 | 155 |
| Storage of b; c | 64; 68 | 117; 114 | 148; 124 |

So an instance stops growing once its caches are full. The storage process grows with its page SCN entries until both log files are full, which
takes 16 GiB of distinct pages, and then with the cache of their table, up to a sixteenth of `cache_size`. Those limits are read from the code; that size was not run.

The last column takes 3 minutes, so the cases `full-cache-1x` and `full-cache-10x` shrink the cache to 8 MiB instead. Alternately, at 1,000/s, with all changes:

| | `full-cache-1x`, 31 MiB of data | `full-cache-10x`, 295 MiB |
|---|---|---|
| Takeover, ms | 200; 228; 180 | 270; 201; 222 |
| Largest instance | 73; 73; 73 | 99; 98; 84 |
| The asynchronous standby's instance | 61; 61; 61 | 68; 68; 68 |
| Storage | 60; 62; 62 | 65; 65; 66 |

In the runs with 99 and 98 the applier happened to be the forwarding target too. With equal roles **7 to 11 MiB of difference remain.** A profile of a
variant with 0.1 and 1 GB of messages had 35 MiB of live allocations at both sizes and 84 and 92 MiB resident, so the rest is probably free memory in the allocator.
With a cache of 64 MiB that variant gave 123 and 166 MiB, because a tenth of the accounts fits. It also took up to 98 s, so the cases store no messages.

### Attempts

Each alone, on `data-10x` with 0.1 GB of messages and 2 instances per site, at 4,000/s for 8 s.

| Attempt | Applier of b | Other instance of b | Instance of c | Storage of b | Result |
|---|---|---|---|---|---|
| None | 459 | 221 | 413 | 129 | |
| Huge pages only in the prefaulted part of first segments | 424 | 180 | 380 | 133 | Rejected: with a large cache the writer's first pages would lose them too |
| No prefaulting of the heap's last 64 MiB | 433 | 203 | | | Rejected: the applier still touched 40 MiB of it. The run ended before the idle checkpoint |
| **No huge-page heap below 128 MiB** | 359 | 156 | 297 | 128 | Chosen. It affects instances with a cache below 512 MiB, and storage below 1 GiB |
| **Page copies limited to an eighth of the applier's cache, or 16 MiB** | 430 | 225 | 387 | 108 | Chosen. A worker keeps 4 to 8 pending writes; with the default cache still 8 |
| **Page SCN entries of 16 bytes instead of 24** | | | | | Chosen. In the profiles, 31 bytes per page fell to 21 |

The heap's effect on speed at this cache size is below the noise of that machine. `small-messages@0` on 1,000,000 accounts, alternately, gave 21,565,
34,466 and 26,532/s with it, and 24,826, 27,930 and 35,402/s without. The effect of fewer pending writes on a real disk was not measured, nor was storage
without its heap at a cache of 512 MiB.

Not built: prefaulting a small applier cache, as a large one is, would make the two cases more alike only by enlarging the smaller. Dropping the page SCN entries of
a merged log file would halve their memory, but the table knows only a lower limit of the SCN, which weakens the check for lost writes.

| All three, at 4,000/s, alternately | Before | After |
|---|---|---|
| `data-10x`: largest instance | 419; 436; 462 | 278; 281; 277 |
| Median instance | 193; 194; 195 | 110; 102; 115 |
| Storage | 120; 129; 136 | 112; 109; 115 |
| Takeover, ms | 208; 280; 348 | 251; 283; 334 |
| `data-1x`: largest instance; median; storage | 274; 193; 75 | 203; 56; 73 |

The two cases still differ by 75 MiB. Their mappings of cached pages and old versions differ by 92.

## Memory per connection

The figures are the growth of the process's `RssAnon` and `VmPTE`, measured before version 0.4.0.

| State of each of 4,000 connections | KiB per connection, measured | With TLS |
|---|---|---|
| After a prepared write of 4,000 characters | 19 | 40 |
| After a result of 240 KB | 27 | 45 |
| Then after a statement nested 150 deep; after its stack was trimmed | 183; 58 | 205; 76 |
| Then inside a transaction that has changed one row | 64 | 81 |
