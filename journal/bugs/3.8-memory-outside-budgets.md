# Bug 3.8: portals, wide rows and CHECK constraints took memory outside every budget

| | |
|---|---|
| Found by | The clients, SQL and leads testers, all models |
| Symptom | A request of 2 KB allocated 2 GB; each connection could hold a row of 1 GiB; COPY TO had no limit; a table took 200 MiB per CHECK |
| Cause | The undo log of a round kept replaced portals with their rows. Rows were checked after they were built, and planning limits applied to each expression |
| Fix | A portal that a round creates and replaces loses its rows at once. SELECT and COPY TO check the documented 256 MiB before they build a row. Prepared statements, buffered results and the current row are charged: 64 MiB per session, and 1 GiB more per instance. All expressions of a table share 256 MiB when a definition grows |
| Tests | `SessionMemoryTest`, `PlanningLimitsTest.AllChecksOfATableShareOneMemoryLimit`; `test_wide_result_rows` failed without the fix |
| Cost | A new cause of 53200. A result row between 256 MiB and 1 GiB now gets the documented 54000 |

A plan is charged after it has been made. Until then only the limit of planning, and one computation per helper thread, bound it.

Catalog queries had [the same mistake](3.8-catalog-query-memory.md).
