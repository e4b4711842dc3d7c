# Early shipping

## Problem

A frame went to the synchronous standby only after the primary had flushed it. [Stage timers](../measurements/commit-path-limit.md) showed that the two flushes took 2 to 2.5 ms
each, half of the commit latency, and the p99 missed its limit of 10 ms by 1 to 5 ms. The order also gave the control plane a simple proof: a standby that holds
more than a restarted primary shows that the primary's disk is old. Overlapping the flushes ends that proof.

## Decision

The synchronous standby gets a frame once the primary's storage has accepted it. A reply needs the durable vectors of both sites, and the standby applies only up to
the primary's watermark. A restarted primary copies what only the standby holds. The [control README](../../src/cluster/control/README.md#early-shipping) has the rules.

## Gain

One run per row on a quiet machine with 32 cores and a real disk. An experimental build switched early shipping off and on every 0.3 s, for 2.7 s per variant, or 1.4 s in
the last row. Pairs are the client's p50/p99 in milliseconds.

| Load | Off | On |
|---|---|---|
| 60,000/s, dedicated cores | 6.3/10.8 | 4.9/7.2 |
| 60,000/s, shared cores; the host took 0.3 cores | 8.0/15.9 | 6.3/11.4 |
| 20,000/s, dedicated cores, blocking writes | 5.1/6.6 | 4.2/5.2 |

With shared cores, the number of busy cores rose from 11.3 to 11.7.

## Options

### Who knows that early shipping is on

| Option | Result |
|---|---|
| A state in the configuration record: off, on or draining. This was the model-checked design | Not built. It adds two etcd writes and a poll of every instance to each downgrade and each change of the standby, and one write after each barrier |
| The standby asks for it once its disk records the barrier, and the primary's storage releases each frame and performs the drain | Built. A drain is one request inside the site, and no paused instance delays it |

The record's state would have meant "the standby passed this term's barrier". The standby's disk already stores that fact, and stores it before the first early frame.
It is also the better witness: an old copy of that disk from before the barrier says no, where the record would say yes. The state "draining" needs no durability,
because a restart of storage ends the epoch. Its cost is a drain whose change of the term is never stored. The supervisor ends that with an unchanged new version of the record.

### What a restarted primary does when the standby is ahead

| Option | Result |
|---|---|
| Promote the standby, as before | Loses a commit if the standby's disk is old and has one unflushed heartbeat of another stream |
| Truncate the standby | Loses commits if the primary's disk is old |
| Open the site that contains the other | After a common power loss, each site can be ahead in another stream |
| Copy without a limit | Safe, but a disk from last week would be copied while both sites are closed, although the standby could take over |
| Copy at most 8 MiB per stream, and ship no further ahead than that | Built. At 120,000 payments/s a stream has about 0.5 MB unflushed. A greater distance still proves an old disk |

### An unfinished copy

Dependency vectors omit what was protected, so a half-copied site is not consistent at its durable vector. My first idea was to copy in SCN order and store nothing.
It fails, because the frame that covers an omitted dependency can end above the frame that needs it. The site therefore stores two vectors before it copies.
The design truncated to the first one. The applier of a cancelled restart may already have merged beyond it, so the cut instead keeps the maximum of that vector and the
watermark, and voids the rest. That needs no truncation.

A forced promotion of the primary also copies if it reaches the standby. Otherwise the runbook for a restart without the third site would have needed a `rejoin`.

### Shipping before storage accepts

This would save a round trip inside the site, 3 ms on the separate machines. It is not safe. An instance ships a frame and is evicted before storage gets it. The adopter
writes another frame at that offset, so one epoch has two histories, and the standby refuses the stream from then on. Worse, the origins find no receipt in the
primary's stream and run or refuse those transactions, while a failover would keep the standby's record of them. The mutation `kShipBeforeAccepted` shows the first effect.

A repair needs a generation per stream writer in each acknowledgement, truncation of an open standby, and an adopter that waits for that truncation before any outcome is
recovered. Instance recovery would then depend on the standby, and the longest copy of a stream would no longer be a valid history, on which the restart relies. Not built.

### Other round trips

A program whose origin is its executor no longer waits for the acceptance of its values, because its record follows them in the same stream. That removes one of its four serial round
trips; a simulation with a delayed link to storage checks it. The writer holds back reads of such values until storage has them. The wait remains
above 2 MiB of unaccepted redo and on a full disk, where a refusal is better than an unknown outcome. The gain was not timed on real machines.

A forwarded program still needs 4.5 round trips. Two changes could save half a trip each, and neither was built: storage could announce an acceptance to the executor
directly, and storage could ship the frames itself. The second would put all shipping on one machine's link.

### Reads after a failover

A promoted standby serves everything that its cut kept, which can include commits that the old primary never flushed. It cannot tell those from acknowledged ones, so
holding them back would block reads whenever no standby is left. They have one copy until the next standby catches up, like all recent commits when the old primary is destroyed.
Only a forced promotion can drop them, and its loss report starts at or before the cut's watermark, as it did before. That decision was [reversed](../bugs/reads-of-single-copy-commits.md).

## Verification

`early_shipping_test.cc` scripts each counterexample and runs it with and without its mutation. `tests/faults/test_early_shipping.py` cuts the power of real
processes while the primary's writes are held back.

The first 1,500 random seeds passed, but made only 8 tail copies. The fault `lose-unflushed-redo` was added for that reason: 250 seeds with it made 112 copies, and passed.
