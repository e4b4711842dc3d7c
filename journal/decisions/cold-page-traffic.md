# The traffic of a cold page

## Problem

With pages at 15 times the cache, [separate machines](../measurements/where-the-time-goes.md#separate-machines) committed 5,821/s. A payment missed about one page, and that page crossed the
applier's link four times:

| Crossing | Size | Why |
|---|---|---|
| Storage to applier | 8 KB | The writer asks for it |
| Applier to writer | 3 KB, with LZ4 | |
| Storage to applier | 8 KB | The change went to the change buffer, the clean copy was evicted, and the merge reads it again |
| Applier to storage | 3 KB, with LZ4 | The write, for about 64 changed bytes |

The floor for a page that changes less than once per checkpoint period is one disk read, one disk write and one transfer to the writer.

## Options

The figures are pages per miss on the primary, by calculation. Only the last three options were built.

| Option | Disk reads | Out of storage | Into; out of the applier | Decision |
|---|---|---|---|---|
| Before | 2 | 2 | 2; 2 | |
| The writer reads from storage, and gets only the buffered changes from the applier | 2 | 2 | 1; 1 | Rejected. The applier still needs the page for its merge, so the disk and storage's link gain nothing, and a standby neither. It also needs a second proof that a page is current, with a fence against an applier that restarts from the checkpoint under the same token |
| The same, and storage merges the changes | 2 | 1 | 0; 0 | Rejected. The applier needs the page to save the before-images for open snapshots |
| **Write the page while the applier still caches it** | 1 | 1 | 1; 2 | Chosen |
| **And send only its changed lines** | 1 | 1 | 1; 1 | Chosen. On a standby 1; 0 instead of 1; 1 |
| **And compress storage's responses on slow links** | 1 | 0.4 | 0.4; 1 | Chosen |

So the busiest link carries one page per miss, as it would with direct reads and merges in storage, and the disk does less than with those. No new component decides whether a page is current.

**Which pages are written at once.** The change buffer still wins if a page changes several times per period. The first idea was to measure the density of buffered changes in the page's group. That rule
would have confirmed itself: early writes keep every group sparse. The previous SCN of a change does not depend on the policy. A page whose previous change is older than all unwritten ones has had none for about a period, and a page
that changes often costs at most one extra write.

**Changed lines.** Storage keeps the buffers of its last responses to the applier, without a copy. The page's checksum, which the applier computed over the whole page, verifies the completed page. Reading the base from the disk instead
would have brought back the second read.

**Compression.** LZ4 costs about 9 µs per page, on threads that cannot be divided. It pays only if the link is slower than that, which the kernel's estimate of the delivery rate tells. A backlog in the socket was the first idea for that signal, but a
window of requests never fills a send buffer.

**Fetching all pages before the first run** was already done: `locate_rows` finds the leaves of all statements, and ends the run before any statement executes if one is missing. That descent was 5% of the writer.

## On one machine

Busy machine, storage in memory, TLS, 15 processes on 4 cores; 7 million Zipf accounts, a `cache_size` of 16 MiB and a checkpoint every 2 s. One run each, at about 1,100 payments/s, so only the bytes mean anything.
Both builds still compressed what the applier sends.

| MB/s | Before | The first two changes |
|---|---|---|
| Applier to the writers | 10.2 | 4.6, without two instances below 1.5 each |
| Storage to applier, on a; on b | 36.6; 11.4 | 22.1; 10.5 |
| Applier to storage, on a; on b | 5.7; 6.6 | 2.1; 1.6 |

## CPU time of apply in the main job

In a profile of the main job, LZ4 took 14% of the threads of apply and page storage, and `PageHandoffLog::add_change` 7%.

**Wrong guess.** We took the time of `add_change` for cache misses. Half of it was a loop over single bytes: GCC 12's `std::ranges::copy` uses `memmove` only if the source is not const.

| Indexing of the handoff log, µs per payment; busy machine, three runs | |
|---|---|
| Before | 1.07, 1.05, 0.98 |
| With `memcpy` | 0.98, 0.87, 0.75 |
| And a prefetch of each list's end | 0.87, 0.82, 0.63 |

On a quiet machine at 60,000/s, with storage in memory, these and the end of LZ4 on fast links together lowered the threads of apply and page storage from 26.0, 22.7 and 21.6 µs per payment to 22.5, 20.2 and 19.5.
The first pair had much steal. **The floor of 4 µs is far away;** the rest is spread over many functions and the kernel.

zstd takes a tenth of those threads, to decompress the records. That stays, because compressed records are the stored format.

## Buckets

They formed at a thirty-second of `cache_size`, while the writer caches five eighths, and cost it up to 14%. A fixed higher limit would leave ten trees of a quarter of the cache each missing for ever. So the limit is the writer's capacity,
and falls to the old one while more than one program in 16 loads a page into the full cache. That weight is an estimate, and the gain was not timed by itself.

## Not done

- **A replacement policy that resists pages used once.** In a model with Zipf accounts at 15 times the cache, a probationary queue with a list of evicted pages lowered the misses per payment from 1.13 to 1.02 (65 million accounts) and from 0.94 to 0.80 (500 million).
  It interferes with the read-ahead of large transactions in small caches.
- **A miss still takes three serial round trips:** to the page's home, to the applier, and to storage. The first could overlap the others, if a grant carried the SCN of the last release by another writer.

## On separate machines

The questions were:

1. What share of the cached rate do the same machines commit with pages at 15 times the cache, before and after these changes, and what limits it then?
2. What is the latency of a commit at a low rate, before and after the change of its round trips?

Ten virtual machines of 8 cores: one for the storage of a and of b, one for each of their 4 + 1 instances, one for site c at 30 ms, and two for the clients. TLS, virtual disks, Zipf accounts and messages of 4,000 characters, on 3,600 connections
that dropped a payment after 200 ms. Traffic passed through tunnels, with round trips of 2 to 6 ms. **The hosts were noisy:** a machine waited for up to 4.6 of its 8 cores, and that changed from run to run. Each figure is one run of 10 or 12 s, and bench verified all of them.
"Before" is commit 4c991880, and "after" f5cff261. 65 million accounts take 1.9 GB.

| Instances of a | Pages | Before, payments/s | After |
|---|---|---|---|
| 4 | Cached | 45,568 | 30,959; 31,878 on 6,000 connections |
| 4 | 15 times the cache of 128 MiB | 16,222 | 10,433; 14,793 |
| 2 | Cached | | 29,381 |
| 2 | 15 times the cache of 128 MiB | 12,876 | 12,870 |
| 2 | 3.7 times the cache of 512 MiB | 18,496 | 22,476 |

**The target of 80% is missed, at 34 to 48% of the same build's cached rate, and these runs show no gain in rate.** With four instances the old build was faster, also with cached pages; with two, the new one was equal or faster. The applier's machine had a steal of about 2.5 cores in the slower cached and cold runs in which it was sampled, against 1 to 1.6 in the faster ones.
Runs were too few to separate the builds from the hosts. On one quiet machine the cached latency did not change.

Bytes vary less. These are the ranges of the samples of 5 s under full load, with two instances:

| | 128 MiB, before | After | 512 MiB, before | After |
|---|---|---|---|---|
| Out of a's storage, MB/s | 178 to 234 | 94 to 101 | 181 to 231 | 75 to 95 |
| Into a's applier, MB/s, with its clients' traffic | 209 to 264 | 132 to 137 | 219 to 278 | 122 to 154 |
| Into; out of b's applier, MB/s | 42 to 98; 17 to 41 | 32 to 47; 8 to 17 | 93 to 103; 43 to 47 | 37 to 58; 12 to 13 |
| Disk reads on a, MB/s | 171 to 225 | 221 to 239 | 175 to 227 | 179 to 224 |
| Busy: a's disk; its page thread; the writer | 70; 58; 63% | 72; 77; 71% | 70; 69; 60% | 71; 79; 61% |

1. **Wrong guess: the applier's link was not the only limit.** Its input fell by almost half, and the rate stayed. The disk serves about 25,000 reads and 12,000 writes per second in both builds, and the page thread of storage, which now compresses, and the writer are close behind.
2. **The second disk read did not go away here,** although it does in the unit test, and on one machine the bytes imply 60% fewer merge reads. A page goes to the change buffer as before while the applier's cache is short of space, so the probable cause is that page writes were saturated. That was not traced.
3. **The writer takes about 50 µs per payment with 128 MiB, against 11 µs with cached pages.** It decrypts, decompresses and copies each page on its one thread, and exchanges three ownership messages for it. 60,000/s needs that work on another thread, and several page threads in storage.

The latency at 500/s, p50 / p99 in ms, alternating on 10,000 accounts for 4 s each:

| Build | | | |
|---|---|---|---|
| c8854e96 | 65.9 / 202 | 25.3 / 88 | 37.4 / 157 |
| 4c991880, in which the executor probes for all origins | 27.0 / 74 | 28.5 / 75 | 28.1 / 88 |

The noise exceeds any difference. That change removed no round trip, and was reverted for its latency on one machine.
