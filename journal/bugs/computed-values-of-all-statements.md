# The computed values of concurrent statements counted against no common limit

**Found by** a tester, a model, by reading. Each statement was limited to 256 MiB, but any number of them could run.

**Symptom.** 24 sessions that each computed 210 MB for one row took an instance to 3,549 MiB.

**Cause.** Statements share their thread in the middle of a row, and only their sorts, hash tables and variables were charged to the instance's work memory.

**Fix.** Before a statement on a snapshot yields its thread, it charges its computed values beyond 32 MiB to that budget of 1 GiB, or fails with 53200. The same load now peaks at 1,856 MiB, and 16 of the statements get that error.

**Rejected.** A charge inside `Arena` would also make the parser, the catalog and commits fail for the memory of others.

**Cost.** A statement that computes over 32 MiB for one row can now get 53200 on a busy instance. The 32 MiB of each running statement are bounded only by `max_connections`.

**Test.** `ComputedValuesOfARunningStatementAreCharged`.

**Open.** A tester, a model, showed that the statements of a function escape the charge, because they run on another executor: 20 sessions reached 3,189 and 3,388 MiB without 53200.
No fix was attempted. `ComputedValuesOfAFunctionAreCharged` is an expected failure.

**Writers need no charge.** One sliced program runs at a time on an instance. That also bounds a prepared `DELETE`: its arena has the limit of 256 MiB and its candidates that of 2^20, after which it runs as an ordinary one.
