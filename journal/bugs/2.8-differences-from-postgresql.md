# 2.8: a syntax error after committed statements, and smaller differences from PostgreSQL

Found by the SQL tester, a model. The last four rows are from the tester of the SQL of 0.5.0, also a model. The tests are in `tests/sql/test_edge_cases.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `DELETE ...; COMMIT; SELECT bigint 5` committed | The literal became a parameter, which libpg_query accepts there, and only the binder refused it | The parser refuses it |
| 22012 in a group that `HAVING` excludes | `HAVING` ran only after the aggregation | Its conjuncts without an aggregate also filter rows |
| `GROUP BY lower(t)::bpchar` merged different texts | The match of a key ignored that cast | 42803 |
| `min` and `max` of 1.0 and 1.00 gave 1.0 | The first of equal values stayed | The last one stays |
| A prepared `timestamptz` literal changed with `SET TimeZone` | Converted at each execution | A program also carries the zone of the Parse if it differs |
| `VACUUM` and `ANALYZE` accepted anything | Arguments were ignored | Options, tables and columns are checked |
| 22023 for a POSIX zone with daylight saving time; 22025 for a bad `U&` escape | Wrong classification | 0A000; 42601 |
| Names above 63 bytes; a table named like a primary key | | Already fixed by the work on indexes, with `choose_default_name` and `check_new_relation_name` |
| `varchar` to `text` changed the meaning of a valid `CHECK` | Its text is bound again with the new type | 0A000 if the bound condition differs |
| `set_config` with NULL did nothing | Called as a strict function | NULL resets the variable, or means not local |
| An aggregate of an outer column ran in the subquery | Assigned to the innermost query | 0A000 |
| Permanent 40001 after a rolled-back query on sessions and the schema | Its 0A000 was logged for the commit | Not logged |

**Cost.** One more pass over the parse tree of a new statement, and two more fields in the options of a program's statement.
