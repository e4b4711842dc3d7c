# Sequence values came from an outdated definition or run

**Found by** a model's independent test of 0.7.0.

| Symptom | Cause | Fix |
|---|---|---|
| `nextval` on a snapshot from before `ALTER SEQUENCE ... NO CYCLE` restarted the sequence for everybody | A reservation applied the definition of the session's plan to the shared state | It reads the committed definition, and returns it with the values |
| A rolled-back `INCREMENT BY -1` left the sequence moved back | The same, with an uncommitted definition | Such a definition may only move the state forward; otherwise 0A000 |
| After `setval` or `ALTER SEQUENCE`, serial values descended within a transaction, repeated, or `lastval()` named another row | Values of an outdated plan survived `kOutdatedPlan` or a rewind | All deferred statements return their values, and a returned value serves only its own definition |
| `INSERT ... SELECT` with a serial key never ended while its source grew | The commit stopped at one value more than its snapshot took | It gets an offer, at first an eighth of its values and then four times as many |
| A stored `currval` named a row that the commit did not insert | The commit repeated the answer without checking that it had used the value | That is a conflict. The session's current value is corrected after the commit |
| After `setval`, `lastval()` was outdated and `currval` gave 55000 | Current values are kept by an identifier, which a restart replaces | The run reports each `setval`, and `currval` falls back to the previous identifier |
| A role without privileges exhausted a sequence with refused inserts | The session precomputed the rows, and only the writer checks privileges | It takes values in advance only for a role that has committed some of that sequence since its last 42501 |

**Cost.** A role's first insert with a sequence runs on a snapshot, once for each session thread. After a revocation, one statement for each thread still takes its values.
A reservation reads one more catalog row. It scans the catalog's objects if the sequence has been renamed, dropped or not yet committed.
If a commit uses none of its values, `currval` then gives 55000 even if an earlier transaction had defined it.

| Rejected option | Objection |
|---|---|
| A version number in the definition | It changes the catalog format |
| Fail an outdated reservation with 40001 | PostgreSQL succeeds |
| Require a commit to use exactly its values | A statement whose source shrinks would repeat without end too |

**Tests.** `SequenceTest`.
