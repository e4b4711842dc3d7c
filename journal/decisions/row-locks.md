# Row locks instead of expiring reservations

## Problem

`FOR UPDATE` took a reservation that ended silently after 0.1 s, and `UPDATE ... RETURNING` took none. The data stayed serializable, but a reviewer, a model,
showed four outbox workers delivering 12 messages up to 48 times. Reading found more ways to get rows without a lock: every fallback to a snapshot,
a writer on another instance, and any autocommit `FOR UPDATE`. A range reserved whole leaves, which is tolerable for 0.1 s and not for a transaction.

## Decisions

None of the rejected options was built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| How other instances see a lock | Its leaf leaves the coordinator only after an acknowledged announcement of the keys. Transactions whose pages stay pay nothing | A broadcast per lock adds a round trip to each. A flag on the page is lost at eviction. Moving each locked table to the coordinator undoes placement |
| Statements that cannot run on the writer | A trial on the snapshot finds the rows, and a program locks them and returns their digest | An error would refuse every fetch size, and so asyncpg's `fetchrow`. Comparing page SCNs would give 40001 for a neighbor's change |
| Many rows | A table lock after 100,000 | 40001 would make a retry loop endless |
| Starvation of a large write | A waiter keeps grants on the keys before its first unavailable one | It used to ignore reservations after 5 s |
| Membership change | All locks end, with 40001 | Keeping them needs an announcement before any member runs a program, which lengthens every recovery |
| A new row in a locked range | The insert does not wait; see [queue workers](queue-workers.md) for the holder's COMMIT | Blocking it stops producers, unlike PostgreSQL. Verifying only the locked rows allows write skew |

Reservations remain for retries of plain reads. In a deadlock they are dropped before any lock, because a lock's holder may already have had an external effect.

## Wrong turns

- Keys were `absl::Hash` values, which differ between processes and so cannot be announced.
- The simulator's clients relied on expiry and sent no rollback, so their abandoned grants blocked payments for 2 s. They now release as a session does.
- A waiter that named a reservation before the row lock on the same key started no idle timer. A simulator test found that; reservations are now requested last.
- The unit tests' engine made every snapshot outdated forever, which no real engine does after a lock. The session's loop did not end there.

## Cost

Three alternating runs of 3 s on tmpfs, with 2 instances and 20,000 accounts, on 4 cores of a machine with a load average above 100. The noise exceeds any difference,
so these figures exclude only a large regression.

| Payments per second | Before | After |
|---|---|---|
| One round trip, Zipf, 3,000 offered | 1,636; 1,669; 1,184 | 2,129; 1,199; 2,064 |
| Read-then-write, uniform, 1,000 offered | 976; 891; 967 | 933; 503; 955 |
| Read-then-write, Zipf, closed loop of 48 clients | 306; 360; 288 | 312; 237; 370 |
