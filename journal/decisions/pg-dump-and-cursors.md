# pg_dump, cursors and binary COPY

## Problem

`pg_dump` failed at its first query. I logged its statements on PostgreSQL 15 and ran each one here: 37 failed. A dump from PostgreSQL gave only 7 errors, all from variables and `ALTER FUNCTION`.
Of about 50 operations of Django 3.2, the failures were cursors, `SET CONSTRAINTS`, exact variances and a few functions. sysbench, `pgbench --foreign-keys`, Alembic and Knex already worked, except for Knex's `jsonpath`.

## Options

Only the chosen option of each row was built, so the others have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The text of a view or a default under an empty search path | Replace the names in the stored text, at the locations of their parse nodes | Deparsing the bound query, which needs a printer for every operator. libpg_query's deparser, which needs a rewritten tree and changes the user's text |
| The columns of a view | Plan it when `pg_attribute` is read | Storing them, which changes the format and goes stale when a type is renamed |
| `tableoid` | A hidden column | A constant in the binder, which is not NULL in an outer join |
| `reltype`, `relfrozenxid` | 0 | The earlier 0A000 for a reference by name, because `pg_dump` names them |
| `SELECT * FROM` a sequence | Bind it like a view on `pg_sequence_state` | A kind of source of its own |
| A cursor | A named portal, whose rows go to a callback | Rewriting the last message of an Execute. The commit can replace unsent results, and would send PortalSuspended again |
| Undoing a FETCH when a round is repeated | Send the output, which rules out a repetition | An undo log of positions, which a suspended execution cannot follow |
| `WITH HOLD` | Run the query at DECLARE | Running it at COMMIT, where a failure comes after the commit has been submitted |
| `EXECUTE` | Run it as a simple query whose literals have become parameters | A temporary portal, which loses the single round trip on the writer |
| `SET CONSTRAINTS IMMEDIATE` | Replay the transaction, which ends with the deferred checks | Collecting checks on the snapshot, which a locking read bypasses |

## What failed

- `pg_dump` looks objects up under PostgreSQL's OIDs of `pg_class`, `pg_type` and others, so these cannot be arbitrary.
- I first supported `typname[0]` only for the literal 0. A simple query turns that literal into a parameter.
- I first fixed a cursor's format at DECLARE. Drivers choose it in the Bind of each FETCH, so rows are now produced as text and converted.
- psycopg expects the header of a binary COPY in the message of the first row.
- An independent tester found two wrong restores. A `timestamptz` literal without an offset moved to the zone of the restoring session, and a column that was added after a view changed its `NATURAL JOIN` or captured a name. I had handled only stars. A view also read such a literal in the zone of each reader, so `CREATE VIEW` now stores it with its offset.
- Without rows in `pg_init_privs`, every dump granted usage on `pg_catalog`.

## Next steps

1. **`LISTEN` and `NOTIFY`.** Let `NOTIFY` append a row annotation to its commit's record. The applier sees all records in commit order, so it can publish them with each commit point to the instances that have listeners.
   A session must then also wake while it waits for input.
2. **Custom variables and `current_setting(name, true)`.** `SessionFunctions::get_setting` must return an optional, so that a missing value is recorded for the writer.
3. **`pg_dump --jobs`** needs `pg_export_snapshot`. A snapshot is an SCN, so the second session only has to register it while the first still holds it.
4. **A restore of a large table** is one `COPY` and one `ADD PRIMARY KEY`, and has the limits of one transaction.
5. **`pg_total_relation_size`** needs a page count for each tree. `inet`, `jsonpath`, `percent_rank`, `bit_or`, `ALTER TYPE ... RENAME VALUE` and `COMMENT ON CONSTRAINT` are also missing.
