# A partial index with a literal in its condition was not used

**Found by** a model's independent test of 0.7.0: with `WHERE status = 'new'`, each claim of a job scanned and sorted the table, and so owned all its pages.

**Cause.** The conversion of a string literal was already a slot when the planner compared the conditions, and a simple query turns every literal into a parameter.

**Fix.** The comparison looks through the slots. Where the statement has a parameter and the index a constant, the plan has both scans, and their equality chooses one at each run.

**Rejected.** Keeping the literals of a simple query: each value would need its own plan, and prepared statements would still scan.

**Cost.** Such a statement is not precomputed, unless it finds its rows by a unique key. If the other scan must sort, it sorts all its rows despite `LIMIT`.

**Test.** `tests/sql/test_partial_indexes.py`.
