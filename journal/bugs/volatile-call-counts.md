# A volatile function was called more or less often than in PostgreSQL

**Found by** the SQL tester, a model, for `BETWEEN` and `EXISTS`. The test for the fix found the worse cases.

**Symptom.** `f() BETWEEN a AND b` and `f() IN (column, ...)` called `f` once; PostgreSQL calls it once per comparison. `EXISTS (SELECT f())` called it; PostgreSQL does not.
`CASE f() WHEN ...` and `nullif(f(), 0)` called it once per use if it had no argument or stood in a subquery, so a `CASE` could match the wrong branch.

**Cause.** One rule, "share a random operand", served four constructs with two different meanings. It skipped operands without arguments, and could not see into a subquery.

**Fix.** Each construct states whether it evaluates a volatile operand once or per use. A subquery counts as volatile there. `EXISTS` drops the targets that cannot change its result.

**Not chosen.** Marking a subquery's expression as volatile everywhere. `WHERE id = (SELECT ... ORDER BY random() LIMIT 1)` would have lost its index.

**Test.** `tests/sql/scripts/volatile_calls.sql` had 10 differences from PostgreSQL 15 before.
