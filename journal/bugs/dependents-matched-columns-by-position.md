# Views, grants and stored expressions changed their meaning with a schema change

| | |
|---|---|
| Found by | A model's independent test and design review of 0.7.0; the variants of functions and of `varchar` and `numeric` operands while fixing it |
| Symptom | After `DROP COLUMN b, ADD COLUMN d`, a view returned `c` as `b`, and a new column had the grants of the dropped one. Renaming a parent's column redirected the views of its partitions. A view's `nextval` followed the reader's `search_path`, and its sequence or the primary key of its `GROUP BY` could be dropped. A type change read `'2030-01-01 10:00'` in a check as a date |
| Cause | Views compared types by position, and grants compared names. The list of a view's names lacked sequences. Expressions are stored as text, and were bound again with the new type |
| Fix | `apply_table_change` derives everything from `TableChange::sources`, also for each partition. Creating and printing a view share one walk over its names. The binder reports the primary keys that a view groups by, when a statement asks, so stored views are protected too. A type change writes the casts that PostgreSQL would have stored: it infers each literal's old and new type by putting a parameter in its position |
| Rejected | Recording every lookup of the binder as a dependency: it also sees the objects of nested views and of function bodies, which would go stale when those are replaced. Storing the key as a dependency, which would not cover existing views |
| Test | `tests/sql/scripts/dependent_objects.sql`, `privileges_of_changes.sql` |
| Cost | A view that 0.7.0 stored lacks its sequences until it is replaced. A type change whose default or check PostgreSQL refuses is now refused too. `%TYPE` of a column with a domain now declares that domain |
