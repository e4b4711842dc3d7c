# One view made the catalog and `pg_dump` fail for all users

**Found by** the tester of clients, a model. Any role that may create a view could cause it.

**Cause.** The catalog plans each view to list its columns, and an error ended the scan.

| Trigger | Fix |
|---|---|
| `pg_get_serial_sequence` names a table that is dropped, or outside the reader's path | The error waits for an execution of the view, as in PostgreSQL |
| `CREATE OR REPLACE VIEW` makes a cycle | 0A000. PostgreSQL accepts it, but no query of such a view works |
| A sequence is dropped that a view of 0.7.0 uses without a recorded dependency | `DROP` derives it from the view's text, for the schemas `public` and that of the view |
| Any other view that cannot be planned | It has no columns in the catalog, and its definition is still printed |

**Cost.** A `DROP` that includes a sequence parses all views. Not timed.

**Tests.** `tests/sql/scripts/dependent_objects.sql`, and with the program of 0.7.0 `test_views_of_the_previous_release_keep_the_catalog_readable`.
