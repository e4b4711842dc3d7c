# tpcb-like: seven round trips per transaction

## Problem

pgbench's tpcb-like reached 23,035/s against a target of 50,000/s. Our guess was the snapshot: the wait for a commit point, and a
fetch of each branch and teller page for every commit point.

Unless stated, figures are from 8 cores that ran 2 + 2 + 1 instances and pgbench, with scale 100, data on tmpfs, each of the two
session threads on its own core, and runs of 4 s. That machine's speed varied by a third between runs, so pgbench's own CPU time,
whose work is constant, is given as a scale.

## Profile

CPU time per transaction in µs, in the fastest run before any change (11,590/s on 250 clients):

| Sessions | pgbench | Writers, with their sockets | Snapshot readers | Applier | Storage and etcd of a | Sites b and c | Proxy | Sum |
|---|---|---|---|---|---|---|---|---|
| 151 | 126 | 60 | 34 | 27 | 24 | 95 | 28 | 550 |

About half of a session thread's samples are in the kernel, for seven `recv` and seven `send` calls. No function has more than 4%.
The rest are cache misses on the connection's state: with 500 clients per thread instead of 125, a transaction took 188 to 246 µs.
At 50,000/s the sessions need 7.5 cores and pgbench 6.3. On 32 cores, `dev up` gives the sessions 8, and leaves 10 to pgbench,
the snapshot readers, all apply workers and site c.

A wrong turn: `perf report --comm NAME --sort sym` merges the samples of all threads first and then filters. Our first profiles
were of that kind. `--sort comm,sym` is right.

## A writer that never cached its plans

Three of the first ten runs had half the rate, and their writers took 224 to 244 µs per transaction instead of about 75. We blamed the
host until the profile showed the SQL parser. A plan is not cached if a page was missing earlier in the run, and an instance
that forwards every program has no run without a missing page. If the branches became contended before that instance's first complete
run, it parsed all statements after the first one for every transaction, forever.

Now a program is planned before any row is read. None of the 18 runs since had the slow state; their writers took 45 to 74 µs.

## Attempts

250 clients, two runs each, in turn. The ratio is session time to pgbench time.

| Variant | Transactions/s | Sessions, µs | Ratio | Snapshot readers, µs | Kept |
|---|---|---|---|---|---|
| A snapshot per transaction | 10,118; 12,906 | 178; 131 | 1.22; 1.14 | 30; 23 | Under low load |
| 1. Groups share a snapshot and prefetch its busiest pages | 11,259; 11,475 | 160; 159 | 1.18; 1.20 | 25; 23 | Yes |
| 2. Groups, and the responses of a batch of fibers are sent together (`00dc727`) | 11,267; 11,254 | 159; 165 | 1.31; 1.31 | 24; 23 | No |
| 3. The newest commit point, without waiting for the clock | 10,463; 12,740 | 181; 143 | 1.29; 1.17 | 29; 25 | No |
| 4. Groups, and writes after the first statement answer 1 without running | 11,972; 14,348 | 142; 122 | 1.11; 1.09 | 19; 15 | No |

1. The teller, branch and history statements each lose about 1 ms of waiting, and the first statement gains 2 ms. With 1,000 clients
   the rates were 8,416, 6,906 and 6,738/s against 4,874, 6,531 and 8,671/s, so on 8 cores the gain in rate is within the noise.
2. pgbench took 121 and 126 µs instead of 136 and 132, because it is woken less often. The sessions gained nothing, with payments
   neither (81 and 77 against 78 and 76 µs), and every response waits up to 0.3 ms.
3. This removes the wait for the snapshot and gains no throughput, so our guess was wrong. It would also break a guarantee: a
   transaction could be told `UPDATE 0` for a row whose insert another client has seen. COMMIT would catch that, a ROLLBACK would not.
4. This is an upper bound for every design that answers a row count without an exact page, since it reads no page at all. It saves
   under a tenth of the sessions' time. A real one would give a count that is wrong for the transaction's snapshot after a recent delete,
   and would turn an overflow or a failed CHECK into a 40001 at COMMIT, also for a single client.

Not built: running each statement as a preview on the writer. Previews repeat the earlier statements, so the one writer that owns the
branches would run 20 statements per transaction instead of 5, and each answer on a branch would wait for protection.

Prefetching the next fiber's stack while the current one runs lowered the share of the context switch in the sessions' samples from
5.3 and 5.4% to 4.7 and 4.4%. Not kept.

## Result

On 32 cores, beside builds, with the planning fix, groups, and pgbench kept off the dedicated cores: 34,771/s on 1,000 clients (one run,
p99 64 ms). Plain pgbench had reached 34,600/s before, so most of the gain over the suite's 23,035/s may be the placement and the absence of the
slow state. Which threads saturate there was not measured.

What remains is the cost of a round trip, which the client pays too. A transaction that is sent in one round trip does not have it.

## Read-then-write with FOR UPDATE

A transaction of seven round trips with `FOR UPDATE` and an insert of 3,000 characters had a p50 of 17 ms on uncontended rows, against 6 ms with small rows. Each of
its five previews repeated the insert, allocated overflow pages, and so waited for the last commit that had changed the allocation page. The target was 3.5 ms.

The runs are at 2,000/s on tmpfs, on 32 cores with a load average near 55. Those of the last row had real-time priority.

| Change | p50, ms |
|---|---|
| A preview keeps large values in memory, and omits earlier writes of unrelated rows. Measured together | 12.4 with large rows and 12.1 with small ones, so the size no longer matters |
| A preview returns its rows, and the session runs further statements on them: two previews instead of five | 9.6, 9.4 and 9.0 to 6.3, 6.4 and 6.3 |

The target is missed. A payment in one round trip took 5.1 ms on the same cluster, so the other six round trips now cost 1.2 ms, and most of the miss is the commit itself.

Earlier reads are still repeated in each preview. A reservation can expire or be missed, and a transaction that only reads is never verified at `COMMIT`, so it could otherwise return rows
from two states. Returning pages instead of rows was considered, and would send about 64 KB for each preview.
