# Control plane: leases, promotion and restart

## Problem

At most one site may accept writes, no acknowledged commit may be lost by an automatic action, and a standby must take over
within 1 s of a storage crash and 2 s of a hang, pause or cut. Any process can die or pause at any step.

## One write lease per instance

| Option | Verdict |
|---|---|
| etcd lease objects | Not built. The design notes that a leader renews them without a quorum and an election extends them |
| One key per site, renewed by the coordinator and passed on | Not built. A paused coordinator is evicted only after 700 ms, which uses up most of a 1 s lease. Giving the lease up would also need an answer from every instance |
| One key per instance | Chosen. Each instance releases its own key as soon as its storage connection is refused, so a storage crash needs no expiry |

Closing the synchronous standby stops the old primary's commits, but not its reads. So every promotion also waits for the
leases. When they expire instead of being released, this wait is most of the takeover time.

An expired lease is safe to act on but a weak sign of failure: leases also expire during an etcd election. The standby
therefore also requires a store that has answered for 500 ms, and no running instance in the primary's storage view.

The first version polled etcd from every instance, about 120 transactions a second on an idle cluster. Now only the
synchronous standby's coordinator polls often, and renewals come every 150 ms instead of 100 ms.

## The epoch and its cut are one write

The design raises the epoch first and stores the cut later. That leaves an epoch without a cut if the target dies in
between, which a second promotion would have to repair. Here the first write only marks a promotion as pending, which stops
the renewals, and the second creates the epoch with its cut. A pending promotion can simply be replaced or cancelled. The
number of writes is the same.

## A restarted primary begins a new epoch

**Wrong guess.** The first version compared the restarted primary's tails with the standby's and reopened the same epoch. I
saw that frames might still be in flight, and judged the case too narrow. The simulator found it (seed 175 at the time): the
primary came back with an old disk equal to the standby's durable tails and wrote new frames, and then the old frames arrived.
The standby served rows that never survived.

| Repair | Verdict |
|---|---|
| Fence the standby, compare, keep the epoch | An unreachable third site could still hold the old frames and apply them |
| Cut at the standby's tails | Loses acknowledged commits if the standby has the old disk |
| Always fail over | A planned restart of all sites would move the primary |
| Fence, compare, new epoch cut at the primary's tails | Chosen |

That cut keeps records which the standby may lack, while writers treated everything before an epoch as protected. Hence
`restart_protected_scn`. The cost is one history entry per restart, and a standby that is ineligible until it passes the new
barrier.

## Promotion without etcd

Forcing a new etcd cluster on the survivor would leave two clusters when the lost members return. Instead the survivor
keeps the record in its own storage with a much higher version, and writes it to etcd when a majority is back. The first
version let that record win unconditionally, so the disk of a promoted clone would have deposed a running primary. Now a
detached site whose storage has restarted yields to an open primary.

## etcd access

A member that is cut off from the leader does not fail requests, it holds them. Trying members in turn, with a timeout for
each, would outlast the lease during a cut between the primary and its synchronous standby, and cause the failover that such
a cut must not cause. So a request goes to all members after 120 ms.

The leader first followed the synchronous standby. After a failover that is the site 30 ms away, and two failbacks took 365 and
643 ms from request to open. With the leader on the nearest other site, five took 66 to 98 ms. The slower of the first two also had an etcd
member that had just been resumed.

## Measurements

Longest gap between acknowledged payments, from `redoguard bench` at 5,000 payments/s with 4 + 4 + 1 instances on the
32-core machine. Three runs each. Other builds and tests were running (load average 49 to 73), so these are not quiet
timings. The disk was the fault-injecting build's.

| Event | Gap (ms) | Target (ms) |
|---|---|---|
| Switchover, both directions | 175 to 272 | 500 |
| Failback after a rejoin | 148, 163, 188 | 500 |
| Primary storage killed | 265, 269, 345 | 1,000 |
| Primary storage paused | 900, 907, 959 | 2,000 |
| Primary disk hangs | 1,646, 1,689, 1,710 | 2,000 |
| Site paused | 1,233, 1,244, 1,306 | 2,000 |
| Site cut off | 1,155, 1,237, 1,243 | 2,000 |
| Site killed | 1,230, 1,272, 1,326 | 2,000 |

