# Interactive transactions on contended rows

## Problem

Validation at commit lets a transaction win only if its row does not change between its snapshot and its commit. A client that
is slower than the row's update rate never wins, and among equal clients some lose hundreds of times.

Workload: pgbench on four instances for 5 s, one row, unlimited retries. "Interactive" reads the row and writes the value plus
one; "blind" is `SET n = n + 1`; the slow client pauses 10 ms between its read and its write. One run each, on a machine with a
load average above 70, so the rates are rough and the counts are the result.

| Design | 32 interactive | 200 interactive | 32 blind and 1 slow |
|---|---|---|---|
| Validation only | 107/s; 3 clients never commit; 291 retries | 89/s; 89 never commit; 265 retries | 2,793/s; the slow client never commits |
| Reservations, the older takes over | 54/s; all commit; 13 retries | 64/s; all commit; 29 retries | The clients stopped early; cause not found |
| Reservations with a successor | 60/s; all commit 9 to 12 times; 2 retries | 101/s; all commit; 2 retries | 2,094/s; the slow client commits 55 times with 2 retries |

Retries are the most that one committed transaction needed.

## Where a reservation lives

- **In the executor's memory** fails when the slow client is on another instance than the busy writers and the page is not
  contended enough to be forwarded. It would need a broadcast for every reservation and release.
- **In the guard pages, or in a lock table,** makes every commit depend on pages that all instances change.
- **In the leaf** (16 header bytes) costs no page traffic, because whoever writes a row already owns its leaf. The price is
  granularity: the other rows of the leaf wait too.

## Who goes next

Priority is the start of the first attempt. In the first version an older waiter replaced a younger holder. That is fair, but each
replacement wasted the holder's attempt, which a client with a retry limit would notice. Now the leaf names its oldest waiter and
the release hands it over. An older commit still passes a younger reservation, so waits cannot form a cycle.

A reservation costs one more commit per transaction, so it is taken only after two consecutive failures. Waiters poll with a
growing delay; a queue in the writer would remove that load, but would have to follow the page between instances.
