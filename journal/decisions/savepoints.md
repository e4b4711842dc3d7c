# Savepoints and random values in transactions that run twice

A transaction of several round trips runs on a snapshot and again on a writer, which compares each result. Neither side could undo a statement,
and any error ended the transaction. Drivers need savepoints: psycopg 3 even uses one while SQLAlchemy connects.

## What the commit does with rolled-back statements

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Drop them from the program | Wrong. `INSERT`, duplicate key, `ROLLBACK TO`, "already paid" would commit after that row has been deleted |
| Keep only the reads | Wrong. A read inside the savepoint sees its writes, and the failed write is itself a read |
| Undo inside the writer's run | Needs partial rollback of redo, annotations, deferred actions and sliced runs, all on the path of every payment |
| Run them on a copy-on-write overlay | The writer sees only page reads, so no code below `query` changes |

A failed statement is verified by its whole error, so a duplicate of another key is a conflict. A timeout cannot be reproduced and says nothing about
data; only the rows that were sent before it are verified. Two errors of the data-dependent classes come from the session: an unknown variable and an unknown
time zone. The writer could not raise them again, and every retry would have failed with 40001. The first is not logged, and the second is logged as an answer.

One bug passed the unit tests and the protocol comparison, and was found through asyncpg: its `fetchval` sends a row limit of 1, which a failed statement kept
as its number of sent rows. Each such commit gave 40001.

## Undo in the session

Replaying the surviving statements at each `ROLLBACK TO` needs no new structure, but makes the common loop "savepoint, insert, on error roll back"
quadratic. The session therefore uses the same overlay with undo levels, and replays only when a preview has left it without levels. Levels are created at the first
write, and merged at the next one, because a round with `SAVEPOINT` or `RELEASE` may still be rewound.

## gen_random_uuid()

| Option | Verdict |
|---|---|
| Log each value as a session answer | A one-round-trip insert would first need a snapshot, and a COPY would log 16 bytes per row |
| A seed in every program header | Costs each payment 16 bytes, and previews omit statements, so positions in one sequence would shift |
| A seed in the options of the statements that need one | Chosen. A value is SHA-256 of the seed, the call site and a counter |

One counter per statement would not do: a precomputed insert evaluates all rows in the session and `ON CONFLICT DO UPDATE` on the writer, whereas a snapshot
interleaves them. Each call site therefore counts by itself.

## Cost for other transactions

A payment's program still has 254 bytes. On a loaded machine the times of `executor_benchmark` varied more than they differed (execution: 2.5 to 3.7 µs before, 2.9
to 3.7 µs after), so Callgrind counted instructions. The figures also include secondary indexes, arrays and intervals, which arrived at the same time.

| Version | Writer | Building the request |
|---|---|---|
| First | +3.7% | +4.0% |
| With one constant for the default `StatementOptions`, instead of a temporary per statement | +1.6% of 12,300 | +2.8% of 10,500 |
