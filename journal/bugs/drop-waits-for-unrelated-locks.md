# DROP of a view waited for the row locks of all tables

**Found by** a tester, a model; 0.7.0 has it too. `DROP` of a view, sequence, schema, domain or partitioned table waited for every open transaction with a row lock, and later locking reads of all tables queued behind it.

**Cause.** A schema statement locks each table whose catalog row it reads by key. `DROP` listed all tables to find the dependents, and then read each row again by key.

**Fix.** It decides on the listed row, and reads only the rows with dependent parts again.

**A regression,** which another tester found: the old wait had also protected a transaction that locked rows through the dropped view, and it now got 40001. `DROP VIEW` therefore locks the tables that the view reads.
The same 40001 remains for a dropped sequence or function, because no lock records its use. It is the smaller bug: it hits only transactions that use the dropped object, where the wait stalled the locking reads of all tables.

**Tests.** `test_drop_of_a_view_waits_for_the_locks_taken_through_it` failed before the second step, and `test_lock_holder_commits_beside_the_drop_of_its_sequence` is an expected failure. `test_drop_waits_for_no_lock_of_an_unrelated_table` failed before the fix. `test_cascade_waits_for_the_locks_of_a_dependent_table` checks that the needed locks remain.
