# The commands of one ALTER TABLE interfered with each other

| | |
|---|---|
| Found by | A model, with a new generator that pairs schema changes with dependents. 13 of its first 200 seeds failed after the listed bugs were fixed |
| Symptom | `CASCADE` on one command silently dropped the foreign keys, views and triggers that depended on the target of another. A foreign key survived `DROP CONSTRAINT ... CASCADE` if the statement added an equal key. A key to the own partitioned table gave XX001 beside a change of columns. After `ADD COLUMN`, a function that returns the table's rows failed with 42804 |
| Cause | `CASCADE` was one flag per statement. Keys were compared by their columns. Each partition was verified before the later ones had changed. A function stored a copy of the table's columns |
| Fix | Each command has its own flag, and dependents outside the table are dropped only if every command that drops a key or a sequence cascades. Only a key that the table had before keeps a foreign key. Such keys are verified after all partitions have changed. `ADD COLUMN` extends those functions |
| Test | `tests/sql/test_schema_dependents.py`, `tests/sql/scripts/foreign_key_changes.sql` and `dependent_objects.sql` |
| Cost | A statement that drops two keys, only one of them with `CASCADE`, gets 2BP01 if either has dependents. A function that a view calls keeps its old columns |
