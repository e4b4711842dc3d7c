# A pending constraint was applied to the old default

**Found by** the SQL tester, a model: during an online `SET DEFAULT 'new', SET NOT NULL`, 593 of 595 inserts that omitted the column got 23502, although both definitions accept them.

**Cause.** While a change is pending, writes use the old defaults and the new constraints. Using the new default early is no fix, because an abort would leave rows with a default that never existed.

**Fix.** A statement that changes the default of a column which its new constraint reads runs as one transaction.

**Test.** `test_a_new_constraint_never_meets_the_default_that_its_statement_replaces`.

**Cost.** Writes to that table wait for such a statement. Two separate statements stay online.
