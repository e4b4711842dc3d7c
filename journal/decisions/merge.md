# MERGE

Synchronization jobs use it, and it was refused with 0A000.

| Option | Verdict |
|---|---|
| Rewrite it as one `WITH` item per action over a shared join | Needs no executor code, but runs all deletes before or after all inserts. With a unique index, PostgreSQL's result depends on the order of the source rows |
| Evaluate each `WHEN` while the rows change | Subqueries would see the statement's own writes, unless every changed row were retained |
| **Project the action and its values for each joined row, materialize, then write** | Chosen. It is the plan of `UPDATE ... FROM` with a left join, so spilling, partitions, indexes, foreign keys and privileges need no new code |

Each value is wrapped in a `CASE` on the action's index, so `WHEN MATCHED AND divisor > 0` guards its division. A set of the matched keys gives 21000.

`tests/sql/scripts/merge.sql` compares it with PostgreSQL 15. Once, five clients of two instances merged into the same keys across the loss of the primary's storage: 1,605 commits, no 23505, and the counters equalled the commits.

**Costs.** All values are computed before the first write, so of two errors in one statement another may be reported than by PostgreSQL. It is never precomputed in the session, so a payment should use `INSERT ... ON CONFLICT`.
