# PL/pgSQL skipped conversions, and used the wrong row or argument

**Found by** a model's independent tests of 0.7.0.

| Symptom | Cause | Fix |
|---|---|---|
| `row := record` stored 10.005 in `numeric(10,2)`, and a value of another enum | The copy compared only type IDs, and a variable of a domain or an enum counted as a record | A scalar is assigned as an expression. Fields whose types differ pass through a plan with the same cast |
| Arguments and results of a domain were neither rounded nor checked | A signature stores only the base type | The binder takes the modifier and the checks from the domain, so functions that are already stored are right too |
| `$2` named another argument after an `OUT` parameter | Only inputs were numbered, which is the rule of the language `sql` | PL/pgSQL numbers all parameters |
| `FOR` over no row kept the previous row | The target was assigned only for a row | It becomes NULL, except in `FOREACH` |

**Cost.** A stored function that relied on the former numbering now reads another parameter, as it does in PostgreSQL.

**Regression,** found by a model's test of the fix. With a `NOT NULL` domain, an SQL function without a row and an argument from an outer join got 23502.
PostgreSQL checks only a conversion, but expressions here have only base types. NULL now passes wherever the value may already have the domain.
So a NULL from a column of the base type passes too, as in 0.7.0, whereas PostgreSQL refuses it.

**Test.** `tests/sql/scripts/routine_assignments.sql`.
