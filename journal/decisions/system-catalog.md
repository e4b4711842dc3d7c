# The system catalog, arrays and intervals

`\dt`, `getTables` and SQLAlchemy's first connection failed with "JOIN is not supported". asyncpg also needs the catalog for `= ANY($1)`: it
looks up every array type but `text[]` and `oid[]` with a recursive query, and newer versions call `set_config('jit', ...)` first.

## Options

Only the last option was built.

| Option | Verdict |
|---|---|
| Recognize query texts | They differ between client versions, and users write their own for `information_schema` |
| Add joins and subqueries to the table executor | Changes the code that runs every payment, and invites large joins on a writer's thread |
| A separate evaluator with dynamic types | Drivers need result types at Describe, and it would repeat all operators and casts |
| A separate planner and executor that extend `Binder` and `Evaluator` | Chosen. All subqueries share one row of registers, so a correlated reference is an ordinary column |

The binder sees `oid` as `bigint` and `name` as `text`. Only columns, casts and functions know the catalog's types, so the rules for ordinary types did not change.

A tree's stamp looked like a natural OID, but the session and the writer draw different stamps. A transaction that creates a table and then inspects it
would always have failed with 40001. OIDs are hashes of names instead.

`~` uses `std::regex` in libstdc++'s polynomial mode rather than a new dependency. Bounded repetitions and lookaheads are refused, because their
recursion is not bounded by the size of the pattern.

PostgreSQL prints a CHECK from its analyzed form, with every implicit cast. Reproducing that needs its operator resolution for `varchar`, so the source
text is shown. Literal defaults do get PostgreSQL's form, because tools parse them.

## Arrays and intervals

An array in a key condition counts as 1,000 values when the access path is chosen. Two arrays would multiply at run time, and 10,000 elements each would
exceed the memory limit, so the second one stays a filter.

`1 mon` equals `30 days`, so the key of an interval is its length, and the row also stores the value, as for numeric. The comparison with PostgreSQL 15 found one
difference in arithmetic: it wraps around when it rounds the largest interval. RedoGuard reports 22008.
