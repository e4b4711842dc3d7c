# Handoff of the applier

## Problem

Killing the primary instance that ran the applier stopped commits for 1,375 ms at 40,000 payments/s on 32 cores; the target is
500 ms. The successor read 1 GiB of redo and every account page before its first commit point. On a disk of 2.1 GB/s the redo
alone takes 0.5 s, so faster reads could not be enough. A shorter checkpoint distance would write the 300 MB of account pages more
often, and they already cost 2.6 KB per payment.

## Options

Only the last two were built; the others were rejected on paper.

| Option | Result |
|---|---|
| Skip the records of written pages, using a dirty page table | Every record also changes two account pages, so all redo is still read |
| A spare applier on a second instance | Doubles apply's CPU, network traffic and memory |
| The small changes as a durable log that moves the checkpoint | Also helps after a storage crash, but changes what a checkpoint means for seed, rewind and verify |
| **The small changes as a log in the storage process's memory** | No disk write and no format. When storage dies the site fails over anyway |
| **Defer the changes of uncached pages** | The first commit point needs no page read, so it does not depend on the size of the data. It replaced the prefetch code |

The log ends at `page_scn_limit` and its segments are chained by SCN, so each segment is true by itself: no sequence numbers,
acknowledgements or truncation by cuts. One hazard was found by reasoning: a replay from the checkpoint repeats formats and may
store an older page than the log assumes, so a log that one successor rejects must never be used by the next.

## Measurements

8 cores for all three sites, on a host that took 5 to 33 s of CPU time from each run. 7,000 payments/s, 28 to 30 s of warm-up. The
two changes were measured only together.

| Case | Workers | Before | After |
|---|---|---|---|
| Redo read before the first commit point | | 714 to 768 MB | 23 to 26 MB |
| `applier-killed`, session start to first commit point | 4 | 2,327 ms | 287 ms |
| The same, an earlier version | 1 | 2,176 ms | 353; 561; 515 ms |
| `applier-killed`, longest gap | 4 | 2,168 ms | 284 ms |
| The same, an earlier version | 1 | 2,010 ms | 261; 408; 532 ms |
| `receiver-killed`, session start to first commit point | 4 | 2,603 ms | 228 ms |
| `receiver-killed`, payments/s in 4 s; lag p99 | 4 | 5,675; 2,627 ms | 7,032; 306 ms |

The gaps flatter the result: a few earlier commits are answered when the dead instance's lease ends, which splits the stall in
two. In the time series, new commits resume after about 0.5 s with 4 workers, and after 0.4 to 0.8 s with one.

The earlier version read and wrote pages during the recovery. Its profile showed the worker copying pages and missing the
processor cache on slots, so background I/O now waits for the first commit point. That change was not timed by itself.

## Costs

- The checkpoint distance is now 2 GiB, which doubles the replay after a storage crash and the time until segments are recycled.
- For one period after a promotion or a storage restart, a successor still replays from the checkpoint.
- A lost page write is found when the page arrives, after the commit point has passed its next change. The page is never served
  and the checkpoint never passes that change.
