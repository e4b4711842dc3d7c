# Regressions and gaps of the fixes for COPY, domains and definitions of 0.7.0

**Found by** a tester of these fixes, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `COPY` with a locking trigger got 40001 after an unrelated schema change (regression) | It discarded the statement that `lock_rows` had planned again | It runs that statement | `test_trigger_of_a_copy_locks_its_rows` |
| `CREATE TABLE AS` over a function's missing row got 23502 (regression) | It checked `NOT NULL` for values that already have the domain | It omits that check. The other checks stay, because they guard against a wrongly inferred domain | `domain_values.sql` |
| A view of 0.7.0 depended on a sequence of the same name in `public` (regression) | Both candidate schemas counted | Only the first that has the sequence counts | `test_catalog_shows_the_sequences_of_views_and_the_defaults_of_domains` |
| A dump changed a domain's default of 0.7.0, and lost a view on a sequence | The catalog spelled out neither | It does | The same |
| A `SELECT` with `setval` ignored its locking clause | It runs as a schema change, without a trial run | 0A000 | `test_setval_beside_a_locking_clause_is_refused` |

**Open.** A function that a development build of 0.8.0 stored has no mark, like one of 0.7.0, and [gets that meaning](previous-meaning-of-views-and-functions.md). Undoing this would change the functions of a released version instead.
A function that returns the row of a table checks the domains of its columns since [a later fix](row-domains-trigger-locks-and-held-cursors.md).
