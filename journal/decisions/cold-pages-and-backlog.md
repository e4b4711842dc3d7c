# Data larger than the cache, and the apply backlog

Unless stated, figures are single runs on a virtual machine with 8 cores and one disk for all three sites, with 4 apply workers.
Its host took up to 42 s of CPU time from a run, so small differences mean nothing.

## Problem

On 32 cores, ten times the data raised takeover from 236 ms to 1,268 and 2,273 ms. With a 64 MiB cache, apply did 12,447
payments/s while the primary committed 24,384/s.

## Causes

- **Every change of a cold page cost a random read and a random write on each site.** In `small-cache` the disk served 40,000 reads
  and 39,000 writes per second for 5,700 payments/s. On 32 cores `data-10x` wrote 552 MB/s with 100-character messages. In single
  pages that is 67,000 writes/s, and fio reaches 74,000 on that disk.
- **The backlog was limited to 512 MiB, whatever the apply rate,** and a promoted site applies all of it before its first commit.
  8 cores cannot outrun apply in `data-10x` (gap 281 ms at 15,000/s). Limiting site b's data files to 15 MB/s (the disk fault
  `slow-data`) reproduced it: b was 41,000 payments behind at the fault, and the slowest payment took 13 s. The backlog of the
  runs on 32 cores was not recorded, so for them this is an inference.
- **The new epoch "without a fault" is the case's own restart.** It stops and starts the cluster to reset peak memory, and a primary
  succeeds itself after a storage restart. The logs show it 13 s before the fault. Nothing was changed.

## Cold pages

| Option | Result |
|---|---|
| More reads in flight | Not built: the disk's request rate was the limit, not latency |
| Open before the backlog's pages are read | Existed, but deferred changes held a page slot each, so at most an eighth of the cache |
| **A change buffer without page slots, merged by groups of 32 pages** | Chosen. A balance change takes about 44 bytes instead of 8 KiB |
| **Cached copies of buffered pages stay clean** | Chosen with it. Otherwise each page that a writer fetches still costs a random write |

| Version | `apply-small-cache`, payments/s | Primary meanwhile | `small-cache`: payments/s; lag p99 on b |
|---|---|---|---|
| Before | 12,550 | 5,576 | 5,700; 522 ms |
| Change buffer | 21,402 | 5,054 | 5,056; 510 ms (33 s of steal) |
| And the backlog limit | | | 5,932; 169 ms |
| And a handoff log of at least 32 MiB (a load of 15 s instead of 5) | 55,044 | 9,205 | Not run |

**Wrong guess.** We expected 150 bytes of handoff log per payment. Counters showed 700: every second payment has a logged
change of about 1 KB. The log's size sets the period, so with 8 MiB a cold page had less than one change per period and groups were sparse.

## Backlog

| Option | Result |
|---|---|
| Stop commits above an age | Not built. The age keeps rising until the whole backlog is applied, so pauses are as long as the backlog |
| Stop above an estimated time | Not built. A standby that becomes synchronous with a backlog would stop commits for all of it |
| **Above the estimated time, admit half of the apply rate; lower the limit while the overload lasts** | Chosen |

Site b's data files at 15 MB/s, a 64 MiB cache, 100,000 accounts. "After" includes the change buffer.

| Case | Before | After |
|---|---|---|
| `storage-killed@8000`: longest gap | 3,951 ms, and no commit in the last second of the run | 762 ms |
| `zipf@0`: payments/s; lag p99 on b | 10,595; 10,400 ms | 2,902; 1,426 ms |

The lag stays far above 100 ms there: storage answers a batch of 8 MiB at once, which takes 0.5 s at that rate, so apply and
commits proceed in steps of that length.

## Apply from a backlog with 4,000 characters

