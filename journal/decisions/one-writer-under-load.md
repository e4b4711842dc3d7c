# One writer under load, and an even disk queue

[commit-latency.md](../measurements/commit-latency.md) ended at 20,000 to 25,000 payments/s within p99 <= 10 ms. This entry continues from there.

Method: Zipf, 10,000,000 accounts, three sites on a 32-core virtual machine, one run of 3 to 7 s each. A temporary build logged a
timestamp for each step of each commit. **The host's load changed the speed of the cores by up to a factor of two and that of the
disk by more,** so only rows of one table, which ran within two minutes, compare, and only roughly. "Steal" is in seconds per run.

## The profile

60,000/s offered, on the instance that owns the hot accounts, mean / p99 in ms:

| Pages | Previous frame | Append | To the standby | Its append | Acknowledgement | Total |
|---|---|---|---|---|---|---|
| 0.37 / 4.4 | 1.74 / 5.6 | 3.33 / 7.7 | 1.33 / 1.8 | 2.97 / 7.3 | 1.15 / 1.8 | 10.96 / 24.0 |

Three quarters is the disk. A block trace showed it 97% busy with 15,000 requests/s, which it completes in batches, and an append
is three requests in a row: data, inode and flush. The page writer was permanently in its backlog mode, so all three sites wrote
bursts at the same time. The site moved 42,000 pages/s between writers, 72% of that instance's payments ran twice, and its network
thread was 90% busy.

A model of the disk load alone (blocking writes at the byte rates of 60,000/s) showed what was possible. Append mean / p99 in ms:

| Model | Four redo threads per site | One |
|---|---|---|
| No pages | 0.79 / 1.8 | 0.36 / 0.7 |
| Evenly paced pages into a sparse file | 1.21 / 2.3; 2.00 / 25.2 | 0.69 / 1.6 |
| The same into a `fallocate`d file | 1.47 / 2.6 | |
| Overwriting pages | 1.01 / 1.9 | 0.55 / 1.2 |

The real appends took 2.3 / 5.2 ms in the system call. So pacing and a single busy thread were each worth about a factor of two.

## Forward everything

One log per site would change the format. Forwarding every program to one writer has the same effect on the disk, and it also
ends the transfers and the second runs. [hot-pages.md](hot-pages.md) had rejected it because one thread would do all the work, but
the owner of the hot accounts already made 62,000 runs/s. Peak payments/s, on 1,200 connections:

| Workload | Moving cold pages | Forwarding everything |
|---|---|---|
| Zipf | 59,948 | 61,770 |
| Uniform | 69,688 | 71,125 |
| Zipf, 100 characters | 68,640 | 61,568 |

So the peak is about equal, while the hot instance's network thread fell from 87-95% to 57-65% at 50,000/s and the page wait left the
tail. It is switched on by the rate of alternations on cold pages, so that clients which keep to their own rows still use all writers.
The price: while it is on, more instances add session capacity only, the loss of that instance leaves every open commit
unknown, and only every fourth extent is used, so the data files are sparse.

Those holes made `seed` send up to four times the data, as zeros, so storage now omits unused pages for it. That gain was not timed.

Two mistakes on the way. The first prototype ran each program at its origin first; the origin never got the catalog's page and
parsed every statement again, which added 55 ms. And 17% of the payments still missed a page, because filled overflow pages
displaced accounts from the writer's cache. Formatted pages now have a queue of their own: 8,700 misses/s became fewer than 25.

## Each change

50,000/s, client p50 / p99 in ms. Each row includes those above it. All forward everything, with heartbeats 10 ms apart.

| Change | Result | Steal |
|---|---|---|
| Start | 18.8 / 53.5 | 1 |
| A page batch is spread over 30 ms | 12.3 / 37.0 | 3 |
| Half as many page bytes in flight | 7.8 / 21.9 | 0 |
| *The same, six minutes later* | 12.0 / 35.6 | 5 |
| Four frames on their way, 0.4 ms apart | 9.1 / 35.5 | 4 |
| Two durable writes in flight per thread, frames 0.6 ms apart | 8.0 / 27.1 | 5 |
| Four, frames 0.8 ms apart | 6.0 / 9.0 | 0 |
| *One frame and one write again* | 12.5 / 33.6 | 7 |

Steal confounds the last rows. The wait for the previous frame, which does not depend on it as much, fell from 1.0-1.9 ms to 0.4 ms.
The product pipelines by size (128 KiB) instead of by time, so that small frames never multiply the requests of a slow disk. It
keeps the larger limit for page writes: with half of it the appliers' queues stayed full at 50,000/s on a slow host.

On a quiet host, overwriting the pages of dropped tables, 60,000/s then gave 3.7 / 5.2, 4.2 / 6.6 and 4.4 / 6.6 ms with three
variants of those sizes. With 68 s of steal and new blocks the same code gave 13.9 / 75.2 ms.

## What limits now

At 90,000/s offered the site reached 88,524/s, with the disk at 1.97 GB/s and the writer saturated; at 120,000/s it reached 70,295/s, the
writer alone being the limit. That thread needs 11 to 18 µs per payment depending on the host, and 6.5 to 16 µs with 100 characters.

| Share of the writer | Work |
|---|---|
| 27% | Finding the three leaves: 16% descents, mostly cache misses; the rest computes keys |
| 30% | Executing: the insert 16%, the two updates 12% |
| 7% | The record |
| 6% | Replies |
| 30% | Decoding programs, receiving messages, eviction, checksums and timers; none above 5% |

| Attempt | Result |
|---|---|
| Link-time optimization | 134,258; 138,454; 110,621/s against 154,137; 105,498/s, with 100 characters. No gain beyond the noise, so not kept |
| `pause` in the polling loops, in case they slow a sibling hyperthread | A CPU-bound loop took 670 ms alone, 687 ms beside 24 polling threads and 679 ms with `pause`. Not built into the product |

120,000/s needs 8.3 µs per payment in that thread and 2.7 GB/s from the disk. The next steps would be several executing threads in one
writer, and storing a large value once.

## Finding the leaves of a batch together

The speed of the host changes within seconds, which had hidden any gain below 30%. So a temporary build switched between variants every 80 ms
within one closed-loop run, on two instances, and counted commits. Median payments/s of 22 to 44 intervals each:

| Programs whose descents overlap | 100 characters | 4,000 | 4,000, ten minutes later |
|---|---|---|---|
| 1, as before | 80,737 | 65,050 | 92,008 |
| 4 | 83,475 | 67,705 | |
| **8, kept** | 86,916 | 70,012 | 100,290 |
| 16 | 88,391 | 70,514 | |

That is 8 to 9%. The last column shows the host's part: the same code ran 43% faster. Each tick also read the deadline of every queued
transaction, 3.3% of an overloaded writer; it now does so only when one can be due. What remains is 26% for finding the leaves, 41% for
executing, of which 12% repeats the descents in the cache, 7% for the record and 4% for replies. No function exceeds 9%.

A trace of 60,000/s for 25 s on a quiet host (two instances, p50 4.5 ms, p99 26 ms) had about 40 episodes under load in which a frame took over 9.5 ms. In each, the longest step was an append or the wait
for an earlier one. The p99 of an append rose from 2.6 ms to 9 ms after about 25 GB of writes.
