# DROP of a view waited for the row locks of all tables

**Found by** a tester, a model; 0.7.0 has it too. `DROP` of a view, sequence, schema, domain or partitioned table waited for every open transaction with a row lock, and later locking reads of all tables queued behind it.

**Cause.** A schema statement locks each table whose catalog row it reads by key. `DROP` listed all tables to find the dependents, and then read each row again by key.

**Fix.** It decides on the listed row, and reads only the rows with dependent parts again.

**Test.** `test_drop_waits_for_no_lock_of_an_unrelated_table` failed before the fix. `test_cascade_waits_for_the_locks_of_a_dependent_table` checks that the needed locks remain.
