# Interactive transactions on contended rows

## Problem

Validation at commit lets a transaction win only if its row does not change between its snapshot and its commit. A client that
is slower than the row's update rate never wins, and among equal clients some lose hundreds of times.

## The limit

The next client computes its write from the value that it has read, and that value may reach it only when the previous commit is
protected. So one row serves one read-then-write transaction per commit latency, whatever the locking. PostgreSQL has the same
limit, because it holds the row lock across the standby round trip. With Zipf 0.99 over 10 million accounts the busiest one is in
11% of payments, so twice PostgreSQL's 2,300/s needs 500 commits per second on that row: one per 2 ms, which is the link's round
trip without any flush. We first took that goal for a matter of design. It needs unprotected values to reach clients.

## Design 1: reservations in the leaf (commit `ed08099`)

After two failures, BEGIN wrote a reservation into 16 header bytes of each conflicting leaf. That needed no page traffic, because
whoever writes a row owns its leaf. The leaf named its oldest waiter, and the others polled with a growing delay.

pgbench on four instances for 5 s, one row; one run each with a load average above 70:

| Design | 32 interactive | 200 interactive | 32 blind and 1 slow |
|---|---|---|---|
| Validation only | 107/s; 3 clients never commit; 291 retries | 89/s; 89 never commit; 265 retries | 2,793/s; the slow client never commits |
| The older waiter takes over | 54/s; all commit; 13 retries | 64/s; all commit; 29 retries | The clients stopped early; cause not found |
| Hand-over to a successor | 60/s; all commit 9 to 12 times; 2 retries | 101/s; all commit; 2 retries | 2,094/s; the slow client commits 55 times with 2 retries |

It failed on Zipf payments with 1,000 clients (541/s, p99 24 s, 34 attempts), for these reasons:

- A turn cost a protected commit for the reservation, a snapshot, the real commit, and a poll interval.
- A reservation covered only the leaf of the first failing statement, so a holder often lost on its second account.
- All rows of a leaf waited for each other, and all waiters polled the writer.

## Design 2: a queue in memory, and reads on current pages

We had rejected the executor's memory because writers on another instance would not see it. Forwarding solves that: programs with
reservations run on the forwarding target, and a retry announces its pages as contended, which sends their writers there too.

- **The read is a program.** It waits in the writer, runs right after the previous commit, and is answered together with it.
  A snapshot would have to be published and fetched first.
- **A round trip gets all its rows at once,** and passes older requests that wait for another row. In strict arrival order, one
  request for the two busiest rows would stop the second row for the whole queue of the first. Not built.
- **Commits go before queued reads,** because they hold a row for no time. A grant blocks them only once its row has been read.
- **Any preview that does not complete is repeated on a snapshot.** So errors, conflicts and outages have no second code path.

All figures are from one 8-core machine that ran all sites and the clients. A single client's commit took 5.0 ms there, and
3.3 ms on PostgreSQL 15. Zipf payments with `FOR UPDATE` on 1,000,000 accounts, closed loop, 5 or 6 s, alternately:

| Clients | Design 1 | Design 2 | PostgreSQL 15 |
|---|---|---|---|
| 256: payments/s | 555; 585; 645 | 1,375; 1,396; 1,530 | 1,405; 1,554; 1,595 |
| 256: longest latency, s | 4.4; 3.7; 3.9 | 1.5; 1.6; 1.4 | 5.3; 5.5; 5.1 |
| 256: most attempts | 21; 28; 9 | 1 | 1 |
| 1,000 (one run) | 359/s; 13.9 s; 30 attempts | 1,491/s; 5.4 s; 1 attempt | Not run |
| 400, uniform keys (one run) | 10,105/s | 13,429/s | Not run |

The busiest of 1,000,000 accounts is in 12.6% of payments, so 1,500/s is one turn per 5.3 ms: the limit above. The remaining
latency is the queue itself. With a client timeout of 5 s, 1,000 clients therefore still time out and resend.

pgbench on four instances for 5 s, one run each. Retries are the most that one transaction needed.

| Clients | Design 1 | Design 2 |
|---|---|---|
| 32 read one row and write it | 120/s; 2 retries | 200/s; 1 retry; each commits 31 times or more |
| 200 of those | 117/s; 3 retries | 214/s; 1 retry |
| 200 with `FOR UPDATE` | 105/s; 3 retries | 203/s; no retry |
| 32 run `n = n + 1`; one pauses 10 ms between read and write | 3,799/s; 81 slow commits | 4,032/s; 125 slow commits |
| 32 run `n = n + 1`; 32 use `FOR UPDATE` | 715 and 572 commits | 25,855 and 872 commits |
| 64 lock two of 20 rows in random order, one statement per round trip | 107/s | 505/s; 1 retry |

Killing an instance first cut the rate from 1,100/s to 280/s for 2 s, because each of its queued requests was granted its row and
then timed out. Now the writer withdraws every request whose wait it ends, as it does at a membership change; the lowest second had 730.

## How near the limit it is

8 cores, 2 instances, 1,000,000 accounts, 256 clients, 5 s. Nearly all clients queue for the busiest row, so p99 divided by 256 is about
the time of one turn.

| Round trip to the standby | One client's commit, p50 | One turn | Payments/s | p99 |
|---|---|---|---|---|
| 2 ms | 4.5 ms | 5.2 ms | 1,564 | 1,320 ms |
| 8 ms | 10.6 ms | 10.3 ms | 837 | 2,648 ms |
| 2 ms, with previews answered before they are protected (an experiment, two runs) | | 0.7; 0.8 ms | 9,621; 9,807 | 185; 194 ms |

A turn is one commit latency, and the queue itself could run six times as fast. On 32 cores it was 896 / 256 = 3.5 ms against a commit
of 3.2 ms. So better scheduling can gain at most about a tenth, and only a shorter commit moves the limit.

Everything that can overlap the previous commit's protection already does: the next reader is granted the row, runs and has its answer
ready while that commit is flushed. What cannot overlap is the client's own step, because its write is computed from the answer. The third row
shows what that would gain, and it is not allowed: after a failover the client would have seen a balance that never existed. Even with
flushes that take no time, the busiest of 10,000,000 accounts allows one turn per 2 ms, or about 4,600 payments/s; twice PostgreSQL's
2,139/s leaves 0.15 ms for both flushes and all processing.

## Costs

Every `FOR UPDATE` transaction runs on one writer thread, also without contention, and each round trip repeats the earlier
statements. On 8 cores that was still cheaper than snapshots; where it stops scaling on a larger machine was not measured.
