# The tail of commit latency

[performance.md](performance.md) ended with 10,000 payments/s at p99 <= 10 ms and a redo append whose p99 was 6.5 ms for no
known reason. This entry is the search for that tail.

Unless stated: `redoguard bench`, Zipf, 10,000,000 accounts, three sites on a 32-core virtual machine that ran nothing else,
**one run of 4 to 6 s each**, with temporary probes in the writer, the receiver and storage. Most skipped the final verification.
The host had other tenants, and a run in which the virtual CPUs waited for it is worse whatever it tested; "steal" is that
wait, in seconds over the whole run. Differences under about 20% mean nothing.

## Four causes

**1. io_uring's durable writes.** fio, 8 writers of 4 KiB at 1,000/s each, O_DSYNC, twice: p99 0.7 and 1.4 ms with `pwrite`,
5.6 and 5.5 ms with io_uring, and 0.5 ms with io_uring without O_DSYNC. An asynchronous direct write is flushed by a kernel worker.

**2. Wake-ups.** Waking a thread took 55 to 70 µs at the median in a microbenchmark, and a commit crosses 38 to 47 threads. A
scheduler trace (with builds on 9 cores) showed 39% of the cluster's wake-ups landing on a busy core, mostly while 8 or more were idle; those waited 2.6 ms at p99.

**3. The first use of memory.** Backing the applier's cache took about 100 ms per huge page just after start-up. A worker that touched a new one
delayed every commit that needed one of its pages, about once a second.

**4. The disk has a burst allowance.** It takes 20 to 27 GB at 1.3 to 2.3 GB/s and then 380 to 650 MB/s (fio, sequential, 40 s). Runs that crossed that
point fell from 60,000 to 22,000-37,000 payments/s. It is the likely cause of the earlier unexplained p99 of 1.6 s.

## Each change by itself

p50 / p99 in ms.

| Change | 20,000/s | 40,000/s | Steal | Kept |
|---|---|---|---|---|
| Start | 10.1 / 22.0 | 16.4 / 34.7 | 41 | |
| Blocking durable writes | 8.2 / 20.4 | 14.5 / 33.1 | 17 | Yes |
| Those, and a 100 µs scheduler slice, with apply as SCHED_BATCH | 6.9 / 12.8 | 11.0 / 22.7 | 3 | No; pinning is better |
| Those, and at least 1 ms between frames | 7.9 / 15.9 | 15.9 / 30.9 | 23 | No |
| The same slices, no network thread, one session thread | 6.3 / 11.9 | 10.3 / 36.3 | 1 | No; the hot writer is at 100% |
| Blocking writes and pinned threads | 5.9 / 10.6 | 8.5 / 13.6 | 3 | Yes |

With compression ([tree.md](../decisions/tree.md)) and one network and one session thread per instance:

| Change | 40,000/s | 60,000/s | Steal | Kept |
|---|---|---|---|---|
| Pinned, sleeping | 8.3 / 15.3 | Saturated | 31 | |
| Polling, not pinned | 6.9 / 15.1 | 11.0 / 42.1 | 2 | No |
| Polling and short slices, not pinned | 6.7 / 13.8 | 13.8 / 45.8 | 9 | No |
| Polling without `sched_yield`, pinned | 7.6 / 12.5 | 15.1 / 118.7 | 3 | No; storage shares its core with its writes |
| Polling and pinned, the client polling too, 0.7 ms between frames | 6.4 / 10.2 | 10.3 / 17.1 | 1 | Yes, as `dedicated_cores`, without the frame interval |

With dedicated cores, at 45,000/s:

| Change | p50 / p99 | Steal | Kept |
|---|---|---|---|
| Two session threads per instance | 5.8 / 11.6 | 5 | Yes |
| One session thread (also in all rows below) | 6.6 / 11.6 | 8 | No |
| A core for the primary's applier (also in all rows below) | 14.2 / 37.1 | 17 | Yes: in the quieter runs, the p99 wait for pages fell from 1.9 to 1.2-1.8 ms |
| Another core for durable writes | 7.1 / 15.8 | 11 | No |
| 8 instead of 32 transactions per writer batch | 6.1 / 10.2 | 1 | Yes |
| At least 0.9 ms between frames | 5.8 / 10.2 | 4 | No; no clear gain |
| Two apply workers instead of four | 6.6 / 14.3 | 10 | No |
| Shipping during the local flush | 6.3 / 13.7 | 26 | No; see below |

Prefaulting the applier's memory, at 35,000/s on the development machine: p99 12.7 and 20.2 ms before, 8.7 ms after; standby
lag p99 77 and 73 ms before, 21 ms after. Kept.

Two frames in flight per thread, and smaller and larger page writes, were tried in runs that crossed the disk's allowance. Before
that point none was clearly better.

Polling had failed once before (performance.md). It was then measured beside builds, without pinning and with io_uring's tail.

## Shipping during the local flush

Commit 73226f0 sends a frame when it is sealed and replies once both copies are durable. It removes one of three appends. In the seconds before the disk
slowed, mean latency at 60,000/s was 9 to 12 ms against 12 to 25 ms in other runs of that series. At 45,000/s, record-to-reply p50 was 5.4 ms with appends
of 1.5 ms, which the safe design reached only with appends of 1.1 to 1.2 ms. So it is worth 1 to 3 ms.

It is only a timing prototype. If an instance dies between the two writes, the standby has frames that the adopter will write
differently. That needs truncation on the standby, a limit that keeps it from applying them, and another test for an old primary disk, which today is
"the standby is ahead". We did not accept that risk to the promises for a gain that still misses 120,000/s.

## What limits now

| Limit | Evidence |
|---|---|
| The disk is one serial queue | An append takes 0.6 ms at 35,000/s, 0.7 at 45,000/s and 1.6 to 1.9 at 60,000/s (1.5 GB/s). A commit waits for about three. Its host also pauses it for 3 to 10 ms a few times a second |
| Metadata writes | The file system has no journal, so a durable write also writes the inode whenever its time has changed: 3,500 requests/s of 4 KiB |
| The hot accounts' writer thread | 99% busy at 60,000/s without polling. With 100-character messages the site reaches 88,000/s |
| Bytes | 23.5 KB per payment over three sites, so 120,000/s needs 2.8 GB/s, and this disk sustains about 0.5 |

The next steps would be to store a large value once instead of as redo and as a page, and to give hot pages more than one owner.

The allowance seems to concern new blocks only. The 10-minute run, which truncates old tables and so overwrites the same 17 GB, wrote 1.5 GB/s throughout and
held 60,000/s, with a mean latency of 5 to 6 ms between its slow episodes. We did not find the cause of those episodes; the virtual CPUs waited 209 s for the host in that run.
