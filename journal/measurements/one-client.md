# The latency of one client

The target is a p50 of 2.8 ms over a round trip of 2 ms. Version 0.1.0 measured 3.2 ms, and 0.2.0 measured 4.5 and 5.5 ms.
Each figure below is a run of 2 to 3 s.

## First attempts

Mean ms, with polling: link 2.07, two appends 0.29 and 0.30, pages 0.04 to 0.10, client and session 0.24. So 2.66 ms is the floor
on this disk, and the target of 2.8 ms leaves 0.14 ms for everything else.

| Attempt | p50, ms | Kept |
|---|---|---|
| Poll for 1 ms, as before | 3.71; 3.67 | At first |
| Poll for 3, 4 and 4.5 ms, so that no thread sleeps between two commits | 3.31; 3.21; 3.10 and 2.96 | No: an idle cluster then uses 5.2 instead of 1.3 cores, and still misses |
| Heartbeats 10 instead of 1 ms apart, so that they do not precede the commit's append | 3.84 against 3.61 | No gain here; kept for the disk under load |

## Profile

A temporary build logged each step of each frame. Medians in ms, on a quiet host with the accounts in the writer's cache:

| Threads | To storage and back | Append | To b | To its storage and back | Its append | Acknowledgement | Client's p50 |
|---|---|---|---|---|---|---|---|
| Sleep between events | 0.11 | 0.38 | 1.08 | 0.10 | 0.42 | 1.08 | 3.60; 3.32 |
| Poll | 0.04 | 0.34 | 1.03 | 0.04 | 0.35 | 1.03 | 2.95; 2.95 |

Two things made the larger figures:

- **Every thread slept.** A thread polled only while its events were under 1 ms apart, which one client never achieves. A wake-up costs more when the host
  is busy: there, polling took the p50 from 5.45, 5.31 and 4.93 ms to 4.39, 4.31 and 3.55 ms.
- **The 5.5 ms were on a new cluster,** whose writer had no leaves of the accounts. A payment that misses one waits 0.7 ms for the applier.

The figures of 0.1.0 and 0.2.0 came from different machines. Alternating on new clusters on one starved host, 0.1.0 took 9.6 and 11.1 ms, and 0.3.0 took 7.7 and 7.9 ms.

## Polling after commits

The timers and heartbeats of an idle cluster are as dense as one client's events, so no rule about gaps can separate them. The session, the writer,
storage and the receiver now say when they handle a commit, and that thread then polls for 8 ms. The flag is per thread, not per process, because a standby's
writer and sessions share their cores with the primary's in `dev up`. An idle cluster with two instances per site used 0.8 cores. The load generator
now always polls on its cores, also against PostgreSQL.

## Shipping during the local append

2.95 ms is the link, 0.69 ms for two appends and 0.26 ms for everything else. Only overlapping the appends can reach the target. Commit `b81c03a` does that,
and still waits for both. Alternating on a busy host, p50 in ms:

| Load | After the append | During it |
|---|---|---|
| One client | 5.42; 5.11; 3.98; 3.77 | 3.89; 3.65; 2.85; 2.99 |
| 50,000/s | 5.17; 7.83 | 3.50; 5.12 |
| The p99 of those | 25.7; 19.4 | 31.1; 15.1 |

It would meet the target, and it was **reverted**. After a crash the standby can then have frames that the primary lacks, and it would have to drop
them. But a standby that is ahead is how we detect a primary that returned with an old disk. The standby cannot know whether its last frames were
acknowledged to a client, so it could drop acknowledged commits. The safe form would copy them back to the primary before the thread is used
again, which makes every loss of an instance wait for the standby.
