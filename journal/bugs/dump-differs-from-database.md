# A dump lost or changed definitions, or could not be restored

| | |
|---|---|
| Found by | A model's independent test of 0.7.0 |
| Symptom | A restore lost the column grants of views, the owners of types and `DEFAULT NULL` over a domain, and a view with `WITH` inside `UNION` read a table instead. It failed for a default with `AT TIME ZONE` and for a view grouped by a primary key. `pg_dump` failed for `TABLE t` after `ADD COLUMN`, for colliding OIDs, and for a table that a dropped role's session had created |
| Cause | The system catalog had constants for those cells, and printed stored text where PostgreSQL prints a tree. An operand of a set operation is no `Node`, so the walk missed its `WITH`. Only tables resolved collisions of their hashes |
| Fix | The cells are filled, and the text gets the parentheses and keywords that it needs. Each view has a row in `pg_rewrite`, with the dependency on the key, because only through a rule can `pg_dump` postpone a view. `OidSpace` resolves collisions for all named objects and roles. A dropped role creates nothing |
| Test | `tests/drivers/test_pg_dump.py`, `tests/sql/scripts/dependent_objects.sql` and `privileges_of_changes.sql` |
| Cost | A catalog query on tables also reads the other objects. `pg_stat_activity.usesysid` reads no catalog, so it is still the plain hash |