A backlog of 3 GB, three times the applier's cache, 1,000,000 accounts. The profile of the first 2 s had half of the machine idle
and no saturated thread: the coordinator 60% busy, storage's page thread 41%, its main thread 37%, each worker 18 to 24%. A third of
the first two was the kernel zeroing fresh memory, in the coordinator more than half of that for handoff segments. Once the cache is full
of unwritten pages, apply runs at the rate of page writes.

| Version | MB/s | Payments/s | Fastest sample of redo reads | Page writes at the end |
|---|---|---|---|---|
| Before | 705 | 198,287 | 939 MB/s | 666 MB/s |
| Storage reads redo ahead; a smaller pool of receive buffers | 696 | 195,588 | 978 MB/s | 491 MB/s |
| And no handoff log far behind, and 2 MiB of urgent page writes in flight | 861 | 242,726 | 1,261 MB/s | 695 MB/s |

The run that would separate the last two changes timed out while the host took 455 s of CPU time. Reading ahead has no measured gain by
itself. **The target of 1,300 MB/s is missed here.** fio writes new blocks on this disk, with a flush every 8 MiB, at 893 MB/s with one
request of 512 KiB in flight and at 1,201 MB/s with four, without the concurrent reads that apply needs. The next step would be to overlap a
batch's flush with the next batch's writes.

## On 32 cores

One run each, beside builds and with 5 to 44 s of steal. The version had the change buffer, the backlog limit and the larger handoff log,
but none of the changes of the previous section. The commit path had changed too.

| Case | Before | After |
|---|---|---|
| `data-1x`, `data-10x` at 30,000/s: gap | 236; 1,268 ms | 283; 385 ms |
| The same: largest instance | 329; 508 MiB | 392; 554 MiB |
| `small-cache@0`: payments/s; lag p99 on b | 26,795; 5.4 s | 12,345; 80.5 ms |
| `apply-small-cache@0`: apply; primary | 12,447; 24,384/s | 25,686; 8,770/s |
| `apply-4000@0` | 975 MB/s on 0.8 GB | 646 MB/s, 179,651/s on 1.9 GB |

The primary's rate with a small cache is less than half of the earlier figure. That figure was a burst which apply could not follow, but
whether the backlog limit, the commit path or the builds cause the rest was not determined.

## Memory

**Memory still depends on the data until the caches are full.** The smaller database has 30 MB of accounts, so it fills neither the page
cache nor the change buffer, which may take a quarter of `cache_size`. Reading the code showed two more structures that grow with cache misses.
The pool of receive buffers kept up to 128 MiB and now keeps 16 MiB. The index of evicted pages' histories gained an entry at every
eviction, and now only if the page has changed. No heap profile was taken, and neither change was measured by itself.
With both, on 8 cores at 15,000/s, `data-1x` and `data-10x` had gaps of 265 and 214 ms, and their largest instances took 355 and 492 MiB.
`data-10x` had taken 428 MiB before the change buffer, so **the target is still missed, and that peak has risen.**
A later [heap profile](instance-memory.md#memory-and-the-size-of-the-data) found other causes.

## Writes of the control record

Page writes raised `page_scn_limit` about 100 times per second and site. It is now raised at most every 40 ms unless a worker is short of
space or has five writes pending. The effect on commit latency was not measured.

## Review

**A stalled applier stopped all commits while `status` said that they were accepted.** A pause never counted as a refusal, and it keeps the
backlog below the size limit that did. With site b's data files hanging, the simulator showed it after 10 s of load
(`StatusReportsCommitsThatWaitForAStalledApplier`). A pause now counts once it has lasted for `commit_timeout`. Maximum availability
still does not degrade in that state, because the standby keeps storing redo; that was read in the code, not tested.

Reading redo ahead had two faults, each shown by a unit test. An unused range, at least one whole frame, stayed in memory until
the next one replaced it; a timer now releases it. And a request with `max_size` 0, which no component sends, started an empty read at the
tail, whose header AddressSanitizer reported as a read beyond the buffer.

The review of the change buffer against the checkpoint, the handoff log, cuts and old versions found nothing.
