# Pipelined transactions

## Problem

A client that sent 64 transactions on one connection got 318 commits per second, one per standby round trip. The session waited for each outcome
before it decoded the next transaction. PostgreSQL does the same. The target was 10,000/s, in order and with unchanged outcomes.

## Options

Only the last was built.

- **Submit each transaction at once, and order them in the cluster.** A request can wait for its values, for pages or for a reservation, go to
  another instance, be returned, or be retried after its executor's death. Each of those would have to keep the order, and a transaction that needs its session
  again would have to recall the later ones.
- **One request with several programs.** It keeps the order, but every result, receipt and timeout of the commit path becomes a list.
- **One program for several transactions.** If all statements succeed, one atomic commit is a valid execution of the transactions in order. If anything else
  happens, nothing has committed, and the [rewind](sessions.md) that sessions already have repeats them in smaller groups. The cluster does not change. The costs are a shared SCN,
  and up to three programs for each failure.

A first version of the design also grouped the transactions before one common Sync. That is wrong: after 08007 for the first, the protocol skips the others, and the client
would take committed payments for unsent ones.

## Measurements

4 + 4 + 1 instances on tmpfs, on 32 cores with a load average of 50 to 65.

| Run | Commits/s |
|---|---|
| Inserts, one at a time | 216 |
| Inserts, 64 at a time; 512 in all | 6,530 |
| The suite's `pipeline`, with servers and client at real-time priority | 10,797; 10,374; 10,410; 10,938; 10,720 |

That client sends 64 transactions in 64 writes and then reads 64 results, so it needs one group per burst. Hence a session that has just seen a pipeline waits up to 0.2 ms for the next
request. The gain of that wait alone was not measured. A test compares every response to 3,000 random round trips, errors, DDL and SET included, with and without pipelining.
