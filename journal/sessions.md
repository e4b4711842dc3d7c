# Deferring statements without knowing the future

## Problem

A transaction that arrives in one round trip must run only on the writer. When its first Execute is decoded, the session does
not know whether COMMIT follows before the Sync; the rest may still be on the network. Responses must also stay in protocol
order, and an error in statement `k` must look as if the later messages had been skipped, including a Parse among them.

## Options

Only the last was built.

- **Look ahead, then process.** A first pass simulates Parse, Bind and SET to build the program, and a second produces the
  responses. The logic exists twice, and an error that only the second pass finds would follow a commit.
- **Defer, and run the deferred statements on a snapshot when something else arrives.** One pass, but a Parse that was answered
  from an outdated cached plan has already converted its parameters to the wrong types.
- **Defer, and rewind.** One set of handlers. The input is kept, session state has an undo log, and anything except a successful
  commit repeats the messages on the snapshot. It also gives the retry of a conflict that the client has not seen. The cost is
  that an extended-protocol read is decoded and bound twice; `run_bind` was 2.5% of a primary instance's samples under tpcb-like,
  against 21% for `send`.

## Checking

Seeded random message sequences go to RedoGuard and PostgreSQL 15, and every response is compared (120 seeds of 400 round trips).
It found two wrong guesses about one rule: a missing portal is 34000 even in a failed block, and the portals of a failed block
exist until it ends. It also showed that PostgreSQL hides the rows of a suspended `UPDATE ... RETURNING` from a later update until
the next Parse, so that update skips them. RedoGuard updates them, and the generator avoids the case.

## Measurements

All on a 32-core machine shared with builds and other clusters (load average 15 to 75), so throughput is a lower bound.

| What | Result |
|---|---|
| Session threads' share of a primary instance's CPU, 10,000 payments/s on four instances | 20%, most of it in system calls |
| Session CPU per payment at 7,000 to 9,900/s, three runs each | 53, 59, 66 µs; with TLS 72, 73, 84 µs |
| Anonymous memory per connection, at 2,400 connections that each ran a read | about 14 KiB |
| pgbench tpcb-like, prepared, scale 100, with 400, 1,000 and 2,000 clients | 16,100, 21,300 and 25,000/s |

tpcb-like misses 50,000/s in these runs. Session threads were 30 to 45% busy, and the machine had 17 to 19% I/O wait. Each
transaction makes seven round trips and waits for its snapshot to be applied, for the protection of the teller and branch pages
that it reads, and for its commit.

`pgbench -i -s 30` first lost its connection: one 400 MB append was taken for a slow disk, and the instance left the site. The
threshold now grows with the size of the append, and scale 100 loads in 30 s.
