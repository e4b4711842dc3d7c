# A hidden RAISE skipped a write, and a locking query over a view locked every row

**Found by** a model's independent test of the earlier fixes. 0.7.0 has all these bugs too.

| Effect | Cause | Fix |
|---|---|---|
| `RAISE LOG '%', post(NEW.id) \|\| NEW::text` committed a payment without its posting. So did a call of a dropped function, or with another signature | Every 0A000 and 42883 of the argument skipped it | It is skipped only if it can neither write nor lock, and each of its functions is stored or built into PostgreSQL. Otherwise its error is raised |
| `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` over a view locked all rows, so other workers saw an empty queue | The clause was applied inside the view, below the outer sort | The query with the clause locks the rows, and subqueries pass their keys up. One with its own `LIMIT`, `OFFSET` or locking clause still locks its own rows, as in PostgreSQL |

**Rejected.** Raising every error of a hidden argument: a trigger that 0.7.0 stored with `RAISE DEBUG '%', NEW` or `txid_current()` would stop all writes to its table after the upgrade.
Only a list of PostgreSQL's function names tells `txid_current` from a dropped function. It was generated from the `pg_proc` of PostgreSQL 15.

**Cost.** A stored function whose hidden argument both writes and is unsupported now fails instead of omitting the write.

**Tests.** `tests/sql/scripts/plpgsql_statements.sql`; `SkipLockedTest.EveryFormOfStatementSkipsTheSameRows`.