The hang has the least slack: storage needs 700 ms to notice it, and the instances 650 ms more. Shorter timeouts were not
tried, because they would turn a stalled disk into a failover.

Killing or pausing the synchronous standby's etcd member, twice each at 2,000 payments/s, caused no failover and gaps of 9 to
18 ms. Neither did a closed-loop overload with 2,000 connections.

## Other failures on the way

- An instance drained itself during one 400 MB transaction, because a long append looked like a slow disk. Large appends now
  get 50 ms per MiB.
- `seed` reported success on a site whose applier had stopped at a lost page write, because only storage's own damage counted.
- With the new primary destroyed before the others had rejoined, no site could be promoted. A deposed site now can.

## Switchover gaps and idle cost

On 8 cores, with one writing client per site, the gap depends on the distance to the target, because the steps are sequential round
trips to the primary and to etcd. The target now connects to the primary's writers before it stops their commits. The builds also
differ in other commits and were not run alternately, so the gain of that change alone is not known.

| Switchover | Before, one run | After, two runs |
|---|---|---|
| Between a and b, 2 ms apart (6 per run) | 137 to 235 ms | 87 to 136 ms |
| To c, 30 ms away | 532 ms | 374 and 371 ms |
| From c to a | 356 ms | 311 and 252 ms |

Having c as the synchronous standby made no difference here, so the five slow switchovers on
[separate machines](../measurements/separate-machines.md) remain unexplained; they did not recur in 23 later ones. After 641 switchovers, the command took 0.29 s.

An idle cluster of 16 processes used 1.8 cores: the three etcd members 0.58, the link proxy 0.30, the nine instances 0.76 and the
storage services 0.19. No instance exceeded 0.14. The intervals of heartbeats and leases also bound lag and takeover time, so they
were left alone at first; [two-cores.md](../measurements/two-cores.md) has the later reductions.

## Bounding the epoch history

About 700 epochs filled the site record, and then no role change succeeded. A larger record would only move the limit, and the record
travels with every status and lease renewal. The record now drops its oldest epochs; the encoding is unchanged, because the first listed
epoch follows from the current one and the list's length. The bound stays at 700, so that `history` lists whatever it listed before.

A cut is needed by a site that was away, and by any applier whose checkpoint precedes it. So a promotion drops only cuts that its target's
checkpoint has passed, and a site with an older checkpoint is refused and seeded. 400 seeds with `--max-epochs 3` passed, with 126 such refusals.

A review found that this could drop the target's own epoch. The epochs that a deposed target missed become empty, so its checkpoint may have
passed all their cuts. If it was in the oldest listed epoch, the new primary then refused to adopt its own promotion. That epoch now stays.
With 8 threads and site names of 32 characters, 701 epochs fit into the site record, which a test checks.

## Leaving the site on a shared slow disk

An instance left after three samples in which its oldest append was over 200 ms and every peer's under 50 ms. When all writes take 220 to
300 ms, peers are often that early in a write: in the simulator an instance left in 5 of 8 seeds. That cannot help, since a survivor adopts the
thread on the same disk, and it costs two reconfigurations. Peers are now watched throughout 600 ms of slowness, and no instance leaves in those seeds.

## `deposed` during a role change

`status` called every closed site of an earlier epoch deposed, but each site is closed while it adopts an epoch. It now asks whether the site can follow unaided.

## Slow rejoins

The export reads all redo after the checkpoint, because that redo may define the tables of the dropped rows. It did so with one request of 1 MiB at a
time, so each MiB cost a round trip to the operator's machine. It now reads 4 MiB ahead on every thread. On one 4-core machine, with about 530 MB of retained
redo, that changes nothing measurable: 0.52 and 0.96 s before, 0.75 and 0.77 s after. The 17 s on separate machines were not reproduced, so the cause remains probable.
