# The primary runs the standby's applier

## Problem

A multi-writer primary needs checkpoints, instance recovery, crash recovery and snapshot reads. With dirty pages spread over
four caches, each of those is a distributed protocol, and none may put a page into a data file before the synchronous standby
has its redo. The standby needs the same four things for one cache.

## Options

These were compared on paper; only the last was built.

| Option | For | Against |
|---|---|---|
| Writers write their own pages | No second copy of the work | Frozen copies of hot pages, a checkpoint agreed between instances, a directory rebuilt after each failure, and versions kept in two different ways |
| The storage service applies redo | One network copy less on the primary | A promoted standby would have to hand its receiver's dirty cache to storage before it opens |
| One instance of every site applies redo | One implementation. Promotion keeps the cache and has no apply step. Recovery of a writer is "wait for the applier" | The primary applies everything twice, and losing the applier's instance means a replay from the checkpoint |

## Decisions that followed

- **Every membership change drops all ownership.** Nobody has to work out which pages the dead instance had. The price is cold
  writer caches after each change.
- **No shared page mode.** Inner B+tree pages are hints that leaves validate, and schema changes write one guard page per thread.
  The directory then needs only the last requester of each page.
- **One clock value.** Heartbeats repeat the highest SCN, so a published SCN is already known to every writer and snapshot reads
  need no confirmation round. Wrong guess: the first version never advanced an idle clock. A checkpoint can then never pass the
  last heartbeats without risking a position beyond a later cut, so an idle primary now issues one SCN every 100 ms.
- **Frames hold whole records.** A partial record cannot be shipped or stored. A 1 GiB transaction is one 1 GiB message.

## What went wrong

- The writer's eviction dropped the hints of a waiting transaction that was larger than the cache, so `pgbench -i` ran its
  ADD PRIMARY KEY again until it timed out. Eviction now pauses while such a transaction waits.
- An instance reported itself writable before its writer loop had seen the promotion, and opened a snapshot without a floor. The
  simulator found the stale read.
- A standby whose apply had stopped on damaged redo still acknowledged. The fault tests found it; it now protects nothing.

## Cost

At 50,000 payments/s the primary's merge thread used 29% of a core, and each of its four workers less than 22% (one sample). The
replay after losing the applier's instance is the subject of [applier-handoff.md](applier-handoff.md).
