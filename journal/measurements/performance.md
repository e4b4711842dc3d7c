# Commit latency and throughput

All runs: `redoguard bench`, Zipf, three sites on one 32-core virtual machine, single runs of 3 to 6 s. Builds or lint ran on 6 to
17 other cores throughout, and the cluster ran at nice -15, which may have delayed kernel workers. These numbers explain choices;
docs/performance.md has the figures from a machine that ran nothing else.

## Roofline

| Resource | Measured | Per payment | Limit |
|---|---|---|---|
| Disk bandwidth, one queue for all three sites | 2.1 GB/s (fio); the cluster reached 1,977 MB/s | 36 KB: per site 4.9 redo, 4.3 new pages, about 2.6 account pages and their double writes | 55,000 to 58,000/s |
| The same without any overhead | | 24 KB: the 4,000 random characters twice on each site | 87,000/s |
| The forwarding target's writer thread | 89% busy at about 30,000 commits/s | about 30 µs, mostly cache misses and wake-ups | about 60,000/s in all |

So 120,000/s does not fit this disk while pages are written at all. Deferring all page writes for a 25 s run would need a 13 GB
cache per site and is no steady state; we did not pursue it.

## Where a commit's time goes

Probes in the writer and the receiver, 30,000/s, after segment recycling had begun:

| Step | p50 | p99 |
|---|---|---|
| Acquiring pages (three quarters of transactions) | 1.3 ms | 6.2 ms |
| One append on the primary | 2.0 ms | 7.0 ms |
| Round trip to the standby | 2.9 ms | 4.9 ms |
| One append on the standby | 1.6 ms | 7.4 ms |
| Record written until reply, including the wait for the previous frame | 8.9 ms | 15.6 ms |
| At the client | 11.2 ms | 21.7 ms |

A commit passes about three append times. An append took 1.0 ms at the median and 6.5 ms at p99 even at 5,000/s, so the tail is
not bandwidth; we did not find its cause. A forwarded commit with a page miss crosses about 38 threads, and each busy thread
spent 10 to 20% of its time runnable but not running, although half of the cores were idle.

## Attempts

| Change | Result | Kept |
|---|---|---|
| A prefaulted huge-page heap, with the default cache of `dev up` halved to 4 GiB | Saturated rate 41,000 to 54,000/s (40,000 and 50,000 offered); the apply workers and the writer left the page fault handler | Yes |
| The asynchronous standby joins appends up to 256 KiB or 15 ms | 27,200 to 29,300/s on an otherwise idle machine; both runs were limited by one load thread | Yes |
| Page writes of 128 KiB, two in flight, and the tail record every 50 ms | Append p50 2.0 to 1.7 ms, client p50 11.2 to 10.0 ms, p99 21.7 to 19.2 ms | The smaller writes, while there is no backlog. Not the tail record, which bounds undetected damage |
| No network threads, with a 4 GiB checkpoint distance | The target's writer saturates at 35,000/s | No |
| Spinning 200 µs before sleeping in the writer, network, storage and receiver loops | Did not hold 35,000/s; run-queue waits rose to 12 to 27% | No |
| Keeping all cores out of the idle state | 25,400 to 22,800/s; one client stayed at 5.5 ms | No; a diagnostic |
| Pinning the hot threads to cores of their own | Run-queue waits 0; record-to-reply p50 8.1 to 5.8 ms; but the appliers, confined to 6 cores, fell 2 s behind and p99 rose to 87 ms | No |
| 100-character messages, one network and one session thread | p50 11.4 ms at 35,000/s with an almost idle disk | A diagnostic: hops matter as much as the disk |

Wrong guesses: that the first result, 30,000/s, was the protocol (it was page faults, and a load generator with one thread); and that
idle virtual CPUs waking slowly caused the latency.

[commit-latency.md](commit-latency.md) continues from here: it finds the cause of the tail, and reverses the verdict on polling and pinning.
