# Catalog columns held a wrong NULL or 0

| | |
|---|---|
| Found by | The model that fixed [key positions](catalog-key-positions.md); the full list by comparing `SELECT *` of each relation with PostgreSQL 15 |
| Symptom | `attalign`, `attmissingval`, `amhandler`, `nspacl` and most functions of `pg_type` were NULL. `indclass`, `relfilenode`, `reltype`, `usesysid`, `dattablespace` and `pg_attrdef.oid` were 0, so joins on them found nothing. `typinput`, `typispreferred` and the order of a check's `conkey` were wrong, and `pg_settings` lacked 13 columns |
| Cause | Only the columns that a supported client reads were filled |
| Fix | They are filled, and `pg_opclass`, `pg_tablespace` and `pg_collation` have the rows that they refer to. `reltype` and four columns of transaction IDs have no counterpart: reading one by name gets 0A000. A star still gives 0, PostgreSQL's value for "none", because `SELECT *` must work |
| Unchanged | The differences in [docs/sql.md](../../docs/sql.md#system-catalog), such as sizes and statistics, and the NULL transaction IDs of `pg_stat_activity` |
| Test | `test_all_columns_match_postgresql`, `test_unsupported_queries_never_return_a_different_result` |
| Failed attempt | Formatting `attmissingval` for every query: one default above 16 MiB as text would have made all of `pg_attribute` unreadable. Now only a query that reads that column gets 54000 |
| Cost | A writing transaction repeats its catalog queries at commit. If it read a changed column, it can get 40001 while 0.6.0 and 0.6.1 instances run together |
| Reverted attempt | 0A000 for a star too. It made `SELECT * FROM pg_class` and `pg_database` fail, which 0.6.0 answers, and 0 truthfully means that there is no row type or transaction ID |
