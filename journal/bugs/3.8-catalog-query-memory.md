# A catalog query took memory outside every limit

| | |
|---|---|
| Found by | Reading, as the rest of [bug 3.8](3.8-memory-outside-budgets.md) |
| Symptom | Counting 36 tables in `pg_class`, each with a CHECK of 16 KB of text, took 367 MiB |
| Cause | The query kept the bound checks and defaults of all tables |
| Fix | It binds one table at a time and discards its expressions. The rest counts towards the query's 256 MiB and the instance's 1 GiB |
| Test | `test_catalog_query_stays_within_the_memory_limit_for_expressions` failed on 0.5.0. It now also requires the result |
| Cost | A very large schema reaches 54000 or 53200 slightly earlier |
