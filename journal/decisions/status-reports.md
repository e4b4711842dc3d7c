# What `status` may claim

## Problem

An audit of 0.3.0 lost the primary while `status` said `Failover ready`, and got no commits afterwards, in five states: an etcd
member down, b cut off from c, c down, c 5.8 s behind, and apply stalled. Readiness tested only that b held every commit and that
etcd had a majority *with* the primary's member. Conversely, a command with a wrong secret printed `NOT accepting commits`.
Our tests used readiness as a condition to wait for, and none of them took it as a prediction and then killed the primary.

## Options

| Question | Option | Outcome |
|---|---|---|
| Can b reach c and the etcd members? | The command probes them | Rejected as the only test: its links are not those of b |
| | b probes when asked | Rejected without building it: a cut link answers only by a timeout, which must fit within the command's 0.8 s together with a TLS handshake |
| | b reports its background polls | Chosen. Sites were already polled; the coordinator adds one request per etcd member every 500 ms. A cut shows after up to 1.5 s |
| Is an unreachable process down? | Always | That was the fault |
| | Only if the other sites cannot reach it either | Chosen; otherwise the result is unknown. The critical alerts treat unknown like false |
| Is apply behind? | The age of the commit point | Rejected: it also grows with clock skew, and when the primary is already dead |
| | The commit point's time against that of the redo on disk | Chosen: both are of the primary's clock. Redo that b lacks is excluded, because c may not apply it |
| Is `automatic_failover = false` ready? | No | Rejected: a deliberate setting would raise a permanent critical alert. The text says `manual` instead |
| Health checks behind idle connections | More threads for cpp-httplib | Rejected: it only moves the limit, which was 8 connections for a delay of 1.9 s |
| | One asynchronous thread | Chosen. Slow scrapes no longer delay a check either |

The limit of 1 s for both lags is that of a switchover. It bounds the age of a backlog and not its size, so for a second after a very
large commit, a takeover over a slow link can take longer than reported.

## A mistake on the way

The first version copied the reason of c, including ``run `redoguard seed c` ``, into the reasons of b. The simulated operator follows
such advice for the site under which it appears, so it seeded b for ever. A site's reasons now carry only its own repair commands.

## Data files that hang

Once values bypassed the pages, a standby whose data files hung stayed ready for a whole minute at 3,000 payments/s, with an apply lag of 23 ms. All its changes fit
into memory. After a promotion, every commit that needed an uncached page would have waited.

| Option | Decision |
|---|---|
| The age of the oldest pending page write | Rejected: writes can be 30 s apart, and an idle site has none |
| Withhold the leases, as for a hanging redo disk | Rejected: the standby still protects commits, which would then stop |
| The status collection sends `ReadPages` for the first page | Built. It sends a page over the link and can mark a site as damaged. It also stopped `status` at a pause point that scenario 5 had set for the applier |
| The same read as a request of its own, with an empty response | Chosen. It costs nothing while nobody asks, but misses a fault that spares the first page or affects only writes |

Two other tests had filled the applier's cache with large values, which no longer reach it. They now write rows of 240 bytes, with unchanged limits.

## Accepted commits during stalled apply

In seeds 42121572 and 42621095 a failover chose a synchronous standby whose apply had stalled. The primary takes an exhausted apply credit for pacing during 1.5 s, counted from the start of its epoch,
so `status` said "accepting commits" while none was acknowledged. Passing the hidden reason on to `status` was proposed, but a report from just before the credit ends would still be wrong. The state is now
unknown whenever the agent of that standby's applier reports a stalled loop. The checker is unchanged, and the scripted test fails in all 8 seeds without the fix.
