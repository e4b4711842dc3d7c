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
