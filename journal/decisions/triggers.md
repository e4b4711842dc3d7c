# Triggers

## Problem

The review's clearing day audits changes of credit limits with a trigger, and two of its steps failed without one. The risk is a write that skips a trigger: a session precomputes
simple statements from a table definition that may be outdated, foreign keys run generated statements, `COPY` runs in batches, and `TRUNCATE` has no plan.

## Options

Only the chosen option of each row was built, so the others have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a trigger is stored | In its table's catalog row. The definition stamp then outdates every precomputed block | A `CatalogObject`, for which a kind had been reserved. A precomputed statement checks only its table's stamp |
| Which plans pay | Those that match an event and a column of `UPDATE OF`. They are not simple | Every write of the table, which would take the updates of balances off the precomputed path |
| When `AFTER` triggers run | In a new `Execution` after the statement and its referential actions, from a spool of copied rows | Inside the statement, where `check_visibility` refuses the use of its own table. Alternating with the foreign keys, whose events are deduplicated across rows |
| What a `BEFORE UPDATE` trigger may change | Every column: the update is planned as if it assigned all | Planning per row from the changed columns, which saves only checks and index encodings |
| A `BEFORE` trigger that writes a table which the statement reads | 0A000 | Keeping the previous row versions across nested statements |
| `COPY` in a block | One batch if the table has a trigger | Firing per batch. I built that first, and refused statement triggers. But the commit runs the `COPY` as a whole, so the two executions could differ |
| `OLD` and `NEW` as whole rows | The binder expands the five common uses into their fields | A composite type, which every codec and operator would need |
| Partitions | 0A000 | Row triggers must be copied to each partition and fire for rows that move |

## Results

`tests/sql/scripts/triggers.sql` gives the results of PostgreSQL 15 in both protocols, and `pg_dump` moves triggers in both directions.

In one run, eight clients inserted payments on two instances while a third session created a trigger that books each one, and then the primary site was killed.
After the failover there were 7,633 payments, of which 2,508 had been acknowledged before the trigger, and 5,125 audit rows from a second, nested trigger.

Callgrind counts 52,996 instructions per payment before and 53,546 after (`executor_benchmark ascending 20000 N 1000`, the difference of N = 30,000 and 10,000).
The second build also has `SKIP LOCKED`. The symbols that grew most are the comparison and the destructor of a statement's options, which triggers do not change.

## What failed

- A referential action ran without its caller, so a trigger below it would have had the session's role, the default search path, no random seed and a fresh stack limit.
  Reading the code found these. Any statement that can change a referenced key now has a seed, which also allows `SET DEFAULT` with a random default.
- A simple `UPDATE` whose cascade fired a trigger that read `current_user` always got 40001, because only the plan decided whether the session logged its answers. The comparison found it.
- In a block, `SKIP LOCKED` in a trigger returned a locked row, because the text of the `INSERT` does not show that it locks. An independent tester found it, and it now gets 0A000.
- I omitted triggers from `pg_depend`, since a dump has them after the data. But `pg_restore --jobs` orders only by dependencies, and so could fire a trigger on the restored rows. Repeating the test found it.
