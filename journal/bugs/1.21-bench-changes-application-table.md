# `bench` overwrote an application's table

**Found by** the operations tester, a model: without `--reset`, `bench` changed the balances of an application's table `accounts`, and exited with 0.

**Cause.** It checked that it had created a table only before DROP or TRUNCATE.

**Fix.** It checks every existing table that it would use, before its first change.

**Test.** `test_tables_of_an_application_are_kept`, now also without `--reset`.

**Cost.** Tables that were created by hand, or by `bench` of 0.3.0 and earlier, must be dropped once.

The benchmark suite creates its own variants of `accounts`, and now marks them; `test_cost_lines_cover_threads_and_streams` failed until it did.
