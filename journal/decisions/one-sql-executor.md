# One SQL executor

## Problem

Tables and the system catalog had separate planners, sorts and aggregates. `avg` worked only on tables, and `count(DISTINCT)` only on the catalog. The table engine had
one tree and one row buffer per plan, and the catalog's engine kept every row in memory and joined in text order. A clearing day written for PostgreSQL ran 4 of its 137 steps.

## Options

Only the chosen option of each row was built. The others were rejected by reading the code, so they have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Control flow | Push, one row at a time, through registers | Pulled batches, as the design review proposed. Portals already suspend on a fiber, a point statement would pay for operator objects, and a value from a page dies at the next store call, so each batch needs copies. Batches remain the way to faster scans |
| Hash join | A cached lookup on the inner side of the one join operator | A separate operator. The lookup also serves correlated subqueries without an index, so no decorrelation is needed. Its first run only filters, since it may be the last |
| Join order | Greedy from each possible first table, with assumed sizes | Statistics. COMMIT compares results, so all instances must choose the same plan |
| A statement must not see its own writes | Materialize the input; keep previous row versions only if a scan can follow a write | Applying all writes at the end, which needs a second implementation of ON CONFLICT. A view of the previous pages, which conflicts with deferred splits and sliced runs |
| Buffered rows | A tagged encoding without types | Arrays of `Value`, which need 16 bytes per column and cannot spill |
| PL/pgSQL parser | Recursive descent over our tokens; libpg_query parses each embedded statement | `pg_query_parse_plpgsql`. It has no catalog, and returns JSON. I expected it to fail on `%ROWTYPE` fields, and did not test that |
| When a function's SQL is planned | At its first run | With the calling statement, which fails for a block that creates a table and uses it, for `record` variables and for `EXECUTE` |
| Is `SELECT f()` a write? | The first plan tells, and a comment in the text records it | Every call is a write, which would run reports on the writer |
| `EXCEPTION` | A trial on a copy-on-write overlay, then the real run | Logical undo, which cannot undo a schema change. Applying the overlay, which has no row annotations |

## Results

The listed and generated statements of `tests/sql/test_queries.py` and `test_routines.py` give the results of PostgreSQL 15.
The review's clearing day has 98 of 137 steps equal to PostgreSQL (38 before), and 29 without substitutes (4 before). This includes the new types and schema changes.

Instructions per payment in the timed part of `executor_benchmark ascending 20000 20000 1000` (callgrind, GCC 12, `-O2`):

| | Before | After | Change |
|---|---|---|---|
| Bind | 19,174 | 20,026 | +4.4% |
| Build the request | 9,327 | 10,972 | +17.6% |
| Execute | 12,499 | 13,577 | +8.6% |
| Timed total | 45,599 | 49,149 | +7.8% |

That misses the limit of 5%. The second build has all changes of that day, among them unity builds. About 2,800 instructions are in `std::string::append`, `push_back` and its move constructor,
which GCC no longer inlines, also in code outside the executor. `Execution::evaluate_expression` is no longer inlined either (1,040). These counts are gross, since the callers became smaller.
The likely cause is GCC's growth limit for large translation units. To separate it, measure with `-DREDOGUARD_UNITY=OFF` or a larger `--param inline-unit-growth`; I have not.

## What failed

- What a function saw of its statement's writes followed the plan's buffering, not its volatility, and an `UPDATE` overwrote a nested write. An independent tester found that.
  `check_visibility` now refuses these cases. Supporting them needs `ChangedRows` across nested statements, and an `UPDATE` that evaluates each row just before it changes it.
- I merged equal `GROUP BY` keys also if they were volatile. An existing unit test showed that PostgreSQL keeps them apart.
- `USING` bypassed the refusal of catalog columns that only PostgreSQL has, and returned a wrong count. An existing comparison found it.
- A constant key of `ROLLUP` was not NULL in the total row, and a block that read `current_user` and then wrote always got 40001, because the session logged its answers only for the outer plan.
  Statements written to probe these combinations found both; the generator has neither.
- The generated comparison found no difference at its first run. The listed statements found only column names.

## Next steps

1. **Sequences in a function.** `nextval` ends the writer's run with `kNeedsSession`, so such a function runs on a snapshot and again at COMMIT, and can get 40001 on a hot row if it returns a balance.
   Let the writer report the sequences and counts that it lacked, keep them in `CachedStatement`, and draw that many values before each later submission. Unused values are gaps.
2. **Placement.** A plan that is not simple names no row, so it runs wherever its session submits it, and each dependent missing page costs a run.
   Collect the keys that follow from parameters alone, also inside routines, for `request_leaves` and `placement`.
3. **Triggers.** Store them in `TableRecord`, so that a plan needs no further catalog row and its definition stamp covers them. A table with a trigger makes the plan not simple.
   `RowWriter` calls BEFORE triggers through `run_function` with `NEW` and `OLD` as record variables, and queues AFTER events beside those of foreign keys. A write always has the kind of a write, so no `CallEffect` is needed.
4. **`MERGE`.** Plan `source LEFT JOIN target`, materialize the row key, the number of the first matching clause and its values, and call `RowWriter` per row. `claim_row` detects a second match (21000).
5. **`CREATE TABLE AS`, whole-row values, aggregates of outer columns,** and `pg_proc`, `pg_views` and the definitions that `pg_dump` reads.
6. **Spilling and batches.** See `src/query/sql/executor/README.md`. Index joins on a snapshot also fetch one leaf at a time.
7. **Validating scans at COMMIT** instead of repeating them: record the leaves and an output hash in `RowScanner`.

### What triggers and `MERGE` must integrate with

Both were built later; see [Triggers](triggers.md). This list is from before that.

| Area | Requirement |
|---|---|
| Privileges | `MERGE` calls `describe_write_privileges`. `CREATE TRIGGER` needs a rule in `statement_authorization.cc`. A trigger function runs as its definer, if it has one |
| Partitions | Support or refuse with 0A000: a trigger on, or `MERGE` into, a table with `partition_key` or `partition`, and `attach_table` of a table with triggers |
| `pg_dump` | `pg_trigger.tgfoid` comes from `get_function_oid`, `pg_proc` reports the result type `trigger` (OID 2279), and `pg_get_triggerdef` qualifies names with `format_visible_name` |
